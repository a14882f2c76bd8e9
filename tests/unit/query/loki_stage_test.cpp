// What each stage does to one line in the Loki dialect.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/logql/parser.h"
#include "query/pipeline/stages.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

using logql::Dialect;

// 2023-11-14T22:13:20.5Z.
constexpr int64_t kTimestampNs = 1'700'000'000'500'000'000;

TestField make_stream_label(const std::string& name, std::string value) {
  return {std::string(kStreamLabelPrefix) + name, std::move(value)};
}

TestRow make_pushed_row(std::string message) {
  return {kTimestampNs, "shop", "warn", std::move(message), {make_stream_label("app", "shop"), {"trace", "t1"}}};
}

// Returns the line if it has changed, and the labels that stages have added, or "discarded".
std::string run_stages(const std::string& stages, const TestRow& row, Dialect dialect = Dialect::kLoki) {
  const logql::LogQuery query = logql::parse_log_query(stages.starts_with('{') ? stages : "{}" + stages, dialect);
  RegexCompiler compiler;
  std::vector<LineStage> compiled_stages;
  compiled_stages.reserve(query.stages.size());
  for (const logql::Stage& stage : query.stages)
    compiled_stages.push_back(compile_stage(stage, compiler, make_parser_hints(query)));
  std::vector<std::string> parts = {"discarded"};
  visit_as_row(row, [&](const Row& view) {
    LogLine line;
    line.load_row(view, dialect);
    if (!std::ranges::all_of(compiled_stages, [&](const LineStage& stage) { return stage(line); })) return;
    parts.assign(line.get_message() == row.message ? 0 : 1, std::string(line.get_message()));
    for (const Label& label : line.get_labels()) {
      if (label.origin == Label::Origin::kStage) parts.push_back(fmt::format("{}={}", label.name, label.value));
    }
  });
  return fmt::to_string(fmt::join(parts, "; "));
}

struct StageCase {
  std::string stages;
  std::string message;
  std::string expected;
};

void check_stages(std::initializer_list<StageCase> cases) {
  for (const auto& [stages, message, expected] : cases) {
    EXPECT_EQ(run_stages(stages, make_pushed_row(message)), expected) << stages << " on " << message;
  }
}

TEST(LokiStageTest, JsonKeepsWhatPrecedesAnError) {
  check_stages({
      {"| json", R"({"a":1.50,"b":{" c ":true,"":"x"},"d":[1],"e":null,"a":2,} tail)", "a=1.50; b_c=true; b=x"},
      {"| json", R"({"9":"\u00e9\ud83d\ude00\/","s":"\ud83d"})", "_9=é😀/; s="},
      {"| json", R"({"a":503,"b":"cut)",
       R"(a=503; __error__=JSONParserErr; __error_details__=Value is string, but can't find closing '"' symbol)"},
      {R"(| json x=`["a/b"]`, y="c[1].d", z="c", none)", R"({"a\/b":1,"c":[0,{"d":2}]})",
       R"(x=1; y=2; z=[0,{"d":2}]; none=)"},
      {"| json x=`a.b`", R"({"a":{"b":1,"c":"cut)", "x=1"},
      {"| json b", R"({"a":NaN,"b":1})", "b=1"},
      {"| json b", R"({"a":1 "b":2})", "b=2"},
      {"| json b", R"({a:{"b":1},"q\x":[{"b":2}],,"b":3})", "b=3"},
      {"| json x=`a.b`", R"({"a":{'c':1,"b":2}})", "x=2"},
      {"| json a", "text", "__error__=JSONParserErr"},
      {"| unpack | logfmt", R"({"pod":"p","n":1,"app":"x","_entry":"a=1"})", "a=1; pod=p; app_extracted=x; a=1"},
      {"| unpack", R"({"pod":"p"})", ""},
  });
}

TEST(LokiStageTest, LogfmtSkipsMalformedPairs) {
  check_stages({
      {"| logfmt", R"(a=1 url=/p?q=1 "k"=2 b="x\ty" c= a=2 d="cut)", "a=1; b=x\ty"},
      {"| logfmt --keep-empty", "a= b", "a=; b="},
      {"| logfmt --strict", "a=1 =2 b=3",
       "a=1; __error__=LogfmtParserErr; __error_details__=logfmt syntax error at pos 5 : unexpected '='"},
      {"| logfmt x=`a_b`, none", "a.b=1", "x=1; none="},
  });
  EXPECT_EQ(run_stages("| logfmt", make_pushed_row("url=/p?q=1"), Dialect::kNative), "url=/p?q=1");
}

