// The transposed records of format version 1. Each key has a column, with its distinct values and an index for each
// occurrence in a record, and consecutive columns share a page. Only the shapes say which records have a key.
#pragma once

#include <array>
#include <vector>

#include "part/codec/text_codec.h"
#include "part/granule/granule_sections.h"
#include "part/table/table_columns.h"

namespace wintrail::columnar {

// Decodes each page on first use.
class VersionOnePages {
 public:
  // `occurrence_counts` is 0 for hex keys.
  void read_layout(ByteReader& input, GranuleSections& sections, std::span<const uint32_t> occurrence_counts);
  // Omits the entries.
  ColumnValues read_indexed_values(uint32_t key);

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
    bool is_decoded = false;
    std::array<StringList, kAlphabetCount> value_lists;
    Buffer<std::string_view> values;
  };

  uint32_t read_value_indexes(ByteReader& input, std::span<Column> columns);
  void read_page(ByteReader input, Page& page);

  GranuleSections* sections_ = nullptr;
  Buffer<Column> columns_;
  std::vector<Page> pages_;
  Buffer<uint32_t> value_indexes_;  // Column by column.
};

}  // namespace wintrail::columnar
