// Operations on the labels of series keys. See series_key.h.
#pragma once

#include <string>
#include <string_view>

#include "query/logql/ast.h"
#include "query/metric/series_stream.h"

namespace wintrail {

// Returns the empty text for an absent label. In the native dialect, service and service_name stand in for each other.
std::string_view get_key_label(std::string_view key, std::string_view name, const EvaluationContext& context);

// Returns `key` with the label `name` set to `value`, or without it if `value` is empty.
std::string set_key_label(std::string_view key, std::string_view name, std::string_view value);

// Replaces `output` with the labels of `key` that `grouping` selects.
void project_key(std::string_view key, const logql::Grouping& grouping, const EvaluationContext& context,
                 std::string& output);

void remove_alias_marks(std::string& key);

// Returns {name="value", ...}, shortened to a few kB.
std::string describe_key(std::string_view key);

}  // namespace wintrail
