#include "part/granule/message_template.h"

#include <algorithm>
#include <array>
#include <bit>

namespace wintrail::columnar {
namespace {

constexpr uint64_t kEachByte = 0x0101010101010101;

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
