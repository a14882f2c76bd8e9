// How signatures divide text into words, and which words are variable. See signature.h for what each rule must keep.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/string_list.h"

namespace wintrail::signatures {

// Wider gaps align columns, so their size depends on the variables around them.
inline constexpr size_t kMaxConstantSpaceCount = 2;

enum ByteTrait : uint8_t {
  kDelimiter = 1,
  kDigit = 2,
  kPlaceholder = 4,  // Of a template. Valid UTF-8 has no such byte.
  kHexDigit = 8,
  kSlash = 16,
  kAtSign = 32,
  kNonAscii = 64,
  kLetter = 128,
};

extern const std::array<uint8_t, 256> kByteTraits;

inline uint8_t get_traits(char byte) { return kByteTraits[static_cast<uint8_t>(byte)]; }
inline bool is_delimiter(char byte) { return (get_traits(byte) & kDelimiter) != 0; }

struct Word {
  std::string_view text;
  uint8_t traits = 0;  // Of all its bytes.
};

// The word is empty if `text` is, or starts with a delimiter.
inline Word read_word(std::string_view text) {
  uint8_t traits = 0;
  size_t size = 0;
  for (; size < text.size() && !is_delimiter(text[size]); ++size) traits |= get_traits(text[size]);
  return {text.substr(0, size), traits};
}

// Returns the size of a prefix of `text` that no rule changes. It is 0 or ends with a word, and has only lower-case
// words that are not variable and are followed by no `=`, and delimiters that start nothing.
size_t measure_plain_prefix(std::string_view text);

// Sets `shortened` to the padded `texts` without most of each absolute path, which changes no signature. Access logs
// have a template for each path, and these then become equal.
void shorten_paths(std::span<const std::string_view> texts, columnar::StringList& shortened);

// True for a word with a digit or a long hex run, and for a very long word.
bool has_variable_text(Word word);
// True for a path, a URL or an email address.
bool is_locator(Word word);
// True for the abbreviation of a month or weekday, AM and PM.
bool is_date_word(std::string_view word);
bool has_exception_suffix(std::string_view word);
// Such as java.io.IOException or AmazonS3Exception. False for a word with a placeholder.
bool is_exception_class(Word word);

enum class KeyRole : uint8_t {
  kData,       // Its value is variable.
  kStatement,  // Its value is the text of a log statement, such as that of `msg`.
  kOutcome,    // Its value is constant if it is one plain word, such as that of `level`.
};

KeyRole get_key_role(Word key);

}  // namespace wintrail::signatures
