#include <gmock/gmock.h>

#include "cli/line_printer.h"
#include "cli/log_search.h"
#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"

namespace wintrail {
namespace {

TEST(QueryOutputTest, JsonLinesKeepTheirExactText) {
  const std::string line = R"({"n":18446744073709551616123,"x":1.50,"x":[1e400,{"a":null}],"s":"\u00e9"})";
  const LinePage page = parse_line_page(fmt::format(R"({{"lines":[{0},{0}],"next_cursor":null}})", line));
  EXPECT_THAT(page.lines, testing::ElementsAre(line, line));
  EXPECT_EQ(page.next_cursor, "");
}

TEST(QueryOutputTest, RejectsResponseOfAnotherServer) {
  EXPECT_THROW(parse_line_page("<html>"), Failure);
  EXPECT_THROW(parse_line_page("{}"), Failure);
}

TEST(QueryOutputTest, LogTextCannotControlTheTerminalOrForgeALine) {
  const LinePrinter printer(OutputFormat::kText, ColorMode::kNever);
  EXPECT_EQ(printer.format_line(R"({"timestamp":"2027-01-08T03:00:00.123456789Z","service":"a\nb","level":"warn",)"
                                R"("message":"\u001b[2J\u009b\u202eé\rx\r\nnext\n","k\u0007":"v","n":{"a":"b c"}})"),
            R"(2027-01-08T03:00:00.123Z WARN  a\u000ab \u001b[2J\u009b\u202eé\u000dx)"
            "\n"
            R"(    next k\u0007=v n={"a":"b c"})"
            "\n");
}

TEST(QueryOutputTest, HighlightsWords) {
  const LinePrinter printer(OutputFormat::kText, ColorMode::kAlways, {"out"});
  EXPECT_THAT(printer.format_line(R"({"message":"timed out."})"), testing::HasSubstr("timed \x1b[33mout\x1b[0m."));
}

TEST(QueryOutputTest, HighlightsWordsInFieldValuesButNotInNames) {
  const LinePrinter printer(OutputFormat::kText, ColorMode::kAlways, {"out"});
  EXPECT_THAT(printer.format_line(R"({"message":"m","out":"out"})"),
              testing::HasSubstr("out=\x1b[0m\x1b[33mout\x1b[0m"));
}

TEST(QueryOutputTest, LineWithoutMessageShowsItsFields) {
  const std::string line = R"({"timestamp":"T","service":"api","level":"error","message":"","a":"b","n":{"c":1.50}})";
  EXPECT_EQ(LinePrinter(OutputFormat::kText, ColorMode::kNever).format_line(line), "T ERROR api a=b n={\"c\":1.50}\n");
  const LinePrinter raw_printer(OutputFormat::kRaw, ColorMode::kNever);
  EXPECT_EQ(raw_printer.format_line(line), "{\"a\":\"b\",\"n\":{\"c\":1.50}}\n");
  EXPECT_EQ(raw_printer.format_line(R"({"service":"api","message":""})"), "\n");
}

TEST(QueryOutputTest, SeriesUsePlainNumbers) {
  const std::string body = R"({"series":[{"labels":{"level":"error"},"values":[[1799000000.0,42.5]]}]})";
  EXPECT_EQ(LinePrinter(OutputFormat::kJson, ColorMode::kNever).format_series(body),
            "{\"labels\":{\"level\":\"error\"},\"values\":[[1799000000,42.5]]}\n");
}

TEST(QueryOutputTest, SeriesKeepEveryDigit) {
  const std::string series = R"({"labels":{"a":"\"b\""},"values":[[1799000000.123,25.529404008730594],[1,"NaN"]]})";
  EXPECT_EQ(LinePrinter(OutputFormat::kJson, ColorMode::kNever).format_series(R"({"series":[)" + series + "]}"),
            series + '\n');
}

// The parts of a word filter, as LogQL strings spell them.
constexpr std::string_view kNonLetter =
    R"([^\\p{Lu}\\p{Ll}\\p{Lt}\\p{Latin}\\p{Nd}_\\x{2b0}-\\x{36f}\\x{483}-\\x{489}\\x{1ab0}-\\x{1aff}\\x{1dc0}-\\x{1dff}])";
constexpr std::string_view kControlSequence =
    R"((?:(?:(?:\\x1b|\\\\u001b)\\[(?:(?:[\\d;:]*[;:])?(?:[01]?\\d?\\d|2[0-4]\\d|25[0-5])?m|[0-2]?K)|\\\\u00[01][\\da-f]))"
    R"(|\\w=\"(?:[^\"\\\\]|\\\\[\"\\\\/bfnrtux])*\\\\[nrt]))";