TEST(LokiStageTest, ParsersReplaceTheReplacementCharacter) {
  const std::string json = R"({"a":"x)"
                           "\ufffd"
                           R"(y","b":"p\ufffdq","_entry":"e\ufffd"})";
  check_stages({
      {"| json | drop _entry", json, "a=x y; b=p q"},
      {"| json c=`a`", json, "c=x y"},
      {"| unpack", json, "e\ufffd; a=x y; b=p q"},
      {"| logfmt", "a=x\ufffdy", "a=x y"},
      {"| logfmt c=`a`", "a=x\ufffdy", "c="},
  });
  EXPECT_EQ(run_stages("| json a", make_pushed_row(json), Dialect::kNative), "a=x\ufffdy");
}

TEST(LokiStageTest, TheDotOfALabelFilterMatchesNoLineFeed) {
  const TestRow row{0, "s", "", "m", {make_stream_label("n", "l1\nl2")}};
  for (const char* stages : {"| n=~`l1.l2`", "| n=~`.*\\d`", "| n!~`(?s)l1.l2`"}) {
    EXPECT_EQ(run_stages(stages, row), "discarded") << stages;
  }
  for (const char* stages : {"{n=~`l1.l2`}", "| n=~`.*`", "| n=~`.+`", "| n=~`.*l2.*`", "| n=~`(?i)x|L1.*`"}) {
    EXPECT_EQ(run_stages(stages, row), "") << stages;
  }
  EXPECT_EQ(run_stages("| n=~`l1.l2`", row, Dialect::kNative), "");
}

TEST(LokiStageTest, BuiltInNamesHideNoPushedOrParsedName) {
  check_stages({
      {"| logfmt", "app=1 trace=2 service=3 level=4 service_name=5",
       "app_extracted=1; trace_extracted=2; service=3; level=4; service_name_extracted=5"},
      {"| line_format `{{.service}}|{{.level}}|{{.message}}|{{.service_name}}|{{.detected_level}}`", "m",
       "|||shop|warn"},
      {"{service=`shop`} | service=``", "m", ""},
      {"| logfmt | line_format `a=2 b=3` | logfmt", "a=1", "a=2 b=3; a=1; b=3"},
      {"| logfmt | line_format `a=2` | logfmt a", "a=1", "a=2; a=2"},
      {"| drop app | logfmt", "app=1", "app=1"},
  });
  const TestRow row{0,
                    "worker",
                    "error",
                    "m",
                    {make_stream_label("level", "ERROR"), make_stream_label("service", "billing"), {"service", "x"}}};
  const std::string stages = "| line_format `{{.level}} {{.service}} {{.service_extracted}} {{.message}}`";
  EXPECT_EQ(run_stages(stages, row), "ERROR billing x ");
  EXPECT_EQ(run_stages(stages, row, Dialect::kNative), "error worker x m");
}

TEST(LokiStageTest, RowWithoutStreamLabelsHasItsServiceAndLevelInstead) {
  for (const Dialect dialect : {Dialect::kNative, Dialect::kLoki}) {
    EXPECT_EQ(run_stages("| logfmt", {0, "api", "info", "service=a level=b"}, dialect),
              dialect == Dialect::kLoki ? "service_extracted=a; level=b" : "service_extracted=a; level_extracted=b");
    EXPECT_EQ(run_stages("| logfmt", {0, "unknown_service", "", "service=a level=b"}, dialect), "service=a; level=b");
  }
}

