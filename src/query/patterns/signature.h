// A line's signature is its text with `<_>` in place of everything that looks variable. It depends on nothing but that
// text. docs/patterns.md states the rules.
//
// A stored template (part/granule/message_template.h) has the signature of each of its messages, because every rule
// treats a placeholder like the digits or the hex run that it stands for, and none measures text that has a variable.
#pragma once

#include <cstddef>
#include <string_view>

#include "part/codec/buffer.h"

namespace wintrail {

inline constexpr std::string_view kVariableMark = "<_>";
// Only in a pattern: any one word of a signature.
inline constexpr std::string_view kAnyWordMark = "<*>";

struct Signature {
  std::string_view get_text() const { return bytes.get_view(); }

  columnar::ByteBuffer bytes;  // Valid UTF-8.
  bool has_exception = false;
  // For a template: its messages may have other signatures.
  bool depends_on_variables = false;
};

// Sets `signature`, and reuses its buffer. Without `keeps_escapes`, the rules are those of format version 4, in which a
// \u escape is a word with digits.
void compute_signature(std::string_view line, Signature& signature, bool keeps_escapes = true);

// Returns the first exception class that follows a line feed in `lines`, as a part of `lines`, or the empty text.
std::string_view find_leading_exception(std::string_view lines);
// Extends the signature of a first line by the further lines. `exception` may be empty.
void append_further_lines(columnar::ByteBuffer& signature, std::string_view exception, bool is_exception_last);

// Returns the end of the word of a signature or pattern that starts at `offset`, which is `offset` at a delimiter.
size_t find_signature_word_end(std::string_view signature, size_t offset);
bool has_exception_class(std::string_view signature_word);
bool matches_pattern(std::string_view pattern, std::string_view signature);
// Returns the longest text that all lines of `pattern` contain.
std::string_view find_longest_literal(std::string_view pattern);

}  // namespace wintrail
