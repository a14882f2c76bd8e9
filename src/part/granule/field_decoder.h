// The fields of a granule, in the terms of field_record.h. Its sections hold:
//
// 1. The keys, the distinct shapes, each row's record, and the shape of each distinct record.
// 2. The hex values, in row order.
// 3. With low effort, the records, compressed as text or by record_codec.h.
//
// With high effort, the third section has each row's record instead of the first, and a column table of the records
// follows. The keys of the first section are then indexes into the table, and only whole rows need that section.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/granule/shape_list.h"
#include "part/granule/version_one_pages.h"
#include "part/table/column_table.h"

namespace wintrail::columnar {

// Of a granule without a column table. The values are part of the format.
enum class RecordLayout : uint8_t { kCompressed, kVersionOnePages, kReferenced };

// Decodes each section on first use. Results are valid until the next open_granule.
class FieldDecoder {
 public:
  // The arguments must outlive the calls that follow.
  void open_granule(GranuleSections& sections, const Granule& granule);

  // Returns null if the granule has none.
  ColumnTable* open_table();
  const KeyList& read_key_list();
  // The same with joined paths, which a merge does not need.
  std::span<const FieldKey> read_keys();
  std::span<const uint32_t> read_record_keys(uint32_t record);
  size_t read_record_count();
  std::span<const uint32_t> read_row_records();
  // `key` is an index into the table if there is one, and otherwise into read_keys(). The spans are valid until the
  // next call, and the texts for longer.
  ColumnValues read_column(uint32_t key);
  bool is_hex_key(uint32_t key);
  // Each row's first hex value, and then the total.
  std::span<const uint32_t> read_hex_offsets();
  const StringList& read_hex_values();

  const StringList& read_records();
  // Decodes what FieldEncoder::copy_row needs, and frees the rest. The next call must be open_granule.
  void keep_only_records();

 private:
  friend class FieldEncoder;
  friend class RowFieldReader;

  struct Progress {
    bool has_table = false;
    bool has_row_records = false;
    bool has_record_shapes = false;
    bool has_shapes = false;
    bool has_keys = false;
    bool has_hex_offsets = false;
    bool has_hex_values = false;
    bool has_records = false;
    size_t shape_key_count = 0;
  };

  bool has_table() const { return granule_->location->has_field_table; }
  // Reads the shape section but for the shapes' keys, and the names of a table.
  void read_record_shapes();
  // Reads the keys of at least the first `shape_count` shapes.
  void read_shape_keys(size_t shape_count);
  void read_shapes();
  void read_layout(ByteReader input);
  size_t get_key_count() const { return has_table() ? table_keys_.size() : keys_.size(); }
  void check_field_count() const;
  Buffer<uint32_t> count_hex_values();
  WINTRAIL_KERNEL void join_columns(std::span<const ColumnValues> columns);
  Buffer<Cell> find_cells(uint32_t key) const;

  GranuleSections* sections_ = nullptr;
  const Granule* granule_ = nullptr;
  Progress progress_;

  KeyList keys_;
  StringList paths_;
  Buffer<FieldKey> field_keys_;
  ShapeList shapes_;
  ByteReader shape_key_input_;
  ByteReader layout_input_;
  Buffer<uint32_t> record_shapes_;
  Buffer<uint32_t> row_records_;
  Buffer<uint32_t> hex_offsets_;
  StringList hex_values_;
  StringList records_;

  ColumnTable table_;
  // The index in the table of each of keys_.
  Buffer<uint32_t> table_keys_;
  RecordLayout layout_ = RecordLayout::kCompressed;
  VersionOnePages version_one_pages_;
  ColumnBuilder column_builder_;
};

}  // namespace wintrail::columnar
