#include "cli/context_lines.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>

#include "common/json_text.h"
#include "common/timestamp.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "query/pipeline/label_names.h"

namespace wintrail {
namespace {

// A long range searches more parts and former shards, so a short one comes first.
constexpr int64_t kFirstRangeNs = Duration(24h).count();

std::string make_selector(std::string_view service) {
  std::string selector = "{service=";
  append_json_string(selector, service);
  return selector + '}';
}

int64_t parse_line_time(const ParsedResultLine& line) { return parse_rfc3339(line.timestamp).value_or(0); }

// The lines of one service at one time: their timestamp and their service.
using GroupKey = std::pair<int64_t, std::string>;
// Equal lines differ only in their index within their group.
using LineId = std::pair<GroupKey, size_t>;
// The text of each match, by its index within its group.
using GroupMatches = std::map<size_t, std::string>;

// Yields, oldest first, the lines of `service` within the range and the limit of `search`.
Task<std::vector<std::string>> read_service_lines(ApiClient& client, LogSearch search, std::string service) {
  search.logql = make_selector(service);
  LineRange range = co_await read_lines(client, std::move(search));
  co_return std::move(range.lines);
}

// Yields, oldest first, the lines of `service` at `time_ns` and those just before and after. Each group is whole.
Task<std::vector<std::string>> read_window(ApiClient& client, int64_t time_ns, std::string service,
                                           NameValuePairs parameters, ContextSize size) {
  const auto get_next_ns = [](int64_t last_ns) { return std::min(last_ns, INT64_MAX - 1) + 1; };
  LogSearch window{"", time_ns, get_next_ns(time_ns), true, UINT64_MAX, parameters};
  // One more line tells whether the window adjoins what has been printed.
  LogSearch earlier{"",
                    std::max(time_ns, INT64_MIN + kFirstRangeNs) - kFirstRangeNs,
                    time_ns,
                    false,
                    uint64_t{size.before_count} + 1,
                    parameters};
  std::vector<std::string> before = co_await read_service_lines(client, earlier, service);
  if (before.size() < earlier.limit) {
    earlier.start_ns = INT64_MIN;
    before = co_await read_service_lines(client, earlier, service);
  }
  const std::vector<std::string> after =
      co_await read_service_lines(client, {"", window.end_ns, INT64_MAX, true, size.after_count, parameters}, service);
  if (!before.empty()) window.start_ns = parse_line_time(parse_result_line(before.front()));
  if (!after.empty()) window.end_ns = get_next_ns(parse_line_time(parse_result_line(after.back())));
  co_return co_await read_service_lines(client, window, service);
}

// Stages add and drop labels, so a match is the line with its message that shares the most with it.
int rate_similarity(const ParsedResultLine& match, const ParsedResultLine& line) {
  int similarity = match.level == line.level ? 1 : 0;
  for (const auto& field : line.fields) similarity += std::ranges::count(match.fields, field) > 0 ? 1 : -1;
  return similarity;
}

// Each line with its index within its group.
using LinesByMessage = std::multimap<std::string, std::pair<size_t, ParsedResultLine>>;

LinesByMessage list_other_lines(const GroupMatches& located, std::span<const std::string> group) {
  LinesByMessage lines;
  for (size_t index = 0; index < group.size(); ++index) {
    const ParsedResultLine line = parse_result_line(group[index]);
    if (!located.contains(index)) lines.emplace(line.message, std::pair(index, line));
  }
  return lines;
}

// The stored labels that the stages of a query may remove or replace.
class LabelChange {
 public:
  explicit LabelChange(const std::string& query) {
    for (const logql::Stage& stage : logql::parse_log_query(query).stages) {
      if (const auto* projection = std::get_if<logql::ProjectionStage>(&stage)) add_projection(*projection);
      const auto* format = std::get_if<logql::LabelFormatStage>(&stage);
      if (format == nullptr) continue;
      for (const auto& assignment : format->assignments) {
        names_.emplace(resolve_label_alias(assignment.name));
        if (!assignment.is_template) names_.emplace(resolve_label_alias(assignment.source));
      }
    }
  }

  bool empty() const { return names_.empty() && kept_names_.empty(); }

  // Returns how many labels of `line` no stage changes, or -1 if `match` lacks one of them.
  int count_unchanged_labels(const ParsedResultLine& match, const ParsedResultLine& line) const {
    if (match.level != line.level && !line.level.empty() && !may_change("level")) return -1;
    int label_count = 0;
    for (const auto& field : line.fields) {
      if (may_change(logql::sanitize_label_name(field.first))) continue;
      if (std::ranges::count(match.fields, field) == 0) return -1;
      ++label_count;
    }
    return label_count;
  }

