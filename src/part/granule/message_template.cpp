#include "part/granule/message_template.h"

#include <algorithm>
#include <array>
#include <bit>

#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

constexpr uint64_t kEachByte = 0x0101010101010101;

// Each digit counts one more than its value, so "0" is 1, "00" is 11, and no two digit strings are equal.
uint32_t parse_number(const char* digits, size_t digit_count) {
  uint64_t value = ((load_unaligned<uint64_t>(digits) & (15 * kEachByte)) + kEachByte) << (64 - (8 * digit_count));
  value = ((value * ((10 << 8) + 1)) >> 8) & 0x00ff00ff00ff00ff;
  value = ((value * ((100 << 16) + 1)) >> 16) & 0x0000ffff0000ffff;
  return (value * ((uint64_t{10000} << 32) + 1)) >> 32;
}

// Writes 8 bytes, and returns the end of the digits.
char* format_number(uint32_t number, char* destination) {
  static constexpr std::array<uint32_t, kMaxNumberDigits> kMinNumbers = {1,     11,     111,     1111,
                                                                         11111, 111111, 1111111, 11111111};
  size_t last_digit = 0;
  for (size_t index = 1; index < kMaxNumberDigits; ++index)
    last_digit += static_cast<size_t>(number >= kMinNumbers[index]);
  const uint64_t value = number - kMinNumbers[last_digit];
  const uint64_t quads = (value / 10000) | ((value % 10000) << 32);
  const uint64_t high_pairs = ((quads * 10486) >> 20) & 0x0000007f0000007f;
  const uint64_t pairs = high_pairs | ((quads - (100 * high_pairs)) << 16);
  const uint64_t tens = ((pairs * 103) >> 10) & 0x000f000f000f000f;
  const uint64_t digits = tens | ((pairs - (10 * tens)) << 8);
  store_unaligned(destination, (digits + ('0' * kEachByte)) >> (56 - (8 * last_digit)));
  return destination + last_digit + 1;
}

uint64_t match_placeholders(const TextWindow& window) {
  return window.match_range(kHexPlaceholder, kNumberPlaceholder);
}

#if defined(__x86_64__)
// Does what the loop in MessageSplitter::split_numbers does, for eight numbers at a time. `literals` marks the bytes
// of the window that are outside numbers, and no number has more than kMaxNumberDigits.
WINTRAIL_AVX512 void split_window_numbers(const char* input, uint64_t literals, uint64_t starts, uint64_t ends,
                                          char* output, uint32_t* numbers) {
  const __m512i window = _mm512_loadu_si512(input);
  const __m512i marked = _mm512_mask_mov_epi8(window, starts, _mm512_set1_epi8(static_cast<char>(kNumberPlaceholder)));
  _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(literals | starts, marked));

  __m512i lanes = _mm512_mullo_epi64(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(kEachByte));
  const __m512i lane_offsets = _mm512_set1_epi64(0x0706050403020100);
  const __m512i positions = _mm512_add_epi8(_mm512_slli_epi64(lanes, 3), lane_offsets);
  const __m512i start_positions = _mm512_maskz_compress_epi8(starts, positions);
  const __m512i end_positions = _mm512_maskz_compress_epi8(ends, positions);
  const __m512i digit_values = _mm512_sub_epi8(window, _mm512_set1_epi8('0' - 1));
  const uint32_t* const numbers_end = numbers + std::popcount(starts);
  do {
    // Each 64-bit lane takes the 8 bytes before the end of its number, and drops those before the start.
    const __m512i sources = _mm512_add_epi8(_mm512_permutexvar_epi8(lanes, end_positions),
                                            _mm512_sub_epi8(lane_offsets, _mm512_set1_epi8(8)));
    const uint64_t is_digit = _mm512_cmpge_epi8_mask(sources, _mm512_permutexvar_epi8(lanes, start_positions));
    const __m512i digits = _mm512_maskz_permutexvar_epi8(is_digit, sources, digit_values);
    const __m512i pairs = _mm512_maddubs_epi16(digits, _mm512_set1_epi16(10 + (1 << 8)));
    const __m512i quads = _mm512_madd_epi16(pairs, _mm512_set1_epi32(100 + (1 << 16)));
    const __m512i values =
        _mm512_add_epi64(_mm512_mul_epu32(quads, _mm512_set1_epi64(10000)), _mm512_srli_epi64(quads, 32));
    _mm256_storeu_epi32(numbers, _mm512_cvtepi64_epi32(values));
    numbers += 8;
    lanes = _mm512_add_epi8(lanes, _mm512_set1_epi8(8));
  } while (numbers < numbers_end);
}
#endif

