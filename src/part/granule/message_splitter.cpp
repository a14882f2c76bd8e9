#include "part/granule/message_splitter.h"

#include <array>
#include <bit>

#include "part/codec/byte_filter.h"
#include "part/granule/id_hash.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kBlockSize = TextWindow::kSize;
// The rest of a long message is typically a stack trace, whose numbers repeat with the text around them.
constexpr size_t kMaxSplitBytes = 320;
static_assert((kMaxSplitBytes + kBlockSize) / 2 + 4 <= MessageTemplate::kMaxNumberCount &&
              (kMaxSplitBytes + kBlockSize) / (kMinUuidGroupLength + 1) < MessageTemplate::kMaxHexCount);

// Up to this size a structured message is split whole, so that its last members do not make its template unique.
constexpr size_t kMaxWholeStructureBytes = 1024;

constexpr size_t kUuidLength = 36;
constexpr uint64_t kUuidHyphens = (1 << 8) | (1 << 13) | (1 << 18) | (1 << 23);

// A head ends after a word if it can, and never inside a run of hex digits.
[[gnu::always_inline]] inline size_t measure_long_head(std::string_view message) {
  const std::string_view rest = message.substr(kMaxSplitBytes);
  const size_t word_length = count_leading_matches<&TextWindow::match_word_bytes>(rest.substr(0, kBlockSize));
  return kMaxSplitBytes +
         (word_length < kBlockSize ? word_length : count_leading_matches<&TextWindow::match_hex_digits>(rest));
}

// False for valid UTF-8.
[[gnu::always_inline]] inline bool may_have_placeholder(std::string_view text) {
  uint8_t max_byte = 0;
  for (const uint8_t byte : text) max_byte = byte > max_byte ? byte : max_byte;
  return max_byte >= kHexPlaceholder;
}

struct TokenMasks {
  uint64_t hex_run_starts;
  uint64_t dropped_bytes;
  uint64_t number_ends;
  uint64_t id_ranges;
};

// The results are right except within 8 bits of either end.
[[gnu::always_inline]] inline TokenMasks find_tokens(uint64_t digits, uint64_t hex_digits, uint64_t word_bytes) {
  // One or two digits after a letter, as in "v2" or "x86", are usually constant.
  const uint64_t suffixes = digits & ((word_bytes & ~digits) << 1) & ~((digits >> 1) & (digits >> 2));
  const uint64_t numbers = digits & ~(suffixes | (suffixes << 1));
  return {find_runs_of_eight(hex_digits) & ~(hex_digits << 1), numbers & (numbers >> 1), numbers & ~(numbers >> 1),
          find_id_ranges(word_bytes, digits)};
}

// Each half of a block is the middle of 64 bits, which spares carries between blocks.
[[gnu::always_inline]] inline void find_all_tokens(size_t block_count, const uint64_t* digits,
                                                   const uint64_t* hex_digits, const uint64_t* word_bytes,
                                                   uint64_t* __restrict hex_run_starts,
                                                   uint64_t* __restrict dropped_bytes, uint64_t* __restrict number_ends,
                                                   uint64_t* __restrict id_ranges) {
  for (size_t block = 1; block < block_count; ++block) {
    const auto find_shifted = [&](ptrdiff_t byte_offset) __attribute__((always_inline)) {
      const auto load = [&](const uint64_t* bits) {
        return load_unaligned<uint64_t>(reinterpret_cast<const char*>(bits + block) + byte_offset);
      };
      return find_tokens(load(digits), load(hex_digits), load(word_bytes));
    };
    const TokenMasks low = find_shifted(-2);
    const TokenMasks high = find_shifted(2);
    const auto join = [&](uint64_t TokenMasks::* mask) {
      return ((low.*mask >> 16) & UINT32_MAX) | ((high.*mask << 16) & ~uint64_t{UINT32_MAX});
    };
    hex_run_starts[block] = join(&TokenMasks::hex_run_starts);
    dropped_bytes[block] = join(&TokenMasks::dropped_bytes);
    number_ends[block] = join(&TokenMasks::number_ends);
    id_ranges[block] = join(&TokenMasks::id_ranges);
  }
}

uint64_t get_bit(const uint64_t* bits, size_t position) { return (bits[position / 64] >> (position % 64)) & 1; }
void flip_bit(uint64_t* bits, size_t position) { bits[position / 64] ^= uint64_t{1} << (position % 64); }

[[gnu::always_inline]] inline bool is_uuid(const char* text) {
  const TextWindow window(text);
  return (window.match_hex_digits() & make_low_mask(kUuidLength + 1)) == (make_low_mask(kUuidLength) & ~kUuidHyphens) &&
         (window.match_byte('-') & kUuidHyphens) == kUuidHyphens;
}

