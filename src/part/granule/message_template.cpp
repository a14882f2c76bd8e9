#include "part/granule/message_template.h"

#include <array>

namespace wintrail::columnar {
namespace {

WINTRAIL_KERNEL char* render_variables(std::string_view text, std::span<const uint32_t> numbers,
                                       const StringList& hex_values, size_t hex_index, size_t hex_end, char* output) {
  std::array<uint64_t, MessageTemplate::kMaxNumberCount + (kPaddingBytes / sizeof(uint64_t))> number_texts;
  format_numbers(numbers, number_texts.data());
  return substitute_variables(text, {number_texts.data(), numbers.size()}, hex_values, hex_index, hex_end, output);
}

}  // namespace

void render_message(MessageTemplate message_template, const uint32_t* numbers, const StringList& hex_values,
                    size_t first_hex_index, ByteBuffer& message) {
  const size_t hex_end = first_hex_index + message_template.get_hex_count();
  message.resize(message_template.get_text().size() + (kMaxNumberDigits * message_template.get_number_count()) +
                 (hex_values.offsets[hex_end] - hex_values.offsets[first_hex_index]));
  message.set_end(run_kernel<render_variables>(message_template.get_text(),
                                               std::span(numbers, message_template.get_number_count()), hex_values,
                                               first_hex_index, hex_end, message.data()));
}

}  // namespace wintrail::columnar
