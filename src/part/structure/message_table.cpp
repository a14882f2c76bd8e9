#include "part/structure/message_table.h"

#include <numeric>

#include "part/granule/number_columns.h"

namespace wintrail::columnar {
namespace {

// With fewer structured rows, parsing their templates in a query costs little beside the rest of the granule.
constexpr size_t kMinStructuredRowCount = 16;
constexpr size_t kMaxRowsPerStructuredRow = 16;
// Keys that hardly recur are data, and take less space as text.
constexpr size_t kMinMembersPerKey = 4;
constexpr size_t kMaxUncheckedKeyCount = 256;

Buffer<uint32_t> count_pattern_uses(const ShapeList& member_patterns, std::span<const uint32_t> template_row_counts,
                                    size_t pattern_count) {
  Buffer<uint32_t> use_counts(pattern_count, 0);
  for (size_t index = 0; index < member_patterns.size(); ++index) {
    for (const uint32_t pattern : member_patterns[index]) use_counts[pattern] += template_row_counts[index];
  }
  return use_counts;
}

WINTRAIL_KERNEL void gather_strings(const StringList& source, std::span<const uint32_t> indexes, StringList& strings) {
  strings.clear();
  strings.bytes.reserve_tail(source.bytes.size());
  for (const uint32_t index : indexes) strings.push_back(source[index]);
}

WINTRAIL_KERNEL void intern_shapes(const ShapeList& members, StringDictionary& shapes, uint32_t* indexes) {
  const auto get_bytes = [&](size_t index) {
    return TaggedText{{reinterpret_cast<const char*>(members[index].data()), members[index].size_bytes()}};
  };
  shapes.intern_all(members.size(), get_bytes, indexes);
}

}  // namespace

bool MessageTableWriter::prepare_table(const StringList& templates, std::span<const uint32_t> template_indexes,
                                       std::span<const bool> has_lines) {
  templates_ = &templates;
  template_indexes_ = template_indexes;
  parser_.parse_templates(templates, has_lines);
  const ShapeList& members = parser_.get_members();
  if (members.keys.empty()) return false;
  template_row_counts_ = count_index_uses(template_indexes, templates.size());
  size_t row_count = 0;
  size_t member_count = 0;
  for (size_t index = 0; index < templates.size(); ++index) {
    row_count += members[index].empty() ? 0 : template_row_counts_[index];
    member_count += members[index].size() * template_row_counts_[index];
  }
  if (row_count < std::max(kMinStructuredRowCount, template_indexes.size() / kMaxRowsPerStructuredRow) ||
      parser_.get_key_kinds().size() > std::max(kMaxUncheckedKeyCount, member_count / kMinMembersPerKey)) {
    return false;
  }
  transpose_members();
  const Buffer<uint32_t> use_counts =
      count_pattern_uses(member_patterns_, template_row_counts_, columns_.values.size());
  layout_.clear();
  for (size_t key = 0; key < columns_.size(); ++key) {
    for (size_t pattern = columns_.value_offsets[key]; pattern < columns_.value_offsets[key + 1]; ++pattern) {
      layout_.add_pattern(columns_.values[pattern], use_counts[pattern]);
    }
    layout_.end_key();
  }
  return true;
}

void MessageTableWriter::transpose_members() {
  const ShapeList& members = parser_.get_members();
  const Buffer<uint32_t> keys(members.keys.size());
  std::ranges::transform(members.keys, keys.begin(), [&](uint32_t prefix) { return parser_.get_prefix_key(prefix); });
  const Buffer<uint32_t> cursors = columns_.allocate_cells(count_index_uses(keys, parser_.get_key_kinds().size()));
  member_patterns_.offsets.clear();
  member_patterns_.offsets.append(members.offsets);
  member_patterns_.keys.resize(keys.size());
  // It holds each member's cell until the values are interned.
  uint32_t* const patterns = member_patterns_.keys.data();
  for (uint32_t index = 0, member = 0; index < members.size(); ++index) {
    for (const uint32_t end = members.offsets[index + 1]; member < end; ++member) {
      const StructureParser::ValueRange value = parser_.get_values()[member];
      columns_.cells[patterns[member] = cursors[keys[member]]++] = {index, value.shared_offset, value.size};
    }
  }
  columns_.intern_values(templates_->bytes.data(), parser_.get_key_kinds(), true);
  for (size_t member = 0; member < keys.size(); ++member) {
    patterns[member] = columns_.value_offsets[keys[member]] + columns_.value_indexes[patterns[member]];
  }
}

StringList MessageTableWriter::list_tails() const {
  StringList tails;
  const ShapeList& members = parser_.get_members();
  for (size_t index = 0; index < templates_->size(); ++index) {
    std::string_view tail = (*templates_)[index];
    if (!members[index].empty()) {
      const auto [offset, size, shared_offset] = parser_.get_values()[members.offsets[index + 1] - 1];
      tail.remove_prefix(offset + size - templates_->offsets[index]);
    }
    tails.push_back(tail);
  }
  return tails;
}

void MessageTableWriter::write_variables(ByteBuffer& output, std::span<const uint32_t> numbers,
                                         const StringList& hex_values) {
  const VariableLayout::Positions positions =
      layout_.locate_variables(*templates_, member_patterns_, template_indexes_);
  Variables variables{Buffer<uint32_t>(numbers.size())};
  uint32_t* const grouped_numbers = variables.numbers.data();
#pragma unroll 4
  for (const uint32_t* position = positions.numbers.data(); const uint32_t number : numbers)
    grouped_numbers[*position++] = number;
  const Buffer<uint32_t> hex_indexes = invert_permutation(positions.hex_values);

  run_kernel<gather_strings>(hex_values, std::span(hex_indexes).subspan(layout_.get_hex_count()), variables.hex_values);
  write_strings(output, variables.hex_values, Effort::kHigh, Alphabet::kHex);
  write_numbers(output, *templates_, positions.unstructured_rows,
                std::span(variables.numbers).subspan(layout_.get_number_count()), Effort::kHigh);

  run_kernel<gather_strings>(hex_values, std::span(hex_indexes).first(layout_.get_hex_count()), variables.hex_values);
  payloads_.clear();
  for (size_t key = 0; key < columns_.size(); ++key) {
    layout_.write_key_variables(payloads_.bytes, key, variables);
    payloads_.offsets.push_back(payloads_.bytes.size());
  }
}

void MessageTableWriter::write_members(ByteBuffer& output, std::span<const uint32_t> key_order) {
  const Buffer<uint32_t> key_ranks = invert_permutation(key_order);
  const Buffer<uint32_t> prefix_keys(parser_.get_prefixes().size());
  for (size_t prefix = 0; prefix < prefix_keys.size(); ++prefix)
    prefix_keys[prefix] = key_ranks[parser_.get_prefix_key(prefix)];
  write_count(output, prefix_keys.size());
  write_strings(output, parser_.get_prefixes(), Effort::kHigh);
  write_integers(output, prefix_keys, Effort::kHigh);

  const ShapeList& members = parser_.get_members();
  StringDictionary dictionary;
  const Buffer<uint32_t> template_shapes(members.size());
  run_kernel<intern_shapes>(members, dictionary, template_shapes.data());
  ShapeList shapes;
  for (size_t index = 0; index < members.size(); ++index) {
    if (template_shapes[index] < shapes.size()) continue;
    shapes.keys.append(members[index]);
    shapes.offsets.push_back(shapes.keys.size());
  }
  shapes.write_shapes(output, Effort::kHigh);
  write_dictionary_indexes(output, template_shapes, {}, Effort::kHigh);
}

void MessageTableWriter::write_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes,
                                        const std::function<void()>& end_section) {
  const Buffer<uint32_t> key_ids(columns_.size());
  std::iota(key_ids.begin(), key_ids.end(), 0);
  const TableKeys keys{parser_.get_key_table(), key_ids, parser_.get_key_kinds()};
  const Buffer<uint32_t> key_order = sort_table_keys(keys);
  write_members(output, key_order);
  end_section();
  write_dictionary_indexes(output, template_indexes_, run_sizes, Effort::kHigh);
  end_section();
  const Buffer<uint32_t> formats(templates_->size());
  std::ranges::transform(parser_.get_formats(), formats.begin(),
                         [](MessageFormat format) { return static_cast<uint32_t>(format); });
  write_column_table(output, {keys, key_order, columns_, payloads_, template_row_counts_, formats}, end_section);
}

