#pragma once

#include <array>
#include <string_view>

namespace wintrail {

// In order of severity.
inline constexpr std::array<std::string_view, 6> kLevelNames = {"trace", "debug", "info", "warn", "error", "fatal"};

// Returns the element of kLevelNames that `text` stands for, or an empty string. Knows the names and abbreviations of
// the common loggers in any letter case, the syslog severities 0 to 7, and the numbers 10 to 60 of pino and bunyan.
std::string_view normalize_level(std::string_view text);

}  // namespace wintrail
