#pragma once

#include <cstdint>

namespace wintrail::columnar {

// How much time an encoder spends to save bytes. Every encoding identifies itself, so readers need not know.
enum class Effort : uint8_t {
  // For dictionaries of records and lines: row_compressor.h, which release 0.4.0 cannot read. Only write_compressed and
  // write_compressed_words take it.
  kLowest,
  kLow,   // LZ4, and integers without entropy coding. For bytes that the next merge will repack.
  kHigh,  // zstd and prefix codes.
  // For dictionaries of similar texts: zstd with two hash tables, whose longer matches also decode faster. Only
  // write_compressed takes it.
  kHighest,
};

}  // namespace wintrail::columnar
