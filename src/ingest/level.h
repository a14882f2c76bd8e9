#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace wintrail {

// In order of severity.
inline constexpr std::array<std::string_view, 6> kLevelNames = {"trace", "debug", "info", "warn", "error", "fatal"};

// Longer text is not taken for a level.
inline constexpr size_t kMaxLevelBytes = 64;

// Whether `text` is an element of kLevelNames, without a branch on which one. Eight bytes must be readable at its
// start.
inline bool is_level_name(std::string_view text) {
  // The initials differ. The size takes the highest byte.
  static constexpr auto kWordsByInitial = [] {
    std::array<uint64_t, 32> words{};
    for (const std::string_view name : kLevelNames) {
      uint64_t& word = words[name[0] % words.size()] = uint64_t{name.size()} << 56;
      for (size_t index = 0; index < name.size(); ++index) word |= static_cast<uint64_t>(name[index]) << (8 * index);
    }
    return words;
  }();
  if (text.size() - 1 >= 7) return false;
  uint64_t word = 0;
  std::memcpy(&word, text.data(), sizeof word);
  word = (word & ((uint64_t{1} << (8 * text.size())) - 1)) | (uint64_t{text.size()} << 56);
  return word == kWordsByInitial[word % kWordsByInitial.size()];
}

// Returns the element of kLevelNames that `text` stands for, or an empty string. Knows the names and abbreviations of
// the common loggers in any letter case, the syslog severities 0 to 7, and the numbers 10 to 60 of pino and bunyan.
std::string_view normalize_level(std::string_view text);

}  // namespace wintrail