void MessageTableReader::read_members(ByteReader input, ColumnTable& table) {
  table_ = &table;
  const Buffer<uint32_t> prefix_keys(input.read_count());
  read_strings(input, prefix_keys.size(), prefixes_);
  read_integers(input, prefix_keys);
  check_format(prefixes_.size() == prefix_keys.size() && find_max_value(prefix_keys) < table.get_keys().size(),
               "a prefix refers to no key");
  shapes_.read_shapes(input, table.get_entry_count(), prefixes_.size());
  template_shapes_.resize(table.get_entry_count());
  check_format(read_dictionary_indexes(input, template_shapes_, {}) == shapes_.size(),
               "shape indexes disagree with their dictionary");

  struct Cursor {
    const uint32_t* value_index;
    const uint32_t* end;
    size_t first_pattern;
  };
  const Buffer<Cursor> cursors(table.get_keys().size());
  table.read_all_pages();
  patterns_.clear();
  pattern_ends_.clear();
  for (uint32_t key = 0; key < cursors.size(); ++key) {
    const ColumnValues column = table.read_indexed_values(key);
    cursors[key] = {column.value_indexes.data(), column.value_indexes.data() + column.value_indexes.size(),
                    patterns_.size()};
    patterns_.append(column.values);
    pattern_ends_.push_back(patterns_.size());
  }
  member_patterns_.clear();
  for (const uint32_t shape : template_shapes_) {
    uint32_t* pattern = member_patterns_.keys.extend(shapes_[shape].size());
    for (const uint32_t prefix : shapes_[shape]) {
      Cursor& cursor = cursors[prefix_keys[prefix]];
      check_format(cursor.value_index != cursor.end, "a column lacks a member's value");
      *pattern++ = cursor.first_pattern + *cursor.value_index++;
    }
    member_patterns_.offsets.push_back(member_patterns_.keys.size());
  }
}