std::string make_expected_pattern(std::string_view escaped_word) {
  return fmt::format(R"re("(?:^|{0})\\b{1}\\b(?:$|{0})|{2}{1}\\b(?:$|{0})")re", kNonLetter, escaped_word,
                     kControlSequence);
}

TEST(LogSearchTest, WordStaysLiteralInTheQuery) {
  EXPECT_EQ(add_word_filters("{}", {"a.b", "\"x"}),
            fmt::format(R"re({{}} |~ any_field({}) |~ any_field("\\\"x\\b(?:$|{})"))re",
                        make_expected_pattern(R"(a\\.b)"), kNonLetter));
  EXPECT_EQ(add_word_filters("{}", {".*", "\"x\""}), R"re({} |~ any_field("\\.\\*") |~ any_field("\\\"x\\\""))re");
  EXPECT_THAT(add_word_filters("{} // comment", {"a"}), testing::HasSubstr("comment\n|~"));
  EXPECT_EQ(add_word_filters("{} |= `| line_format ''` | json | line_format `a` | line_format `b`", {".*"}),
            R"re({} |= `| line_format ''` | json  |~ any_field("\\.\\*") | line_format `a` | line_format `b`)re");
  EXPECT_THROW(add_word_filters("rate({}[1m])", {"a"}), Failure);
}

TEST(LogSearchTest, IdIsLookedUpInTheIndex) {
  const ScanPlan plan = make_scan_plan(logql::parse_log_query(add_word_filters("{}", {"7c1e55aa90d3b2f4"})));
  EXPECT_THAT(plan.id_token_sets, testing::IsSupersetOf(IdTokenSets{{"7c1e55aa90d3b2f4"}, {"36m7c1e55aa90d3b2f4"}}));
}

TEST(LogSearchTest, FallsBackToMessagesOnceIfAReplicaLacksAnyField) {
  LogSearch search{.logql = add_word_filters("{}", {"a"}),
                   .message_only_logql = add_word_filters("{}", {"a"}, WordScope::kMessage)};
  const Error refusal{ErrorCode::kBadRequest, "expected a string, found 'any_field'"};
  EXPECT_FALSE(fall_back_to_messages(search, {ErrorCode::kBadRequest, "invalid cursor"}));
  EXPECT_TRUE(fall_back_to_messages(search, refusal));
  EXPECT_EQ(search.logql, "{} |~ " + make_expected_pattern("a"));
  EXPECT_FALSE(fall_back_to_messages(search, refusal));
}

TEST(LogSearchTest, TimeFlagTakesDurationsAndTimestamps) {
  constexpr int64_t kNowNs = 1'800'000'000'000'000'000;
  EXPECT_EQ(parse_time_flag("--since", "1m", kNowNs), kNowNs - 60'000'000'000);
  EXPECT_EQ(parse_time_flag("--since", "1970-01-01T00:00:02Z", kNowNs), 2'000'000'000);
  EXPECT_EQ(parse_time_flag("--since", "1800000000", 0), kNowNs);
  EXPECT_THROW(parse_time_flag("--since", "15", kNowNs), Failure);
  for (const char* text : {"1.5", "-7", "+7", "3600.0", "1e3", "0.0000001", "202701091200"})
    EXPECT_THROW(parse_time_flag("--since", text, kNowNs), Failure) << text;
  EXPECT_EQ(parse_time_flag("--since", "0", kNowNs), 0);
  EXPECT_EQ(parse_time_flag("--since", "1800000000.5", 0), kNowNs + 500'000'000);
}

TEST(LogSearchTest, TimeFlagRefusesADateWithoutSeparators) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  for (const char* text :
       {"2026010912", "2701091200", " 2026010912", "20260109", "20260109120000", "2026010824", "2026022900"})
    EXPECT_THROW(parse_time_flag("--end", text, 1'800'000'000 * kSecondNs), Failure) << text;
  // These are no dates, or are plausible Unix times too.
  for (const int64_t seconds :
       {2'000'000'000L, 2'147'483'647L, 2'208'988'800L, 4'102'444'800L, 1'801'011'200L, 1'001'011'200L})
    EXPECT_EQ(parse_time_flag("--end", std::to_string(seconds), 1'800'000'000 * kSecondNs), seconds * kSecondNs);
  EXPECT_EQ(parse_time_flag("--end", "2026010912", 2'026'000'000 * kSecondNs), 2'026'010'912 * kSecondNs);
}

}  // namespace
}  // namespace wintrail
