#include "part/codec/integer_codec.h"
#include "part/granule/field_columns.h"
#include "part/granule/limits.h"

namespace wintrail::columnar {

void FieldDecoder::read_keys(ByteReader& input) {
  // Each key takes at least a byte of the shapes, before compression.
  read_strings(input, kMaxCompressionRatio * input.get_remaining_bytes().size(), paths_);
  const Buffer<uint32_t> types(paths_.size());
  read_integers(input, types);
  keys_.resize(paths_.size());
  for (size_t key = 0; key < keys_.size(); ++key) {
    check_format(types[key] <= static_cast<uint32_t>(FieldType::kJson), "a field type is unknown");
    keys_[key] = {paths_[key], static_cast<FieldType>(types[key])};
  }
}

void FieldDecoder::count_occurrences() {
  const Buffer<uint32_t> use_counts(shape_offsets_.size() - 1, 0);
  row_offsets_.resize(row_shapes_.size() + 1);
  uint64_t total = 0;
  for (size_t row = 0; row < row_shapes_.size(); ++row) {
    check_format(total <= kMaxColumnValues, "a granule has too many fields");
    row_offsets_[row] = total;
    total += get_shape(row_shapes_[row]).size();
    ++use_counts[row_shapes_[row]];
  }
  row_offsets_.back() = total;
  columns_.assign(keys_.size(), {});
  for (size_t shape = 0; shape < use_counts.size(); ++shape) {
    for (const uint32_t key : get_shape(shape)) columns_[key].occurrence_count += use_counts[shape];
  }
  uint32_t offset = 0;
  for (Column& column : columns_) column.first_occurrence = std::exchange(offset, offset + column.occurrence_count);
  value_indexes_.resize(total);
}

void FieldDecoder::read_shapes(ByteReader input, size_t row_count, size_t page_count) {
  read_keys(input);
  StringList shapes;
  read_strings(input, row_count, shapes);
  shape_offsets_.assign(1, 0);
  shape_keys_.clear();
  for (size_t shape = 0; shape < shapes.size(); ++shape) {
    for (ByteReader keys(shapes[shape]); !keys.empty();) {
      const uint64_t key = keys.read_varint();
      check_format(key < keys_.size(), "a shape refers to no key");
      shape_keys_.push_back(key);
    }
    shape_offsets_.push_back(shape_keys_.size());
  }
  row_shapes_.resize(row_count);
  check_format(read_dictionary_indexes(input, row_shapes_, {}) == shapes.size(),
               "shape indexes disagree with their dictionary");
  count_occurrences();

  const Buffer<uint32_t> key_counts(page_count);
  read_integers(input, key_counts);
  pages_.resize(page_count);
  size_t key = 0;
  for (size_t page_index = 0; page_index < page_count; ++page_index) {
    check_format(key_counts[page_index] <= keys_.size() - key, "field pages have too many keys");
    pages_[page_index].first_key = key;
    pages_[page_index].key_count = key_counts[page_index];
    for (const size_t end = key + key_counts[page_index]; key < end; ++key) columns_[key].page_index = page_index;
  }
  check_format(key == keys_.size(), "field pages have too few keys");
}

void FieldDecoder::read_page(ByteReader input, size_t page_index) {
  Page& page = pages_[page_index];
  const std::span<Column> columns = columns_.get_span(page.first_key, page.key_count);
  uint32_t value_count = 0;
  for (Column& column : columns) {
    column.value_count =
        read_dictionary_indexes(input, value_indexes_.get_span(column.first_occurrence, column.occurrence_count), {});
    column.first_value = std::exchange(value_count, value_count + column.value_count);
  }
  const Buffer<uint32_t> hex_flags(columns.size());
  read_integers(input, hex_flags);
  read_strings(input, value_count, page.text_values);
  read_hex_strings(input, value_count, page.hex_values);
  page.values.resize(value_count);
  size_t next_text_index = 0;
  size_t next_hex_index = 0;
  for (size_t index = 0; index < columns.size(); ++index) {
    const StringList& list = hex_flags[index] != 0 ? page.hex_values : page.text_values;
    size_t& next_index = hex_flags[index] != 0 ? next_hex_index : next_text_index;
    check_format(columns[index].value_count <= list.size() - next_index, "a field column lacks values");
    for (std::string_view& value : page.values.get_span(columns[index].first_value, columns[index].value_count)) {
      value = list[next_index++];
    }
  }
}

void FieldDecoder::assemble_rows() {
  struct Cursor {
    const uint32_t* value_index;
    uint32_t first_entry;
  };
  const Buffer<Cursor> cursors(columns_.size());
  entries_.clear();
  for (uint32_t key = 0; key < columns_.size(); ++key) {
    const Column& column = columns_[key];
    cursors[key] = {&value_indexes_[column.first_occurrence], static_cast<uint32_t>(entries_.size())};
    Entry* entry = entries_.extend(column.value_count);
    for (const std::string_view value :
         pages_[column.page_index].values.get_span(column.first_value, column.value_count)) {
      *entry++ = {value.data(), static_cast<uint32_t>(value.size()), key};
    }
  }
  // First the keys in row order, by copies that do not branch on a row's field count.
  row_entries_.resize(value_indexes_.size());
  if (row_entries_.empty()) return;
  for (size_t row = 0; row < row_shapes_.size(); ++row) {
    const std::span<const uint32_t> shape = get_shape(row_shapes_[row]);
    copy_padded(&row_entries_[row_offsets_[row]], shape.data(), shape.size_bytes());
  }
  for (uint32_t& element : row_entries_) {
    Cursor& cursor = cursors[element];
    element = cursor.first_entry + *cursor.value_index++;
  }
}

void FieldDecoder::release_columns() {
  shape_keys_ = {};
  row_shapes_ = {};
  columns_ = {};
  value_indexes_ = {};
  for (Page& page : pages_) page.values = {};
}

FieldColumn FieldDecoder::get_column(uint32_t key_index, Buffer<FieldOccurrence>& occurrences) const {
  // The positions of the key in each shape.
  Buffer<uint32_t> positions;
  Buffer<uint32_t> position_offsets(1, 0);
  for (size_t shape = 0; shape + 1 < shape_offsets_.size(); ++shape) {
    const std::span<const uint32_t> keys = get_shape(shape);
    for (size_t position = 0; position < keys.size(); ++position) {
      if (keys[position] == key_index) positions.push_back(position);
    }
    position_offsets.push_back(positions.size());
  }
  positions.push_back(0);
  const Column& column = columns_[key_index];
  const uint32_t* value_indexes = &value_indexes_[column.first_occurrence];
  occurrences.resize(column.occurrence_count);
  size_t count = 0;
  for (uint32_t row = 0; row < row_shapes_.size(); ++row) {
    const uint32_t first = position_offsets[row_shapes_[row]];
    const uint32_t position_count = position_offsets[row_shapes_[row] + 1] - first;
    // The first is written even if the row has none, into padding at worst, which avoids an unpredictable branch.
    occurrences[count] = {row, positions[first], value_indexes[count]};
    for (size_t index = 1; index < position_count; ++index) {
      occurrences[count + index] = {row, positions[first + index], value_indexes[count + index]};
    }
    count += position_count;
  }
  return {pages_[column.page_index].values.get_span(column.first_value, column.value_count), occurrences};
}

}  // namespace wintrail::columnar
