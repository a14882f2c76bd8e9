// Which tokens a part's id index holds.
//
// A word is a maximal run of [A-Za-z0-9_], so its ends are where RE2's \b matches. An id token is a word of at least
// kMinIdTokenLength bytes that contains a digit. Every id token of a row's message and of its field values (the text
// of Field::value, for either type) is indexed, case-sensitively. Services, levels and field paths are not.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

namespace wintrail {

// Shorter numbers recur too often in a shard's hour to be selective. See journal/id-index.md.
inline constexpr size_t kMinIdTokenLength = 8;

// Returns the id tokens of `text`, in order, taking both of its ends as word boundaries. For a text that may be part
// of a longer one, the caller drops a token that touches such an end.
std::vector<std::string_view> find_id_tokens(std::string_view text);

// The JSON encoders of Go, Java and .NET write \u escapes for these. The index joins an escape's digits to an id after
// it, so a search looks the id up under each.
inline constexpr std::string_view kCommonlyEscapedCharacters = "\"&'+<=>`";

// True if `text` has an id token directly after any other \u escape, or the escape of `_`, which divides an id.
bool has_id_after_escape(std::string_view text);

}  // namespace wintrail
