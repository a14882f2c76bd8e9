// Copies the rows of an unfinished batch into one batch for each group of rows.
//
// A builder for each group would spare this pass, but dozens of them do not fit the first-level cache, and they are
// copied into one buffer anyway. See journal/piece-cost.md.
#pragma once

#include <span>
#include <vector>

#include "part/row_batch_format.h"

namespace wintrail::columnar {

struct TextRange {
  uint32_t offset;
  uint32_t size;
};

struct TextListView {
  const char* padded_bytes = nullptr;
  std::span<const TextRange> ranges;
};

// Its buffers are reused from call to call.
class BatchSplitter {
 public:
  struct Rows {
    const char* padded_bytes = nullptr;
    std::span<const BatchRowEntry> entries;
    std::span<const uint32_t> groups;  // For each entry.
    TextListView services;
    TextListView shapes;
  };

  // See RowBatchBuilder::finish_groups.
  std::vector<SharedBytes> split_rows(const Rows& rows, size_t group_count, uint64_t max_bytes);

 private:
  struct Group {
    // In entries_ and row_offsets_.
    uint32_t first_row = 0;
    uint32_t row_count = 0;
    uint32_t service_count = 0;
    uint32_t shape_count = 0;
    uint64_t byte_count = 0;
  };
  // The index of a text in the list of the last group that used it.
  struct TextUse {
    uint32_t group = UINT32_MAX;
    uint32_t index = 0;
  };
  struct TextSelection {
    Buffer<TextUse> uses;     // For each text of the input.
    Buffer<TextRange> texts;  // Those of a group start at its first_row.
  };

  void sort_rows(const Rows& rows, size_t group_count);
  // Makes the group's entries refer to its own lists, and sets its sizes.
  void select_texts(const Rows& rows, uint32_t group_index);
  void write_batches(const Rows& rows, char* output) const;

  Buffer<Group> groups_;
  Buffer<BatchRowEntry> entries_;
  Buffer<uint64_t> row_offsets_;
  TextSelection services_;
  TextSelection shapes_;
};

}  // namespace wintrail::columnar
