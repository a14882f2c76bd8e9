#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "decoding.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct LineCase {
  std::string line;
  std::string expected_row;
};

void expect_rows(const std::vector<LineCase>& cases) {
  for (const auto& [line, expected_row] : cases) EXPECT_THAT(decode_rows(line), ElementsAre(expected_row)) << line;
}

TEST(LineDecoder, ReadsEachLoggersNames) {
  expect_rows({
      {R"({"level":30,"time":1799375856123,"pid":1,"hostname":"h","msg":"pino"})",
       "1799375856123000000|unknown_service|info|pino|level_raw=30|pid=1|hostname='h'"},
      {R"({"name":"api","level":50,"msg":"bunyan","time":"2027-01-08T02:37:36.123Z","v":0})",
       "1799375856123000000|api|error|bunyan|level_raw=50|v=0"},
      {R"({"level":"dpanic","ts":1799375856.123456,"logger":"l","msg":"zap"})",
       "1799375856123456000|unknown_service|fatal|zap|logger='l'|level_raw='dpanic'"},
      {R"({"level":"warning","msg":"logrus","time":"2027-01-08T03:37:36+01:00"})",
       "1799375856000000000|unknown_service|warn|logrus|level_raw='warning'"},
      {R"({"level":"INFO","msg":"slog","request":{"id":1}})",
       "arrival|unknown_service|info|slog|request/id=1|level_raw='INFO'"},
      {R"({"event":"structlog","timestamp":1799375856.5})", "1799375856500000000|unknown_service||structlog"},
      {R"({"@t":"2027-01-08T02:37:36Z","@mt":"{A}","@m":"1"})", "1799375856000000000|unknown_service|info|1|@mt='{A}'"},
      {R"({"log":"docker\n","stream":"stdout","time":"2027-01-08T02:37:36.000000001Z"})",
       "1799375856000000001|unknown_service||docker|stream='stdout'"},
      {R"({"__REALTIME_TIMESTAMP":"1799375856000001","PRIORITY":"3","_SYSTEMD_UNIT":"a.service","MESSAGE":"journald"})",
       "1799375856000001000|a.service|error|journald|level_raw='3'"},
      {R"({"MESSAGE":[27,104,105]})", "arrival|unknown_service||\x1bhi|MESSAGE=[27,104,105]"},
      {R"({"@timestamp":1799375856,"log":{"level":"debug"},"service":{"name":"a","version":"1"},"message":"ecs"})",
       "1799375856000000000|a|debug|ecs|service.version='1'"},
      {R"({"Timestamp":1799375856,"SERVICE":"a","Level":"info","Message":"case"})", "1799375856000000000|a|info|case"},
  });
}

TEST(LineDecoder, MemberOfAServiceObjectDoesNotRepeatADottedName) {
  EXPECT_THAT(decode_rows(R"({"service":{"name":"a","version":"1","id":7},"service.version":"2"})"),
              ElementsAre("arrival|a|||service_raw/version='1'|service.id=7|service.version='2'"));
  EXPECT_THAT(decode_rows(R"({"service.node":"x","service":{"name":"a","node":{"id":1,"role":2}}})"),
              ElementsAre("arrival|a|||service.node='x'|service_raw/node/id=1|service_raw/node/role=2"));
  EXPECT_THAT(decode_rows(R"({"service":{"name":"a","node":{"id":1,"role":2}},"service.node.id":3})"),
              ElementsAre("arrival|a|||service.node/id=1|service.node/role=2|service.node.id=3"));
}

TEST(LineDecoder, ReadsJoinedObjectsAfterAnArray) {
  const std::string array = "[\n  {\"a\": 1},\n  {\"a\": 2}\n]\n";
  for (const std::string objects : {"text\n{\n  \"a\": 3\n}{\n  \"a\": 4\n}\n", "\n{\"a\":\n3}\n[{\"a\":4}]\n"}) {
    ASSERT_THAT(decode_rows(objects), testing::Contains("arrival|unknown_service|||a=3"));
    EXPECT_THAT(decode_rows(array + objects), testing::Contains("arrival|unknown_service|||a=3"));
  }
  EXPECT_EQ(decode_rows(array + "{\n  \"a\": 3\n}\n{\"a\":\nTrue}\n").size(), 5U);
}