// Stores the 8 bytes that end at each bit of `ends`, and up to 8 more texts in the padding.
[[gnu::always_inline]] inline void copy_number_texts(const char* block, uint64_t ends, uint64_t* texts) {
  do {
#pragma unroll
    for (size_t count = 0; count < kPaddingBytes / sizeof(uint64_t); ++count, ends &= ends - 1) {
      auto text = load_unaligned<uint64_t>(block + std::countr_zero(ends) + 1 - kMaxNumberDigits);
      // Vectorizing this loop makes it slower.
      asm("" : "+r"(text));
      *texts++ = text;
    }
  } while (ends != 0);
}

// Converts the digits at the end of each text. Each digit counts one more than its value, so "0" is 1, "00" is 11, and
// no two digit strings are equal. Both ranges must be padded.
[[gnu::always_inline]] inline void parse_numbers(std::span<const uint64_t> texts, uint32_t* numbers) {
  using Bytes = uint8_t __attribute__((ext_vector_type(32)));
  using Pairs = uint16_t __attribute__((ext_vector_type(16)));
  using Quads = uint32_t __attribute__((ext_vector_type(8)));
  using Octets = uint64_t __attribute__((ext_vector_type(4)));
  using Numbers = uint32_t __attribute__((ext_vector_type(4)));
  for (size_t index = 0; index < texts.size(); index += 4) {
    Bytes bytes;
    std::memcpy(&bytes, &texts[index], sizeof bytes);
    auto others = __builtin_bit_cast(Octets, bytes - '0' > 9);
    others |= others >> 8;
    others |= others >> 16;
    others |= others >> 32;
    const Bytes digits = (bytes - ('0' - 1)) & __builtin_bit_cast(Bytes, ~others);
    const Pairs pairs = (__builtin_bit_cast(Pairs, digits) * ((10 << 8) + 1)) >> 8;
    const auto quads = __builtin_bit_cast(Octets, (__builtin_bit_cast(Quads, pairs) * ((100 << 16) + 1)) >> 16);
    const auto values = __builtin_convertvector(((quads & UINT32_MAX) * 10000) + (quads >> 32), Numbers);
    std::memcpy(numbers + index, &values, sizeof values);
  }
}

}  // namespace

WINTRAIL_KERNEL void MessageSplitter::join_heads(std::span<const std::string_view> messages, HeadRule rule) {
  const bool ends_at_placeholder = rule == HeadRule::kBeforePlaceholder;
  head_offsets_.resize(messages.size() + 1);
  uint32_t* const offsets = head_offsets_.data();
  has_tails_ = ends_at_placeholder;
  size_t end = offsets[0] = kBlockSize;
  for (size_t index = 0; index < messages.size(); ++index) {
    std::string_view head = messages[index];
    if (head.size() > kMaxSplitBytes && (rule != HeadRule::kWholeStructures || head.size() > kMaxWholeStructureBytes ||
                                         !may_be_structured(head))) [[unlikely]] {
      head = head.substr(0, measure_long_head(head));
      has_tails_ = true;
    }
    if (ends_at_placeholder) head = {head.begin(), std::ranges::find_if(head, is_placeholder)};
    offsets[index + 1] = end += head.size() + MessageTemplate::kTrailerBytes;
  }
  check_format(end <= kMaxTextBytes, "a message is too large");
  text_.resize(end + kBlockSize);
  char* const text = text_.data();
  std::memset(text, 0, kBlockSize);
  for (size_t index = 0; index < messages.size(); ++index) {
    const char* const source = messages[index].data();
    char* const head = text + offsets[index];
    const size_t size = offsets[index + 1] - offsets[index] - MessageTemplate::kTrailerBytes;
    // Two blocks without a branch. The second overlaps the first if it would pass the padding.
    const size_t second_offset = std::min(size, kBlockSize);
    std::memcpy(head, source, kBlockSize);
    copy_padded(head + second_offset, source + second_offset, size - second_offset);
    std::memset(head + size, 0, MessageTemplate::kTrailerBytes);
  }
  std::memset(text + end, 0, kBlockSize);
  text_.resize((end / kBlockSize + 1) * kBlockSize);
}

WINTRAIL_KERNEL void MessageSplitter::classify_bytes() {
  const size_t block_count = text_.size() / kBlockSize;
  for (Bits* bits :
       {&digits_, &hex_digits_, &word_bytes_, &hex_run_starts_, &dropped_bytes_, &number_ends_, &id_ranges_}) {
    bits->resize(block_count + 1);
    bits->back() = 0;
  }
  hex_starts_.assign(block_count + 1, 0);
  const char* const text = text_.data();
  uint64_t* const digits = digits_.data();
  uint64_t* const hex_digits = hex_digits_.data();
  uint64_t* const word_bytes = word_bytes_.data();
  for (size_t block = 0; block < block_count; ++block) {
    const TextWindow window(text + (block * kBlockSize));
    digits[block] = window.match_digits();
    hex_digits[block] = window.match_hex_digits();
    word_bytes[block] = window.match_word_bytes();
  }
  find_all_tokens(block_count, digits, hex_digits, word_bytes, hex_run_starts_.data(), dropped_bytes_.data(),
                  number_ends_.data(), id_ranges_.data());
}

