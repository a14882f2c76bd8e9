// Writes, for each group of the rows of a batch, a table that lets gather_rows copy them without reading the others.
// The tables follow the batch in its buffer, and never leave the process. See journal/shard-batches.md.
//
//   table   SelectionHeader, RowReference of each row, TextRange of each service, TextRange of each shape
//
// Offsets count from the start of the batch. A row's indexes refer to the ranges of its own table.
#pragma once

#include <span>

#include "part/row_batch_format.h"
#include "part/text_list_writer.h"

namespace wintrail::columnar {

struct SelectionHeader {
  uint32_t table_offset;
  uint32_t batch_bytes;
  uint32_t service_count;
  uint32_t shape_count;
};

struct [[gnu::packed]] RowReference {
  BatchRowEntry entry;
  uint32_t offset;
};

// Its buffers are reused from call to call.
class BatchIndexer {
 public:
  struct TextList {
    uint32_t offset = 0;  // Of the texts in the batch.
    std::span<const TextRange> ranges;
  };
  struct Rows {
    std::span<const BatchRowEntry> entries;
    std::span<const uint32_t> groups;  // For each entry.
    TextList services;
    TextList shapes;
  };
  struct Group {
    uint32_t first_row = 0;  // In order_.
    uint32_t row_count = 0;
    uint32_t table_offset = 0;
    uint32_t table_bytes = 0;
    // The size of its rows as a batch of their own.
    uint64_t byte_count = 0;
  };

  // Appends the tables to `batch`. The result is valid until the next call. Throws Failure(kTooLarge).
  std::span<const Group> append_tables(ByteBuffer& batch, const Rows& rows, size_t group_count);

 private:
  // The index of a text in the table of the last group that used it.
  struct TextUse {
    uint32_t group = UINT32_MAX;
    uint32_t index = 0;
  };
  struct TextSelection {
    Buffer<TextUse> uses;     // For each text of the batch.
    Buffer<TextRange> texts;  // Those of the current group.
  };
  struct RowLocation {
    uint32_t row;
    uint32_t offset;
  };

  void sort_rows(const Rows& rows, size_t group_count);
  // Returns the end of the table.
  char* write_table(const Rows& rows, uint32_t group_index, uint32_t batch_bytes, char* output);

  Buffer<Group> groups_;
  Buffer<RowLocation> order_;
  TextSelection services_;
  TextSelection shapes_;
};

}  // namespace wintrail::columnar
