#include "part/granule/message_cursor.h"

#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"

namespace wintrail::columnar {

void MessageCursor::open_granule(const TemplateUses& uses, ByteReader input, MessageTableReader* table) {
  templates_ = &uses.templates;
  template_indexes_ = uses.template_indexes;
  table_ = table;
  const ShapeList no_members;
  const UnstructuredMessages unstructured(uses.templates, table == nullptr ? no_members : table->get_member_patterns(),
                                          uses.use_counts);
  hex_input_ = input;
  hex_count_ = unstructured.totals.hex_count;
  has_hex_values_ = false;
  skip_strings(input, hex_count_);
  numbers_.open_columns(input, {uses.templates, uses.template_indexes, unstructured.use_counts},
                        unstructured.totals.number_count);
  row_ = hex_index_ = 0;
  render_cost_ = 0;
}

void MessageCursor::seek_row(uint32_t row) {
  const auto skip_rows = [&](size_t index, uint32_t row_count) {
    if (!is_unstructured(index)) return table_->skip_rows(index, row_count);
    numbers_.skip_rows(index, row_count);
    hex_index_ += row_count * MessageTemplate((*templates_)[index]).get_hex_count();
  };
  // Counts wrap around when the rows are subtracted.
  const uint32_t sign = row < row_ ? UINT32_MAX : 1;
  const auto indexes = template_indexes_.first(std::max(row, row_)).subspan(std::min(row, row_));
  if (indexes.size() <= templates_->size()) {
    for (const uint32_t index : indexes) skip_rows(index, sign);
  } else {
    for (size_t index = 0; const uint32_t row_count : count_index_uses(indexes, templates_->size()))
      skip_rows(index++, sign * row_count);
  }
  row_ = row;
}

const StringList& MessageCursor::read_hex_values() {
  if (has_hex_values_) return hex_values_;
  ByteReader input = hex_input_;
  read_strings(input, hex_count_, hex_values_, Alphabet::kHex);
  check_format(hex_values_.size() == hex_count_, "hex values disagree with their templates");
  has_hex_values_ = true;
  return hex_values_;
}

bool MessageCursor::render_row(uint32_t row, bool are_tails, ByteBuffer& message) {
  // In units of the time to skip a row.
  constexpr size_t kRenderCost = 128;
  constexpr size_t kDecodeCost = 8;
  render_cost_ += kRenderCost + std::max(row, row_) - std::min(row, row_);
  if (render_cost_ > kDecodeCost * template_indexes_.size()) return false;
  seek_row(row);

  const uint32_t index = template_indexes_[row];
  std::string_view entry = (*templates_)[index];
  const MessageTemplate stored(entry);
  auto& [numbers, hex_values] = row_variables_;
  numbers.resize(0);
  hex_values.clear();
  if (is_unstructured(index)) {
    numbers_.append_numbers(index, numbers);
    if (stored.get_hex_count() > 0) hex_values.append(read_hex_values(), hex_index_, stored.get_hex_count());
  } else {
    table_->append_variables(index, row_variables_);
  }
  check_format(numbers.size() == stored.get_number_count() && hex_values.size() == stored.get_hex_count(),
               "patterns disagree with their template");
  if (are_tails) entry = table_->restore_template(index, entry);
  render_message(MessageTemplate(entry), numbers.data(), hex_values, 0, message);
  return true;
}

}  // namespace wintrail::columnar
