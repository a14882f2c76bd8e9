#include <absl/strings/ascii.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <re2/re2.h>

#include "query/cursor.h"
#include "query/logql/parser.h"
#include "query/pipeline/regex_analysis.h"
#include "query/pipeline/scan_plan.h"
#include "query/shard/line_renderer.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

ScanPlan compile_query(std::string_view query) { return make_scan_plan(logql::parse_log_query(query)); }

std::string repeat_text(std::string_view text, int count) {
  std::string repeated;
  for (int index = 0; index < count; ++index) repeated += text;
  return repeated;
}

// Returns the line after `stages`, without its timestamp, or "discarded".
std::string render_line(std::string_view stages, const TestRow& row, LineFormat format = LineFormat::kNative) {
  // The first two stages keep all filters among the line stages.
  const ScanPlan plan = compile_query(fmt::format("{{}} | decolorize | drop absent {}", stages));
  std::string text;
  visit_as_row(row, [&](const Row& view) {
    LogLine line;
    line.load_row(view);
    if (!plan.run_all_stages(line)) return;
    LineRenderer(format, false).append_stream(text, line);
    LineRenderer(format, false).append_text(text, line, {});
  });
  RE2::Replace(&text, R"(^\{"timestamp":"[^"]*",(.*)\}$)", R"(\1)");
  return text.empty() ? "discarded" : text;
}

TEST(LineRendererTest, RenamedFieldsHaveUniqueKeys) {
  const std::pair<std::vector<TestField>, std::string> cases[] = {
      {{{"service_name", "1"}, {"service.name", "2"}},
       R"("service_name_extracted_extracted":"1","service_name_extracted":"2")"},
      {{{"service_name", "1"}, {"service_name_extracted", "2"}},
       R"("service_name_extracted_extracted":"1","service_name_extracted":"2")"},
      {{{"service", "1"}, {"service_raw", "2"}}, R"("service_raw_raw":"1","service_raw":"2")"},
      {{{"service", ""}, {"service\xffversion", "1"}}, R"("service_raw":{"version":"1"},"service_raw_raw":"")"},
      {{{"message", ""}, {"message_raw\xffid", "1"}}, R"("message_raw":{"id":"1"},"message_raw_raw":"")"},
      {{{"service\xffx", "1"}, {"service_raw", "2"}, {"service\xffy", "3"}},
       R"("service_raw_raw":{"x":"1","y":"3"},"service_raw":"2")"},
      {{{"service\xffname", "1"}, {"service\xffversion", "2"}}, R"("service_raw":{"name":"1","version":"2"})"},
      {{{"service\xffversion", "1"}, {"service\xffname", ""}}, R"("service_raw":{"version":"1","name":""})"},
      {{{"service", "1"}, {"service", "2"}, {"service", "3"}, {"service", "4"}},
       R"("service_raw_1":"1","service_raw_raw_raw":"2","service_raw_raw":"3","service_raw":"4")"},
  };
  for (const auto& [fields, expected] : cases) {
    TestRow row{0, "shop", "", "text", fields};
    row.fields.insert(row.fields.begin(), {std::string(kStreamLabelPrefix) + "pod", "p"});
    EXPECT_EQ(render_line("", row), R"("service":"shop","message":"text","pod":"p",)" + expected);
  }
}

