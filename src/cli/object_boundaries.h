// Tells where a text may be cut without dividing a JSON object that spans several lines.
#pragma once

#include <string_view>

namespace wintrail {

// `lines` ends with a newline. Returns the offset of a multi-line JSON object, or of a block of text in braces, that it
// ends inside of, or else its size. An object may start within the last line of another.
size_t find_unfinished_object(std::string_view lines);
// `lines` starts at such an offset. Tells an object from a block of text, as far as it has arrived.
bool may_be_json_object(std::string_view lines);
// The same, but a first line that may be a truncated line of NDJSON counts only if `text` has the object's end.
bool starts_with_json_object(std::string_view text);
// True if `text` starts a new object, although `object_lines` before it have not ended theirs.
bool interrupts_object(std::string_view text, std::string_view object_lines);
// Returns the size of the complete lines and objects in `text`.
size_t find_complete_size(std::string_view text);
// For a block in braces that may be malformed. Returns the newline that ends the first line after `newline` that is not
// inside of it, or npos. If that line starts another object, returns the newline before it.
size_t find_object_end(std::string_view text, size_t newline);
// True if the last line of `text` that is not blank is no JSON object, nor the end of one. `follows_text` is the result
// for the text before it.
bool ends_with_text(std::string_view text, bool follows_text);

}  // namespace wintrail
