// Some rows of a row batch, which stay where the decoder wrote them until a message gathers them.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace wintrail {

// Immutable. Copies share the batch, and may cross threads.
class RowSelection {
 public:
  RowSelection() = default;
  // Selects every row of `batch`. Throws Failure(kCorrupt).
  // NOLINTNEXTLINE(google-explicit-constructor): a batch is the simplest selection.
  RowSelection(SharedBytes batch);
  // `table` is described in row_batch_indexer.h.
  RowSelection(SharedBytes table, uint64_t byte_count, uint32_t row_count)
      : bytes_(std::move(table)), byte_count_(byte_count), row_count_(row_count), has_table_(true) {}

  // The size of these rows as a batch of their own.
  uint64_t size() const { return byte_count_; }
  bool empty() const { return byte_count_ == 0; }
  uint32_t get_row_count() const { return row_count_; }
  bool is_whole_batch() const { return !has_table_; }
  // The batch from which the rows are selected.
  SharedBytes get_source_batch() const;
  // A service may be listed more than once.
  std::vector<std::string_view> list_services() const;
  // Returns the rows as a batch of their own. A whole batch is not copied.
  SharedBytes encode_rows() const;

 private:
  friend class RowGatherer;

  SharedBytes bytes_;  // The table, or else the batch.
  uint64_t byte_count_ = 0;
  uint32_t row_count_ = 0;
  bool has_table_ = false;
};

// Returns one batch with the rows of `selections`, in order. It lists most of the services and shapes that they share
// once, and is never larger than their total size.
SharedBytes gather_rows(std::span<const RowSelection> selections);

}  // namespace wintrail
