// Lets the id index decide a search for an id that is not known to be a whole word. If no id of a granule's messages is
// longer than the one searched for, a match is a whole id, which the index has. See journal/id-substrings.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wintrail {

// Describes the messages of a granule or part. The default decides no search.
struct IdBounds {
  // Also stands for any greater size.
  static constexpr uint32_t kUnknownSize = 127;
  static constexpr unsigned kEncodedBits = 15;

  // 0 is the default, which is what releases before 0.4.0 store.
  static IdBounds decode_bits(uint32_t bits);
  uint32_t encode_bits() const;
  void add_bounds(const IdBounds& other);

  // Of the maximal runs of [0-9a-f] with 8 or more bytes and a letter. The index has each, also inside a longer word.
  uint32_t max_hex_size = kUnknownSize;
  // Of the id tokens that are not such a run.
  uint32_t max_word_size = kUnknownSize;
  // If false, the index has the last group of every text that is shaped like a UUID, whatever surrounds it.
  bool may_have_unindexed_uuid = true;
};

inline constexpr IdBounds kBoundsWithoutIds{0, 0, false};

struct IdSubstring {
  enum class Kind : uint8_t { kUuidGroup, kWholeHexRun, kHexRun, kDigits, kWord };

  // True if the index has `token` for a message within `bounds` that contains the searched text.
  bool is_indexed(const IdBounds& bounds) const;

  Kind kind = Kind::kWord;
  std::string token;
};

// Returns the part of the searched `text` that most bounds decide, if it has one.
std::optional<IdSubstring> find_id_substring(std::string_view text);

}  // namespace wintrail