class MessageSplitter {
 public:
  MessageSplitter(std::string_view message, char* output, uint32_t* numbers, StringList& hex_values)
      : input_(message.data()),
        end_(message.data() + message.size()),
        output_(output),
        first_number_(numbers),
        next_number_(numbers),
        hex_values_(hex_values) {}

  // Returns the end of the template.
  [[gnu::always_inline]] char* split() {
    const char* const split_end = input_ + std::min(get_remaining_text().size(), kMaxSplitBytes);
    while (input_ < split_end && split_window()) {
    }
    if (input_ != end_) {
      has_text_ids_ = has_text_ids_ || has_id_token(get_remaining_text());
      copy_literal(end_ - input_);
    }
    *output_++ = static_cast<char>(get_number_count());
    *output_++ = static_cast<char>(hex_count_ | (has_text_ids_ ? MessageTemplate::kTextIdsFlag : 0));
    return output_;
  }

  size_t get_number_count() const { return next_number_ - first_number_; }

 private:
  // The rest of a long message is typically a stack trace, whose numbers repeat with the text around them.
  static constexpr size_t kMaxSplitBytes = 320;
  // One window adds at most this many variables.
  static constexpr size_t kMaxWindowNumbers = TextWindow::kSize;
  static constexpr size_t kMaxWindowHexValues = 5;

  std::string_view get_remaining_text() const { return {input_, end_}; }

  // Consumes the text up to the window's last word boundary, or through its first long hex run. Returns false if the
  // rest of the message must stay literal.
  [[gnu::always_inline]] bool split_window() {
    const size_t remaining = end_ - input_;
    const TextWindow window(input_);
    const uint64_t valid_bytes = make_low_mask(remaining);
    if ((match_placeholders(window) & valid_bytes) != 0 ||
        get_number_count() + kMaxWindowNumbers > MessageTemplate::kMaxNumberCount ||
        hex_count_ + kMaxWindowHexValues > MessageTemplate::kMaxHexCount) [[unlikely]] {
      return false;
    }
    const uint64_t word_bytes = window.match_word_bytes() & valid_bytes;
    const uint64_t digits = window.match_digits();
    const uint64_t hex_digits = window.match_hex_digits() & valid_bytes;
    const uint64_t hex_runs = find_runs_of_eight(hex_digits);
    size_t length = remaining < TextWindow::kSize ? remaining : TextWindow::kSize - std::countl_one(word_bytes);
    if (hex_runs != 0) {
      length = std::countr_zero(hex_runs);
    } else if (length == 0) [[unlikely]] {
      // Inside a long word. The next window must start at the start of a hex run.
      has_text_ids_ = true;
      copy_literal(TextWindow::kSize - std::countl_one(hex_digits));
      return true;
    }
    const uint64_t consumed_bytes = make_low_mask(length);
    has_text_ids_ |= (find_id_ranges(word_bytes, digits) & consumed_bytes) != 0;
    split_numbers(digits & consumed_bytes, word_bytes, length);
    if (hex_runs != 0) {
      has_text_ids_ |= (((word_bytes << 1) >> length) & 1) != 0;
      split_hex_run();
    }
    return true;
  }

  [[gnu::always_inline]] void split_numbers(uint64_t digits, uint64_t word_bytes, size_t length) {
    // One or two digits after a letter, as in "v2" or "x86", are usually constant.
    const uint64_t suffixes = digits & ((word_bytes & ~digits) << 1) & ~((digits >> 1) & (digits >> 2));
    digits &= ~(suffixes | (suffixes << 1));
    uint64_t starts = digits & ~(digits << 1);
    uint64_t ends = ~digits & (digits << 1);
#if defined(__x86_64__)
    if (uses_avx512()) {
      const uint64_t literals = ~digits & make_low_mask(length);
      split_window_numbers(input_, literals, starts, ends, output_, next_number_);
      output_ += std::popcount(literals | starts);
      next_number_ += std::popcount(starts);
      input_ += length;
      return;
    }
#endif
    size_t literal_start = 0;
    for (; starts != 0; starts &= starts - 1, ends &= ends - 1) {
      const size_t start = std::countr_zero(starts);
      const size_t end = std::countr_zero(ends);
      std::memcpy(output_, input_ + literal_start, TextWindow::kSize);
      output_ += start - literal_start;
      add_number(input_ + start, end - start);
      literal_start = end;
    }
    std::memcpy(output_, input_ + literal_start, TextWindow::kSize);
    output_ += length - literal_start;
    input_ += length;
  }

