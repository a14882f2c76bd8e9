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
  static constexpr unsigned kEncodedBits = 24;
  static constexpr uint32_t kUnknownNumberSize = 31;
  static constexpr uint32_t kUnknownDigitCount = 7;

  // 0 is the default, which is what releases before 0.4.0 store.
  static IdBounds decode_bits(uint32_t bits);
  uint32_t encode_bits() const;
  void add_bounds(const IdBounds& other);

  // Of the maximal runs of [0-9a-f] with 8 or more bytes and a letter. The index has each, also inside a longer word.
  uint32_t max_hex_size = kUnknownSize;
  // Of the id tokens that are neither such a run nor only digits.
  uint32_t max_word_size = kUnknownSize;
  // If false, the index has the last group of every text that is shaped like a UUID, whatever surrounds it.
  bool may_have_unindexed_uuid = true;
  // Unless this is kUnknownDigitCount, each longer run of digits lies within variables, and the variables end with
  // directories (granule/number_directory.h).
  uint32_t max_literal_digit_count = kUnknownDigitCount;
  // If false, each run that max_hex_size describes is a hex value.
  bool may_have_literal_hex_run = true;
  // Of the id tokens of only digits, which one random hex id in 2,000 is.
  uint32_t max_number_size = kUnknownNumberSize;
};

inline constexpr IdBounds kBoundsWithoutIds{0, 0, false, 0, false, 0};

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
