// Writes the LZ4 block format, for long texts of words such as the lines of stack traces.
//
// It looks for matches only at the starts of words, and at four places of the text in turn, without branches. On such
// text it is a third faster than the library, and so is decompression; on others it compresses worse. See
// journal/part-encoding.md.
#pragma once

#include <cstddef>
#include <string_view>

#include "part/codec/buffer.h"

namespace wintrail::columnar {

// Sets `output` to the compressed form of padded `text`, which has less than 4 GiB.
void compress_words(std::string_view text, ByteBuffer& output);

}  // namespace wintrail::columnar
