// Rules out rows of a substring search by comparing its runs of digits with the variables in their stored order, which
// costs a fraction of rendering the rows. See journal/digit-search.md.
//
// If no variable of a template is next to a digit or to another variable, then each run of digits in its messages lies
// within the template's text, or within a hex value, or is exactly one number.
#pragma once

#include <string_view>

#include "part/granule/message_cursor.h"
#include "part/template_match.h"

namespace wintrail::columnar {

// Returns, for each row, whether its message without its lines contains `substring`: its template's element of
// `matches`, or a more exact answer. `cursor` must have whole templates. `hex_run` is from find_hex_run.
Buffer<TemplateMatch> match_rows_by_digits(MessageCursor& cursor, std::span<const TemplateMatch> matches,
                                           std::string_view substring, std::string_view hex_run);

// True if one of `numbers` contains, or ends with, `digits`, of which there are at most kMaxNumberDigits.
bool has_digit_run(std::span<const uint32_t> numbers, std::string_view digits, bool ends_number);

}  // namespace wintrail::columnar