// Release 0.3.0 reads a body of `insert` as text.
TEST(LineDecoder, FramingByLinesHasTheRowsAndTheKeyOfTextButWarns) {
  for (const std::string body : {"[{\"a\":1}]", "{\n\"a\":NaN\n}\n", "{\"a\":1}\ntext", "[{\"a\":1},{"}) {
    const DecodedBatch batch = decode_request({.body = body, .is_framed_by_lines = true});
    const DecodedBatch text = decode_request({.format = BodyFormat::kText, .body = body});
    EXPECT_EQ(format_rows(batch), format_rows(text));
    EXPECT_EQ(batch.content_hash, text.content_hash);
    EXPECT_GT(batch.report.warning_count, 0U);
  }
}

TEST(LineDecoder, LeavesAmbiguousNamesAlone) {
  expect_rows({
      {R"({"name":"Alice","priority":1,"date":"1990-05-01"})",
       "arrival|unknown_service|||name='Alice'|priority=1|date='1990-05-01'"},
      {R"({"time":35,"ts":1799375856})", "1799375856000000000|unknown_service|||time=35"},
      {R"({"app":"shop","level":"audit"})", "arrival|shop|audit||app='shop'"},
  });
}

TEST(LineDecoder, DoesNotTakeADurationForATime) {
  expect_rows({
      {R"({"time":250000000})", "arrival|unknown_service|||time=250000000"},
      {R"({"ts":"2500000000"})", "arrival|unknown_service|||ts='2500000000'"},
      {R"({"time":2.5e11})", "arrival|unknown_service|||time=2.5e11"},
      {R"({"time":1200000000,"ts":1799375856})", "1799375856000000000|unknown_service|||time=1200000000"},
      {R"({"time":1200000000})", "1200000000000000000|unknown_service||"},
      {R"({"timestamp":250000000})", "250000000000000000|unknown_service||"},
      {R"({"time":"2100-01-01T00:00:00Z"})", "4102444800000000000|unknown_service||"},
  });
}

TEST(LineDecoder, PrefersALevelNameToANumber) {
  expect_rows({
      {R"({"level":40,"levelname":"ERROR"})", "arrival|unknown_service|error||level_raw=40|levelname='ERROR'"},
      {R"({"level":25,"levelname":"SUCCESS"})", "arrival|unknown_service|SUCCESS||level_raw=25|levelname='SUCCESS'"},
      {R"({"level":400,"level_name":"ERROR"})", "arrival|unknown_service|error||level_raw=400|level_name='ERROR'"},
      {R"({"timestamp":"1799375856","service":"a","level":"0","message":"m","severity":"INFO"})",
       "1799375856000000000|a|info|m|severity='INFO'|level_raw='0'"},
      {R"({"level":30,"severity":"high"})", "arrival|unknown_service|info||level_raw=30|severity='high'"},
  });
}

TEST(LineDecoder, ReadsNonFiniteNumbersAsStrings) {
  expect_rows({{R"({"service":"s","a":NaN,"b":{"c": -Infinity },"d":[1,Infinity,{"e":nan}],"f":+Inf})",
                R"(arrival|s|||a='NaN'|b/c='-Infinity'|d=[1,"Infinity",{"e":"nan"}]|f='+Inf')"},
               {R"([{"a":-nan}])", "arrival|unknown_service|||a='-nan'"}});
}

TEST(LineDecoder, MarksAnEmptyMessage) {
  expect_rows({{R"({"timestamp":"1799375856","service":"a","level":"info","message":""})",
                "1799375856000000000|a|info||message=''"},
               {R"({"msg":"","a":1})", "arrival|unknown_service|||a=1|message=''"}});
}

TEST(LineDecoder, DetectsTheLevelOfText) {
  expect_rows({{"[CRITICAL] a", "arrival|unknown_service|fatal|[CRITICAL] a|#service_name='unknown_service'"}});
}

