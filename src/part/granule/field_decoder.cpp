#include "part/codec/integer_codec.h"
#include "part/granule/field_columns.h"
#include "part/granule/limits.h"
#include "part/granule/record_codec.h"

namespace wintrail::columnar {
namespace {

uint32_t count_hex_keys(std::span<const uint32_t> keys, std::span<const uint32_t> kinds) {
  uint32_t hex_count = 0;
#pragma clang loop vectorize(disable) unroll_count(4)
  for (const uint32_t key : keys) hex_count += static_cast<uint32_t>(is_hex_kind(kinds[key]));
  return hex_count;
}

}  // namespace

Buffer<uint32_t> ShapeList::count_occurrences(std::span<const uint32_t> record_shapes,
                                              std::span<const uint32_t> kinds) const {
  const Buffer<uint32_t> use_counts(size(), 0);
  for (const uint32_t shape : record_shapes) ++use_counts[shape];
  Buffer<uint32_t> counts(kinds.size(), 0);
  for (size_t shape = 0; shape < size(); ++shape) {
    for (const uint32_t use_count = use_counts[shape]; const uint32_t key : (*this)[shape]) counts[key] += use_count;
  }
  for (size_t key = 0; key < kinds.size(); ++key) counts[key] = is_hex_kind(kinds[key]) ? 0 : counts[key];
  return counts;
}

std::span<const FieldKey> FieldDecoder::list_keys() {
  if (field_keys_.size() == keys_.size()) return field_keys_;
  keys_.join_paths(paths_);
  field_keys_.resize(keys_.size());
  for (size_t key = 0; key < keys_.size(); ++key) field_keys_[key] = {paths_[key], get_field_type(keys_.kinds[key])};
  return field_keys_;
}

void FieldDecoder::read_shape_list(ByteReader& input, size_t row_count) {
  shapes_.offsets.assign(input.read_bounded_varint(row_count) + 1, 0);
  read_integers(input, shapes_.offsets.get_span(0, shapes_.size()));
  shapes_.keys.resize(input.read_count());
  check_format(convert_counts_to_offsets(shapes_.offsets) == shapes_.keys.size(),
               "shape sizes disagree with their total");
  read_series(input, shapes_.keys);
  check_format(shapes_.keys.empty() || find_max_value(shapes_.keys) < keys_.size(), "a shape refers to no key");
}

void FieldDecoder::locate_hex_values() {
  struct Counts {
    uint32_t field_count;
    uint32_t hex_count;
  };
  const Buffer<Counts> shape_counts(shapes_.size());
  for (size_t shape = 0; shape < shapes_.size(); ++shape) {
    shape_counts[shape] = {static_cast<uint32_t>(shapes_[shape].size()), count_hex_keys(shapes_[shape], keys_.kinds)};
  }
  hex_offsets_.resize(row_records_.size() + 1);
  uint32_t* hex_offset = hex_offsets_.data();
  Counts totals{};
  for (const uint32_t record : row_records_) {
    check_format(totals.field_count <= kMaxColumnValues, "a granule has too many fields");
    *hex_offset++ = totals.hex_count;
    const Counts counts = shape_counts[record_shapes_[record]];
    totals = {totals.field_count + counts.field_count, totals.hex_count + counts.hex_count};
  }
  *hex_offset = totals.hex_count;
  uint64_t record_field_count = 0;
  for (const uint32_t shape : record_shapes_) record_field_count += shape_counts[shape].field_count;
  check_format(record_field_count <= totals.field_count, "a granule has unused records");
}

void FieldDecoder::read_page_layout(ByteReader& input, size_t page_count) {
  const Buffer<uint32_t> occurrence_counts = shapes_.count_occurrences(record_shapes_, keys_.kinds);
  const Buffer<uint32_t> key_counts(page_count);
  read_integers(input, key_counts);
  pages_.resize(page_count);
  columns_.resize(keys_.size());
  uint32_t key = 0;
  uint32_t occurrence_count = 0;
  for (uint32_t page_index = 0; page_index < page_count; ++page_index) {
    check_format(key_counts[page_index] <= keys_.size() - key, "field pages have too many keys");
    pages_[page_index].first_key = key;
    pages_[page_index].key_count = key_counts[page_index];
    for (const size_t end = key + key_counts[page_index]; key < end; ++key) {
      columns_[key] = {page_index, occurrence_count, occurrence_counts[key]};
      occurrence_count += occurrence_counts[key];
    }
  }
  check_format(key == keys_.size(), "field pages have too few keys");
  value_indexes_.resize(occurrence_count);
}

void FieldDecoder::read_shapes(ByteReader input, std::span<const uint32_t> run_sizes, size_t row_count,
                               size_t page_count) {
  field_keys_.clear();
  keys_.read_keys(input);
  read_shape_list(input, row_count);
  row_records_.resize(row_count);
  record_shapes_.resize(read_dictionary_indexes(input, row_records_, run_sizes));
  check_format(read_dictionary_indexes(input, record_shapes_, {}) == shapes_.size(),
               "shape indexes disagree with their dictionary");
  locate_hex_values();
  layout_ = static_cast<RecordLayout>(input.read_bounded_varint(uint8_t(RecordLayout::kReferenced)));
  if (is_transposed()) return read_page_layout(input, page_count);
  check_format(page_count == 1, "records that are not transposed must take one page");
}

void FieldDecoder::read_hex_values(ByteReader input) {
  read_strings(input, hex_offsets_.back(), hex_values_, Alphabet::kHex);
  check_format(hex_values_.size() == hex_offsets_.back(), "hex values disagree with their shapes");
}

// Returns the number of distinct values.
uint32_t FieldDecoder::read_value_indexes(ByteReader& input, std::span<Column> columns) {
  const auto get_indexes = [&](const Column& column) {
    return value_indexes_.get_span(column.first_occurrence, column.occurrence_count);
  };
  size_t shared_count = 0;
  for (const Column& column : columns) {
    if (column.occurrence_count < kMinSeparateColumnSize) {
      shared_count += column.occurrence_count;
    } else {
      read_integers(input, get_indexes(column));
    }
  }
  const Buffer<uint32_t> shared_ranks(shared_count);
  read_integers(input, shared_ranks);
  const uint32_t* next_rank = shared_ranks.data();
  uint32_t value_count = 0;
  for (Column& column : columns) {
    if (column.occurrence_count < kMinSeparateColumnSize) {
      next_rank = std::ranges::copy_n(next_rank, column.occurrence_count, get_indexes(column).begin()).in;
    }
    column.value_count = convert_ranks_to_indexes(get_indexes(column));
    column.first_value = std::exchange(value_count, value_count + column.value_count);
  }
  return value_count;
}

void FieldDecoder::read_page(ByteReader input, size_t page_index) {
  if (!is_transposed()) {
    if (layout_ == RecordLayout::kReferenced) {
      read_referenced_records(input, record_shapes_.size(), records_);
    } else {
      read_strings(input, record_shapes_.size(), records_);
    }
    return check_format(records_.size() == record_shapes_.size(), "records disagree with their shapes");
  }
  Page& page = pages_[page_index];
  const std::span<Column> columns = columns_.get_span(page.first_key, page.key_count);
  const uint32_t value_count = read_value_indexes(input, columns);
  const Buffer<uint32_t> alphabets(columns.size());
  read_integers(input, alphabets);
  const size_t list_count = count_value_lists(alphabets);
  check_format(list_count <= kAlphabetCount, "a field column has an unknown alphabet");
  for (size_t list = 0; list < list_count; ++list) {
    read_strings(input, value_count, page.value_lists[list], static_cast<Alphabet>(list));
  }
  page.values.resize(value_count);
  std::array<size_t, kAlphabetCount> next_indexes{};
  for (size_t index = 0; index < columns.size(); ++index) {
    const StringList& list = page.value_lists[alphabets[index]];
    size_t& next_index = next_indexes[alphabets[index]];
    check_format(columns[index].value_count <= list.size() - next_index, "a field column lacks values");
    for (std::string_view& value : page.values.get_span(columns[index].first_value, columns[index].value_count)) {
      value = list[next_index++];
    }
  }
}

WINTRAIL_KERNEL void FieldDecoder::join_columns() {
  struct Cursor {
    const uint32_t* value_index;
    // Null for a hex key.
    const std::string_view* values;
  };
  const Buffer<Cursor> cursors(columns_.size(), {});
  size_t byte_count = 0;
  for (uint32_t key = 0; key < columns_.size(); ++key) {
    const Column& column = columns_[key];
    if (is_hex_key(key)) continue;
    cursors[key] = {&value_indexes_[column.first_occurrence], &pages_[column.page_index].values[column.first_value]};
    for (const uint32_t index : value_indexes_.get_span(column.first_occurrence, column.occurrence_count)) {
      const size_t size = cursors[key].values[index].size();
      byte_count += size + (size < kLengthContinuesFlag ? 1 : kMaxRecordLengthBytes);
    }
  }
  check_format(byte_count <= kMaxTextBytes, "a granule's records are too large");
  records_.clear();
  char* output = records_.bytes.reserve_tail(byte_count);
  for (const uint32_t shape : record_shapes_) {
    for (const uint32_t key : shapes_[shape]) {
      Cursor& cursor = cursors[key];
      if (cursor.values == nullptr) continue;
      const std::string_view value = cursor.values[*cursor.value_index++];
      output = append_padded(store_record_length(output, value.size()), value);
    }
    records_.offsets.push_back(output - records_.bytes.data());
  }
  records_.bytes.set_end(output);
}

void FieldDecoder::assemble_records() {
  if (is_transposed()) run_kernel<&FieldDecoder::join_columns>(this);
}

void FieldDecoder::release_columns() {
  columns_ = {};
  value_indexes_ = {};
  pages_.clear();
}

void FieldDecoder::list_row_fields(uint32_t row, Buffer<Field>& fields) {
  const std::span<const FieldKey> keys = list_keys();
  ByteReader record(records_[row_records_[row]]);
  size_t hex_index = hex_offsets_[row];
  fields.clear();
  for (const uint32_t key : shapes_[record_shapes_[row_records_[row]]]) {
    fields.push_back(
        {keys[key].path, is_hex_key(key) ? hex_values_[hex_index++] : read_record_value(record), keys[key].type});
  }
}

// Where one key occurs in each shape.
struct FieldDecoder::KeyPositions {
  struct Position {
    uint32_t field_index;
    // Among the row's hex values, or among the values of its record.
    uint32_t rank;
  };