// An OTLP resource and its record give such fields if both have the attribute `host`.
TEST(LineRendererTest, HiddenScalarHasAUniqueKeyThatFiltersFind) {
  const std::tuple<std::vector<TestField>, std::string, std::string> cases[] = {
      {{{"host", "1"}, {"host\xffname", "2"}}, "host_raw", R"("host_raw":"1","host":{"name":"2"})"},
      {{{"host\xffname", "2"}, {"host", "1"}}, "host_raw", R"("host":{"name":"2"},"host_raw":"1")"},
      {{{"a\xffz", "1"}, {"a\xffz\xffy", "2"}}, "a_z_raw", R"("a":{"z_raw":"1","z":{"y":"2"}})"},
      {{{"a", "1"}, {"a", "2"}, {"a", "2"}}, "a_raw", R"("a_raw":"1","a":"2")"},
      {{{"a", "1"}, {"a", "2"}, {"a.raw", "3"}}, "a_raw_raw", R"("a_raw_raw":"1","a":"2","a.raw":"3")"},
      {{{"a", "1"}, {"a", "2"}, {"a", "3"}, {"a", "4"}},
       "a_raw_1",
       R"("a_raw_1":"1","a_raw_raw":"2","a_raw":"3","a":"4")"},
      {{{"level", "1"}}, "level_raw", R"("level_raw":"1")"},
      {{{"service_raw", "2"}, {"service", "1"}}, "service_raw_raw", R"("service_raw":"2","service_raw_raw":"1")"}};
  for (const auto& [fields, name, expected] : cases) {
    TestRow row{0, "shop", "", "text", fields};
    row.fields.insert(row.fields.begin(), {std::string(kStreamLabelPrefix) + "pod", "p"});
    EXPECT_EQ(render_line(fmt::format("| {}=`1`", name), row),
              R"("service":"shop","message":"text","pod":"p",)" + expected);
  }
}