TEST(LokiStageTest, JsonReadsTheMembersOfAnEvent) {
  TestRow event{0, "api", "error", "{main} done", {{"status", "503", FieldType::kJson}, {"user\xffid", "7"}}};
  EXPECT_EQ(run_stages("| json | __error__=`` | status >= 500", event), "");
  EXPECT_EQ(run_stages("| json | line_format `{{.msg}}!`", event), "{main} done!; msg={main} done");
  EXPECT_EQ(run_stages("| json status, id=`user.id`, text=`message`, level, none", event),
            "id=7; text={main} done; level=error; none=");
  EXPECT_THAT(run_stages("| line_format `text` | json", event), testing::HasSubstr("JSONParserErr"));
  EXPECT_EQ(run_stages("| json", event, Dialect::kNative), "");
  EXPECT_THAT(run_stages("| json", {0, "api", "", "text"}), testing::HasSubstr("JSONParserErr"));

  event.message = "\x1b[31mred";
  EXPECT_EQ(run_stages("| decolorize | json", event), "red");
  event.message = "level=Error";
  EXPECT_EQ(run_stages("| logfmt", event), "level=Error");
  event.message = R"({"a":1})";
  EXPECT_EQ(run_stages("| json | a=1", event), "a=1");
  EXPECT_EQ(run_stages("| json | line_format `{{.log}}` | json | a=1", event), R"(a=1; log={"a":1})");
  event.fields.push_back({"level_raw", "ERR"});
  EXPECT_EQ(run_stages("| json | level=`ERR`, detected_level=`error`", event), "a=1; level=ERR");
}

TEST(LokiStageTest, NonAsciiNamesStayDistinct) {
  const TestRow row{0, "s", "", "m", {{"状態", "失敗"}, {"地域", "東"}, {"größe", "3"}}};
  EXPECT_EQ(run_stages(R"({"状態"="失敗", 地域="東", gr__e="3"} | line_format "{{.状態}}")", row), "失敗");
  check_stages({{"| logfmt", "größe=3", "gr__e=3"}, {"| logfmt | 地域=`東`", "状態=失敗 地域=東", "__=失敗; 地域=東"}});
}

TEST(LokiStageTest, UnconvertibleValueSetsAnError) {
  const std::string error = "; __error__=LabelFilterErr; __error_details__=";
  check_stages({
      {"| logfmt | a > 1", "a=x", "a=x" + error + R"(strconv.ParseFloat: parsing "x": invalid syntax)"},
      {"| logfmt | a > 1s | a > 1", "a=1d", "a=1d" + error + R"(time: unknown unit "d" in duration "1d")"},
      {"| logfmt | a > 1s", "a=90", "a=90" + error + R"(time: missing unit in duration "90")"},
      {"| logfmt | a > 1KB", "a=2x", "a=2x" + error + "unhandled size name: x"},
      {"| logfmt | a == 1945B, b == 1000", "a=1.9KiB b=1_000", "a=1.9KiB; b=1_000"},
      {"| logfmt | a=`x` or a > 1", "a=x", "a=x"},
      {"| logfmt | a != 1", "b=x", "discarded"},
      {"| logfmt | a > 1 | __error__=``", "a=x", "discarded"},
      {"| logfmt | unwrap a", "a=", "discarded"},
  });
}

TEST(LokiStageTest, AddressFiltersSearchText) {
  check_stages({
      {"|= ip(`10.1.0.0/16`)", "from 10.1.2.3:80", ""},
      {"|= ip(`10.1.0.0/16`)", "from 110.1.2.3 or 10.2.0.0", "discarded"},
      {"!= ip(`10.0.0.1-10.0.0.9`)", "10.0.0.9", "discarded"},
      {"|= ip(`2001:db8::/32`)", "[2001:DB8::5]:443", ""},
      {"|= ip(`::/0`)", "10.0.0.1", "discarded"},
      {"| logfmt | a != ip(`10.0.0.1`)", "a=none", "a=none"},
      {"| logfmt | a != ip(`10.0.0.1`)", "b=1", "discarded"},
  });
}

TEST(LokiStageTest, LineWithoutMessageIsItsFieldsAsJson) {
  const TestRow row{0, "s", "", "", {{"a\xffx", "1", FieldType::kJson}, {"id", "abc-123"}, {"a\xffy\xffz", "2"}}};
  const std::string text = R"({"a":{"x":1,"y":{"z":"2"}},"id":"abc-123"})";
  EXPECT_EQ(run_stages("|= `abc` | json", row), text);
  EXPECT_EQ(run_stages("| drop id | json | keep id", row), text + "; id=abc-123");
  EXPECT_EQ(run_stages(R"(|~ any_field(`^abc\b`) != any_field(`id`))", row), text);
  EXPECT_EQ(run_stages("|= `t1`", make_pushed_row("")), "discarded");
  EXPECT_EQ(run_stages("|= any_field(`t1`)", make_pushed_row("")), "");
}

