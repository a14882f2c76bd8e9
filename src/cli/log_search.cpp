#include "cli/log_search.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <algorithm>

#include "cli/terminal.h"
#include "common/json_text.h"
#include "common/timestamp.h"
#include "common/units.h"
#include "http/url.h"
#include "query/logql/lexer.h"
#include "query/logql/parser.h"
#include "query/pipeline/regex_analysis.h"

namespace wintrail {
namespace {

// The API's maximum: each page decodes the granules that span its time range again.
constexpr uint64_t kMaxPageLineCount = 100'000;
constexpr uint64_t kFirstPageLineCount = 10'000;
// Each page is sized for this by the width of the previous one's lines, and abandoned at twice as much.
constexpr uint64_t kPageBytes = 32 << 20;

// Each entry holds the letters that continue one another. Japanese, Korean, Thai and others put no space between their
// own letters and a word of another script. The first entry that has a character applies.
constexpr auto kLetterClasses = std::to_array<std::string_view>(
    {R"(\p{Lu}\p{Ll}\p{Lt}\p{Latin}\p{Nd}_\x{2b0}-\x{36f}\x{483}-\x{489}\x{1ab0}-\x{1aff}\x{1dc0}-\x{1dff})",
     R"(\p{Han})", R"(\p{Katakana}\x{30fc}\x{ff70}\x{ff9e}\x{ff9f}\x{3099}\x{309a})", R"(\p{Hiragana}\x{3099}\x{309a})",
     R"(\p{Hangul})", R"(\p{Thai})", R"(\p{Lo}\p{Lm}\pM)"});

// Returns the expression for what must precede `word`, or follow it if `is_end`.
std::string make_word_boundary(const std::string& word, bool is_end) {
  const auto has_edge = [&](std::string_view characters) {
    return RE2::PartialMatch(word, is_end ? fmt::format("[{}]$", characters) : fmt::format("^[{}]", characters));
  };
  const auto* const letters = std::ranges::find_if(kLetterClasses, has_edge);
  if (letters == kLetterClasses.end()) return "";
  const std::string neighbour = fmt::format("(?:{}|[^{}{}])", is_end ? '$' : '^', *letters,
                                            letters == kLetterClasses.begin() ? "" : R"(\p{Nd}_)");
  // RE2's \b knows only ASCII letters. It changes no match here, but lets the query use the id index.
  const std::string anchor = has_edge(R"(\w)") ? R"(\b)" : "";
  return is_end ? anchor + neighbour : neighbour + anchor;
}

std::string make_word_pattern(const std::string& word, WordScope scope) {
  const std::string start = make_word_boundary(word, /*is_end=*/false);
  std::string rest = RE2::QuoteMeta(word) + make_word_boundary(word, /*is_end=*/true);
  if (start.empty()) return rest;
  const std::string_view prefix = scope == WordScope::kAnyFieldWithoutAmbiguousEscapes
                                      ? kControlSequencePattern
                                      : std::string_view(get_control_or_logfmt_escape_pattern());
  // The id index is used only for top-level alternatives.
  return fmt::format("{}{}|{}{}", start, rest, prefix, rest);
}

HttpRequest make_page_request(const LogSearch& search, uint64_t line_count, const std::string& cursor) {
  NameValuePairs parameters = search.other_parameters;
  parameters.insert(parameters.end(), {{"query", search.logql},
                                       {"direction", search.is_forward ? "forward" : "backward"},
                                       {"limit", fmt::to_string(line_count)}});
  add_time_range(parameters, search);
  if (!cursor.empty()) parameters.emplace_back("cursor", cursor);
  HttpRequest request = make_query_request("/api/v1/query", std::move(parameters));
  if (line_count > 1) request.max_response_bytes = 2 * kPageBytes;
  return request;
}

// Returns the offset of the first line_format stage, whose template may omit a word, or else the size of `query`.
size_t find_line_format_offset(std::string_view query) {
  for (logql::Lexer lexer(query); lexer.peek_token().kind != logql::Token::Kind::kEnd;) {
    const size_t offset = lexer.peek_token().offset;
    if (!lexer.accept_token("|")) {
      lexer.take_token();
    } else if (lexer.accept_token("line_format") && lexer.peek_token().kind == logql::Token::Kind::kString) {
      return offset;
    }
  }
  return query.size();
}

}  // namespace

std::string add_word_filters(std::string logql, const std::vector<std::string>& words, WordScope scope) {
  for (const std::string& word : words) {
    if (word.empty() || !logql::is_log_query(logql)) {
      throw_failure(ErrorCode::kBadRequest, "--word needs a word and a log query, such as '{{service=\"api\"}}'");
    }
    const size_t offset = find_line_format_offset(logql);
    const std::string later_stages = logql.substr(offset);
    logql.resize(offset);
    const bool may_end_in_comment = logql.find('#') != std::string::npos || logql.find("//") != std::string::npos;
    std::string pattern;
    append_json_string(pattern, make_word_pattern(word, scope));
    logql += may_end_in_comment ? "\n|~ " : " |~ ";
    logql += scope == WordScope::kMessage ? pattern : fmt::format("any_field({})", pattern);
    if (!later_stages.empty()) logql += " " + later_stages;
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
  if (is_date_without_separators(text, now_ns)) {
    throw_failure(ErrorCode::kBadRequest,
                  "invalid {} \"{}\": it may be a date without separators; write a time such as 2027-01-08T03:00:00Z",
                  flag, text);
  }
  // A number that would be a time before 2001 is rather a duration without its unit.
  constexpr int64_t kMinNumericTimeNs = 1'000'000'000'000'000'000;
  double number = 0;
  const bool is_number = text != "0" && absl::SimpleAtod(std::string(text), &number);
  const std::optional<int64_t> time_ns = parse_timestamp(text);
  if (time_ns && (!is_number || *time_ns >= kMinNumericTimeNs)) return *time_ns;
  if (const Result<Duration> age = capture_failure([&] { return parse_duration(text); })) return now_ns - age->count();
  throw_failure(ErrorCode::kBadRequest,
                "invalid {} \"{}\": expected a duration such as 15m or 2d, or a time such as 2027-01-08T03:00:00Z",
                flag, text);
}

void add_time_range(NameValuePairs& parameters, const LogSearch& search) {
  int64_t range_ns = 0;
  if (search.has_relative_start && !__builtin_sub_overflow(search.end_ns, search.start_ns, &range_ns)) {
    parameters.emplace_back("since", fmt::format("{}ns", range_ns));
  } else {
    parameters.emplace_back("start", format_rfc3339(search.start_ns));
  }
  if (!search.has_default_end) parameters.emplace_back("end", format_rfc3339(search.end_ns));
}

HttpRequest make_query_request(std::string path, NameValuePairs parameters) {
  // Many proxies limit the request line to 8 KiB.
  constexpr size_t kMaxQueryStringBytes = 4096;
  std::string form = format_query_string(parameters);
  if (form.size() <= kMaxQueryStringBytes)
    return {.method = "GET", .path = std::move(path), .parameters = std::move(parameters)};
  return {.method = "POST",
          .path = std::move(path),
          .headers = {{"content-type", "application/x-www-form-urlencoded"}},
          .body = std::move(form)};
}

Task<bool> read_pages(ApiClient& client, LogSearch search, std::function<void(LinePage&)> consume_page) {
  uint64_t max_line_count = kMaxPageLineCount;
  uint64_t page_line_count = kFirstPageLineCount;
  std::string cursor;
  for (uint64_t remaining_count = search.limit; remaining_count > 0;) {
    const uint64_t line_count = std::min({page_line_count, max_line_count, remaining_count});
    LinePage page;
    try {
      // An export has more to lose than a first page, so it waits out a longer outage.
      const std::string body =
          co_await client.send_request(make_page_request(search, line_count, cursor),
                                       cursor.empty() ? RetryPolicy{} : RetryPolicy{.retry_timeout = 1min},
                                       [&page](const std::string& text) { page = parse_line_page(text); });
      page_line_count = std::max<uint64_t>(page.lines.size() * kPageBytes / body.size(), 1);
    } catch (const Failure& failure) {
      if (fall_back_to_messages(search, failure.get_error())) continue;
      const ErrorCode code = failure.get_error().code;
      if (code == ErrorCode::kTooLarge && line_count > 1) {
        page_line_count = std::max<uint64_t>(line_count / 16, 1);
        continue;
      }
      // Wide lines can exceed a query's memory.
      if (code != ErrorCode::kLimitExceeded || line_count <= 100) throw;
      max_line_count = std::max<uint64_t>(line_count / 16, 100);
      continue;
    }
    if (!page.missing_shards.empty()) print_diagnostic("warning: the result lacks shards " + page.missing_shards);
    remaining_count -= std::min<uint64_t>(page.lines.size(), remaining_count);
    cursor = page.next_cursor;
    consume_page(page);
    if (cursor.empty()) co_return false;
  }
  co_return !cursor.empty();
}

Task<LineRange> read_lines(ApiClient& client, LogSearch search) {
  LineRange range;
  range.has_more = co_await read_pages(
      client, search, [&](LinePage& page) { std::ranges::move(page.lines, std::back_inserter(range.lines)); });
  if (!search.is_forward) std::ranges::reverse(range.lines);
  co_return range;
}

}  // namespace wintrail
