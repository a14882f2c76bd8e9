// Collects and writes the fields of a granule; field_decoder.h describes their sections.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "part/codec/dictionary_column.h"
#include "part/granule/field_decoder.h"

namespace wintrail::columnar {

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

  // Interns the keys of a source that has just been decoded, while they are in the cache, unless the key table is
  // large.
  void intern_all_keys(const FieldDecoder& source, SourceMap& map);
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

  // Both call `end_section` after each section, and throw Failure(kCorrupt) for a malformed record or hex value.
  // The first has low effort, but for the text of the records, and writes no column table.
  void write_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort record_effort,
                      const std::function<void()>& end_section);
  void write_table_sections(ByteBuffer& output, std::span<const uint32_t> run_sizes,
                            const std::function<void()>& end_section);
  // Sets the traits that depend on keys.
  void describe_keys(RowTraits& traits);
  // Follows writing. With `includes_paths`, the id tokens of the keys count too.
  void collect_ids(Buffer<uint32_t>& hashes, bool includes_paths) const;
  // False only if no value has `text`, which must have no hex digit.
  bool may_contain(std::string_view text) const {
    return find_substring(records_.get_dictionary().get_strings().bytes.get_view(), text, 0) != std::string_view::npos;
  }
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
  RecordLayout write_whole_records(ByteBuffer& output, Effort text_effort) const;
  void write_hex_values(ByteBuffer& output, Effort effort) const;
  // `key_columns` has the column of each key, and `kinds` the kind of each column.
  void transpose_records(std::span<const uint32_t> key_columns, std::span<const uint32_t> kinds);

  KeyTable key_table_;
  // For each key id, its index in this granule or kUnmappedIndex; and the inverse.
  Buffer<uint32_t> key_indexes_;
  Buffer<uint32_t> key_ids_;
  Buffer<uint32_t> kinds_;
  // For each key id that has been described, its traits from encode_traits.
  Buffer<uint8_t> key_traits_;

  StringDictionary shapes_;  // Of key ids.
  ShapeList indexed_shapes_;
  Buffer<uint32_t> shape_hex_counts_;
  Buffer<uint32_t> translated_shape_;
  Buffer<uint32_t> unmapped_keys_;
  uint32_t first_shape_handle_ = 0;

  DictionaryColumn records_;  // Tagged with the shape.
  StringList hex_values_;
  TableColumns columns_;
  Buffer<uint32_t> field_hashes_;
  // Of keys, shapes and the fields of each row.
  size_t weight_ = 0;
};

}  // namespace wintrail::columnar