TEST(LineDecoder, DetectsTheLevelOfALineThatACollectorHasWrappedOnceTheFormatIsRaised) {
  const std::vector<LineCase> cases = {
      {R"({"log":"01:00:00 ERROR db down\n"})", "arrival|unknown_service|error|01:00:00 ERROR db down|level=''"},
      {R"({"service":"s","log":"{\"level\":\"WARN\"}"})", R"(arrival|s|warn|{"level":"WARN"}|level='')"},
      {R"({"service":"s","message":"level=debug a","kubernetes":{"pod_name":"p"}})",
       "arrival|s|debug|level=debug a|kubernetes/pod_name='p'|level=''"},
      {R"({"service":"s","message":"[ERROR] a","log":{"offset":1}})",
       "arrival|s|error|[ERROR] a|log/offset=1|level=''"},
      {R"({"service":"s","message":"INFO a","stream":"stderr"})", "arrival|s|info|INFO a|stream='stderr'|level=''"},
      {R"({"log":"ERROR a","level":"info"})", "arrival|unknown_service|info|ERROR a"},
      {R"({"log":""})", "arrival|unknown_service|||message=''"},
      {R"({"message":"no error found"})", "arrival|unknown_service||no error found"},
  };
  for (const auto& [line, expected_row] : cases) {
    EXPECT_THAT(format_rows(decode_request({.body = line, .format_version = kClusterFormatVersion})),
                ElementsAre(expected_row));
  }
  expect_rows({{R"({"log":"ERROR a"})", "arrival|unknown_service||ERROR a"}});
}

TEST(LineDecoder, GenericContainerNameYieldsToAPodLabelOnlyInANewCluster) {
  const auto get_service = [](std::string_view members, bool is_new_cluster = true) {
    const std::string row =
        format_rows(decode_request({.body = fmt::format(R"({{"log":"m","kubernetes":{{{}}}}})", members),
                                    .names_containers_by_pod_label = is_new_cluster}))
            .at(0);
    return row.substr(8, row.find('|', 8) - 8);
  };
  EXPECT_EQ(get_service(R"("container_name":"app","labels":{"k8s-app":"a","app":"loan","app.kubernetes.io/name":"b"})"),
            "loan");
  EXPECT_EQ(get_service(R"("container_name":"main","pod_labels":{"app":"","app.kubernetes.io/name":"loan"})"), "loan");
  EXPECT_EQ(get_service(R"("container_name":"istio-proxy","labels":{"app":"loan"})"), "istio-proxy");
  EXPECT_EQ(get_service(R"("container_name":"app","labels":{"tier":"loan"})"), "app");
  EXPECT_EQ(get_service(R"("container_name":"app","labels":{"app":"loan"})", /*is_new_cluster=*/false), "app");
}

TEST(LineDecoder, KeepsSecondAliasesAndUnexpectedTypesAsFields) {
  expect_rows({
      {R"({"msg":"b","Message":"c","message":"a","message":"d"})",
       "arrival|unknown_service||a|msg='b'|Message='c'|message_raw='d'"},
      {R"({"message":{"a":1,"b":2},"service":7,"level":null,"timestamp":"soon"})",
       "arrival|unknown_service|||message_raw/a=1|message_raw/b=2|service_raw=7|level_raw=null|timestamp_raw='soon'"},
      {R"({"level":"WARN","level_raw":"x"})", "arrival|unknown_service|warn||level_raw='x'|level_raw_raw='WARN'"},
  });
}

TEST(LineDecoder, KeepsValuesExactly) {
  expect_rows({
      {R"({"a":18446744073709551615,"b":-1.50e+400,"c":123456789012345678901234567890,"d":"1","":true})",
       "arrival|unknown_service|||a=18446744073709551615|b=-1.50e+400|c=123456789012345678901234567890|d='1'|=true"},
      {R"( { "a" : [ 1 , { "b" : "\u00e9\n" } , [ ] ] , "c" : { } , "d.e" : { "f" : null } } )",
       R"(arrival|unknown_service|||a=[1,{"b":"é\n"},[]]|c={}|d.e/f=null)"},
      {R"({"m\u0073g":"\ud83d\ude00 \ud83d \\ud83d \ude00"})", R"(arrival|unknown_service||😀 � \ud83d �)"},
  });
}

TEST(LineDecoder, ParametersNameTheServiceAndTheFields) {
  const DecodeParameters parameters{.default_service = "shop", .timestamp_field = "at", .message_field = "data.text"};
  EXPECT_THAT(decode_rows(R"({"at":1799375856,"time":1,"data":{"text":"a"},"message":"b","app":"c"}
                             {"service":"own"})"
                          "\ntext",
                          BodyFormat::kLines, parameters),
              ElementsAre("1799375856000000000|shop||a|time=1|app='c'|message_raw='b'", "arrival|own||",
                          "arrival|shop||text|#service='shop'"));
}

