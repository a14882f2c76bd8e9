#include "part/granule/message_template.h"

namespace wintrail::columnar {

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
