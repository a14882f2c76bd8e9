// The fields of a granule, in the terms of field_record.h. Its sections hold:
//
// 1. The keys, the distinct shapes, the shape of each distinct record, and each row's record.
// 2. The hex values, in row order.
// 3. The records. With low effort they are one page, compressed as text or by record_codec.h. With high effort they are
//    transposed: each key has a column, with its distinct values and an index for each occurrence in a record.
//    Consecutive columns share a page, so that thousands of small columns are compressed together and a query for one
//    field reads little else.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "part/codec/dictionary_column.h"
#include "part/codec/integer_codec.h"
#include "part/granule/field_record.h"
#include "part/granule/key_table.h"
#include "part/granule/occurrences.h"
#include "part/reader.h"

namespace wintrail::columnar {

// The columns of a page that have fewer occurrences share one integer column, which saves building a code for each.
inline constexpr size_t kMinSeparateColumnSize = 256;

// The values are part of the format.
enum class RecordLayout : uint8_t { kCompressed, kTransposed, kReferenced };

// A page has a list of values for each alphabet up to the greatest of its columns, and at least two.
inline size_t count_value_lists(std::span<const uint32_t> alphabets) {
  return size_t{std::max(find_max_value(alphabets), 1U)} + 1;
}

// Sequences of key indexes, end to end.
struct ShapeList {
  size_t size() const { return offsets.size() - 1; }
  std::span<const uint32_t> operator[](size_t shape) const {
    return keys.get_span(offsets[shape], offsets[shape + 1] - offsets[shape]);
  }
  // Returns how often each key occurs in the records, whose shapes are `record_shapes`. Hex keys do not.
  Buffer<uint32_t> count_occurrences(std::span<const uint32_t> record_shapes, std::span<const uint32_t> kinds) const;

  Buffer<uint32_t> offsets{1, 0};
  Buffer<uint32_t> keys;
};

class FieldDecoder {
 public:
  // The steps of decoding. read_shapes comes first, and assemble_records last.
  void read_shapes(ByteReader input, std::span<const uint32_t> run_sizes, size_t row_count, size_t page_count);
  void read_hex_values(ByteReader input);
  void read_page(ByteReader input, size_t page_index);
  void assemble_records();
  // After assemble_records, frees what only get_column needs.
  void release_columns();

  // Joins the paths on first use, which a merge never does.
  std::span<const FieldKey> list_keys();
  bool is_hex_key(uint32_t key_index) const { return is_hex_kind(keys_.kinds[key_index]); }
  size_t get_page_index(uint32_t key_index) const { return is_transposed() ? columns_[key_index].page_index : 0; }

  struct ColumnStorage {
    Buffer<std::string_view> values;
    Buffer<FieldOccurrence> occurrences;
  };
  // Needs the hex values for a hex key, and the key's page otherwise. The result refers to `storage`.
  FieldColumn get_column(uint32_t key_index, ColumnStorage& storage) const;
  void list_occurrences(uint32_t key_index, Occurrences& occurrences) const;
  size_t get_record_count() const { return record_shapes_.size(); }
  std::span<const uint32_t> get_row_records() const { return row_records_; }
  std::span<const uint32_t> get_record_keys(uint32_t record) const { return shapes_[record_shapes_[record]]; }
  // These need every step.
  void find_rows(std::string_view substring, bool ignores_ascii_case, Buffer<uint32_t>& rows) const;
  void list_row_fields(uint32_t row, Buffer<Field>& fields);

 private:
  friend class FieldEncoder;

  struct Column {
    uint32_t page_index;
    uint32_t first_occurrence;
    uint32_t occurrence_count;
    uint32_t first_value;  // In its page.
    uint32_t value_count;
  };
  struct Page {
    uint32_t first_key = 0;
    uint32_t key_count = 0;
    std::array<StringList, kAlphabetCount> value_lists;
    Buffer<std::string_view> values;
  };
  struct KeyPositions;

  bool is_transposed() const { return layout_ == RecordLayout::kTransposed; }
  void read_shape_list(ByteReader& input, size_t row_count);
  void locate_hex_values();
  void read_page_layout(ByteReader& input, size_t page_count);
  uint32_t read_value_indexes(ByteReader& input, std::span<Column> columns);
  WINTRAIL_KERNEL void join_columns();
  Buffer<uint32_t> extract_values(const KeyPositions& positions, Buffer<std::string_view>& values) const;

  KeyList keys_;
  StringList paths_;
  Buffer<FieldKey> field_keys_;
  ShapeList shapes_;
  Buffer<uint32_t> record_shapes_;
  Buffer<uint32_t> row_records_;
  // Each row's first hex value, and then the total.
  Buffer<uint32_t> hex_offsets_;
  StringList hex_values_;
  StringList records_;

