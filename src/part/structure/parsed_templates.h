// Gives the columns of structured messages in a granule without a message table, by parsing its templates.
#pragma once

#include "part/granule/message_column.h"
#include "part/structure/pattern_column.h"
#include "part/structure/structure_parser.h"

namespace wintrail::columnar {

class ParsedTemplates {
 public:
  // `messages` has its template indexes, and must outlive the calls that follow.
  void parse_granule(const MessageDecoder& messages);
  StructureParser& get_parser() { return parser_; }

  // The spans are valid until the next call, and the texts as long as the templates.
  ColumnValues read_column(uint32_t key);
  // Sets the variables of `column`, which is open on read_column(key). `messages` has its variables.
  void gather_variables(uint32_t key, const MessageDecoder& messages, PatternColumn& column) const;

 private:
  Buffer<Cell> find_cells(uint32_t key) const;

  const StringList* templates_ = nullptr;
  StructureParser parser_;
  ColumnBuilder builder_;
};

}  // namespace wintrail::columnar
