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

WINTRAIL_KERNEL void intern_shapes(const ShapeList& members, StringDictionary& shapes, uint32_t* indexes) {
  const auto get_bytes = [&](size_t index) {
    return TaggedText{{reinterpret_cast<const char*>(members[index].data()), members[index].size_bytes()}};
  };
  shapes.intern_all(members.size(), get_bytes, indexes);
}

}  // namespace

bool MessageTableWriter::prepare_table(const StringList& templates, std::span<const uint32_t> template_indexes,
                                       std::span<const FurtherLines> lines) {
  templates_ = &templates;
  template_indexes_ = template_indexes;
  parser_.parse_templates(templates, lines);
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
  return true;
}

void MessageTableWriter::transpose_members() {
  const ShapeList& members = parser_.get_members();
  const Buffer<uint32_t> keys(members.keys.size());
  std::ranges::transform(members.keys, keys.begin(), [&](uint32_t prefix) { return parser_.get_prefix_key(prefix); });
  const Buffer<uint32_t> cursors = columns_.allocate_cells(count_index_uses(keys, parser_.get_key_kinds().size()));
  Cell* const cells = columns_.cells.data();
  const StructureParser::ValueRange* const values = parser_.get_values().data();
  for (uint32_t index = 0, member = 0; index < members.size(); ++index) {
    for (const uint32_t end = members.offsets[index + 1]; member < end; ++member) {
      cells[cursors[keys[member]]++] = {index, values[member].offset, values[member].size};
    }
  }
  columns_.intern_values(templates_->bytes.data(), parser_.get_key_kinds(), true);

  struct PatternCursor {
    const uint32_t* value_index;
    uint32_t first_pattern;
    bool has_variables;
  };
  patterns_.clear();
  Buffer<PatternCursor> pattern_cursors;
  for (size_t key = 0; key < columns_.size(); ++key) {
    const bool has_variables = run_kernel<has_placeholder>(columns_.get_value_bytes(key));
    pattern_cursors.push_back(
        {columns_.get_value_indexes(key).data(), static_cast<uint32_t>(patterns_.texts.size()), has_variables});
    for (size_t index = columns_.value_offsets[key]; has_variables && index < columns_.value_offsets[key + 1];
         ++index) {
      patterns_.texts.push_back(columns_.values[index]);
    }
    patterns_.key_ends.push_back(patterns_.texts.size());
  }
  for (size_t index = 0; index < members.size(); ++index) {
    uint32_t* pattern = patterns_.members.keys.reserve_tail(members[index].size());
    for (const uint32_t key : keys.get_span(members.offsets[index], members[index].size())) {
      PatternCursor& cursor = pattern_cursors[key];
      if (cursor.has_variables) *pattern++ = cursor.first_pattern + *cursor.value_index++;
    }
    patterns_.members.keys.set_end(pattern);
    patterns_.members.offsets.push_back(patterns_.members.keys.size());
  }
}

StringList MessageTableWriter::list_tails() const {
  StringList tails;
  const ShapeList& members = parser_.get_members();
  for (size_t index = 0; index < templates_->size(); ++index) {
    std::string_view tail = (*templates_)[index];
    if (!members[index].empty()) {
      const auto [offset, size] = parser_.get_values()[members.offsets[index + 1] - 1];
      tail.remove_prefix(offset + size - templates_->offsets[index]);
    }
    tails.push_back(tail);
  }
  return tails;
}

void MessageTableWriter::write_variables(ByteBuffer& output, std::span<const uint32_t> numbers,
                                         const StringList& hex_values) {
  layout_.arrange_table(patterns_, template_row_counts_);
  const VariableLayout::Positions positions =
      layout_.locate_variables(*templates_, patterns_.members, template_indexes_);
  const UnstructuredMessages unstructured(*templates_, patterns_.members, template_row_counts_);
  // Filled, to bring it into the cache before the scattered stores.
  Variables variables{Buffer<uint32_t>(numbers.size(), 0)};
  uint32_t* const grouped_numbers = variables.numbers.data();
#pragma unroll 4
  for (const uint32_t* position = positions.numbers.data(); const uint32_t number : numbers)
    grouped_numbers[*position++] = number;
  const Buffer<uint32_t> hex_indexes = invert_permutation(positions.hex_values);

  run_kernel<gather_strings>(hex_values, std::span(hex_indexes).subspan(layout_.get_hex_count()), variables.hex_values);
  write_strings(output, variables.hex_values, Effort::kHigh, Alphabet::kHex);
  write_numbers(output, {*templates_, template_indexes_, unstructured.use_counts},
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
  const Buffer<uint32_t> key_ids = list_indexes(columns_.size());
  const TableKeys keys{parser_.get_key_table(), key_ids, parser_.get_key_kinds()};
  const Buffer<uint32_t> key_order = sort_table_keys(keys);
  write_members(output, key_order);
  end_section();
  write_dictionary_indexes(output, template_indexes_, run_sizes, Effort::kHigh);
  end_section();
  const Buffer<uint32_t> formats(templates_->size());
  std::ranges::transform(parser_.get_formats(), formats.begin(),
                         [](MessageFormat format) { return static_cast<uint32_t>(format); });
  write_column_table(
      output, {keys, key_order, columns_, payloads_, template_row_counts_, formats, parser_.get_members().list_sizes()},
      end_section);
}

}  // namespace wintrail::columnar