  KeyPositions(const FieldDecoder& decoder, uint32_t key_index) {
    const bool is_hex = decoder.is_hex_key(key_index);
    for (size_t shape = 0; shape < decoder.shapes_.size(); ++shape) {
      const std::span<const uint32_t> keys = decoder.shapes_[shape];
      Position position{};
      for (auto key = keys.begin(); (key = std::find(key, keys.end(), key_index)) != keys.end(); ++key) {
        for (; position.field_index < key - keys.begin(); ++position.field_index) {
          position.rank += static_cast<uint32_t>(decoder.is_hex_key(keys[position.field_index]) == is_hex);
        }
        positions.push_back(position);
      }
      offsets.push_back(positions.size());
    }
    // Read, and ignored, for a last shape without the key.
    positions.push_back({});
  }

  std::span<const Position> operator[](size_t shape) const {
    return positions.get_span(offsets[shape], offsets[shape + 1] - offsets[shape]);
  }

  Buffer<Position> positions;
  Buffer<uint32_t> offsets{1, 0};
};

// Transposes one column: sets its distinct `values`, and returns the index of each occurrence in a record.
Buffer<uint32_t> FieldDecoder::extract_values(const KeyPositions& positions, Buffer<std::string_view>& values) const {
  StringDictionary dictionary;
  Buffer<uint32_t> indexes;
  for (size_t index = 0; index < records_.size(); ++index) {
    ByteReader record(records_[index]);
    for (uint32_t rank = 0; const KeyPositions::Position& position : positions[record_shapes_[index]]) {
      std::string_view value;
      for (; rank <= position.rank; ++rank) value = read_record_value(record);
      indexes.push_back(run_kernel<&StringDictionary::intern>(&dictionary, value, 0));
      if (indexes.back() == values.size()) values.push_back(value);
    }
  }
  return indexes;
}

void FieldDecoder::list_occurrences(uint32_t key_index, Occurrences& occurrences) const {
  const KeyPositions positions(*this, key_index);
  occurrences.clear();
  for (uint32_t record = 0; record < record_shapes_.size(); ++record) {
    for (size_t count = positions[record_shapes_[record]].size(); count > 0; --count)
      occurrences.entries.push_back(record);
  }
  if (is_hex_key(key_index)) {
    for (uint32_t row = 0; row < row_records_.size(); ++row) {
      for (const KeyPositions::Position& position : positions[record_shapes_[row_records_[row]]]) {
        occurrences.values.push_back(hex_values_[hex_offsets_[row] + position.rank]);
      }
    }
  } else if (is_transposed()) {
    const Column& column = columns_[key_index];
    occurrences.codes.append(value_indexes_.get_span(column.first_occurrence, column.occurrence_count));
    occurrences.values.append(pages_[column.page_index].values.get_span(column.first_value, column.value_count));
  } else {
    Buffer<std::string_view> values;
    occurrences.codes = extract_values(positions, values);
    occurrences.values.append(values);
  }
  for (uint32_t& code : occurrences.codes) ++code;
}

void FieldDecoder::find_rows(std::string_view substring, bool ignores_ascii_case, Buffer<uint32_t>& rows) const {
  ByteBuffer folded;
  const auto contains_substring = [&](std::string_view text) {
    if (ignores_ascii_case) fold_ascii_case(text, folded);
    return substring.empty() ||
           find_substring(ignores_ascii_case ? folded.get_view() : text, substring, 0) != std::string_view::npos;
  };
  const Buffer<bool> record_matches(records_.size(), false);
  for (size_t index = 0; index < records_.size(); ++index) {
    if (!contains_substring(records_[index])) continue;
    for (ByteReader record(records_[index]); !record.empty() && !record_matches[index];) {
      record_matches[index] = contains_substring(read_record_value(record));
    }
  }
  const bool may_match_hex_value = contains_substring(hex_values_.bytes.get_view());
  rows.clear();
  for (uint32_t row = 0; row < row_records_.size(); ++row) {
    bool matches = record_matches[row_records_[row]];
    for (uint32_t index = hex_offsets_[row]; may_match_hex_value && !matches && index < hex_offsets_[row + 1];
         ++index) {
      matches = contains_substring(hex_values_[index]);
    }
    if (matches) rows.push_back(row);
  }
}

FieldColumn FieldDecoder::get_column(uint32_t key_index, ColumnStorage& storage) const {
  const KeyPositions positions(*this, key_index);
  // Sets the occurrences, each with the value index get_value_index(row, position, index among the row's).
  const auto list_occurrences = [&](auto get_value_index) {
    for (uint32_t row = 0; row < row_records_.size(); ++row) {
      const auto row_positions = positions[record_shapes_[row_records_[row]]];
      FieldOccurrence* output = storage.occurrences.extend(row_positions.size());
      // The first is written even if the row has none, into padding at worst, which avoids an unpredictable branch.
      uint32_t index = 0;
      do {
        const KeyPositions::Position& position = row_positions.data()[index];
        output[index] = {row, position.field_index, get_value_index(row, position, index)};
      } while (++index < row_positions.size());
    }
  };
  if (is_hex_key(key_index)) {
    list_occurrences([&](uint32_t row, const auto& position, uint32_t) { return hex_offsets_[row] + position.rank; });
    for (FieldOccurrence& occurrence : storage.occurrences) {
      storage.values.push_back(hex_values_[std::exchange(occurrence.value_index, storage.values.size())]);
    }
    return {storage.values, storage.occurrences};
  }
  Buffer<uint32_t> value_indexes;
  std::span<const std::string_view> values;
  if (is_transposed()) {
    const Column& column = columns_[key_index];
    value_indexes.append(value_indexes_.get_span(column.first_occurrence, column.occurrence_count));
    values = pages_[column.page_index].values.get_span(column.first_value, column.value_count);
  } else {
    value_indexes = extract_values(positions, storage.values);
    values = storage.values;
  }
  value_indexes.push_back(0);
  Buffer<uint32_t> record_offsets;
  for (const uint32_t shape : record_shapes_) record_offsets.push_back(positions[shape].size());
  convert_counts_to_offsets(record_offsets);
  list_occurrences([&](uint32_t row, const auto&, uint32_t index) {
    return value_indexes[record_offsets[row_records_[row]] + index];
  });
  return {values, storage.occurrences};
}

}  // namespace wintrail::columnar
