// Lists the fields of single rows. It joins only their own paths, and looks their records up in a column table, which
// decodes only the pages with their keys. See journal/reading-rows.md.
#pragma once

#include "part/granule/field_decoder.h"

namespace wintrail::columnar {

class RowFieldReader {
 public:
  // `decoder` has just opened a granule, and must outlive the calls that follow.
  void open_granule(FieldDecoder& decoder);
  // Valid until the next call.
  std::span<const Field> read_fields(uint32_t row);

 private:
  struct Key {
    // In paths_, or kUnmappedIndex until a row has the key.
    uint32_t path_offset;
    uint32_t path_size;
    uint32_t kind;
    // How often the record that is being looked up has had the key so far.
    uint32_t rank;
  };
  enum class ShapeState : uint8_t { kUnread, kWithoutHexKeys, kWithHexKeys };

  void start_reading();
  void load_key(uint32_t key);
  ShapeState load_shape(uint32_t shape);
  std::string_view read_record(uint32_t row, std::span<const uint32_t> shape);
  std::string_view read_whole_record(uint32_t row);

  FieldDecoder* decoder_ = nullptr;
  bool has_started_ = false;
  Buffer<Key> keys_;
  ByteBuffer paths_;
  Buffer<ShapeState> shape_states_;
  // For each record, an index into records_, or kUnmappedIndex until it is looked up.
  Buffer<uint32_t> record_indexes_;
  // Without a table, the first records instead.
  StringList records_;
  bool has_leading_records_ = false;
  size_t looked_up_value_count_ = 0;
  Buffer<Field> fields_;
};

}  // namespace wintrail::columnar