// Marks the text from `start` to `end` as hex values. From `start` on, the bits of `value_starts` are their first bytes
// and those of `separators` the bytes between them.
WINTRAIL_KERNEL void MessageSplitter::mark_hex_values(size_t start, size_t end, uint64_t value_starts,
                                                      uint64_t separators) {
  const uint64_t is_word_part = get_bit(word_bytes_.data(), start - 1) | get_bit(word_bytes_.data(), end);
  constexpr size_t kStride = 56;
  for (size_t position = start; position < end; position += kStride, value_starts = separators = 0) {
    const uint64_t range = make_low_mask(std::min(end - position, kStride));
    const auto update_bits = [&](const Bits& bits, uint64_t cleared_bits, uint64_t set_bits) {
      char* const address = reinterpret_cast<char*>(bits.data()) + (position / 8);
      store_unaligned(address, (load_unaligned<uint64_t>(address) & ~(cleared_bits << (position % 8))) |
                                   (set_bits << (position % 8)));
    };
    update_bits(dropped_bytes_, range, range & ~(value_starts | separators));
    update_bits(number_ends_, range, 0);
    update_bits(hex_starts_, 0, value_starts);
    update_bits(id_ranges_, range & (is_word_part - 1), 0);
  }
}

// Returns the end of the run, or of the UUID that it starts.
WINTRAIL_KERNEL size_t MessageSplitter::extract_hex_run(size_t start, StringList& hex_values) {
  const size_t length = count_leading_matches<&TextWindow::match_hex_digits>(text_.get_view().substr(start));
  if (length == kMinHexValueLength && is_uuid(&text_[start])) {
    constexpr std::array<size_t, 6> kGroupStarts = {0, 9, 14, 19, 24, kUuidLength + 1};
#pragma unroll
    for (size_t group = 0; group + 1 < kGroupStarts.size(); ++group) {
      hex_values.push_back({&text_[start + kGroupStarts[group]], kGroupStarts[group + 1] - kGroupStarts[group] - 1});
    }
    for (size_t group = 0; group + 1 < kGroupStarts.size(); ++group)
      text_[start + kGroupStarts[group]] = static_cast<char>(kHexPlaceholder);
    mark_hex_values(start, start + kUuidLength, (kUuidHyphens << 1) | 1, kUuidHyphens);
    return start + kUuidLength;
  }
  if (length > kMaxNumberDigits * 4 ||
      count_leading_matches<&TextWindow::match_digits>({&text_[start], length}) < length) {
    hex_values.push_back({&text_[start], length});
    text_[start] = static_cast<char>(kHexPlaceholder);
    mark_hex_values(start, start + length, 1, 0);
    return start + length;
  }
  // Digits alone are cut into numbers, from their end.
  for (size_t end = start + length - kMaxNumberDigits; end > start; end -= kMaxNumberDigits) {
    flip_bit(number_ends_.data(), end - 1);
    flip_bit(dropped_bytes_.data(), end - 1);
  }
  return start + length;
}

WINTRAIL_KERNEL void MessageSplitter::extract_hex_values(StringList& hex_values) {
  const std::span<const uint64_t> starts = hex_run_starts_;
  size_t end = 0;
  for (size_t block = 1; block < starts.size(); ++block) {
    for (uint64_t bits = starts[block]; bits != 0; bits &= bits - 1) {
      const size_t start = (block * kBlockSize) + std::countr_zero(bits);
      if (start >= end) end = extract_hex_run(start, hex_values);
    }
  }
}

// Sets the bytes of head_templates_, block_counts_ and number_texts_.
WINTRAIL_KERNEL void MessageSplitter::remove_variables() {
  const size_t block_count = text_.size() / kBlockSize;
  block_counts_.resize(block_count);
  number_texts_.resize(std::min(text_.size() / 2, kMaxWholeStructureBytes / 2 * head_offsets_.size()));
  head_templates_.bytes.resize(text_.size());
  BitCounts* const block_counts = block_counts_.data();
  const uint64_t* const dropped_bytes = dropped_bytes_.data();
  const uint64_t* const number_ends = number_ends_.data();
  uint64_t* const number_texts = number_texts_.data();
  char* const start = head_templates_.bytes.data();
  char* output = start;
  const char* input = text_.data() + kBlockSize;
  BitCounts counts{};
  for (size_t block = 1; block < block_count; ++block, input += kBlockSize) {
    counts.kept_bytes = output - start;
    block_counts[block] = counts;
    copy_number_texts(input, number_ends[block], number_texts + counts.number_ends);
    counts.number_ends += std::popcount(number_ends[block]);
    counts.hex_starts += std::popcount(hex_starts_[block]);
    counts.id_ranges += std::popcount(id_ranges_[block]);
    output = copy_kept_bytes(TextWindow(input).replace_bytes(number_ends[block], kNumberPlaceholder),
                             dropped_bytes[block], output);
  }
  number_texts_.set_end(number_texts + counts.number_ends);
}

