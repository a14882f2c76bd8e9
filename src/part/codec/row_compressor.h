// A dictionary coder for rows of log lines, which takes a fraction of LZ4's time for about the same size.
//
// Its MatchFinder leaves more literals than LZ4 does, and packing them recovers those bytes. Sequences have a fixed
// size, so the decoder has no data-dependent branch either. See journal/row-compression.md.
//
//   block     BlockHeader, sequences (4 bytes each), masks (8 bytes each), kept bytes, packed hex digits
//   sequence  the number of literals (7 bits), the size of the match after them (7 bits), its distance (18 bits)
//
// A match overlaps its source only at a distance of 64 or more. The literals that no sequence takes end the block. Each
// 64 literals have a mask of those that are not kept bytes. If its top bit is clear, they are hex digits. Otherwise
// each equals the literal 80 bytes before it, as most bytes do in a table of fixed-size entries. The last literal of
// the 64 is always kept.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "part/codec/buffer.h"

namespace wintrail::columnar {

// Appends `text`, which need not be padded, as blocks that refer to no earlier ones.
void compress_rows(std::string_view text, ByteBuffer& output);

// Decodes the concatenated blocks of padded `input` into padded `output`. Throws Failure(kCorrupt) unless they fill it
// exactly.
void decompress_rows(std::string_view input, std::span<char> output);

}  // namespace wintrail::columnar
