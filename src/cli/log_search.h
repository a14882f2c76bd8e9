// Log queries as the client runs them: built from flags, and read page by page.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/api_client.h"
#include "cli/query_response.h"

namespace wintrail {

enum class WordScope : uint8_t {
  kAnyField,
  // Not after a backslash that may be a literal one, as in Account="CORP\nsmith".
  kAnyFieldWithoutAmbiguousEscapes,
  kMessage,
};

// Appends a filter for each of `words` as a whole word. Throws Failure(kBadRequest) for a metric query.
std::string add_word_filters(std::string logql, const std::vector<std::string>& words,
                             WordScope scope = WordScope::kAnyField);
// Accepts "now", a duration before `now_ns` such as "15m", or a timestamp. Throws Failure(kBadRequest), naming `flag`.
int64_t parse_time_flag(std::string_view flag, std::string_view text, int64_t now_ns);

struct LogSearch {
  std::string logql;
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  bool is_forward = false;
  uint64_t limit = UINT64_MAX;
  NameValuePairs other_parameters;
  // `logql` with its words in WordScope::kMessage, or empty.
  std::string message_only_logql;
  // The node then sets that end of the range by its own clock, from which the client's may differ.
  bool has_default_end = false;
  bool has_relative_start = false;  // Only with has_default_end.
};

// A replica of release 0.1 cannot parse any_field(). If `error` is that refusal, this warns, switches `search` to
// message_only_logql and returns true, so that a rolling upgrade fails no query.
bool fall_back_to_messages(LogSearch& search, const Error& error);

// Adds the start, and the end unless it is the default one.
void add_time_range(NameValuePairs& parameters, const LogSearch& search);

// Uses POST only for long parameters, because a proxy repeats a failed GET by itself.
HttpRequest make_query_request(std::string path, NameValuePairs parameters);

// Passes each page to `consume_page`, and yields true if it stopped at search.limit with lines remaining.
// Throws Failure.
Task<bool> read_pages(ApiClient& client, LogSearch search, std::function<void(LinePage&)> consume_page);

struct LineRange {
  std::vector<std::string> lines;  // Oldest first, whichever end of the range LogSearch::limit selects.
  bool has_more = false;
};

Task<LineRange> read_lines(ApiClient& client, LogSearch search);

}  // namespace wintrail
