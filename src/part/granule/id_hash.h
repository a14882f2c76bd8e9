#pragma once

#include <cstdint>
#include <string_view>

#include "part/codec/string_list.h"
#include "part/id_substring.h"
#include "part/id_token.h"

namespace wintrail::columnar {

// A lookup passes one wrong granule for this power of two of entries. Format version 1 stores only the top 24 bits.
inline constexpr unsigned kIdHashBits = 30;
// The low bits that format versions 2 and 3 do not store.
inline constexpr unsigned kExtraIdHashBits = 3;

// Part of the format.
uint32_t hash_id_token(std::string_view token);

// Appends the hash of each id token of padded `text`. With `bounds`, it raises their sizes to those of the tokens.
void collect_id_hashes(std::string_view text, Buffer<uint32_t>& hashes, IdBounds* bounds = nullptr);
// The same for texts that are each one word. It also hashes those without a digit.
void collect_word_hashes(const StringList& words, Buffer<uint32_t>& hashes);

// `token` must be padded. A hex run with a letter is left to collect_hex_runs.
[[gnu::always_inline]] inline void add_token_size(std::string_view token, IdBounds& bounds) {
  const uint32_t size = token.size();
  if (count_leading_matches<&TextWindow::match_hex_digits>(token) < size) {
    bounds.max_word_size = std::max(bounds.max_word_size, size);
  } else if (count_leading_matches<&TextWindow::match_digits>(token) == size) {
    bounds.max_number_size = std::max(bounds.max_number_size, size);
  }
}

// Bit i of the result is set if bytes i to i + 7 are word bytes and include a digit. Every id token has such a range.
inline uint64_t find_id_ranges(uint64_t word_bytes, uint64_t digits) {
  return find_runs_of_eight(word_bytes) & ~find_runs_of_eight(~digits);
}

// Windows overlap, so that each range of 8 bytes lies inside one.
inline constexpr size_t kIdScanStride = TextWindow::kSize - kMinIdTokenLength + 1;

// `text` must be padded.
[[gnu::always_inline]] inline bool has_id_token(std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += kIdScanStride) {
    const TextWindow window(&text[offset]);
    if (find_id_ranges(window.match_word_bytes() & make_low_mask(text.size() - offset), window.match_digits()) != 0)
      return true;
  }
  return false;
}

}  // namespace wintrail::columnar
