// The encodings of byte ranges and string lists.
#pragma once

#include <string_view>

#include "part/codec/byte_stream.h"
#include "part/codec/effort.h"
#include "part/codec/string_list.h"

namespace wintrail::columnar {

// Stores `bytes` verbatim if compression does not shrink them.
void write_compressed(ByteBuffer& output, std::string_view bytes, Effort effort);
// The same for padded text of words, on which it is faster with low effort.
void write_compressed_words(ByteBuffer& output, std::string_view text, Effort effort);
void read_compressed(ByteReader& input, ByteBuffer& bytes);

// The first half of the string encodings. read_lengths sets the offsets, and returns the total length.
void write_lengths(ByteBuffer& output, const StringList& strings, Effort effort);
uint64_t read_lengths(ByteReader& input, size_t max_count, StringList& strings);

// Whether padded `text` has only the bytes [0-9a-f].
[[gnu::always_inline]] inline bool is_hex_text(std::string_view text) {
  return count_leading_matches<&TextWindow::match_hex_digits>(text) == text.size();
}

// The 16 bytes from this on are "+,-./0123456789:", which spell decimals.
inline constexpr uint8_t kFirstNumericByte = '+';

// The bytes that a list of strings has. The last two take half a byte each. The values are part of the format.
enum class Alphabet : uint8_t { kAny, kHex, kNumeric };
inline constexpr size_t kAlphabetCount = 3;

// Padded `text` is the concatenation of `string_count` strings.
WINTRAIL_KERNEL Alphabet select_alphabet(std::string_view text, size_t string_count) {
  // Numeric strings are only packed. Longer ones, such as addresses and times, share prefixes that zstd should find.
  constexpr size_t kMaxMeanNumericSize = 7;
  if (is_hex_text(text)) return Alphabet::kHex;
  if (text.size() > kMaxMeanNumericSize * string_count) return Alphabet::kAny;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const uint64_t matches = TextWindow(&text[offset]).match_range(kFirstNumericByte, kFirstNumericByte + 15);
    if ((~matches & make_low_mask(text.size() - offset)) != 0) return Alphabet::kAny;
  }
  return Alphabet::kNumeric;
}

// The strings must have only bytes of `alphabet`.
void write_strings(ByteBuffer& output, const StringList& strings, Effort effort, Alphabet alphabet = Alphabet::kAny);
void read_strings(ByteReader& input, size_t max_count, StringList& strings, Alphabet alphabet = Alphabet::kAny);
// Sets `strings` to the first `count` of a list of Alphabet::kAny. With low effort, it decompresses no others.
void read_leading_strings(ByteReader& input, size_t max_count, size_t count, StringList& strings);
// Passes a list of any alphabet without decoding it.
void skip_strings(ByteReader& input, size_t max_count);

// Sets `folded` to `text` with A to Z in lower case.
void fold_ascii_case(std::string_view text, ByteBuffer& folded);

// Returns the offset of the first occurrence of non-empty `substring` in padded `text` at or after `offset`, or npos.
size_t find_substring(std::string_view text, std::string_view substring, size_t offset);

// Calls visit(index) for each string that contains non-empty `substring` before its last `trailer_size` bytes.
template <class Visit>
void visit_strings_containing(std::string_view bytes, std::span<const uint32_t> offsets, size_t trailer_size,
                              std::string_view substring, Visit visit) {
  const uint32_t* next_offset = offsets.data();
  for (size_t offset = 0; (offset = find_substring(bytes, substring, offset)) != std::string_view::npos;
       offset = *next_offset) {
    while (*next_offset <= offset) ++next_offset;
    if (offset + substring.size() + trailer_size <= *next_offset) visit(next_offset - offsets.data() - 1);
  }
}

}  // namespace wintrail::columnar
