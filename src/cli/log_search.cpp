#include "cli/log_search.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>

#include "cli/terminal.h"
#include "common/json_text.h"
#include "common/timestamp.h"
#include "common/units.h"
#include "part/id_token.h"
#include "query/logql/parser.h"

namespace wintrail {
namespace {

// The API's maximum: each page decodes the granules that span its time range again.
constexpr uint64_t kPageLineCount = 100'000;

// RE2's \b knows only ASCII letters.
constexpr std::string_view kWordCharacters = R"(\pL\pN\pM_)";
// These scripts have no spaces, so they adjoin words of other scripts.
constexpr std::string_view kUnspacedLetter = R"([\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}])";
// A colour code, or a control character in an array's JSON text. Both end in a letter or a digit.
constexpr std::string_view kControlSequence = R"((?:(?:\x1b|\\u001b)\[[0-9;]*[mK]|\\u00[01][0-9a-f]))";

// Returns the expression for what must precede `word`, or follow it if `is_end`.
std::string make_word_boundary(const std::string& word, bool is_end) {
  const auto has_edge = [&](std::string_view letter) {
    return RE2::PartialMatch(word, is_end ? fmt::format("{}$", letter) : fmt::format("^{}", letter));
  };
  if (!has_edge(fmt::format("[{}]", kWordCharacters))) return "";
  const std::string neighbour = fmt::format("(?:{}|[^{}]{})", is_end ? '$' : '^', kWordCharacters,
                                            has_edge(kUnspacedLetter) ? "" : fmt::format("|{}", kUnspacedLetter));
  // The \b changes no match, but lets the query use the id index.
  const std::string anchor = has_edge(R"(\w)") ? R"(\b)" : "";
  return is_end ? anchor + neighbour : neighbour + anchor;
}

std::string make_word_pattern(const std::string& word, WordScope scope) {
  std::string start = make_word_boundary(word, /*is_end=*/false);
  // The id index joins the end of a control sequence to the word after it, so it cannot find such an id.
  const std::vector<std::string_view> id_tokens = find_id_tokens(word);
  const bool needs_indexed_start =
      scope != WordScope::kExhaustive && id_tokens.size() == 1 && id_tokens[0].data() == word.data();
  if (!start.empty() && !needs_indexed_start) start = fmt::format("(?:{}|{})", start, kControlSequence);
  return start + RE2::QuoteMeta(word) + make_word_boundary(word, /*is_end=*/true);
}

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
    append_json_string(pattern, make_word_pattern(word, scope));
    logql += may_end_in_comment ? "\n|~ " : " |~ ";
    logql += scope != WordScope::kMessage ? fmt::format("any_field({})", pattern) : pattern;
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
