// The encodings of byte ranges and string lists.
#pragma once

#include <string_view>

#include "part/codec/byte_stream.h"
#include "part/codec/effort.h"
#include "part/codec/string_list.h"

namespace wintrail::columnar {

// Stores `bytes` verbatim if compression does not shrink them.
void write_compressed(ByteBuffer& output, std::string_view bytes, Effort effort);
void read_compressed(ByteReader& input, ByteBuffer& bytes);

// The first half of the string encodings. read_lengths sets the offsets, and returns the total length.
void write_lengths(ByteBuffer& output, const StringList& strings, Effort effort);
uint64_t read_lengths(ByteReader& input, size_t max_count, StringList& strings);

void write_strings(ByteBuffer& output, const StringList& strings, Effort effort);
void read_strings(ByteReader& input, size_t max_count, StringList& strings);

// Whether padded `text` has only the bytes [0-9a-f].
[[gnu::always_inline]] inline bool is_hex_text(std::string_view text) {
  return count_leading_matches<&TextWindow::match_hex_digits>(text) == text.size();
}

// For strings that pass is_hex_text. Packs two digits into a byte.
void write_hex_strings(ByteBuffer& output, const StringList& strings, Effort effort);
void read_hex_strings(ByteReader& input, size_t max_count, StringList& strings);

// Sets `folded` to `text` with A to Z in lower case.
void fold_ascii_case(std::string_view text, ByteBuffer& folded);

// Returns the offset of the first occurrence of non-empty `substring` in padded `text` at or after `offset`, or npos.
size_t find_substring(std::string_view text, std::string_view substring, size_t offset);

}  // namespace wintrail::columnar
