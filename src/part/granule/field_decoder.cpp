#include "part/granule/field_decoder.h"

#include "part/codec/integer_codec.h"
#include "part/granule/limits.h"
#include "part/granule/record_codec.h"

namespace wintrail::columnar {

void FieldDecoder::open_granule(GranuleSections& sections, const Granule& granule) {
  sections_ = &sections;
  granule_ = &granule;
  progress_ = {};
}

ColumnTable* FieldDecoder::open_table() {
  if (!has_table()) return nullptr;
  if (!progress_.has_table)
    table_.open_table(*sections_, kFieldKeySection, granule_->location->message_table_section, granule_->row_count);
  progress_.has_table = true;
  return &table_;
}

void FieldDecoder::check_field_count() const {
  const Buffer<uint32_t> field_counts(record_shapes_.size());
  uint64_t record_field_count = 0;
  for (size_t record = 0; record < field_counts.size(); ++record)
    record_field_count += field_counts[record] = shapes_[record_shapes_[record]].size();
  uint64_t field_count = 0;
  for (const uint32_t record : row_records_) field_count += field_counts[record];
  check_format(field_count - field_counts[row_records_.back()] <= kMaxColumnValues, "a granule has too many fields");
  check_format(record_field_count <= field_count, "a granule has unused records");
}

void FieldDecoder::read_record_shapes() {
  if (progress_.has_record_shapes) return;
  ByteReader input = sections_->load_section(kShapeSection);
  if (const ColumnTable* table = open_table()) {
    table_keys_.resize(table->get_keys().size());
    read_integers(input, table_keys_);
    check_format(table_keys_.empty() || find_max_value(table_keys_) < table_keys_.size(), "a key has no column");
  } else {
    keys_.read_keys(input);
  }
  shapes_.read_offsets(input, granule_->row_count);
  shape_key_input_ = input;
  shapes_.read_keys(input, 0, get_key_count());
  if (has_table()) {
    record_shapes_.resize(table_.get_entry_count());
  } else {
    row_records_.resize(granule_->row_count);
    record_shapes_.resize(read_dictionary_indexes(input, row_records_, list_run_sizes(*granule_)));
  }
  check_format(read_dictionary_indexes(input, record_shapes_, {}) == shapes_.size(),
               "shape indexes disagree with their dictionary");
  layout_input_ = input;
  progress_.has_record_shapes = true;
}

// Shapes are in order of first use, so the usual ones precede most of those that only a few wide rows have.
void FieldDecoder::read_shape_keys(size_t shape_count) {
  const size_t end = shapes_.offsets[shape_count];
  if (end <= progress_.shape_key_count) return;
  ByteReader input = shape_key_input_;
  const bool reads_all = std::exchange(progress_.shape_key_count, 0) > 0 || end > shapes_.offsets.back() / 8;
  shapes_.read_keys(input, reads_all ? shapes_.size() : shape_count, get_key_count());
  progress_.shape_key_count = shapes_.keys.size();
}

void FieldDecoder::read_layout(ByteReader input) {
  layout_ = static_cast<RecordLayout>(input.read_bounded_varint(uint8_t(RecordLayout::kReferenced)));
  if (layout_ != RecordLayout::kVersionOnePages)
    return check_format(sections_->size() == kRecordSection + 1, "whole records must take one section");
  const Buffer<uint32_t> counts = shapes_.count_occurrences(record_shapes_, keys_.size());
  for (size_t key = 0; key < counts.size(); ++key) counts[key] = is_hex_kind(keys_.kinds[key]) ? 0 : counts[key];
  version_one_pages_.read_layout(input, *sections_, counts);
}

void FieldDecoder::read_shapes() {
  if (progress_.has_shapes) return;
  read_record_shapes();
  read_shape_keys(shapes_.size());
  read_row_records();
  check_field_count();
  has_table() ? table_.get_keys().list_keys(table_keys_, keys_) : read_layout(layout_input_);
  progress_.has_shapes = true;
}

const KeyList& FieldDecoder::read_key_list() {
  read_shapes();
  return keys_;
}

std::span<const FieldKey> FieldDecoder::read_keys() {
  if (progress_.has_keys) return field_keys_;
  read_key_list().join_paths(paths_);
  field_keys_.resize(keys_.size());
  for (size_t key = 0; key < keys_.size(); ++key) field_keys_[key] = {paths_[key], get_field_type(keys_.kinds[key])};
  progress_.has_keys = true;
  return field_keys_;
}

std::span<const uint32_t> FieldDecoder::read_record_keys(uint32_t record) {
  read_shapes();
  return shapes_[record_shapes_[record]];
}

size_t FieldDecoder::read_record_count() {
  if (const ColumnTable* table = open_table()) return table->get_entry_count();
  read_record_shapes();
  return record_shapes_.size();
}

std::span<const uint32_t> FieldDecoder::read_row_records() {
  if (!has_table()) {
    read_record_shapes();
  } else if (!progress_.has_row_records) {
    ByteReader input = sections_->load_section(kRecordSection);
    row_records_.resize(granule_->row_count);
    check_format(read_dictionary_indexes(input, row_records_, list_run_sizes(*granule_)) == read_record_count(),
                 "record indexes disagree with their table");
    progress_.has_row_records = true;
  }
  return row_records_;
}

// Returns the number of hex keys in each record's shape.
Buffer<uint32_t> FieldDecoder::count_hex_values() {
  read_shapes();
  const Buffer<uint32_t> shape_counts(shapes_.size());
  for (size_t shape = 0; shape < shapes_.size(); ++shape) {
    uint32_t hex_count = 0;
#pragma clang loop vectorize(disable) unroll_count(4)
    for (const uint32_t key : shapes_[shape]) hex_count += static_cast<uint32_t>(is_hex_kind(keys_.kinds[key]));
    shape_counts[shape] = hex_count;
  }
  Buffer<uint32_t> counts(record_shapes_.size());
  std::ranges::transform(record_shapes_, counts.begin(), [&](uint32_t shape) { return shape_counts[shape]; });
  return counts;
}

std::span<const uint32_t> FieldDecoder::read_hex_offsets() {
  if (progress_.has_hex_offsets) return hex_offsets_;
  const Buffer<uint32_t> counted = has_table() ? Buffer<uint32_t>() : count_hex_values();
  const std::span<const uint32_t> hex_counts = has_table() ? open_table()->read_entry_tags() : counted;
  hex_offsets_.resize(granule_->row_count + 1);
  uint64_t total = hex_offsets_[0] = 0;
  for (uint32_t* offset = hex_offsets_.data(); const uint32_t record : read_row_records())
    *++offset = total += hex_counts[record];
  // Only the last row can pass the limit of a column, and its values take space.
  check_format(
      total <= kMaxColumnValues + (kMaxCompressionRatio * granule_->location->section_sizes[kHexFieldSection]) &&
          total <= kMaxTextBytes,
      "a granule has too many hex values");
  progress_.has_hex_offsets = true;
  return hex_offsets_;
}

const StringList& FieldDecoder::read_hex_values() {
  if (progress_.has_hex_values) return hex_values_;
  const uint32_t count = read_hex_offsets().back();
  ByteReader input = sections_->load_section(kHexFieldSection);
  read_strings(input, count, hex_values_, Alphabet::kHex);
  check_format(hex_values_.size() == count, "hex values disagree with their shapes");
  progress_.has_hex_values = true;
  return hex_values_;
}

WINTRAIL_KERNEL void FieldDecoder::join_columns(std::span<const ColumnValues> columns) {
  struct Cursor {
    const uint32_t* value_index;
    const uint32_t* end;
    // Null for a hex key.
    const std::string_view* values;
  };
  const Buffer<Cursor> cursors(columns.size());
  size_t byte_count = 0;
  for (Cursor* cursor = cursors.data(); const auto& [entries, indexes, values] : columns) {
    *cursor++ = {indexes.data(), indexes.data() + indexes.size(), values.data()};
    for (const uint32_t index : indexes) {
      const size_t size = values[index].size();
      byte_count += size + (size < kLengthContinuesFlag ? 1 : kMaxRecordLengthBytes);
    }
    check_format(byte_count <= kMaxTextBytes, "a granule's records are too large");
  }
  records_.clear();
  char* output = records_.bytes.reserve_tail(byte_count);
  for (const uint32_t shape : record_shapes_) {
    for (const uint32_t key : shapes_[shape]) {
      Cursor& cursor = cursors[key];
      if (cursor.values == nullptr) continue;
      check_format(cursor.value_index != cursor.end, "a column lacks a record's value");
      const std::string_view value = cursor.values[*cursor.value_index++];
      output = append_padded(store_record_length(output, value.size()), value);
    }
    records_.offsets.push_back(output - records_.bytes.data());
  }
  records_.bytes.set_end(output);
}

const StringList& FieldDecoder::read_records() {
  if (progress_.has_records) return records_;
  sections_->read_sections(kShapeSection, granule_->location->message_table_section);
  read_shapes();
  if (has_table()) {
    table_.read_all_pages();
    check_format(std::ranges::equal(count_hex_values(), table_.read_entry_tags()),
                 "hex counts disagree with their shapes");
  }
  if (has_table() || layout_ == RecordLayout::kVersionOnePages) {
    const Buffer<ColumnValues> columns(keys_.size(), {});
    for (uint32_t key = 0; key < columns.size(); ++key) {
      if (is_hex_kind(keys_.kinds[key])) continue;
      columns[key] =
          has_table() ? table_.read_indexed_values(table_keys_[key]) : version_one_pages_.read_indexed_values(key);
    }
    run_kernel<&FieldDecoder::join_columns>(this, columns);
  } else if (ByteReader input = sections_->load_section(kRecordSection); layout_ == RecordLayout::kReferenced) {
    read_referenced_records(input, record_shapes_.size(), records_);
  } else {
    read_strings(input, record_shapes_.size(), records_);
  }
  check_format(records_.size() == record_shapes_.size(), "records disagree with their shapes");
  progress_.has_records = true;
  return records_;
}

void FieldDecoder::keep_only_records() {
  read_records();
  read_hex_values();
  table_.release_pages();
  version_one_pages_ = {};
}

bool FieldDecoder::is_hex_key(uint32_t key) {
  return is_hex_kind(has_table() ? open_table()->get_keys().get_kind(key) : read_key_list().kinds[key]);
}

// The offset of each result is its rank among the hex values of its row, or among the values of its record.
Buffer<Cell> FieldDecoder::find_cells(uint32_t key) const {
  const bool is_hex = is_hex_kind(keys_.kinds[key]);
  ShapeList shape_ranks;
  for (size_t shape = 0; shape < shapes_.size(); ++shape) {
    const std::span<const uint32_t> keys = shapes_[shape];
    uint32_t rank = 0;
    for (auto match = keys.begin(), counted = match; (match = std::find(match, keys.end(), key)) != keys.end();
         ++match) {
      for (; counted != match; ++counted) rank += static_cast<uint32_t>(is_hex_kind(keys_.kinds[*counted]) == is_hex);
      shape_ranks.keys.push_back(rank);
    }
    shape_ranks.offsets.push_back(shape_ranks.keys.size());
  }
  Buffer<Cell> cells;
  for (uint32_t record = 0; record < record_shapes_.size(); ++record) {
    for (const uint32_t rank : shape_ranks[record_shapes_[record]]) cells.push_back({record, rank, 0});
  }
  return cells;
}

ColumnValues FieldDecoder::read_column(uint32_t key) {
  const bool is_hex = is_hex_key(key);
  if (has_table())
    return is_hex ? ColumnValues{table_.read_entries(key), table_.read_value_indexes(key)} : table_.read_column(key);
  const Buffer<Cell> cells = find_cells(key);
  if (is_hex) return column_builder_.list_cells(cells);
  if (layout_ == RecordLayout::kVersionOnePages) {
    ColumnValues column = version_one_pages_.read_indexed_values(key);
    column.entries = column_builder_.list_cells(cells).entries;
    return column;
  }
  const StringList& records = read_records();
  ByteReader record;
  for (uint32_t entry = UINT32_MAX, rank = 0; Cell & cell : cells) {
    if (std::exchange(entry, cell.entry) != cell.entry)
      std::tie(record, rank) = std::pair(ByteReader(records[entry]), 0);
    std::string_view value;
    for (; rank <= cell.offset; ++rank) value = read_record_value(record);
    cell = {entry, static_cast<uint32_t>(value.data() - records.bytes.data()), static_cast<uint32_t>(value.size())};
  }
  return column_builder_.build_column(records.bytes.data(), cells);
}

}  // namespace wintrail::columnar