  RecordLayout layout_ = RecordLayout::kCompressed;
  Buffer<Column> columns_;
  std::vector<Page> pages_;
  Buffer<uint32_t> value_indexes_;  // Column by column.
};

// All texts must be padded.
class FieldEncoder {
 public:
  // What an encoder has assigned to the dictionary entries of one source granule.
  struct SourceMap {
    void reset(const FieldDecoder& source);

    Buffer<uint32_t> parent_ids;
    Buffer<uint32_t> key_ids;
    // Like the handles of a DictionaryColumn.
    Buffer<uint32_t> shape_handles;
    Buffer<uint32_t> record_handles;
  };

  // Its ids stay valid across granules.
  KeyTable& get_key_table() { return key_table_; }

  // Returns the index of a shape in this granule. `handle` belongs to the shape, like that of a DictionaryColumn.
  // get_key_ids is called if the handle has expired, and returns padded ids.
  template <class GetKeyIds>
  [[gnu::always_inline]] uint32_t find_shape(uint32_t& handle, uint32_t hex_count, GetKeyIds get_key_ids) {
    if (handle - first_shape_handle_ >= shapes_.size()) [[unlikely]] {
      handle = first_shape_handle_ + intern_shape(get_key_ids(), hex_count);
    }
    return handle - first_shape_handle_;
  }
  // The caller adds the row's hex values.
  [[gnu::always_inline]] void add_row(uint32_t shape, std::string_view record) {
    records_.add_text(record, shape);
    weight_ += shapes_.get_strings()[shape].size() / sizeof(uint32_t);
  }
  [[gnu::always_inline]] void add_hex_value(std::string_view value) { hex_values_.push_back(value); }

  // Prefetches what copy_row reads for the rows after the first `row_count` from `row`.
  static void prefetch_rows(const FieldDecoder& source, uint32_t row, uint32_t row_count, const SourceMap& map);

  // Adds a row of another granule.
  [[gnu::always_inline]] void copy_row(const FieldDecoder& source, uint32_t row, SourceMap& map) {
    const uint32_t record = source.row_records_[row];
    const uint32_t source_shape = source.record_shapes_[record];
    const uint32_t first_hex_index = source.hex_offsets_[row];
    const uint32_t hex_count = source.hex_offsets_[row + 1] - first_hex_index;
    const uint32_t shape = find_shape(map.shape_handles[source_shape], hex_count,
                                      [&] { return translate_shape(source, source_shape, map); });
    records_.add_cached_text(source.records_[record], shape, map.record_handles[record]);
    weight_ += source.shapes_[source_shape].size();
    hex_values_.append(source.hex_values_, first_hex_index, hex_count);
  }

  // Ends every reference to a record, and must precede writing.
  void resolve_queue() { records_.resolve_queue(); }

  size_t get_weight() const {
    return weight_ + records_.get_weight() + hex_values_.bytes.size() + (sizeof(uint32_t) * hex_values_.size());
  }

  // Calls `end_section` after each section. Throws Failure(kCorrupt) for a record or hex value that is malformed.
  void write_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort,
                      const std::function<void()>& end_section) const;
  void collect_ids(Buffer<uint32_t>& hashes) const;
  void clear();

  // Whether the key table is large, or handles are about to wrap around.
  bool needs_restart() const;
  // Invalidates all key ids and handles. The granule must be empty.
  void restart();

 private:
  uint32_t intern_shape(std::span<const uint32_t> key_ids, uint32_t hex_count);
  void add_shape(std::span<const uint32_t> key_ids);
  std::span<const uint32_t> translate_shape(const FieldDecoder& source, uint32_t source_shape, SourceMap& map);
  WINTRAIL_KERNEL void intern_source_keys(const KeyList& source, std::span<const uint32_t> keys, SourceMap& map);
  RecordLayout write_whole_records(ByteBuffer& output) const;
  void write_shapes(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort) const;

  KeyTable key_table_;
  // For each key id, its index in this granule or kUnmappedIndex; and the inverse.
  Buffer<uint32_t> key_indexes_;
  Buffer<uint32_t> key_ids_;
  Buffer<uint32_t> kinds_;

  StringDictionary shapes_;  // Of key ids.
  ShapeList indexed_shapes_;
  Buffer<uint32_t> shape_hex_counts_;
  Buffer<uint32_t> translated_shape_;
  Buffer<uint32_t> unmapped_keys_;
  uint32_t first_shape_handle_ = 0;

  DictionaryColumn records_;  // Tagged with the shape.
  StringList hex_values_;
  // Of keys, shapes and the fields of each row.
  size_t weight_ = 0;
};

}  // namespace wintrail::columnar
