// Lists the columns with long numbers at the end of a variable section or of a key's variables, so that a search for
// digits can decode them without the templates, from which their sizes otherwise follow. See journal/digit-search.md.
//
// Each entry is the distance from the column's start to the directory, its size, and twice its greatest number plus 1
// for a series. The size of all entries ends the directory: one byte, or four and then 255. Releases before 0.4.0
// ignore the directory, and their granules have none.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/byte_stream.h"

namespace wintrail::columnar {

inline constexpr uint32_t kMinListedDigitCount = 4;
// Nearly every granule has each shorter run.
inline constexpr uint32_t kMinSearchedDigitCount = 5;

class NumberDirectoryWriter {
 public:
  explicit NumberDirectoryWriter(ByteBuffer& output) : output_(output) {}

  // Precedes write_series or write_integers of `numbers`.
  void add_column(std::span<const uint32_t> numbers, bool is_series);
  void write_directory();

 private:
  struct Entry {
    size_t offset;
    uint32_t size;
    uint32_t max_number;
    bool is_series;
  };

  ByteBuffer& output_;
  Buffer<Entry> entries_;
};

// For these two, `variables` must end with a directory.
// False if `digits`, which are kMinListedDigitCount or more, are neither within a number nor across adjacent ones.
bool may_numbers_contain(std::string_view variables, std::string_view digits);
// Returns a decimal value that no number reaches.
uint32_t find_value_limit(std::string_view variables);

}  // namespace wintrail::columnar
