// The layout of a row batch. It is row-oriented and uncompressed, because a piece is small and is read only once.
//
//   batch   version (1 byte), offset of the keys (8 bytes), rows, keys, kPaddingBytes zeros
//   row     size of the rest (4 bytes), timestamp (8 bytes), service, level, field count, fields, message bytes
//   field   key index, value
//   keys    count, and for each its type and path. A key may be listed more than once.
//
// Other integers are varints, and other texts have a varint length.
#pragma once

#include <vector>

#include "common/bytes.h"
#include "part/codec/byte_stream.h"
#include "part/reader.h"

namespace wintrail::columnar {

inline constexpr uint8_t kRowBatchVersion = 1;
inline constexpr size_t kRowBatchHeaderBytes = 1 + sizeof(uint64_t);

// Sets `keys`, and returns a reader of the rows. Every text in the batch is padded.
ByteReader open_row_batch(const SharedBytes& batch, Buffer<FieldKey>& keys);

// Returns the next row, without its size.
inline std::string_view read_batch_row(ByteReader& rows) { return rows.read_bytes(rows.read_fixed<uint32_t>()); }

// Parses a result of read_batch_row. The methods must be called in order.
class BatchRowParser {
 public:
  [[gnu::always_inline]] explicit BatchRowParser(std::string_view row)
      : input_(row), timestamp_ns_(input_.read_fixed<int64_t>()), service_(input_.read_text()) {}

  int64_t get_timestamp() const { return timestamp_ns_; }
  std::string_view get_service() const { return service_; }
  std::string_view read_level() { return input_.read_text(); }

  // Calls visit(key_index, value) for each field, and returns the message.
  template <class Visit>
  [[gnu::always_inline]] std::string_view read_fields(size_t key_count, Visit visit) {
    for (uint64_t count = input_.read_varint(); count > 0; --count) {
      const uint64_t key_index = input_.read_varint();
      check_format(key_index < key_count, "a field of a row batch refers to no key");
      visit(key_index, input_.read_text());
    }
    return input_.get_remaining_bytes();
  }

 private:
  ByteReader input_;
  int64_t timestamp_ns_;
  std::string_view service_;
};

}  // namespace wintrail::columnar
