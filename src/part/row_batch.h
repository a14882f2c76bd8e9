// The binary form in which a gateway sends rows to a shard's writer, which passes it to build_part.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "part/row.h"
#include "part/row_selection.h"

namespace wintrail {

// A row whose fields were written by the classes of row_fields_writer.h. All texts but `level` must be padded.
struct EncodedRow {
  int64_t timestamp_ns = 0;
  std::string_view service;
  std::string_view level;
  std::string_view message;
  std::string_view shape;
  uint64_t shape_hash = 0;
  std::string_view record;
  std::string_view hex_values;
};

// The first fields of several rows, such as the labels of a stream, encoded once.
class SharedFields {
 public:
  SharedFields();
  ~SharedFields();

  // The paths must stay valid for as long as rows use the fields.
  void encode_fields(std::span<const Field> fields);

 private:
  friend class RowBatchBuilder;
  struct State;
  std::unique_ptr<State> state_;
};

// For one thread at a time. Construction allocates nothing; a builder that is reused after finish keeps its buffers.
class RowBatchBuilder {
 public:
  RowBatchBuilder();
  RowBatchBuilder(RowBatchBuilder&&) noexcept;
  RowBatchBuilder& operator=(RowBatchBuilder&&) noexcept;
  ~RowBatchBuilder();

  // Spares the moves of a growing buffer.
  void reserve_bytes(size_t byte_count);
  // Copies `row`.
  void add_row(const Row& row);
  // The rows that follow one encode_fields must all have one service.
  void add_row(const Row& row, const SharedFields& leading_fields);
  void add_encoded_row(const EncodedRow& row);

  uint64_t get_row_count() const { return row_count_; }
  // The size of the result of finish, to within a few bytes.
  uint64_t get_byte_count() const { return byte_count_; }

  // Returns the encoded rows and empties the builder.
  SharedBytes finish();
  // The same, as a selection for each group that has rows, in group order. `row_groups` has the group of each row,
  // which is below `group_count`. Throws Failure(kTooLarge) if their total size exceeds `max_bytes`.
  std::vector<RowSelection> finish_groups(std::span<const uint32_t> row_groups, size_t group_count, uint64_t max_bytes);

 private:
  struct State;
  State& prepare_state();
  void count_row();
  // Also empties the builder.
  SharedBytes take_bytes();

  std::unique_ptr<State> state_;
  uint64_t row_count_ = 0;
  uint64_t byte_count_ = 0;
};

// Calls `visit` for each row of `batch`, in order. The row is valid during the call. Throws Failure(kCorrupt).
void visit_batch_rows(const SharedBytes& batch, const std::function<void(const Row&)>& visit);
// The same, but stops once `visit` returns false.
void visit_batch_rows_while(const SharedBytes& batch, const std::function<bool(const Row&)>& visit);

}  // namespace wintrail
