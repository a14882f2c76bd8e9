// The layout of a row batch. It is row-oriented and uncompressed, because a piece is small and is read only once.
// The tables at its end are all that sorting reads.
//
//   batch   version (1 byte), rows, BatchRowEntry of each row, services, shapes, BatchTrailer, kPaddingBytes zeros
//   row     level, size of the record (4 bytes), record, hex values, message bytes
//   shape   for each field: its kind, plus kNewParentFlag if a parent follows (1 byte); that parent; its leaf
//
// The services and the shapes are each a list: the size of each text (4 bytes), and then their bytes. A text may be
// listed more than once. A field has the parent of the field before it, which is empty at first, unless one follows.
// field_record.h defines kinds, records and hex values, and key_table.h parents and leaves. Other texts have a varint
// length.
#pragma once

#include "common/bytes.h"
#include "part/granule/field_record.h"

namespace wintrail::columnar {

inline constexpr uint8_t kRowBatchVersion = 1;
inline constexpr uint8_t kNewParentFlag = kMaxKeyKind + 1;

struct [[gnu::packed]] BatchRowEntry {
  int64_t timestamp_ns;
  uint32_t size;
  uint32_t service_index;
  uint32_t shape_index;
};

struct BatchTrailer {
  uint64_t row_byte_count;
  uint32_t row_count;
  uint32_t service_count;
  uint64_t shape_count;
};

inline constexpr size_t kFixedBatchBytes = sizeof(BatchTrailer) + kPaddingBytes;

// Every text in a batch is padded. All methods throw Failure(kCorrupt).
class BatchReader {
 public:
  // `batch` must outlive the calls that follow.
  void open_batch(std::string_view batch);

  // Batches leave the cache while they wait for their block. The second method reads the trailer.
  static void prefetch_trailer(std::string_view batch);
  static void prefetch_tables(std::string_view batch);

  size_t get_row_count() const { return entries_.size() / sizeof(BatchRowEntry); }
  std::string_view get_row_bytes() const { return rows_; }
  std::span<const std::string_view> get_services() const { return services_; }
  std::span<const std::string_view> get_shapes() const { return shapes_; }
  std::string_view get_row_service(size_t row) const {
    check_format(row < get_row_count(), "a piece starts after the rows of its batch");
    const auto entry = load_unaligned<BatchRowEntry>(&entries_[row * sizeof(BatchRowEntry)]);
    check_format(entry.service_index < services_.size(), "a row of a batch refers to no service");
    return services_[entry.service_index];
  }

  // Calls visit(entry, row bytes) for each row, without reading those bytes.
  template <class Visit>
  [[gnu::always_inline]] void visit_rows(Visit visit) const {
    ByteReader rows(rows_);
    for (size_t offset = 0; offset < entries_.size(); offset += sizeof(BatchRowEntry)) {
      const auto entry = load_unaligned<BatchRowEntry>(&entries_[offset]);
      check_format(entry.service_index < services_.size() && entry.shape_index < shapes_.size(),
                   "a row of a batch refers to no service or shape");
      visit(entry, rows.read_bytes(entry.size));
    }
  }

 private:
  std::string_view rows_;
  std::string_view entries_;
  Buffer<std::string_view> services_;
  Buffer<std::string_view> shapes_;
};

// Calls visit_leaf(leaf, kind) for each field of `shape`, and before it visit_parent(parent) if the parent changes.
template <class VisitParent, class VisitLeaf>
[[gnu::always_inline]] inline void visit_shape_keys(std::string_view shape, VisitParent visit_parent,
                                                    VisitLeaf visit_leaf) {
  for (ByteReader input(shape); !input.empty();) {
    const auto header = input.read_fixed<uint8_t>();
    if (header > kMaxKeyKind) {
      check_format(header <= kNewParentFlag + kMaxKeyKind, "a field type is unknown");
      visit_parent(input.read_text());
    }
    visit_leaf(input.read_text(), header & kMaxKeyKind);
  }
}

struct BatchRow {
  [[gnu::always_inline]] explicit BatchRow(std::string_view bytes)
      : rest(bytes), level(rest.read_text()), record(rest.read_bytes(rest.read_fixed<uint32_t>())) {}

  // The hex values, and then the message.
  ByteReader rest;
  std::string_view level;
  std::string_view record;
};

}  // namespace wintrail::columnar
