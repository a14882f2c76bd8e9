#include "cli/context_lines.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/json_text.h"
#include "common/timestamp.h"

namespace wintrail {
namespace {

constexpr int64_t kContextRangeNs = Duration(24h).count();

// A pushed label "service" with another value, which the line shows as "service_raw", takes that name in a query.
std::string make_service_selector(const ParsedResultLine& line) {
  const auto has_field = [&](std::string_view name) {
    return std::ranges::any_of(line.fields, [&](const auto& field) { return field.first == name; });
  };
  std::string selector = has_field("service_raw") && !has_field("service_name") ? "{service_name=" : "{service=";
  append_json_string(selector, line.service);
  return selector + '}';
}

// Yields, oldest first, all of a service's lines at `time_ns`, which may be many, and those just before and after.
Task<std::vector<std::string>> read_window(ApiClient& client, LogSearch search, std::string selector, int64_t time_ns,
                                           uint32_t before_count, uint32_t after_count) {
  const int64_t min_ns = std::max(time_ns, INT64_MIN + kContextRangeNs) - kContextRangeNs;
  const int64_t max_ns = std::min(time_ns, INT64_MAX - kContextRangeNs) + kContextRangeNs;
  const int64_t next_ns = std::min(time_ns, INT64_MAX - 1) + 1;
  const std::vector<LogSearch> ranges = {{selector, min_ns, time_ns, false, before_count, search.other_parameters},
                                         {selector, time_ns, next_ns, true, UINT64_MAX, search.other_parameters},
                                         {selector, next_ns, max_ns, true, after_count, search.other_parameters}};
  std::vector<std::string> window;
  for (const LogSearch& range : ranges)
    std::ranges::move(co_await read_lines(client, range), std::back_inserter(window));
  co_return window;
}

}  // namespace

Task<> print_lines_with_context(ApiClient& client, const LinePrinter& printer, LogSearch search, uint32_t before_count,
                                uint32_t after_count) {
  const std::vector<std::string> matches = co_await read_lines(client, search);
  const std::set<std::string> match_set(matches.begin(), matches.end());
  std::map<std::pair<int64_t, std::string>, std::set<std::string>> matches_by_time_and_service;
  for (const std::string& match : matches) {
    const ParsedResultLine line = parse_result_line(match);
    matches_by_time_and_service[{parse_rfc3339(line.timestamp).value_or(0), make_service_selector(line)}].insert(match);
  }

  std::set<std::string> printed_lines;
  for (const auto& [key, group] : matches_by_time_and_service) {
    const std::vector<std::string> window =
        co_await read_window(client, search, key.second, key.first, before_count, after_count);
    std::set<size_t> indexes;
    for (size_t index = 0; index < window.size(); ++index) {
      if (!group.contains(window[index])) continue;
      const size_t end = std::min(window.size(), index + after_count + 1);
      for (size_t other = index - std::min<size_t>(index, before_count); other < end; ++other) indexes.insert(other);
    }
    if (indexes.empty()) {
      throw_failure(ErrorCode::kBadRequest, "context lines need a query that does not rewrite lines or drop fields");
    }
    std::string text;
    for (const size_t index : indexes) {
      if (printed_lines.contains(window[index])) continue;
      const bool is_adjacent = index > 0 && (indexes.contains(index - 1) || printed_lines.contains(window[index - 1]));
      if (!is_adjacent && !(text.empty() && printed_lines.empty())) text += printer.format_separator();
      text += printer.format_line(window[index], !match_set.contains(window[index]));
    }
    for (const size_t index : indexes) printed_lines.insert(window[index]);
    write_output(text);
  }
}

}  // namespace wintrail