std::string expand_template(const std::string& text) {
  const TestRow row = make_pushed_row(R"(n=12 f=1.75 s="héllo world" j="{\"x\":1,\"l\":[\"a\",2e6]}")");
  return run_stages(fmt::format("| logfmt | line_format `{}` | keep none | drop __error_details__", text), row);
}

TEST(TemplateTest, ExpandsAsGoDoes) {
  const std::pair<std::string, std::string> cases[] = {
      {R"({{printf "%-4s|%3s|%q|%.2s|%d" .n .n .s .s .n}})", R"(12  | 12|"héllo world"|hé|%!d(string=12))"},
      {R"({{printf "%05d %x %.1f %v %%%t %s" -4 255 2.25 1e6 true}})", "-0004 ff 2.2 1e+06 %true %!s(MISSING)"},
      {R"({{print .n 1 2}} {{add .n 1 2}} {{div .n 5}} {{mod .n 5}} {{max 1 .n}} {{int .f}})", "121 2 15 2 2 12 0"},
      {R"({{addf 0.1 0.2}} {{divf .n 7}} {{round .f 1}} {{ceil .f}} {{bytes "2KiB"}} {{duration "1m3s"}})",
       "0.3 1.7142857142857142 1.8 2 2048 63"},
      {R"({{upper .s}}, {{title .s}}, {{substr 7 -1 .s}}, {{trimAll "hd" .s}}, {{repeat 2 .n}})",
       "HÉLLO WORLD, Héllo World, world, éllo worl, 1212"},
      {R"x({{regexReplaceAll "(l+)(?P<v>o)" .s "${1}-$v"}} {{count "l" .s}} {{Replace "aaa" "a" "b" 2}})x",
       "héll-o world 3 bba"},
      {R"({{b64enc .n}} {{b64dec "aGk="}} {{urlencode .s}} {{urldecode "a+%2F"}})", "MTI= hi h%C3%A9llo+world a /"},
      {R"({{if gt (int .n) 20}}a{{else if eq .n "1" "12" -}} b {{- else}}c{{end}}{{/* c */}}{{"}}"}})", "b}}"},
      {R"({{with .none}}a{{else with $x := .n}}{{.}}{{$x}}{{$.f}}{{end}} {{or .n (div 1 0)}})", "12121.75 12"},
      {R"({{range $k, $v := .}}{{if eq $k "f"}}{{continue}}{{else if eq $k "j"}}{{break}}{{end}}{{$k}}={{$v}}{{end}})",
       "app=shop"},
      {R"({{$j := fromJson .j}}{{$j}} {{$j.x}} {{$j.none}} {{range $j.l}}<{{.}}>{{end}} {{index $j.l 0}} {{len $j}})",
       "map[l:[a 2e+06] x:1] 1 <no value> <a><2e+06> a 2"},
      {R"({{__timestamp__}}, {{__timestamp__ | date "Mon Jan _2 3:04:05.000pm Z07:00"}}, {{__timestamp__.UnixMilli}})",
       "2023-11-14 22:13:20.5 +0000 UTC, Tue Nov 14 10:13:20.500pm Z, 1700000000500"},
      {R"({{(toDate "02/Jan/2006:15:04:05 -0700" "10/Oct/2000:13:55:36 -0700").Format "15h -07:00"}} {{unixToTime "1700000000" | unixEpochMillis}})",
       "13h -07:00 1700000000000"},
      {R"({{toDateInZone "2006-01-02" "No/Where" "1970-01-02" | unixEpoch}} {{toDate "2006" "x"}})",
       "86400 0001-01-01 00:00:00 +0000 UTC"},
  };
  for (const auto& [text, expected] : cases) EXPECT_EQ(expand_template(text), expected) << text;
}