WINTRAIL_KERNEL void MessageTableReader::join_members(const StringList& tails, StringList& templates) const {
  size_t byte_count = tails.bytes.size();
  for (const uint32_t pattern : member_patterns_.keys) byte_count += patterns_[pattern].size();
  const Buffer<uint32_t> prefix_counts = shapes_.count_occurrences(template_shapes_, prefixes_.size());
  const Buffer<std::string_view> prefix_views(prefixes_.size());
  for (size_t prefix = 0; prefix < prefixes_.size(); ++prefix) {
    prefix_views[prefix] = prefixes_[prefix];
    byte_count += prefix_counts[prefix] * prefixes_[prefix].size();
  }
  check_format(byte_count <= kMaxTextBytes, "a granule's templates are too large");
  templates.clear();
  char* const start = templates.bytes.extend(byte_count);
  char* output = start;
  const uint32_t* pattern = member_patterns_.keys.data();
  const std::string_view* const patterns = patterns_.data();
  const std::string_view* const prefixes = prefix_views.data();
  for (size_t index = 0; index < tails.size(); ++index) {
    for (const uint32_t prefix : shapes_[template_shapes_[index]]) {
      output = append_padded(append_padded(output, prefixes[prefix]), patterns[*pattern++]);
    }
    output = append_padded(output, tails[index]);
    templates.offsets.push_back(output - start);
  }
}

void MessageTableReader::restore_templates(StringList& templates) {
  check_format(templates.size() == template_shapes_.size(), "templates disagree with their table");
  std::swap(tails_, templates);
  run_kernel<&MessageTableReader::join_members>(this, tails_, templates);
}

void MessageTableReader::restore_variables(ByteReader input, const StringList& templates,
                                           std::span<const uint32_t> template_indexes, Buffer<uint32_t>& numbers,
                                           StringList& hex_values) {
  check_format(templates.size() == template_shapes_.size(), "templates disagree with their table");
  const Buffer<uint32_t> use_counts =
      count_pattern_uses(member_patterns_, count_index_uses(template_indexes, templates.size()), patterns_.size());
  layout_.clear();
  for (uint32_t pattern = 0; const uint32_t end : pattern_ends_) {
    for (; pattern < end; ++pattern) layout_.add_pattern(patterns_[pattern], use_counts[pattern]);
    layout_.end_key();
  }
  const VariableLayout::Positions positions = layout_.locate_variables(templates, member_patterns_, template_indexes);
  variables_.hex_values.clear();
  for (uint32_t key = 0; key < pattern_ends_.size(); ++key) {
    layout_.read_key_variables(ByteReader(table_->read_payload(key)), key, variables_);
  }
  read_strings(input, positions.hex_values.size(), hex_values, Alphabet::kHex);
  variables_.hex_values.append(hex_values, 0, hex_values.size());
  check_format(variables_.hex_values.size() == positions.hex_values.size(), "hex values disagree with their templates");
  variables_.numbers.resize(positions.numbers.size());
  read_numbers(input, templates, positions.unstructured_rows,
               std::span(variables_.numbers).subspan(layout_.get_number_count()));

  run_kernel<gather_strings>(variables_.hex_values, positions.hex_values, hex_values);
  numbers.resize(positions.numbers.size());
  std::ranges::transform(positions.numbers, numbers.begin(),
                         [grouped = variables_.numbers.data()](uint32_t position) { return grouped[position]; });
}

}  // namespace wintrail::columnar
