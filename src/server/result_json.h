// The fragments of query results that the native and the Loki endpoints share.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "http/http.h"
#include "query/requests.h"
#include "server/streamed_json.h"

namespace wintrail {

// Replaces a trailing comma, if there is one, with `bracket`.
void close_json_list(std::string& output, char bracket);
void append_labels_json(JsonFragments& output, std::string_view series_key);
// Appends the time of a point as exact decimal seconds.
void append_point_time(std::string& output, const MetricRequest& request, const Sample& sample);
// The last members of every native response, and the end of its object.
std::string format_coverage(const Coverage& coverage, bool allows_partial);
// The member that may precede them.
std::string format_statistics(const Coverage& coverage);
// Adds the Wintrail-Positions header.
HttpResponse attach_positions(HttpResponse response, const Positions& positions);

}  // namespace wintrail
