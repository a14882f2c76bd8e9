// The numbers, durations, byte sizes and label names of LogQL, in queries and in label values alike.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace wintrail::logql {

std::optional<double> parse_number(std::string_view text);

// Parses "250ms", "1.5s" or "1h30m" into nanoseconds.
std::optional<double> parse_duration_ns(std::string_view text);

// Parses "512", "20KB" or "1.5 MiB", in any letter case.
std::optional<double> parse_byte_size(std::string_view text);

// Replaces each character outside [A-Za-z0-9_], path separators included, with '_', and puts '_' before a leading
// digit.
std::string sanitize_label_name(std::string_view path);

}  // namespace wintrail::logql
