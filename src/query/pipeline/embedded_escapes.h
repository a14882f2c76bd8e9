// The texts in which any_field() searches for an expression, beside a stored value that has JSON escapes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wintrail {

// JSON text escapes these characters by these letters.
inline constexpr std::string_view kEscapedCharacters = "\n\r\t\b\f\"\\";
inline constexpr std::string_view kEscapeLetters = "nrtbf\"\\";

enum class EscapeScope : uint8_t {
  kCertain,
  // Also those of unclosed JSON text after other text, as in `got {"name":"Jo... from CORP\nsmith`.
  kAmbiguous,
  // Those of all text after a `["` or `{"` that is not closed. Nothing tells `args=[" run\nbob` from
  // `msg="expected [" user=CORP\nbob`, so this does not guess which quotes open strings.
  kAfterOpenBracket,
};

// Decodes the escapes of `json_text`, and those of JSON text within its strings.
std::string decode_json_escapes(std::string_view json_text, EscapeScope scope);

// Returns `text` with the escapes of its JSON text and its unambiguous logfmt values decoded, or std::nullopt if it has
// none. Other backslashes, as in a Windows path, are not escapes.
std::optional<std::string> decode_embedded_escapes(std::string_view text, EscapeScope scope);

// Decodes only the \u escapes of non-ASCII characters, whose backslash would pass for the end of a word.
std::string decode_non_ascii_escapes(std::string_view text);

}  // namespace wintrail
