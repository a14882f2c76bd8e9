// The fragments of query results that the native and the Loki endpoints share.
#pragma once

#include <string>
#include <string_view>
#include <vector>
#include "query/messages.h"
#include "query/requests.h"

namespace wintrail {

// Replaces a trailing comma, if there is one, with `bracket`.
void close_json_list(std::string& output, char bracket);
void append_labels_json(std::string& output, std::string_view series_key);
// Appends the time of a point as exact decimal seconds.
void append_point_time(std::string& output, const MetricRequest& request, const Sample& sample);
// Estimates the length of the JSON.
size_t estimate_json_bytes(const std::vector<ResultLine>& lines);
size_t estimate_json_bytes(const std::vector<Series>& series);

}  // namespace wintrail
