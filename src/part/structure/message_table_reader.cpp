#include "part/structure/message_table_reader.h"

#include "part/granule/number_columns.h"

namespace wintrail::columnar {

void MessageTableReader::read_members(ByteReader input, ColumnTable& table) {
  table_ = &table;
  member_values_.clear();
  prefix_keys_.resize(input.read_count());
  read_strings(input, prefix_keys_.size(), prefixes_);
  read_integers(input, prefix_keys_);
  check_format(prefixes_.size() == prefix_keys_.size() && find_max_value(prefix_keys_) < table.get_keys().size(),
               "a prefix refers to no key");
  shapes_.read_shapes(input, table.get_entry_count(), prefixes_.size());
  for (size_t shape = 0; shape < shapes_.size(); ++shape)
    check_format(shapes_[shape].size() <= kMaxMemberCount, "a template has too many members");
  template_shapes_.resize(table.get_entry_count());
  check_format(read_dictionary_indexes(input, template_shapes_, {}) == shapes_.size(),
               "shape indexes disagree with their dictionary");

  const Buffer<uint32_t> prefix_counts = shapes_.count_occurrences(template_shapes_, prefixes_.size());
  const Buffer<uint64_t> member_counts(table.get_keys().size(), 0);
  prefix_byte_count_ = 0;
  for (size_t prefix = 0; prefix < prefixes_.size(); ++prefix) {
    member_counts[prefix_keys_[prefix]] += prefix_counts[prefix];
    prefix_byte_count_ += prefix_counts[prefix] * prefixes_[prefix].size();
  }
  table.read_all_pages();
  columns_.resize(member_counts.size());
  for (uint32_t key = 0; key < columns_.size(); ++key) {
    columns_[key] = table.read_indexed_values(key);
    check_format(columns_[key].value_indexes.size() == member_counts[key], "a column disagrees with its members");
  }
}

void MessageTableReader::list_member_values() {
  if (member_values_.size() > 0) return;
  std::vector<const uint32_t*> cursors(columns_.size());
  for (size_t key = 0; key < columns_.size(); ++key) cursors[key] = columns_[key].value_indexes.data();
  for (const uint32_t* const keys = prefix_keys_.data(); const uint32_t shape : template_shapes_) {
    uint32_t* value_index = member_values_.keys.extend(shapes_[shape].size());
    for (const uint32_t prefix : shapes_[shape]) *value_index++ = *cursors[keys[prefix]]++;
    member_values_.offsets.push_back(member_values_.keys.size());
  }
}

// Writes a template up to its tail, and returns the end.
WINTRAIL_KERNEL char* MessageTableReader::join_members(size_t template_index, char* output) const {
  const uint32_t* value_index = member_values_[template_index].data();
  for (const uint32_t prefix : shapes_[template_shapes_[template_index]]) {
    const std::string_view value = columns_[prefix_keys_[prefix]].values[*value_index++];
    output = append_short_text(append_short_text(output, prefixes_[prefix]), value);
  }
  return output;
}

WINTRAIL_KERNEL void MessageTableReader::join_templates(const StringList& tails, StringList& templates) const {
  size_t byte_count = tails.bytes.size() + prefix_byte_count_;
  for (const ColumnValues& column : columns_) {
    for (const uint32_t index : column.value_indexes) byte_count += column.values[index].size();
  }
  check_format(byte_count <= kMaxTextBytes, "a granule's templates are too large");
  templates.clear();
  char* const start = templates.bytes.extend(byte_count);
  char* output = start;
  for (size_t index = 0; index < tails.size(); ++index) {
    output = append_short_text(join_members(index, output), tails[index]);
    templates.offsets.push_back(output - start);
  }
}

void MessageTableReader::restore_templates(StringList& templates) {
  list_member_values();
  run_kernel<&MessageTableReader::join_templates>(this, templates, tails_);
  std::swap(tails_, templates);
}

void MessageTableReader::arrange_variables(std::span<const uint32_t> template_row_counts) {
  list_member_values();
  patterns_.clear();
  for (const ColumnValues& column : columns_) {
    if (run_kernel<has_placeholder>(join_adjacent_values(column.values))) patterns_.texts.append(column.values);
    patterns_.key_ends.push_back(patterns_.texts.size());
  }
  // Those of a prefix's key. The step is 0 if it lists none.
  struct PrefixPatterns {
    uint32_t first;
    uint32_t step;
  };
  Buffer<PrefixPatterns> prefix_patterns;
  for (const uint32_t key : prefix_keys_) {
    const uint32_t first = key == 0 ? 0 : patterns_.key_ends[key - 1];
    prefix_patterns.push_back({first, static_cast<uint32_t>(first < patterns_.key_ends[key])});
  }
  uint32_t* pattern = patterns_.members.keys.reserve_tail(member_values_.keys.size());
  for (const uint32_t* value_index = member_values_.keys.data(); const uint32_t shape : template_shapes_) {
    for (const uint32_t prefix : shapes_[shape]) {
      const auto [first, step] = prefix_patterns[prefix];
      *pattern = first + *value_index++;
      pattern += step;
    }
    patterns_.members.offsets.push_back(pattern - patterns_.members.keys.data());
  }
  patterns_.members.keys.set_end(pattern);
  layout_.arrange_table(patterns_, template_row_counts);
  hex_list_indexes_.assign(columns_.size(), kUnmappedIndex);
  hex_list_count_ = 0;
  use_counts_.assign(patterns_.texts.size(), 0);
}

const StringList& MessageTableReader::load_key_variables(uint32_t key) {
  uint32_t& index = hex_list_indexes_[key];
  if (index != kUnmappedIndex) return key_hex_values_[index];
  if (hex_list_count_ == key_hex_values_.size()) key_hex_values_.emplace_back();
  StringList& hex_values = key_hex_values_[hex_list_count_];
  layout_.read_key_variables(ByteReader(table_->read_payload(key)), key, numbers_, hex_values);
  index = hex_list_count_++;
  return hex_values;
}

void MessageTableReader::restore_variables(ByteReader input, std::span<const uint32_t> template_row_counts,
                                           MessageDecoder& messages) {
  StringList hex_values;
  StringList next_values;
  const auto append_hex_values = [&] {
    if (next_values.size() > 0) hex_values.append(next_values, 0, next_values.size());
    check_format(hex_values.bytes.size() <= kMaxTextBytes, "a granule's hex values are too large");
  };
  for (uint32_t key = 0; key < columns_.size(); ++key) {
    layout_.read_key_variables(ByteReader(table_->read_payload(key)), key, numbers_, next_values);
    append_hex_values();
  }
  const UnstructuredMessages unstructured(messages.templates, patterns_.members, template_row_counts);
  read_strings(input, unstructured.totals.hex_count, next_values, Alphabet::kHex);
  check_format(next_values.size() == unstructured.totals.hex_count, "hex values disagree with their templates");
  append_hex_values();
  numbers_.resize(layout_.get_number_count() + unstructured.totals.number_count);
  read_numbers(input, {messages.templates, messages.template_indexes, unstructured.use_counts},
               std::span(numbers_).subspan(layout_.get_number_count()));

  const VariableLayout::Positions positions =
      layout_.locate_variables(messages.templates, patterns_.members, messages.template_indexes);
  run_kernel<gather_strings>(hex_values, positions.hex_values, messages.hex_values);
  messages.numbers.resize(positions.numbers.size());
  std::ranges::transform(positions.numbers, messages.numbers.begin(),
                         [grouped = numbers_.data()](uint32_t position) { return grouped[position]; });
}

void MessageTableReader::append_variables(size_t template_index, Variables& variables) {
  for (const uint32_t member : patterns_.members[template_index]) {
    const VariableLayout::Pattern& pattern = layout_.get_patterns()[member];
    // A row can use a pattern twice.
    const uint32_t use = use_counts_[member]++;
    if (!pattern.has_variables()) continue;
    const StringList& hex_values = load_key_variables(pattern.key);
    for (uint32_t slot = 0; slot < pattern.number_count; ++slot)
      variables.numbers.push_back(numbers_[layout_.get_slot_offset(pattern.first_slot + slot) + use]);
    if (pattern.hex_count == 0) continue;
    const size_t first_index = pattern.first_hex_value - layout_.get_first_hex_value(pattern.key);
    variables.hex_values.append(hex_values, first_index + (size_t{use} * pattern.hex_count), pattern.hex_count);
  }
  skip_rows(template_index, UINT32_MAX);
}

std::string_view MessageTableReader::restore_template(size_t template_index, std::string_view tail) {
  size_t byte_count = tail.size();
  for (const uint32_t* value_index = member_values_[template_index].data();
       const uint32_t prefix : shapes_[template_shapes_[template_index]]) {
    byte_count += prefixes_[prefix].size() + columns_[prefix_keys_[prefix]].values[*value_index++].size();
  }
  check_format(byte_count <= kMaxTextBytes, "a template is too large");
  row_template_.resize(byte_count);
  append_padded(join_members(template_index, row_template_.data()), tail);
  return row_template_.get_view();
}

}  // namespace wintrail::columnar