TEST(ParserTest, RefusalsNameTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "bad_request: parse error at line 1, column 1"},
      {"{a=\"b\"\n,c}", "line 2, column 3: expected =, !=, =~ or !~ after the label 'c'"},
      {"{a='b'}", "strings are quoted with"},
      {"{a=“b”}", "not with “"},
      {R"({a="b)", "no closing quote"},
      {R"({} |~ "\d")", "double the backslash"},
      {"{} |~ `(`", "bad_request: invalid regular expression `(`"},
      {"{} trailing", "expected the end of the query, found 'trailing'"},
      {"{} | a > `1`", "expected a number"},
      {"{} | distinct a", "unsupported: the pipeline stage 'distinct'"},
      {"variants(rate({}[1m])) of ({}[1m])", "unsupported: the function 'variants'"},
      {"quantile_over_time(0.9, {}[1m])", "quantile_over_time needs an unwrap stage"},
      {"count_over_time({} | unwrap a [1m])", "count_over_time takes no unwrap stage"},
      {"rate({}[1m]) by (a)", "rate takes no grouping"},
      {"rate({} | unwrap a | json [1m])", "only label filters may follow unwrap"},
      {"rate({} | unwrap size(a) [1m])", "expected bytes, duration or duration_seconds"},
      {"{} |= ip(`10.0.0.0/33`)", "ip: invalid pattern"},
      {"{} |~ ip(`10.0.0.1`)", "ip() needs |= or !="},
      {"{} |= any_field(`a`) or `b`", "any_field() must enclose every operand"},
      {"{} |= any_field(`a`, service, level) or any_field(`b`)", "must name service and level, or none"},
      {"{} | pattern `<a> <a>`", "duplicate capture name 'a'"},
      {"{} /* a", "no closing */"},
      {"{} | line_format `{{ sprint }}`",
       "unsupported: in the template `{{ sprint }}`: the template function or keyword 'sprint'"},
      {"{} | line_format `{{ if .a }}`", "'if' has no 'end'"},
      {"{} | regexp `(a)`", "no named capture"},
      {"{} | pattern `<a><b>`", "no literal between"},
      {"sum({})", "expected a range aggregation"},
      {"rate({}[0s])", "the range must be positive"},
      {"topk(0, rate({}[1s]))", "k must be a positive integer"},
      {repeat_text("(", 10'000) + "{}", "limit_exceeded: the query nests deeper than 64"},
      {"{} | " + repeat_text("(", 10'000), "limit_exceeded: the query nests deeper than 64"},
      {"1" + repeat_text("+1", 10'000), "limit_exceeded: the query has more than 64 binary operators"},
      {"{}" + repeat_text("|=`a`", 1001), "limit_exceeded: the query has more than 1000 filters"},
      {"{}" + repeat_text("|~`a.`", 65), "limit_exceeded: the query has more than 64 regular expressions"},
      {repeat_text(" ", 70'000), "limit_exceeded: the query has 70000 bytes"}};
  for (const auto& [query, expected] : cases) {
    const Error error = capture_failure([&] { compile_query(query); }).get_error();
    EXPECT_THAT(fmt::format("{}: {}", get_error_name(error.code), error.message), HasSubstr(expected));
  }
}

TEST(ParserTest, AcceptsQueriesAsUsersSaveThem) {
  const ScanPlan plan =
      compile_query("\xef\xbb\xbf# comment\r\n{ service.name = \"\\x61b\\u00e9\", }\r\n | a=`1` OR pattern=`2`");
  EXPECT_THAT(*plan.services, ElementsAre("abé"));
  EXPECT_EQ(plan.column_filters.size(), 1);
}

TEST(PlanTest, OnlyWholeWordsUseTheIdIndex) {
  const auto get_token_sets = [](std::string_view query) { return compile_query(query).id_token_sets; };
  EXPECT_THAT(get_token_sets("{id=`abcd1234`}"), ElementsAre(ElementsAre("abcd1234")));
  EXPECT_THAT(get_token_sets(R"({} |~ `\babcd1234\-efgh5678\b`)"), ElementsAre(ElementsAre("abcd1234", "efgh5678")));
  EXPECT_THAT(get_token_sets("{} |= `id=abcd1234,efgh5678`"), ElementsAre(ElementsAre("abcd1234")));
  EXPECT_EQ(get_token_sets("{} | a=`abcd1234` or b=`efgh5678`").size(), 2);
  for (const char* query :
       {"{} |= `abcd1234`", "{id!=`abcd1234`}", "{service=`abcd1234`}", "{} | json | id=`abcd1234`",
        R"({} |~ `(?i)\babcd1234\b`)", "{} | a=`abcd1234` or b=`x`", "{} | decolorize |= ` abcd1234 `"}) {
    EXPECT_THAT(get_token_sets(query), IsEmpty()) << query;
  }
}

TEST(RegexAnalysisTest, EveryMatchContainsTheLiteralsOfABranch) {
  SeededRandom random(1);
  const std::vector<std::string> pieces = {"A",     "k",   "a", "b", "é",     " ",   "|", "*", "?",    "+", "{2}",
                                           "{0,1}", "{",   "(", ")", "(?i)",  "(?:", "[", "]", "[^a]", ".", "\\b",
                                           "\\.",   "\\d", "^", "$", "\\x61", "\\",  ",", "}", "s"};
  int checked_count = 0;
  for (int round = 0; round < 30'000; ++round) {
    std::string expression = random.draw_bool(0.2) ? "(?i)" : "";
    for (uint64_t count = random.draw_integer(1, 6); count > 0; --count) expression += random.draw_element(pieces);
    const RE2 regex(expression, RE2::Quiet);
    const std::vector<RegexBranch> branches = regex.ok() ? analyze_regex(expression) : std::vector<RegexBranch>();
    for (int attempt = 0; attempt < 20 && !branches.empty(); ++attempt) {
      std::string text;
      for (uint64_t count = random.draw_index(6); count > 0; --count)
        text += random.draw_element({"a", "b", "A", "é", "É", "\u212a", "K", "\u017f", "S", " ", "."});
      const bool has_literals = std::ranges::any_of(branches, [&](const RegexBranch& branch) {
        return std::ranges::all_of(branch.literals, [&](const auto& literal) {
          return (literal.ignores_case ? absl::AsciiStrToLower(text) : text).find(literal.text) != std::string::npos;
        });
      });
      bool has_non_ascii_form = false;
      for (const RegexBranch& branch : branches) {
        for (const RequiredLiteral& literal : branch.literals) {
          for (const std::string_view form : list_non_ascii_forms(literal))
            has_non_ascii_form |= text.find(form) != std::string::npos;
        }
      }
      const bool matches = RE2::PartialMatch(text, regex);
      const bool is_exact = std::ranges::all_of(branches, &RegexBranch::is_plain_text);
      ASSERT_TRUE(matches ? has_literals || has_non_ascii_form : !is_exact || !has_literals)
          << expression << " on " << text;
      ++checked_count;
    }
  }
  EXPECT_GT(checked_count, 100'000);
}

TEST(StageTest, StagesChangeTheLine) {
  struct Case {
    std::string stages;
    std::string message;
    std::string expected;
  };
  const Case cases[] = {
      {"| json | line_format ``", R"({"a":{"b c":1.50 ,"d":"é\n"},"e":[1],"f":null,"host":true,"level":"x"})",
       R"("service":"s","level":"x","message":"","host":"h","a_b_c":"1.50","a_d":"é\n","host_extracted":"true")"},
      {R"(| json x="a[1].b", y=`["c/d"]`, z | keep x, y, z | line_format ``)", R"({"a":[0,{"b":2}],"c/d":{"e":1}})",
       R"("message":"","x":"2","y":"{\"e\":1}")"},
      {"| json | line_format `{{.message}}` | keep none", R"({"message":"inner"})", R"("message":"inner")"},
      {"| line_format `text` | json | keep none", "event", R"("message":"text","__error__":"JSONParserErr")"},
      {"| line_format `{{__line__}}` | json | __error__=``", R"({"a":)", "discarded"},
      {"| logfmt | drop service, host | line_format ``", R"(a=1 word b="x \"y\"" c= d.e=2)",
       R"("message":"","a":"1","b":"x \"y\"","d_e":"2")"},
      {"| logfmt --strict x=`b` | keep x", "b=1 =2", R"("message":"b=1 =2","__error__":"LogfmtParserErr","x":"1")"},
      {"| logfmt | t > 1s and s < 1KiB, n == 5 | keep none", "t=1.5s s=1kb n=5.0", R"("message":"t=1.5s s=1kb n=5.0")"},
      {"| logfmt | n != 5", "n=text", "discarded"},
      {"| pattern `<m> <_> (<n>)` | keep m, n", "GET / (7)", R"x("message":"GET / (7)","m":"GET","n":"7")x"},
      {"|> `<_> / <_>` !> `POST<_>` | keep none", "GET / 7", R"("message":"GET / 7")"},
      {R"(| regexp `(\w+) (?P<n>\d+)` | keep n)", "a 12", R"("message":"a 12","n":"12")"},
      {"|> `GET <_>` | keep n", "12 GET /a", R"("message":"12 GET /a")"},
      {"| logfmt a_b | keep a_b", "a.b=1 c=2", R"("message":"a.b=1 c=2","a_b":"1")"},
      {R"(| regexp `(?P<n>\C)` | keep n)", "é", R"("message":"é","n":"�")"},
      {"| drop host=`other`, service_name", "", R"("message":"","host":"h")"},
      {"| label_format a=host, b=`{{.a | upper}}-{{.service}}` | drop service", "",
       R"("message":"","a":"h","b":"H-s")"},
      {R"(| line_format `{{if eq .host "x"}}1{{else if .host -}} {{trunc -2 __line__}}{{else}}3{{end}}` | keep none)",
       "aéb", R"("message":"éb")"},
      {R"(| line_format `{{.no | default "d" | alignRight 3}}{{replace "a" "bb" (trim __line__)}}` |= `dbb` | keep none)",
       " a ", R"("message":"  dbb")"},
      {R"(| line_format `{{eq .host "x"}} {{not .host | not}} {{if eq 1 2 | or .no}}1{{else}}2{{end}}` | keep none)",
       "", R"("message":"false true 2")"},
      {R"(| line_format `{{if "false"}}{{eq 1 2 | upper}}{{end}}` | keep none)", "", R"("message":"FALSE")"},
      {"| keep none", "\x1b[31;1mred\x1b[0m", R"("message":"red")"}};
  for (const auto& [stages, message, expected] : cases) {
    EXPECT_EQ(render_line(stages, {0, "s", "", message, {{"host", "h"}}}), expected) << stages;
  }
}

TEST(StageTest, UnboundedGrowthIsRefused) {
  const std::string stages = repeat_text("| line_format `{{__line__}}{{__line__}}`", 60);
  EXPECT_EQ(capture_failure([&] { render_line(stages, {0, "s", "", "x"}); }).get_error().code,
            ErrorCode::kLimitExceeded);
}

TEST(ParserTest, ListOfLabelFiltersIsNotNesting) {
  const std::string filters = "| " + repeat_text("host=`h`, ", 200);
  const TestRow row{0, "s", "", "", {{"host", "h"}}};
  EXPECT_NE(render_line(filters + "a=`x` or host=`h`", row), "discarded");
  EXPECT_EQ(render_line(filters + "a=`x`, b=`x` or host=`h`", row), "discarded");
}

TEST(RendererTest, FieldsKeepTheirNestingTypesAndOrder) {
  const auto make_path = [](std::string path) { return std::ranges::replace(path, '/', kPathSeparator), path; };
  const TestRow row{5,
                    "s",
                    "info",
                    "m",
                    {{make_path("a/b/c"), "18446744073709551615", FieldType::kJson},
                     {make_path("a/"), "x"},
                     {make_path("ab/c"), "[1]", FieldType::kJson},
                     {"d.e", "y"}}};
  EXPECT_EQ(
      render_line("", row),
      R"("service":"s","level":"info","message":"m","a":{"b":{"c":18446744073709551615},"":"x"},"ab":{"c":[1]},"d.e":"y")");
  EXPECT_EQ(render_line("| drop a_, a_b_c", row, LineFormat::kLoki),
            R"({"ab_c":"[1]","d_e":"y","detected_level":"info","level":"info","service_name":"s"}["5","m"])");
  EXPECT_EQ(render_line("| keep service, d_e | label_format p=`q`", row, LineFormat::kLokiCategorized),
            R"({"service_name":"s"}["5","m",{"structuredMetadata":{"d_e":"y"},"parsed":{"p":"q"}}])");
}

TEST(RendererTest, MembersOfOneObjectAreReunited) {
  const auto make_path = [](std::string path) { return std::ranges::replace(path, '/', kPathSeparator), path; };
  const TestRow row{5,
                    "s",
                    "info",
                    "m",
                    {{make_path("log/logger"), "cart"}, {"host", "h"}, {make_path("log/origin/function"), "add"}}};
  EXPECT_EQ(
      render_line("", row),
      R"("service":"s","level":"info","message":"m","log":{"logger":"cart","origin":{"function":"add"}},"host":"h")");
}

TEST(CursorTest, DamagedOrForeignCursorIsRefused) {
  const std::string cursor = encode_cursor(PageCursor{{5, ShardId(1), BlockNumber(2), "api", 3}});
  EXPECT_EQ(decode_page_cursor(cursor).after.service, "api");
  for (const std::string& text : {cursor.substr(0, cursor.size() - 4), std::string("!"), encode_cursor(TailCursor{})}) {
    EXPECT_EQ(capture_failure([&] { decode_page_cursor(text); }).get_error().code, ErrorCode::kBadRequest);
  }
}

TEST(ParserTest, CommaOrSpaceTakesTheRestOfTheFilter) {
  const auto matches = [](std::string_view filter) { return render_line(filter, {.service = "s"}) != "discarded"; };
  EXPECT_TRUE(matches("| service=`x` and service=`y` or service=`s`"));
  EXPECT_FALSE(matches("| service=`x`, service=`y` or service=`s`"));
  EXPECT_FALSE(matches("| service=`x` service=`y` or service=`s`"));
  EXPECT_TRUE(matches("| service=`s` or service=`x`, service=`y`"));
}

}  // namespace
}  // namespace wintrail
