// The fields of a granule. Each key (a path and a type) has a column: a dictionary of its distinct values, and an index
// into it for each occurrence. A row's shape is the sequence of its keys.
//
// One section holds the keys and shapes. Consecutive columns share a page, which is a section of its own, so that
// thousands of small columns are compressed together and a query for one field reads little else.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "part/codec/dictionary_column.h"
#include "part/codec/text_codec.h"
#include "part/reader.h"

namespace wintrail::columnar {

class FieldDecoder {
 public:
  // The steps of decoding, in order. get_column needs only the page of its key; assemble_rows needs every page.
  void read_shapes(ByteReader input, size_t row_count, size_t page_count);
  void read_page(ByteReader input, size_t page_index);
  void assemble_rows();
  // After assemble_rows, frees what only get_column needs.
  void release_columns();

  std::span<const FieldKey> get_keys() const { return keys_; }
  size_t get_page_index(uint32_t key_index) const { return columns_[key_index].page_index; }
  // Fills `occurrences`, to which the result refers.
  FieldColumn get_column(uint32_t key_index, Buffer<FieldOccurrence>& occurrences) const;

  // An entry is a distinct (key, value) pair. Values are padded.
  struct Entry {
    const char* value_data;
    uint32_t value_size;
    uint32_t key_index;

    std::string_view get_value() const { return {value_data, value_size}; }
  };
  std::span<const Entry> get_entries() const { return entries_; }
  std::span<const uint32_t> get_row_entries(uint32_t row) const {
    return row_entries_.get_span(row_offsets_[row], row_offsets_[row + 1] - row_offsets_[row]);
  }

 private:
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
    StringList text_values;
    StringList hex_values;
    Buffer<std::string_view> values;
  };

  void read_keys(ByteReader& input);
  void count_occurrences();
  std::span<const uint32_t> get_shape(size_t shape) const {
    return shape_keys_.get_span(shape_offsets_[shape], shape_offsets_[shape + 1] - shape_offsets_[shape]);
  }

  StringList paths_;
  Buffer<FieldKey> keys_;
  Buffer<uint32_t> shape_offsets_;
  Buffer<uint32_t> shape_keys_;
  Buffer<uint32_t> row_shapes_;
  Buffer<Column> columns_;
  std::vector<Page> pages_;
  Buffer<uint32_t> value_indexes_;  // Column by column.
  Buffer<Entry> entries_;
  Buffer<uint32_t> row_offsets_;
  Buffer<uint32_t> row_entries_;
};

class FieldEncoder {
 public:
  // Texts must be padded.
  [[gnu::always_inline]] uint32_t intern_key(FieldKey key) {
    return keys_.intern(key.path, static_cast<uint32_t>(key.type));
  }
  // For a caller that knows the key to be new, and does not call intern_key for this granule.
  uint32_t add_distinct_key(FieldKey key) { return keys_.add_unindexed(key.path, static_cast<uint32_t>(key.type)); }
  [[gnu::always_inline]] void add_field(uint32_t key_index, std::string_view value) {
    entries_.add_text(value, key_index);
  }
  void end_row() { row_ends_.push_back(entries_.size()); }

  // Adds and ends a row of another granule. The maps cache the indexes here of the keys and entries of `source`; they
  // hold kUnmappedIndex at first.
  [[gnu::always_inline]] void copy_row(const FieldDecoder& source, uint32_t row, uint32_t* key_map,
                                       uint32_t* entry_map) {
    const std::span<const uint32_t> source_indexes = source.get_row_entries(row);
    if (source_indexes.size() >= kMinPrefetchedFields) prefetch_fields(source, source_indexes, key_map, entry_map);
    for (const uint32_t source_index : source_indexes) {
      const FieldDecoder::Entry& entry = source.get_entries()[source_index];
      __builtin_prefetch(&entry + 4);
      uint32_t& key_index = key_map[entry.key_index];
      if (key_index == kUnmappedIndex) key_index = intern_key(source.get_keys()[entry.key_index]);
      entries_.add_cached_text(entry.get_value(), key_index, entry_map[source_index]);
    }
    end_row();
  }

  // Ends every reference to a value or a map, and must precede writing.
  void resolve_queue() { entries_.resolve_queue(); }

  size_t get_weight() const { return keys_.get_strings().bytes.size() + (48 * keys_.size()) + entries_.get_weight(); }

  // Calls `end_section` after the shapes and after each page.
  void write_sections(ByteBuffer& output, Compression compression, const std::function<void()>& end_section) const;
  void collect_ids(Buffer<uint32_t>& hashes) const;
  void clear();

 private:
  static constexpr size_t kMinPrefetchedFields = 6;

  // The sources of a wide merge exceed the cache, and each field of a row is a chain of three dependent misses.
  static void prefetch_fields(const FieldDecoder& source, std::span<const uint32_t> source_indexes,
                              const uint32_t* key_map, const uint32_t* entry_map);
  void write_shapes(ByteBuffer& output, Compression compression) const;

  StringDictionary keys_;     // Tagged with the type.
  DictionaryColumn entries_;  // Tagged with the key index.
  Buffer<uint32_t> row_ends_;
};

}  // namespace wintrail::columnar
