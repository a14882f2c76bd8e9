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
// Adds the Wintrail-Positions header.
HttpResponse attach_positions(HttpResponse response, const Positions& positions);

}  // namespace wintrail