TEST(LineDecoder, FileConventionsDoNotChangeTheRows) {
  const auto expected = decode_rows("{\"msg\":\"a\"}\n{\"msg\":\"b\"}\n");
  for (const char* body :
       {"{\"msg\":\"a\"}\r\n{\"msg\":\"b\"}\r\n", "\xef\xbb\xbf{\"msg\":\"a\"}\n\xef\xbb\xbf{\"msg\":\"b\"}",
        "\n \t\n{\"msg\":\"a\"} \n\r\n\t{\"msg\":\"b\"}\n\n", "{\"msg\":\"a\"}\r{\"msg\":\"b\"}\r",
        "[{\"msg\":\"a\"},\n{\"msg\":\"b\"}]\n", "{\n  \"msg\": \"a\"\n}\n{\r\n  \"msg\": \"b\"\r\n}\r\n"}) {
    const DecodedBatch batch = decode_request({.body = body});
    EXPECT_EQ(format_rows(batch), expected) << body;
    EXPECT_THAT(batch.report.warnings, IsEmpty()) << body;
  }
}

TEST(LineDecoder, StoresInvalidLinesAsMessages) {
  const std::string too_deep = R"({"a":)" + std::string(100, '[') + std::string(100, ']') + "}";
  for (const std::string line : {"text", "[1]", "42", "{", R"({"a":)", R"({"a":"b)", R"({"a":1,})", R"({"a":1}})",
                                 R"({"a":1} x)", R"({"a":01})", R"({"a":NaNa})", R"({"a":[1,]})", R"({"a":"\x"})",
                                 R"({"a" 1})", R"({a:1})", "{\"a\":\"\t\"}", too_deep.c_str()}) {
    const DecodedBatch batch = decode_request({.body = "{\"msg\":\"a\"}\n\n" + line + "\n{\"msg\":\"b\"}"});
    EXPECT_THAT(format_rows(batch), ElementsAre("arrival|unknown_service||a",
                                                "arrival|unknown_service||" + line + "|#service_name='unknown_service'",
                                                "arrival|unknown_service||b"));
    EXPECT_THAT(batch.report.warnings, ElementsAre(FieldsAre(3, HasSubstr("stored as a message")))) << line;
  }
}

TEST(LineDecoder, WarnsAboutInvalidUtf8AndTimestamps) {
  const DecodedBatch batch = decode_request({.body = "{\"msg\":\"caf\xe9\"}\n{\"time\":\"noon\"}"});
  EXPECT_THAT(format_rows(batch),
              ElementsAre("arrival|unknown_service||caf�", "arrival|unknown_service|||time='noon'"));
  EXPECT_THAT(batch.report.warnings,
              ElementsAre(FieldsAre(1, HasSubstr("UTF-8")), FieldsAre(2, HasSubstr("\"noon\""))));
}

TEST(LineDecoder, BoundsWarningsAndOmitsThemForText) {
  std::string body;
  for (int index = 0; index < 1000; ++index) body += "  indented\n";
  const DecodeReport report = decode_request({.body = body}).report;
  EXPECT_EQ(report.warning_count, 1000U);
  EXPECT_EQ(report.warnings.size(), DecodeReport::kMaxWarningCount);
  const DecodedBatch text = decode_request({.format = BodyFormat::kText, .body = body});
  EXPECT_EQ(text.report.warning_count, 0U);
  EXPECT_EQ(format_rows(text).back(), "arrival|unknown_service||  indented|#service_name='unknown_service'");
}

