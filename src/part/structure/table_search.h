// Searches the messages of a granule with a message table key by key, which restores no template and no row.
#pragma once

#include "part/granule/granule_decoder.h"
#include "part/structure/pattern_column.h"

namespace wintrail::columnar {

class TableSearch {
 public:
  // Sets `rows` as GranuleReader::find_message_rows does. Returns false if the granule has no message table, if a match
  // could span two values, or if searching its templates is cheaper. `substring` must not be empty.
  bool find_rows(GranuleDecoder& decoder, std::string_view substring, bool ignores_ascii_case, uint32_t first_row,
                 uint32_t end_row, Buffer<uint32_t>& rows);

 private:
  std::string_view fold_text(std::string_view text);
  bool may_overlap_prefix(const StringList& prefixes);
  bool match_key(GranuleDecoder& decoder, uint32_t key, std::span<const std::string_view> values);

  std::string_view substring_;
  bool ignores_ascii_case_ = false;
  ByteBuffer folded_;
  StringList pattern_templates_;
  PatternColumn column_;
  // Each is 1 if its messages match.
  Buffer<uint8_t> template_matches_;
  Buffer<uint8_t> row_matches_;
};

}  // namespace wintrail::columnar
