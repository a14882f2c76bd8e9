#include "part/structure/parsed_templates.h"

namespace wintrail::columnar {

void ParsedTemplates::parse_granule(const MessageDecoder& messages) {
  templates_ = &messages.templates;
  Buffer<FurtherLines> lines;
  if (!messages.lines.empty()) {
    lines.assign(templates_->size(), FurtherLines::kNone);
    for (uint32_t row = 0; row < messages.template_indexes.size(); ++row) {
      if (messages.lines.has_row_lines(row)) lines[messages.template_indexes[row]] = FurtherLines::kAny;
    }
  }
  parser_.parse_templates(*templates_, lines);
}

Buffer<Cell> ParsedTemplates::find_cells(uint32_t key) const {
  Buffer<Cell> cells;
  const ShapeList& members = parser_.get_members();
  for (uint32_t index = 0, member = 0; index < members.size(); ++index) {
    for (const uint32_t end = members.offsets[index + 1]; member < end; ++member) {
      if (parser_.get_prefix_key(members.keys[member]) != key) continue;
      cells.push_back({index, parser_.get_values()[member].offset, parser_.get_values()[member].size});
    }
  }
  return cells;
}

ColumnValues ParsedTemplates::read_column(uint32_t key) {
  return builder_.build_column(templates_->bytes.data(), find_cells(key));
}

void ParsedTemplates::gather_variables(uint32_t key, const MessageDecoder& messages, PatternColumn& column) const {
  // The variables of each template that precede the key's.
  const Buffer<PlaceholderCounts> skipped_counts(templates_->size());
  for (const Cell& cell : find_cells(key)) {
    skipped_counts[cell.entry] = run_kernel<count_placeholders>(
        (*templates_)[cell.entry].substr(0, cell.offset - templates_->offsets[cell.entry]));
  }
  const VariableLayout& layout = column.get_layout();
  Variables& variables = column.get_variables();
  variables.numbers.resize(layout.get_number_count());
  const Buffer<uint32_t> hex_indexes(layout.get_hex_count());
  const Buffer<uint32_t> use_counts(layout.get_patterns().size(), 0);
  for (size_t row = 0; row < messages.template_indexes.size(); ++row) {
    const uint32_t template_index = messages.template_indexes[row];
    const uint32_t code = column.get_template_patterns()[template_index];
    if (code == kAbsentCode) continue;
    const VariableLayout::Pattern& pattern = layout.get_patterns()[code - 1];
    const uint32_t use = use_counts[code - 1]++;
    const PlaceholderCounts skipped = skipped_counts[template_index];
    for (uint32_t slot = 0; slot < pattern.number_count; ++slot) {
      variables.numbers[layout.get_slot_offset(pattern.first_slot + slot) + use] =
          messages.numbers[messages.number_offsets[row] + skipped.number_count + slot];
    }
    for (uint32_t slot = 0; slot < pattern.hex_count; ++slot) {
      hex_indexes[pattern.first_hex_value + (use * pattern.hex_count) + slot] =
          messages.hex_offsets[row] + skipped.hex_count + slot;
    }
  }
  for (const uint32_t index : hex_indexes) variables.hex_values.push_back(messages.hex_values[index]);
}

}  // namespace wintrail::columnar
