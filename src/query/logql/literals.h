// The numbers, durations, byte sizes and label names of LogQL, in queries and in label values alike.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "query/logql/ast.h"

namespace wintrail::logql {

// Removes each underscore between two digits, which Go allows.
std::string remove_digit_separators(std::string_view text);

std::optional<double> parse_number(std::string_view text);

// Parses "250ms", "-1.5s" or "1d12h" into nanoseconds.
std::optional<double> parse_duration_ns(std::string_view text);

// Parses "512", "20KB" or "1,024.5 MiB", in any letter case, and rounds down.
std::optional<double> parse_byte_size(std::string_view text);

// Parses a label's value as a kNumber, kDuration or kBytes. As in Loki, its duration has no unit above the hour.
std::optional<double> parse_label_value(LabelFilter::Kind kind, std::string_view value);
// Returns Loki's __error_details__ for a value that parse_label_value rejects.
std::string describe_invalid_value(LabelFilter::Kind kind, std::string_view value);
// Returns the sample that `stage` takes from a label's value. A duration is in seconds.
std::optional<double> convert_sample(const UnwrapStage& stage, std::string_view value);

// Replaces path separators and each ASCII character outside [A-Za-z0-9_] with '_', and puts '_' before a leading digit.
std::string sanitize_label_name(std::string_view path);
// Replaces each non-ASCII character of a sanitised name with '_', as Loki does.
std::string fold_label_name(std::string_view name);

}  // namespace wintrail::logql