// Also sets the offsets of head_templates_. Returns false if a head has too many variables.
WINTRAIL_KERNEL bool MessageSplitter::write_trailers() {
  head_templates_.offsets.resize(head_offsets_.size());
  uint32_t* offset = head_templates_.offsets.data();
  char* const output = head_templates_.bytes.data();
  const BitCounts* const block_counts = block_counts_.data();
  const std::array masks = {dropped_bytes_.data(), number_ends_.data(), hex_starts_.data(), id_ranges_.data()};
  BitCounts previous{};
  for (const uint32_t end : head_offsets_.get_span(1, head_offsets_.size() - 1)) {
    const size_t block = end / kBlockSize;
    const auto count_bits = [&](size_t mask) -> uint32_t {
      return std::popcount(masks[mask][block] & make_low_mask(end % kBlockSize));
    };
    const BitCounts base = block_counts[block];
    const BitCounts counts{base.kept_bytes + (end % uint32_t{kBlockSize}) - count_bits(0),
                           base.number_ends + count_bits(1), base.hex_starts + count_bits(2),
                           base.id_ranges + count_bits(3)};
    if (counts.number_ends - previous.number_ends > MessageTemplate::kMaxNumberCount ||
        counts.hex_starts - previous.hex_starts > MessageTemplate::kMaxHexCount) [[unlikely]] {
      return false;
    }
    char* const trailer = output + (*++offset = counts.kept_bytes) - MessageTemplate::kTrailerBytes;
    trailer[0] = static_cast<char>(counts.number_ends - previous.number_ends);
    trailer[1] = static_cast<char>((counts.hex_starts - previous.hex_starts) |
                                   (counts.id_ranges != previous.id_ranges ? MessageTemplate::kTextIdsFlag : 0));
    previous = counts;
  }
  head_templates_.bytes.set_end(output + *offset);
  return true;
}

WINTRAIL_KERNEL void MessageSplitter::append_tails(std::span<const std::string_view> messages) {
  whole_templates_.clear();
  for (size_t index = 0; index < messages.size(); ++index) {
    const std::string_view entry = head_templates_[index];
    const std::string_view tail =
        messages[index].substr(head_offsets_[index + 1] - head_offsets_[index] - MessageTemplate::kTrailerBytes);
    char* output = whole_templates_.bytes.extend(entry.size() + tail.size());
    output = append_padded(append_padded(output, MessageTemplate(entry).get_text()), tail);
    std::memcpy(output, entry.end() - MessageTemplate::kTrailerBytes, MessageTemplate::kTrailerBytes);
    // A tail that starts with a word byte continues the head's last word.
    if (!tail.empty() && ((TextWindow(tail.begin()).match_word_bytes() & 1) != 0 || has_id_token(tail))) {
      output[1] = static_cast<char>(output[1] | MessageTemplate::kTextIdsFlag);
    }
    whole_templates_.offsets.push_back(whole_templates_.bytes.size());
  }
}

WINTRAIL_KERNEL bool MessageSplitter::split_heads(std::span<const std::string_view> messages, HeadRule rule,
                                                  Buffer<uint32_t>& numbers, StringList& hex_values) {
  join_heads(messages, rule);
  if (may_have_placeholder(text_.get_view())) [[unlikely]] {
    join_heads(messages, HeadRule::kBeforePlaceholder);
  }
  classify_bytes();
  extract_hex_values(hex_values);
  remove_variables();
  if (!write_trailers()) return false;
  parse_numbers(number_texts_, numbers.extend(number_texts_.size()));
  return true;
}

const StringList& MessageSplitter::split_messages(std::span<const std::string_view> messages, Buffer<uint32_t>& numbers,
                                                  StringList& hex_values) {
  const size_t hex_count = hex_values.size();
  for (HeadRule rule = HeadRule::kWholeStructures;
       !run_kernel<&MessageSplitter::split_heads>(this, messages, rule, numbers, hex_values);
       rule = HeadRule::kLimited) {
    hex_values.offsets.resize(hex_count + 1);
    hex_values.bytes.resize(hex_values.offsets.back());
  }
  if (!has_tails_) return head_templates_;
  run_kernel<&MessageSplitter::append_tails>(this, messages);
  return whole_templates_;
}

}  // namespace wintrail::columnar
