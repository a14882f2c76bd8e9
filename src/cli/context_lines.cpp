#include "cli/context_lines.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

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

int64_t parse_line_time(const ParsedResultLine& line) { return parse_rfc3339(line.timestamp).value_or(0); }

// The lines of one service at one time: their timestamp and their selector.
using GroupKey = std::pair<int64_t, std::string>;
// Equal lines differ only in their index within their group.
using LineId = std::pair<GroupKey, size_t>;
// The text of each match, by its index within its group.
using GroupMatches = std::map<size_t, std::string>;

// Yields, oldest first, a service's lines at `key` and those just before and after. Each group is whole.
Task<std::vector<std::string>> read_window(ApiClient& client, GroupKey key, NameValuePairs parameters,
                                           ContextSize size) {
  const auto& [time_ns, selector] = key;
  const auto get_next_ns = [](int64_t last_ns) { return std::min(last_ns, INT64_MAX - 1) + 1; };
  const int64_t min_ns = std::max(time_ns, INT64_MIN + kContextRangeNs) - kContextRangeNs;
  const int64_t max_ns = std::min(time_ns, INT64_MAX - kContextRangeNs) + kContextRangeNs;
  LogSearch window{selector, time_ns, get_next_ns(time_ns), true, UINT64_MAX, parameters};
  // One more line tells whether the window adjoins what has been printed.
  const LineRange before =
      co_await read_lines(client, {selector, min_ns, time_ns, false, uint64_t{size.before_count} + 1, parameters});
  const LineRange after =
      co_await read_lines(client, {selector, window.end_ns, max_ns, true, size.after_count, parameters});
  if (!before.lines.empty()) window.start_ns = parse_line_time(parse_result_line(before.lines.front()));
  if (!after.lines.empty()) window.end_ns = get_next_ns(parse_line_time(parse_result_line(after.lines.back())));
  co_return std::move((co_await read_lines(client, window)).lines);
}

// Stages add and drop labels, so a match is the line with its message that shares the most with it.
int rate_similarity(const ParsedResultLine& match, const ParsedResultLine& line) {
  int similarity = match.level == line.level ? 1 : 0;
  for (const auto& field : line.fields) similarity += std::ranges::count(match.fields, field) > 0 ? 1 : -1;
  return similarity;
}

GroupMatches locate_matches(const std::vector<std::string>& matches, std::span<const std::string> group) {
  GroupMatches located;
  std::multimap<std::string_view, size_t> indexes_by_text;
  std::multimap<std::string, std::pair<size_t, ParsedResultLine>> lines_by_message;
  std::vector<std::string> changed_matches;
  for (size_t index = 0; index < group.size(); ++index) indexes_by_text.emplace(group[index], index);
  for (const std::string& match : matches) {
    const auto entry = indexes_by_text.lower_bound(match);
    if (entry == indexes_by_text.end() || entry->first != match) {
      changed_matches.push_back(match);
    } else {
      located.emplace(indexes_by_text.extract(entry).mapped(), match);
    }
  }
  for (size_t index = 0; index < group.size() && !changed_matches.empty(); ++index) {
    const ParsedResultLine line = parse_result_line(group[index]);
    if (!located.contains(index)) lines_by_message.emplace(line.message, std::pair(index, line));
  }
  for (const std::string& text : changed_matches) {
    const ParsedResultLine match = parse_result_line(text);
    const auto [first, end] = lines_by_message.equal_range(match.message);
    if (first == end) throw_failure(ErrorCode::kBadRequest, "context lines need a query that does not rewrite lines");
    const auto best = std::ranges::max_element(
        first, end, {}, [&](const auto& entry) { return rate_similarity(match, entry.second.second); });
    located.emplace(lines_by_message.extract(best).mapped().first, text);
  }
  return located;
}

struct WindowLine {
  LineId id;
  std::string text;
  bool is_match = false;
};

std::vector<WindowLine> identify_lines(const std::vector<std::string>& lines, const std::string& selector,
                                       const std::map<GroupKey, std::vector<std::string>>& matches_by_group) {
  std::map<int64_t, std::vector<std::string>> groups;
  for (const std::string& line : lines) groups[parse_line_time(parse_result_line(line))].push_back(line);
  std::vector<WindowLine> window;
  for (const auto& [time_ns, group] : groups) {
    const GroupKey key{time_ns, selector};
    const auto matches = matches_by_group.find(key);
    const GroupMatches located =
        matches == matches_by_group.end() ? GroupMatches() : locate_matches(matches->second, group);
    for (size_t index = 0; index < group.size(); ++index) {
      const bool is_match = located.contains(index);
      window.push_back({{key, index}, is_match ? located.at(index) : group[index], is_match});
    }
  }
  return window;
}

}  // namespace

Task<> print_lines_with_context(ApiClient& client, const LinePrinter& printer, const std::vector<std::string>& matches,
                                NameValuePairs parameters, ContextSize size) {
  std::map<GroupKey, std::vector<std::string>> matches_by_group;
  for (const std::string& match : matches) {
    const ParsedResultLine line = parse_result_line(match);
    matches_by_group[{parse_line_time(line), make_service_selector(line)}].push_back(match);
  }

  std::set<LineId> printed_ids;
  for (const auto& [key, group] : matches_by_group) {
    const std::vector<WindowLine> window =
        identify_lines(co_await read_window(client, key, parameters, size), key.second, matches_by_group);
    std::set<size_t> indexes;
    for (size_t index = 0; index < window.size(); ++index) {
      if (!window[index].is_match || window[index].id.first != key) continue;
      const size_t end = std::min(window.size(), index + size.after_count + 1);
      for (size_t other = index - std::min<size_t>(index, size.before_count); other < end; ++other) {
        indexes.insert(other);
      }
    }
    if (indexes.empty()) throw_failure(ErrorCode::kBadRequest, "context lines need a query that keeps the service");
    std::string text;
    for (const size_t index : indexes) {
      if (printed_ids.contains(window[index].id)) continue;
      const bool is_adjacent = index > 0 && printed_ids.contains(window[index - 1].id);
      if (!is_adjacent && !printed_ids.empty()) text += printer.format_separator();
      text += printer.format_line(window[index].text, !window[index].is_match);
      printed_ids.insert(window[index].id);
    }
    write_output(text);
  }
}

}  // namespace wintrail
