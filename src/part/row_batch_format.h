// The layout of a row batch. It is row-oriented and uncompressed, because a piece is small and is read only once.
// The tables at its end are all that sorting reads.
//
//   batch   version (1 byte), rows, BatchRowEntry of each row, entry of each name, bytes of each name, BatchTrailer,
//           kPaddingBytes zeros
//   row     level, field count, bytes of a name index (1 byte), name index of each field, size of the record (4 bytes),
//           count of hex values (4 bytes), record, hex values, message bytes
//
// A name is a key or a service, and may be listed more than once. Its entry is 4 bytes: size << kNameKindBits | kind.
// field_record.h defines keys, records and hex values. Other integers are varints, and other texts have a varint
// length.
#pragma once

#include "common/bytes.h"
#include "part/granule/field_record.h"

namespace wintrail::columnar {

inline constexpr uint8_t kRowBatchVersion = 1;
inline constexpr uint32_t kServiceKind = kMaxKeyKind + 1;
inline constexpr unsigned kNameKindBits = 3;

struct BatchRowEntry {
  int64_t timestamp_ns;
  uint32_t size;
  uint32_t service_name_index;
};

struct BatchTrailer {
  uint64_t row_byte_count;
  uint32_t row_count;
  uint32_t name_count;
};

// Every text in a batch is padded. All methods throw Failure(kCorrupt).
class BatchReader {
 public:
  // Sets `names`, which are tagged with their kind.
  BatchReader(const SharedBytes& batch, Buffer<TaggedText>& names);

  size_t get_row_count() const { return entries_.size() / sizeof(BatchRowEntry); }

  // Calls visit(entry, row bytes) for each row, without reading those bytes.
  template <class Visit>
  [[gnu::always_inline]] void visit_rows(Visit visit) const {
    ByteReader rows(rows_);
    for (size_t offset = 0; offset < entries_.size(); offset += sizeof(BatchRowEntry)) {
      const auto entry = load_unaligned<BatchRowEntry>(&entries_[offset]);
      check_format(entry.service_name_index < name_count_, "a row of a batch refers to no name");
      visit(entry, rows.read_bytes(entry.size));
    }
  }

 private:
  std::string_view rows_;
  std::string_view entries_;
  size_t name_count_ = 0;
};

struct BatchRow {
  [[gnu::always_inline]] explicit BatchRow(std::string_view bytes) : rest(bytes), level(rest.read_text()) {
    field_count = rest.read_varint();
    index_size = rest.read_fixed<uint8_t>();
    check_format(field_count <= bytes.size() && index_size - 1 < sizeof(uint32_t), "a row of a batch is malformed");
    name_indexes = rest.read_bytes(field_count * index_size).begin();
    const auto sizes = rest.read_fixed<uint64_t>();
    record = rest.read_bytes(sizes & UINT32_MAX);
    hex_count = sizes >> 32;
  }

  [[gnu::always_inline]] uint32_t get_name_index(size_t field_index, size_t name_count) const {
    const uint32_t index =
        load_unaligned<uint32_t>(name_indexes + (field_index * index_size)) & (UINT32_MAX >> (32 - (8 * index_size)));
    check_format(index < name_count, "a field of a batch refers to no name");
    return index;
  }

  // The hex values, and then the message.
  ByteReader rest;
  std::string_view level;
  size_t field_count;
  size_t index_size;
  const char* name_indexes;
  std::string_view record;
  size_t hex_count;
};

}  // namespace wintrail::columnar