 private:
  void add_projection(const logql::ProjectionStage& stage) {
    if (stage.is_keep) kept_names_.emplace_back();
    for (const logql::LabelFilter& matcher : stage.matchers) {
      (stage.is_keep && matcher.text == ".*" ? kept_names_.back() : names_).emplace(resolve_label_alias(matcher.name));
    }
  }

  // A field may be an object, whose labels start with its name.
  bool may_change(const std::string& field_name) const {
    // A line shows a label that has the name of a core field with this suffix.
    if (field_name.ends_with(kRawSuffix) && may_change(field_name.substr(0, field_name.size() - kRawSuffix.size())))
      return true;
    const std::string folded_name = logql::fold_label_name(field_name);
    const auto is_in_field = [&](const std::string& name) {
      return (logql::fold_label_name(name) + '_').starts_with(folded_name + '_');
    };
    return std::ranges::any_of(names_, is_in_field) || names_.contains(std::string(resolve_label_alias(field_name))) ||
           std::ranges::any_of(kept_names_, [&](const auto& names) { return !names.contains(field_name); });
  }

  std::set<std::string> names_;
  std::vector<std::set<std::string>> kept_names_;  // Of each keep stage.
};

// Throws if another line of `group` may have become one of the matches.
void check_unambiguous(const GroupMatches& located, std::span<const std::string> group, const LabelChange& change) {
  if (change.empty()) return;
  const LinesByMessage other_lines = list_other_lines(located, group);
  for (const auto& [index, text] : located) {
    const ParsedResultLine match = parse_result_line(text);
    // At -1 a stage has changed a label under another spelling, so that no other line can be ruled out.
    const int label_count = change.count_unchanged_labels(match, parse_result_line(group[index]));
    for (auto [other, end] = other_lines.equal_range(match.message); other != end; ++other) {
      const auto& [other_index, line] = other->second;
      if (group[other_index] == group[index] || change.count_unchanged_labels(match, line) < label_count) continue;
      throw_failure(ErrorCode::kBadRequest,
                    "context lines need a query that keeps the labels of the lines at {}, because several of them have "
                    "the same message",
                    match.timestamp);
    }
  }
}

GroupMatches locate_matches(const std::vector<std::string>& matches, std::span<const std::string> group) {
  GroupMatches located;
  std::multimap<std::string_view, size_t> indexes_by_text;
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
  if (changed_matches.empty()) return located;
  LinesByMessage lines_by_message = list_other_lines(located, group);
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

// A backward search that stops at its limit among equal lines has returned the last ones.
GroupMatches locate_last_matches(const std::vector<std::string>& matches, std::span<const std::string> group) {
  const std::vector<std::string> reversed_group(group.rbegin(), group.rend());
  GroupMatches located;
  for (auto& [index, text] : locate_matches({matches.rbegin(), matches.rend()}, reversed_group))
    located.emplace(group.size() - 1 - index, std::move(text));
  return located;
}

struct WindowLine {
  LineId id;
  std::string text;
  bool is_match = false;
};

std::vector<WindowLine> identify_lines(const std::vector<std::string>& lines, const std::string& service,
                                       const std::map<GroupKey, std::vector<std::string>>& matches_by_group,
                                       const LabelChange& change, bool is_forward) {
  const auto locate_in_group = is_forward ? locate_matches : locate_last_matches;
  std::map<int64_t, std::vector<std::string>> groups;
  for (const std::string& line : lines) groups[parse_line_time(parse_result_line(line))].push_back(line);
  std::vector<WindowLine> window;
  for (const auto& [time_ns, group] : groups) {
    const GroupKey key{time_ns, service};
    const auto matches = matches_by_group.find(key);
    const GroupMatches located =
        matches == matches_by_group.end() ? GroupMatches() : locate_in_group(matches->second, group);
    check_unambiguous(located, group, change);
    for (size_t index = 0; index < group.size(); ++index) {
      const bool is_match = located.contains(index);
      window.push_back({{key, index}, is_match ? located.at(index) : group[index], is_match});
    }
  }
  return window;
}

}  // namespace

Task<> print_lines_with_context(ApiClient& client, const LinePrinter& printer, const std::vector<std::string>& matches,
                                const LogSearch& search, ContextSize size) {
  const LabelChange change(search.logql);
  std::map<GroupKey, std::vector<std::string>> matches_by_group;
  for (const std::string& match : matches) {
    const ParsedResultLine line = parse_result_line(match);
    matches_by_group[{parse_line_time(line), line.service}].push_back(match);
  }

  std::set<LineId> printed_ids;
  for (const auto& [key, group] : matches_by_group) {
    const auto& [time_ns, service] = key;
    const std::vector<WindowLine> window =
        identify_lines(co_await read_window(client, time_ns, service, search.other_parameters, size), service,
                       matches_by_group, change, search.is_forward);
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
