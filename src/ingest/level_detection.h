// Finds the level of a line that has no level field, like Loki's `detected_level` but in more layouts. Loki's
// levels are those of kLevelNames and "critical". Each function returns an empty string if it finds none.
#pragma once

#include <span>
#include <string_view>

#include "part/row.h"

namespace wintrail {

// Returns Loki's level for one of the spellings that it knows, and any other `text` unchanged.
std::string_view normalize_loki_level(std::string_view text);

// Returns the normalised value of the label named `level`, or else of one such as `severity` or `lvl`.
std::string_view detect_label_level(std::span<const Field> labels);

// Reads such a member of a JSON or logfmt `line`, or else takes the first word that names a level.
std::string_view detect_line_level(std::string_view line);

}  // namespace wintrail