// The expected times are those of Go's time.ParseInLocation.
TEST(TemplateTest, ToDateReadsEveryLayoutElement) {
  constexpr std::string_view kZeroTime = "0001-01-01T00:00:00Z";
  const std::array<std::string_view, 3> cases[] = {
      {"060102 150405", "270108 023736", "2027-01-08T02:37:36Z"},
      {"1/2/06 3:4:5pm", "3/9/69 1:2:3pm", "1969-03-09T13:02:03Z"},
      {"2006-002", "2027-040", "2027-02-09T00:00:00Z"},
      {"2006 __2", "2028  60", "2028-02-29T00:00:00Z"},
      {"Monday January _2 _2006 03PM", "friday JANUARY  8 _2027 12AM", "2027-01-08T00:00:00Z"},
      {"[Mon Jan 2 2006 MST]", "[Fri Jan 8 2027 UTC]", "2027-01-08T00:00:00Z"},
      {"20060102150405,000", "20270108023736,120", "2027-01-08T02:37:36.12Z"},
      {"2006 05", "2027 36.5", "2027-01-01T00:00:36.5Z"},
      {"2006 05.999 -07", "2027 36 +01", "2026-12-31T23:00:36Z"},
      {"2006 -070000", "2027 -010203", "2027-01-01T01:02:03Z"},
      {"2006 Z07:00:00", "2027 -01:02:03", "2027-01-01T01:02:03Z"},
      {"2006 Z070000", "2027 Z", "2027-01-01T00:00:00Z"},
      {"2006-002", "2027-366", kZeroTime},
      {"2006-01 002", "2027-01 040", kZeroTime},
      {"2006-01-02", "2027-02-29", kZeroTime},
      {"2006 05.000", "2027 36.5", kZeroTime},
      {"2006", "2027 text", kZeroTime},
  };
  for (const auto& [layout, text, expected] : cases) {
    EXPECT_EQ(expand_template(
                  fmt::format(R"({{{{toDate "{}" "{}" | date "2006-01-02T15:04:05.999Z07:00"}}}})", layout, text)),
              expected)
        << layout;
  }
  EXPECT_EQ(expand_template(R"({{toDateInZone "2006 15 MST" "Europe/Berlin" "2027 12 CEST" | date "15"}})"), "10");
  EXPECT_EQ(expand_template(R"({{toDateInZone "2006 15 MST" "Europe/Berlin" "2027 12 UTC" | date "15"}})"), "12");
  EXPECT_EQ(expand_template(R"({{toDate "2006-01-02" "2027-02-09" | date "__2 -070000 Z070000"}})"), " 40 +000000 Z");
}

TEST(TemplateTest, FromJsonAcceptsAllValidJson) {
  const std::string stages = "| line_format `{{fromJson __line__}}`";
  check_stages({
      {stages, "[18446744073709551616,-9223372036854775809,0.00000000000000000001,1e-00000000000000000001]",
       "[1.8446744073709552e+19 -9.223372036854776e+18 1e-20 0.1]"},
      {stages, "100000000000000000000", "1e+20"},
      {stages, R"({"\udc00":["\ud800","\ud800\ud83d\ude00","\\ud800","\"123456789012345678901"]})",
       "map[\ufffd:[\ufffd \ufffd😀 \\ud800 \"123456789012345678901]]"},
      {stages, std::string(200, '[') + "1 " + std::string(200, ']'),
       std::string(200, '[') + "1" + std::string(200, ']')},
      {stages, "[1,", "<no value>"},
      {stages, "[0000000000000000000001]", "<no value>"},
  });
}

TEST(TemplateTest, FailureKeepsTheLineAndSetsAnError) {
  for (const char* text : {"{{div 1 0}}", "{{eq .n 12}}", "{{substr 20 30 .s}}", "{{bytes .s}}", "{{count \"(\" .s}}",
                           "{{range .s}}{{end}}"}) {
    EXPECT_EQ(expand_template(text), "__error__=TemplateFormatErr") << text;
  }
}

TEST(TemplateTest, UnboundedWorkIsRefused) {
  for (const char* text : {"{{range 1000000}}{{range 1000000}}{{end}}{{end}}", "{{repeat 9000000000 .s}}",
                           "{{$x := .s}}{{range 99}}{{$x = print $x $x}}{{end}}"}) {
    EXPECT_EQ(capture_failure([&] { expand_template(text); }).get_error().code, ErrorCode::kLimitExceeded) << text;
  }
}

}  // namespace
}  // namespace wintrail