TEST(LineDecoder, IndentedObjectIsReadAfterTruncatedOnes) {
  std::string body;
  for (int index = 0; index < 100'000; ++index) body += "{\n";
  const DecodedBatch batch = decode_request({.body = body + "  \"msg\": \"cut\n{\n  \"msg\": \"whole\"\n}\n"});
  EXPECT_EQ(batch.report.line_count, 100'002U);
  EXPECT_EQ(batch.report.warning_count, 100'001U);
}

TEST(LineDecoder, ReadsEveryLayoutOfObjectsThatSpanLines) {
  const std::vector<std::string> expected = decode_rows("{\"msg\":\"a}{\",\"list\":[1,{}]}\n{\"msg\":\"b\xff\"}");
  for (const char* separator : {"", " ", ",", ", ", ",\n", " ,\r\n\r\n", "\n", "\xef\xbb\xbf"}) {
    for (const char* layout : {"{{\n {}\n}}", "{{ \r\n{}\r\n}}", "{{{}\n}}", "{{\n{}}}", "  {{\n    {}\n  }}"}) {
      const std::string body = fmt::format(fmt::runtime(layout), R"("msg":"a}{","list":[1,{}])") + separator +
                               fmt::format(fmt::runtime(layout), "\"msg\":\"b\xff\"");
      if (separator[0] == '\xef' && layout[0] == ' ') continue;
      const DecodedBatch batch = decode_request({.body = body});
      EXPECT_EQ(format_rows(batch), expected) << body;
      ASSERT_EQ(batch.report.warnings.size(), 1U) << body;
      EXPECT_EQ(batch.report.warnings[0].line_number, 1 + std::count(body.data(), &body[body.rfind('{')], '\n'));
    }
  }
}

TEST(LineDecoder, IndentedObjectWithinTextStaysText) {
  const std::string dump = "  {\n    \"id\": 1\n  },\n  {\n    \"id\": 2\n  }\n";
  EXPECT_EQ(decode_request({.body = "results: [\n\n" + dump}).report.warning_count, 7U);
  EXPECT_EQ(decode_request({.body = "{\n \"id\": 1\n} is done\n"}).report.warning_count, 3U);
}

TEST(LineDecoder, WarnsAboutATimestampThatIsAnObject) {
  const DecodedBatch batch = decode_request({.body = R"({"timestamp":{"seconds":1799375856}}
{"time":{"total":5}}
{"timestamp":{"zone":"UTC"},"ts":1799375856})"});
  ASSERT_EQ(batch.report.warnings.size(), 1U);
  EXPECT_THAT(batch.report.warnings[0].message, HasSubstr(R"(unreadable timestamp in field "timestamp")"));
}

TEST(LineDecoder, UnclosedObjectsTakeLinearTime) {
  std::string body;
  for (int index = 0; index < 100'000; ++index) body += "{\"a\":\n";
  EXPECT_EQ(decode_request({.body = body}).report.warning_count, 100'000U);
}

TEST(LineDecoder, LongParentPathIsNotRepeatedForEachLeaf) {
  const std::string key(300, 'k');
  EXPECT_THAT(decode_rows(fmt::format(R"({{"{}":{{"a":1,"b":2}}}})", key)),
              ElementsAre(fmt::format(R"(arrival|unknown_service|||{}={{"a":1,"b":2}})", key)));
}

// A valid line with up to two random edits.
std::string draw_line() {
  std::string line = *rc::gen::element<std::string>(
      R"({"msg":"a \"b\" \\","n":-1.5e3,"o":{"p":[true,null,{"q":"\u00e9"}],"r":{}}})", R"({"level":"info","s":"é"})");
  for (int count = *rc::gen::inRange(0, 3); count > 0; --count) {
    const size_t offset = *rc::gen::resize(100, rc::gen::inRange<size_t>(1, line.size()));
    line.replace(offset, *rc::gen::resize(100, rc::gen::inRange(0, 2)),
                 *rc::gen::element<std::string>("", "\"", "\\", "{", "}", "[", "]", ",", ":", " ", "0", "x", "\x0c"));
  }
  return line;
}

RC_GTEST_PROP(LineDecoder, AcceptsTheSameLinesAsBoostJson, ()) {
  for (int count = 0; count < 100; ++count) {
    const std::string line = draw_line();
    boost::json::error_code error;
    boost::json::parse(line, error);
    RC_ASSERT((decode_request({.body = line}).report.warning_count > 0) == error.failed());
  }
}

RC_GTEST_PROP(LineDecoder, LinesAreIndependentAcrossChunks, ()) {
  const std::string filler = fmt::format(R"({{"msg":"{}"}})", std::string(*rc::gen::inRange(0, 20'000), 'f'));
  std::string body;
  std::vector<std::string> expected;
  for (int count = 0; count < 40; ++count) {
    const std::string line = count % 4 == 0 ? filler : draw_line();
    body += line + '\n';
    expected.push_back(decode_rows(line).at(0));
  }
  RC_ASSERT(decode_rows(body) == expected);
}

std::string draw_value(SeededRandom& random, int depth);

std::string draw_members(SeededRandom& random, int depth) {
  std::string text;
  for (size_t count = random.draw_index(4); count > 0; --count) {
    text += fmt::format(R"({}"{}":{}{})", text.empty() ? "" : random.draw_element<std::string>({",", ",", ", ", ",  "}),
                        random.draw_bool(0.9) ? std::string(random.draw_index(random.draw_bool(0.8) ? 4 : 140), 'k')
                                              : random.draw_element<std::string>({"level", "service", "é", R"(\n)"}),
                        random.draw_element<std::string>({"", "", "", "", "", "", " ", " ", " ", "  "}),
                        draw_value(random, depth + 1));
  }
  return text;
}

std::string draw_value(SeededRandom& random, int depth) {
  if (depth < 5 && random.draw_bool(0.3)) return '{' + draw_members(random, depth) + '}';
  if (depth < 5 && random.draw_bool(0.1)) {
    return fmt::format("[{}, {}]", draw_value(random, depth + 1), draw_value(random, depth + 1));
  }
  if (random.draw_bool(0.5)) {
    return random.draw_element<std::string>(
        {"0", "-1.5", "1e9", "1234567890123456", "0.30000000000000004", "true", "[]"});
  }
  return fmt::format(
      R"("{}{}")", std::string(random.draw_index(130), 'a'),
      random.draw_element<std::string>({"", "", "", "", "é", R"(\"\\)", R"(\u00e9 )", R"(\ud83d\ude00)"}));
}

// A tab after the brace makes ObjectScanner decline a line, so that JsonCursor reads it.
TEST(LineDecoder, ScannerAgreesWithCursor) {
  SeededRandom random(3);
  for (int iteration = 0; iteration < 30'000; ++iteration) {
    const std::string members = draw_members(random, 0);
    std::string rest =
        fmt::format(R"("timestamp":"2027-01-08T02:37:36.5Z","service":"a","level":"{}",{}{}"{}":"m"}})",
                    random.draw_element<std::string>({"info", "error", "warn", "INFO", "infos"}), members,
                    members.empty() ? "" : ",", random.draw_element<std::string>({"message", "message", "msg"}));
    if (random.draw_bool(0.3)) {
      rest.replace(random.draw_index(rest.size()), random.draw_index(2), 1,
                   random.draw_element(std::string_view("\"\\{}[],: 0x\x0c")));
    }
    const std::string line = '{' + rest;
    const DecodedBatch scanned = decode_request({.body = fmt::format("{0}\r\n{0}", line)});
    const DecodedBatch indexed = decode_request({.body = fmt::format("{{\t{0}\n{{\t{0}", rest)});
    std::vector<std::string> expected = format_rows(indexed);
    for (std::string& row : expected) {
      if (row.ends_with("|#service_name='unknown_service'")) row.erase(row.find('\t'), 1);
    }
    ASSERT_EQ(format_rows(scanned), expected) << line;
    ASSERT_EQ(scanned.report.warning_count, indexed.report.warning_count) << line;
  }
}

TEST(LineDecoder, NumbersLinesAfterCanonicalOnes) {
  const std::string line = R"({"timestamp":"2027-01-08T02:37:36Z","service":"a","level":"info","message":"m"})";
  std::string body;
  for (int count = 0; count < 1000; ++count) body += line + (count % 2 == 0 ? "\n" : "\r\n");
  const DecodeReport report = decode_request({.body = body + "\n" + line + "x\n" + line}).report;
  EXPECT_EQ(report.line_count, 1002);
  EXPECT_THAT(report.warnings, ElementsAre(FieldsAre(1002, HasSubstr("invalid JSON"))));
}

RC_GTEST_PROP(LineDecoder, AnyTextSurvivesEscaping, (const std::vector<uint8_t>& bytes)) {
  std::string text;
  for (const uint8_t byte : bytes) text += byte < 0x80 ? std::string(1, static_cast<char>(byte)) : "日😀";
  const std::string line = boost::json::serialize(boost::json::object{{"message", text}, {"k" + text, text}});
  RC_PRE(!text.empty() && text.find('/') == std::string::npos);
  RC_ASSERT(decode_rows(line).at(0) == fmt::format("arrival|unknown_service||{0}|k{0}='{0}'", text));
}

TEST(LineDecoder, NormalizesAPaddedLevel) {
  EXPECT_THAT(decode_rows(R"({"level":"INFO ","message":"a"})", BodyFormat::kLines),
              testing::ElementsAre("arrival|unknown_service|info|a|level_raw='INFO '"));
}

}  // namespace
}  // namespace wintrail
