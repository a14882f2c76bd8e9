// Finds and renames the fields of one row that share a path. Of those, a filter sees only the last.
#pragma once

#include <bitset>
#include <span>

#include "ingest/text_arena.h"
#include "part/row.h"

namespace wintrail {

// A Bloom filter that spares most rows the exact search of rename_hidden_fields.
class PathFilter {
 public:
  void add_paths(std::span<const Field> fields);
  // False only if all added paths differ.
  bool may_have_repeated_path() const { return may_have_repeated_path_; }

 private:
  std::bitset<4096> hashes_;
  bool may_have_repeated_path_ = false;
};

// Gives each field that a later one with another value would hide the first unused suffix of _raw, _raw_2, _raw_3 and
// so on. Returns false if there is no such field.
bool rename_hidden_fields(std::span<Field> fields, TextArena& arena);

}  // namespace wintrail
