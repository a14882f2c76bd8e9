// The client's view of /api/v1/query and /api/v1/tail. Lines stay JSON text, so that their values stay exact.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "http/http.h"

namespace wintrail {

struct LinePage {
  std::vector<std::string> lines;
  std::string next_cursor;     // Empty on the last page.
  std::string missing_shards;  // A JSON array; empty if no shard is missing.
};

struct ParsedResultLine {
  std::string timestamp;
  std::string service;
  std::string level;
  std::string message;
  // The other top-level fields, with their values as JSON text.
  NameValuePairs fields;
};

struct ResultSeries {
  std::string labels_json;
  NameValuePairs labels;  // The values are JSON text.
  NameValuePairs points;  // The time in seconds and the value, both as JSON text.
};

struct SeriesResult {
  std::vector<ResultSeries> series;
  std::string missing_shards;  // As in LinePage.
};

// These throw Failure(kInternal) for text in another format.
LinePage parse_line_page(std::string_view body);
SeriesResult parse_series_result(std::string_view body);
ParsedResultLine parse_result_line(std::string_view json_text);

}  // namespace wintrail
