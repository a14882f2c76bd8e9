#include "part/granule/message_template.h"

#include <algorithm>
#include <array>
#include <bit>

namespace wintrail::columnar {
namespace {

[[gnu::always_inline]] inline uint64_t match_placeholders(const TextWindow& window) {
  return window.match_range(kHexPlaceholder, kNumberPlaceholder);
}

WINTRAIL_KERNEL char* substitute_variables(std::string_view text, std::span<const uint32_t> numbers,
                                           const StringList& hex_values, size_t hex_index, size_t hex_end,
                                           char* output) {
  std::array<uint64_t, MessageTemplate::kMaxNumberCount + (kPaddingBytes / sizeof(uint64_t))> storage;
  format_numbers(numbers, storage.data());
  std::span<const uint64_t> number_texts(storage.data(), numbers.size());
  size_t literal_start = 0;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    uint64_t placeholders = match_placeholders(TextWindow(&text[offset])) & make_low_mask(text.size() - offset);
    for (; placeholders != 0; placeholders &= placeholders - 1) {
      const size_t position = offset + std::countr_zero(placeholders);
      const bool is_number = static_cast<uint8_t>(text[position]) == kNumberPlaceholder;
      if (is_number ? number_texts.empty() : hex_index == hex_end) continue;
      output = append_short_text(output, {&text[literal_start], position - literal_start});
      literal_start = position + 1;
      if (is_number) {
        output = append_number_text(output, number_texts.front());
        number_texts = number_texts.subspan(1);
      } else {
        output = append_short_text(output, hex_values[hex_index++]);
      }
    }
  }
  return append_short_text(output, {text.data() + literal_start, text.size() - literal_start});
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
