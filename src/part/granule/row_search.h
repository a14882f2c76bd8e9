// Finds the rows of a granule that contain a substring; see GranuleReader.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/granule/granule_decoder.h"
#include "part/structure/table_search.h"

namespace wintrail::columnar {

// A result is valid until the next call.
class RowSearch {
 public:
  std::span<const uint32_t> find_message_rows(GranuleDecoder& decoder, std::string_view substring, uint32_t first_row,
                                              uint32_t end_row, bool ignores_ascii_case, bool is_absent_from_lines);
  std::span<const uint32_t> find_empty_message_rows(GranuleDecoder& decoder);

 private:
  // Decides `rows`, whose templates have `ranges`.
  void search_ranges(GranuleDecoder& decoder, std::span<const uint32_t> rows, std::span<const TextRange> ranges,
                     std::string_view substring, bool ignores_ascii_case, TemplateMatch* row_matches);

  StringList texts_;
  ByteBuffer message_;
  ByteBuffer folded_message_;
  Buffer<uint32_t> rows_;
  TableSearch table_search_;
};

}  // namespace wintrail::columnar
