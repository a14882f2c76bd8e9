// Writes the LZ4 block format, for texts of words such as templates and the lines of stack traces.
//
// On such text its MatchFinder takes about 60% of the library's time, and decompression is faster too; on others it
// compresses worse. See journal/row-compression.md.
#pragma once

#include <cstddef>
#include <string_view>

#include "part/codec/buffer.h"

namespace wintrail::columnar {

// Sets `output` to the compressed form of padded `text`, which has less than 2 GiB.
void compress_words(std::string_view text, ByteBuffer& output);

}  // namespace wintrail::columnar