  [[gnu::always_inline]] void split_hex_run() {
    const size_t length = count_leading_matches<&TextWindow::match_hex_digits>(get_remaining_text());
    if (length == kMinHexValueLength && is_at_uuid()) {
      add_hex_value(length);
      for (const size_t group_length : {4, 4, 4, 12}) {
        *output_++ = *input_++;
        add_hex_value(group_length);
      }
    } else if (length > kMaxNumberDigits * 4 ||
               count_leading_matches<&TextWindow::match_digits>({input_, length}) < length) {
      add_hex_value(length);
    } else {
      has_text_ids_ = true;
      size_t chunk_length = ((length - 1) % kMaxNumberDigits) + 1;
      for (const char* run_end = input_ + length; input_ != run_end; chunk_length = kMaxNumberDigits) {
        add_number(input_, chunk_length);
        input_ += chunk_length;
      }
    }
    has_text_ids_ |= input_ != end_ && (TextWindow(input_).match_word_bytes() & 1) != 0;
  }

  [[gnu::always_inline]] bool is_at_uuid() const {
    constexpr uint64_t kHyphens = (1 << 8) | (1 << 13) | (1 << 18) | (1 << 23);
    const TextWindow window(input_);
    const uint64_t hex_digits = window.match_hex_digits() & make_low_mask(end_ - input_);
    return (hex_digits & make_low_mask(37)) == (make_low_mask(36) & ~kHyphens) &&
           (window.match_byte('-') & kHyphens) == kHyphens;
  }

  void copy_literal(size_t length) {
    copy_padded(output_, input_, length);
    output_ += length;
    input_ += length;
  }

  void add_number(const char* digits, size_t digit_count) {
    *output_++ = static_cast<char>(kNumberPlaceholder);
    *next_number_++ = parse_number(digits, digit_count);
  }

  [[gnu::always_inline]] void add_hex_value(size_t length) {
    *output_++ = static_cast<char>(kHexPlaceholder);
    hex_values_.push_back({input_, length});
    input_ += length;
    ++hex_count_;
  }

  const char* input_;
  const char* end_;
  char* output_;
  uint32_t* first_number_;
  uint32_t* next_number_;
  StringList& hex_values_;
  uint32_t hex_count_ = 0;
  bool has_text_ids_ = false;
};

WINTRAIL_KERNEL void run_splitter(std::string_view message, ByteBuffer& entry, Buffer<uint32_t>& numbers,
                                  StringList& hex_values) {
  MessageSplitter splitter(message, entry.reserve_tail(message.size() + MessageTemplate::kTrailerBytes),
                           numbers.reserve_tail(MessageTemplate::kMaxNumberCount), hex_values);
  entry.set_end(splitter.split());
  numbers.set_end(numbers.end() + splitter.get_number_count());
}

WINTRAIL_KERNEL char* substitute_variables(std::string_view text, std::span<const uint32_t> numbers,
                                           const StringList& hex_values, size_t hex_index, size_t hex_end,
                                           char* output) {
  size_t literal_start = 0;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    uint64_t placeholders = match_placeholders(TextWindow(&text[offset])) & make_low_mask(text.size() - offset);
    for (; placeholders != 0; placeholders &= placeholders - 1) {
      const size_t position = offset + std::countr_zero(placeholders);
      const bool is_number = static_cast<uint8_t>(text[position]) == kNumberPlaceholder;
      if (is_number ? numbers.empty() : hex_index == hex_end) continue;
      copy_padded(output, &text[literal_start], position - literal_start);
      output += position - literal_start;
      literal_start = position + 1;
      if (is_number) {
        output = format_number(numbers.front(), output);
        numbers = numbers.subspan(1);
      } else {
        const std::string_view value = hex_values[hex_index++];
        copy_padded(output, value.data(), value.size());
        output += value.size();
      }
    }
  }
  copy_padded(output, text.data() + literal_start, text.size() - literal_start);
  return output + text.size() - literal_start;
}

}  // namespace

void split_message(std::string_view message, ByteBuffer& entry, Buffer<uint32_t>& numbers, StringList& hex_values) {
  run_kernel<run_splitter>(message, entry, numbers, hex_values);
}

void render_message(MessageTemplate message_template, const uint32_t* numbers, const StringList& hex_values,
                    size_t first_hex_index, ByteBuffer& message) {
  const size_t hex_end = first_hex_index + message_template.get_hex_count();
  message.resize(message_template.get_text().size() + (kMaxNumberDigits * message_template.get_number_count()) +
                 (hex_values.offsets[hex_end] - hex_values.offsets[first_hex_index]));
  message.set_end(run_kernel<substitute_variables>(message_template.get_text(),
                                                   std::span(numbers, message_template.get_number_count()), hex_values,
                                                   first_hex_index, hex_end, message.data()));
}

}  // namespace wintrail::columnar
