#include "cli/log_search.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>

#include "cli/terminal.h"
#include "common/json_text.h"
#include "common/timestamp.h"
#include "common/units.h"
#include "query/logql/parser.h"

namespace wintrail {
namespace {

// The API's maximum: each page decodes the granules that span its time range again.
constexpr uint64_t kPageLineCount = 100'000;

std::string_view select_word_boundary(char edge) { return absl::ascii_isalnum(edge) || edge == '_' ? "\\b" : ""; }

HttpRequest make_page_request(const LogSearch& search, uint64_t line_count, const std::string& cursor) {
  HttpRequest request{.method = "GET", .path = "/api/v1/query", .parameters = search.other_parameters};
  request.parameters.insert(request.parameters.end(), {{"query", search.logql},
                                                       {"start", format_rfc3339(search.start_ns)},
                                                       {"end", format_rfc3339(search.end_ns)},
                                                       {"direction", search.is_forward ? "forward" : "backward"},
                                                       {"limit", fmt::to_string(line_count)}});
  if (!cursor.empty()) request.parameters.emplace_back("cursor", cursor);
  return request;
}

}  // namespace

std::string add_word_filters(std::string logql, const std::vector<std::string>& words, WordScope scope) {
  for (const std::string& word : words) {
    if (word.empty() || !logql::is_log_query(logql)) {
      throw_failure(ErrorCode::kBadRequest, "--word needs a word and a log query, such as '{{service=\"api\"}}'");
    }
    const bool may_end_in_comment = logql.find('#') != std::string::npos || logql.find("//") != std::string::npos;
    std::string pattern;
    append_json_string(pattern, fmt::format("{}{}{}", select_word_boundary(word.front()), RE2::QuoteMeta(word),
                                            select_word_boundary(word.back())));
    logql += may_end_in_comment ? "\n|~ " : " |~ ";
    logql += scope == WordScope::kAnyField ? fmt::format("any_field({})", pattern) : pattern;
  }
  return logql;
}

bool fall_back_to_messages(LogSearch& search, const Error& error) {
  if (search.message_only_logql.empty() || search.message_only_logql == search.logql ||
      error.code != ErrorCode::kBadRequest || error.message.find("any_field") == std::string::npos) {
    return false;
  }
  print_diagnostic("warning: --word searches only messages until every node is upgraded");
  search.logql = search.message_only_logql;
  return true;
}

int64_t parse_time_flag(std::string_view flag, std::string_view text, int64_t now_ns) {
  if (text == "now") return now_ns;
  // A short number is a duration without its unit rather than a time in 1970.
  const bool lacks_unit = text != "0" && text.size() < 9 && std::ranges::all_of(text, absl::ascii_isdigit);
  if (const std::optional<int64_t> time_ns = parse_timestamp(text); time_ns && !lacks_unit) return *time_ns;
  if (const Result<Duration> age = capture_failure([&] { return parse_duration(text); })) return now_ns - age->count();
  throw_failure(ErrorCode::kBadRequest,
                "invalid {} \"{}\": expected a duration such as 15m or 2d, or a time such as 2027-01-08T03:00:00Z",
                flag, text);
}

Task<bool> read_pages(ApiClient& client, LogSearch search, std::function<void(LinePage&)> consume_page) {
  uint64_t page_line_count = kPageLineCount;
  std::string cursor;
  for (uint64_t remaining_count = search.limit; remaining_count > 0;) {
    const uint64_t line_count = std::min(page_line_count, remaining_count);
    std::string body;
    try {
      // An export has more to lose than a first page, so it waits out a longer outage.
      body = co_await client.send_request(make_page_request(search, line_count, cursor),
                                          cursor.empty() ? RetryPolicy{} : RetryPolicy{.retry_timeout = 1min});
    } catch (const Failure& failure) {
      if (fall_back_to_messages(search, failure.get_error())) continue;
      // Wide lines can exceed a query's memory.
      if (failure.get_error().code != ErrorCode::kLimitExceeded || line_count <= 100) throw;
      page_line_count = std::max<uint64_t>(line_count / 16, 100);
      continue;
    }
    LinePage page = parse_line_page(body);
    if (!page.missing_shards.empty()) print_diagnostic("warning: the result lacks shards " + page.missing_shards);
    remaining_count -= std::min<uint64_t>(page.lines.size(), remaining_count);
    cursor = page.next_cursor;
    consume_page(page);
    if (cursor.empty()) co_return false;
  }
  co_return !cursor.empty();
}

Task<std::vector<std::string>> read_lines(ApiClient& client, LogSearch search) {
  std::vector<std::string> lines;
  co_await read_pages(client, search,
                      [&](LinePage& page) { std::ranges::move(page.lines, std::back_inserter(lines)); });
  if (!search.is_forward) std::ranges::reverse(lines);
  co_return lines;
}

}  // namespace wintrail
