// `wintrail query`, `wintrail tail` and `wintrail patterns`.
#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <algorithm>

#include "cli/client_actions.h"
#include "cli/context_lines.h"
#include "cli/pattern_action.h"
#include "cli/pattern_report.h"
#include "common/timestamp.h"
#include "common/units.h"
#include "query/logql/parser.h"
#include "server/allocator.h"

namespace wintrail {
namespace {

constexpr int64_t kDefaultRangeNs = Duration(1h).count();

void print_lines(const LinePrinter& printer, const std::vector<std::string>& lines) {
  std::string text;
  for (const std::string& line : lines) text += printer.format_line(line);
  write_output(text);
}

// Text without a selector is most likely what the user searches for. A number is valid LogQL, so it gets only a note.
void check_for_bare_text(const std::string& text) {
  if (text.empty() || text.find('{') != std::string::npos) return;
  const std::string quoted_text = absl::StrReplaceAll(text, {{"'", R"('\'')"}});
  const bool is_pipeline = text.starts_with('|') || text.starts_with("!=") || text.starts_with("!~");
  const std::string advice = is_pipeline
                                 ? fmt::format("A query starts with a selector, as in '{{}} {}'", quoted_text)
                                 : fmt::format("To search all lines for this text, use --word '{}'", quoted_text);
  const Status status = capture_failure([&] { logql::parse_query(text); });
  if (!status) throw_failure(ErrorCode::kBadRequest, "{}\n{}", status.get_error().message, advice);
  if (text.find_first_of("( ") == std::string::npos) print_diagnostic("the query is a number in LogQL. " + advice);
}

LogSearch make_search(const QueryCommandOptions& options, int64_t now_ns) {
  LogSearch search{.logql = add_word_filters(options.search.logql, options.search.words),
                   .end_ns = options.end.empty() ? now_ns : parse_time_flag("--end", options.end, now_ns),
                   .is_forward = options.is_forward,
                   .limit = options.limit == 0 ? UINT64_MAX : options.limit};
  search.message_only_logql = add_word_filters(options.search.logql, options.search.words, WordScope::kMessage);
  search.start_ns = std::max(search.end_ns, INT64_MIN + kDefaultRangeNs) - kDefaultRangeNs;
  if (!options.search.since.empty()) search.start_ns = parse_time_flag("--since", options.search.since, now_ns);
  if (!options.start.empty()) search.start_ns = parse_time_flag("--start", options.start, now_ns);
  search.has_default_end = options.end.empty();
  const bool has_absolute_start =
      parse_timestamp(options.start.empty() ? options.search.since : options.start).has_value();
  // Only the node can compare an absolute start with the default end, which its clock gives.
  if (search.start_ns >= search.end_ns && !(has_absolute_start && search.has_default_end)) {
    throw_failure(ErrorCode::kBadRequest, "the start, {}, is not before the end, {}", format_rfc3339(search.start_ns),
                  format_rfc3339(search.end_ns));
  }
  // A relative start moves with each attempt, so a log query would skip lines after a failover.
  search.has_relative_start = search.has_default_end && !logql::is_log_query(search.logql) && !has_absolute_start;
  NameValuePairs& parameters = search.other_parameters;
  if (!options.min_positions.empty()) parameters.emplace_back("min_positions", options.min_positions);
  if (options.allows_stale) parameters.emplace_back("allow_stale", "true");
  if (options.allows_partial) parameters.emplace_back("allow_partial", "true");
  if (options.shows_provenance) parameters.emplace_back("provenance", "true");
  return search;
}

Task<> print_metric_query(ApiClient& client, const LinePrinter& printer, const QueryCommandOptions& options,
                          LogSearch search) {
  NameValuePairs parameters = search.other_parameters;
  parameters.emplace_back("query", search.logql);
  const bool is_instant = options.step.empty();
  if (is_instant && !(options.start.empty() && options.search.since.empty())) {
    print_diagnostic(
        "without --step, a metric query has one value for each series, which covers the query's own [range]");
  }
  // Without an end, the node includes the lines that are ahead of its clock.
  if (is_instant && !search.has_default_end) parameters.emplace_back("time", format_rfc3339(search.end_ns));
  if (!is_instant) {
    add_time_range(parameters, search);
    parameters.emplace_back("step", options.step);
  }
  std::string text;
  co_await client.send_request(make_query_request("/api/v1/query", std::move(parameters)), {},
                               [&](const std::string& body) { text = printer.format_series(body); });
  write_output(text);
}

void print_limit_notice(const LogSearch& search) {
  print_diagnostic(fmt::format("stopped at the {} {} lines; use --limit N or --all for more",
                               search.is_forward ? "oldest" : "newest", format_count(search.limit)));
}

Task<> print_log_query(ApiClient& client, const LinePrinter& printer, LogSearch search) {
  uint64_t line_count = 0;
  const bool has_more = co_await read_pages(client, search, [&](const LinePage& page) {
    line_count += page.lines.size();
    print_lines(printer, page.lines);
  });
  if (has_more) {
    print_limit_notice(search);
  } else if (line_count == 0 && isatty(STDOUT_FILENO) != 0) {
    print_diagnostic(fmt::format("no lines match from {} to {}; --since widens the range",
                                 format_rfc3339(search.start_ns), format_rfc3339(search.end_ns)));
  }
}

// Any node resumes from the cursor, so a failover neither skips nor repeats a line.
Task<> follow_lines(ApiClient& client, const LinePrinter& printer, LogSearch search,
                    const TailCommandOptions& options) {
  NameValuePairs parameters = {{"history", fmt::to_string(options.initial_line_count)}};
  // By default, the history starts an hour before the node's clock.
  if (!options.search.since.empty()) parameters.emplace_back("start", format_rfc3339(search.start_ns));
  for (RetryPolicy policy;; policy.retry_timeout = 24h) {
    parameters.emplace_back("query", search.logql);
    LinePage page;
    try {
      co_await client.send_request(make_query_request("/api/v1/tail", parameters), policy,
                                   [&page](const std::string& body) { page = parse_line_page(body); });
    } catch (const Failure& failure) {
      if (!fall_back_to_messages(search, failure.get_error())) throw;
      parameters.pop_back();
      continue;
    }
    print_lines(printer, page.lines);
    parameters = {{"cursor", page.next_cursor}, {"wait", "10s"}};
  }
}

}  // namespace

ExitCode run_query(const ConnectionOptions& connection, const QueryCommandOptions& options) {
  check_for_bare_text(options.search.logql);
  EventLoop loop;
  ApiClient client(loop, connection);
  const LinePrinter printer(options.search.format, options.search.color, options.search.words);
  // Pages differ in size, so the allocator would keep the buffers of each.
  TaskScope scope;
  scope.spawn_task(release_free_memory(loop));
  LogSearch search = make_search(options, loop.get_unix_time_ns());
  const bool is_log_query = logql::is_log_query(search.logql);
  if (!is_log_query) {
    if (options.limit != QueryCommandOptions().limit || options.before_count > 0 || options.after_count > 0) {
      print_diagnostic("--limit, --all, -C, -B and -A have no effect on a metric query");
    }
    loop.run_task(print_metric_query(client, printer, options, search));
  } else if (options.before_count > 0 || options.after_count > 0) {
    const LineRange matches = loop.run_task(read_lines(client, search));
    loop.run_task(
        print_lines_with_context(client, printer, matches.lines, search, {options.before_count, options.after_count}));
    if (matches.has_more) print_limit_notice(search);
  } else {
    loop.run_task(print_log_query(client, printer, search));
  }
  return ExitCode::kSuccess;
}

ExitCode run_patterns(const ConnectionOptions& connection, const PatternCommandOptions& options) {
  const QueryCommandOptions& query = options.query;
  check_for_bare_text(query.search.logql);
  if (!logql::is_log_query(query.search.logql))
    throw_failure(ErrorCode::kBadRequest, "patterns needs a log query, such as '{{service=\"api\"}}'");
  EventLoop loop;
  ApiClient client(loop, connection);
  LogSearch search = make_search(query, loop.get_unix_time_ns());
  NameValuePairs parameters = search.other_parameters;
  parameters.emplace_back("query", search.logql);
  // The node's clock sets both ends of a relative range, so that its length is exact.
  const std::string& start = query.start.empty() ? query.search.since : query.start;
  search.has_relative_start = search.has_default_end && !parse_timestamp(start);
  if (!start.empty()) {
    add_time_range(parameters, search);
  } else if (!search.has_default_end) {
    parameters.emplace_back("end", format_rfc3339(search.end_ns));
  }
  if (query.limit > 0) parameters.emplace_back("limit", fmt::to_string(query.limit));
  if (!query.step.empty()) parameters.emplace_back("step", query.step);
  if (options.compared_offset > 0s) parameters.emplace_back("compare", format_duration(options.compared_offset));
  if (options.omits_fields) parameters.emplace_back("fields", "false");
  std::string report;
  const TextStyler styler(query.search.color);
  const std::string body = loop.run_task(client.send_request(
      make_query_request("/api/v1/patterns", std::move(parameters)), {},
      [&](const std::string& text) { report = format_pattern_report(text, styler, options.shows_filters); }));
  write_output(query.search.format == OutputFormat::kJson
                   ? escape_control_characters(body.substr(0, body.rfind('}') + 1)) + '\n'
                   : report);
  return ExitCode::kSuccess;
}

ExitCode run_tail(const ConnectionOptions& connection, const TailCommandOptions& options) {
  check_for_bare_text(options.search.logql);
  if (!logql::is_log_query(options.search.logql)) {
    throw_failure(ErrorCode::kBadRequest, "tail needs a log query, such as '{{service=\"api\"}} |= \"timeout\"'");
  }
  EventLoop loop;
  ApiClient client(loop, connection);
  const LinePrinter printer(options.search.format, options.search.color, options.search.words);
  const LogSearch search = make_search({.search = options.search}, loop.get_unix_time_ns());
  loop.run_task(follow_lines(client, printer, search, options));
  return ExitCode::kSuccess;
}

}  // namespace wintrail
