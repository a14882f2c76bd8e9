// Renders single messages of a granule, without their lines. It decodes only the number columns and the keys of a
// message table that they use, and puts no variables in row order. See journal/reading-rows.md.
#pragma once

#include "part/granule/number_columns.h"
#include "part/structure/message_table_reader.h"

namespace wintrail::columnar {

class MessageCursor {
 public:
  // `uses` has every template's row count, and `input` is the variable section. `table` is null if the granule has
  // none, and has otherwise arranged its variables. All must outlive the calls that follow.
  void open_granule(const TemplateUses& uses, ByteReader input, MessageTableReader* table);

  // Takes time in proportion to the distance from the previous row. Once that has added up to more than decoding all
  // rows would take, it returns false instead. With `are_tails`, the templates are the tails of a message table.
  bool render_row(uint32_t row, bool are_tails, ByteBuffer& message);

  const StringList& get_templates() const { return *templates_; }
  std::span<const uint32_t> get_template_indexes() const { return template_indexes_; }
  // If not, the variables of the template's messages are in the table.
  bool is_unstructured(size_t template_index) const {
    return table_ == nullptr || table_->get_member_patterns()[template_index].empty();
  }
  MessageTableReader* get_table() const { return table_; }
  // Those of the unstructured messages.
  NumberCursor& get_numbers() { return numbers_; }
  const StringList& read_hex_values();

 private:
  void seek_row(uint32_t row);

  const StringList* templates_ = nullptr;
  std::span<const uint32_t> template_indexes_;
  MessageTableReader* table_ = nullptr;
  NumberCursor numbers_;

  // Of unstructured messages. They are decoded on first use.
  ByteReader hex_input_;
  uint32_t hex_count_ = 0;
  StringList hex_values_;
  bool has_hex_values_ = false;

  uint32_t row_ = 0;
  uint32_t hex_index_ = 0;
  size_t render_cost_ = 0;
  Variables row_variables_;
};

}  // namespace wintrail::columnar
