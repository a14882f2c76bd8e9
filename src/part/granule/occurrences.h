#pragma once

#include <cstdint>
#include <string_view>

#include "part/codec/string_list.h"

namespace wintrail::columnar {

// The decoded values of one key in the records or templates of a granule.
struct Occurrences {
  void clear() {
    entries.clear();
    codes.clear();
    texts.clear();
    values.assign(1, {});
  }

  // Ascending. An entry that has the key twice is listed twice.
  Buffer<uint32_t> entries;
  // For each element of `entries`, an index into `values`. A hex key has no codes, and a value for each occurrence in
  // a row instead.
  Buffer<uint32_t> codes;
  // As in Column.
  Buffer<std::string_view> values;
  // Holds the values that are in no other buffer.
  StringList texts;
};

}  // namespace wintrail::columnar
