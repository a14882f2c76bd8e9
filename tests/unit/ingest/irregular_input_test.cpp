// Input that real programs write, and that is neither clean nor wrong.
#include "decoding.h"
#include "ingest/binary_format.h"
#include "ingest/level_detection.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> list_warnings(std::string body) {
  std::vector<std::string> warnings;
  for (const auto& [line_number, message] : decode_request({.body = std::move(body)}).report.warnings) {
    warnings.push_back(fmt::format("{}: {}", line_number, message));
  }
  return warnings;
}

TEST(IrregularInput, LineWithTooManyFieldsIsAMessageAmongItsNeighbours) {
  for (const int field_count : {250'001, 300'000}) {
    std::string line = R"({"body":{)";
    for (int count = 1; count < field_count; ++count) line += R"("a":1,)";
    line += R"("b":1}})";
    for (const std::string_view layout : {"{0}\n{1}\n{0}\n", "[{0},{1},{0}]"}) {
      const std::string body = fmt::format(fmt::runtime(layout), R"({"msg":"m"})", line);
      const std::vector<std::string> rows = decode_rows(body);
      ASSERT_EQ(rows.size(), 3U);
      EXPECT_TRUE(rows[1].starts_with("arrival|unknown_service||" + line));
      EXPECT_TRUE(rows[0].starts_with("arrival|unknown_service||m") && rows[2] == rows[0]);
      EXPECT_THAT(list_warnings(body), ElementsAre(HasSubstr("2: more than 250000 fields")));
    }
  }
}

TEST(IrregularInput, HoleIsRemovedFromALineThatKeepsItsService) {
  EXPECT_THAT(decode_rows(std::string(5000, '\0') + "{\"service\":\"a\"}\n"),
              ElementsAre("arrival|unknown_service||{\"service\":\"a\"}|#service_name='unknown_service'"));
}

TEST(IrregularInput, LoneSurrogateAndOmittedJournalMessageGetAWarning) {
  for (const std::string_view layout : {"{}\n{}\n", "[{},{}]"}) {
    EXPECT_THAT(list_warnings(fmt::format(fmt::runtime(layout), R"({"msg":"\ud83d\ude00"})", R"({"msg":"\ud83d"})")),
                ElementsAre(HasSubstr("2: invalid UTF-16")));
  }
  EXPECT_THAT(list_warnings(R"({"__REALTIME_TIMESTAMP":"1799375856000000","MESSAGE":null})"),
              ElementsAre(HasSubstr("--all")));
}

TEST(IrregularInput, DateWithoutSeparatorsIsNoUnixTime) {
  for (const std::string value : {R"("202701101000")", "2027011010", R"("20270110")"}) {
    for (const std::string other_members : {"", R"(,"service":"a","level":"info","message":"m")"}) {
      const std::string line = fmt::format(R"({{"timestamp":{}{}}})", value, other_members);
      EXPECT_THAT(decode_rows(line), ElementsAre(testing::StartsWith("arrival|"))) << line;
      EXPECT_THAT(list_warnings(line), ElementsAre(HasSubstr("unreadable timestamp")));
    }
  }
}

TEST(IrregularInput, DateMayNameItsZoneOrHaveTwelveHours) {
  for (const char* text :
       {"Sun, 10 Jan 2027 12:20:50 EST", "Sun, 10 Jan 2027 09:20:50 PST", "Sun, 10 Jan 2027 18:20:50 +0100 (CET)",
        "2027-01-10 18:20:50.000 CET", "Sun Jan 10 18:20:50 CET 2027", "Sun Jan 10 05:20:50 PM UTC 2027",
        "Sun 10 Jan 2027 12:20:50 PM EST", "Mon 11 Jan 2027 02:20:50 AM JST", "Sun 10 Jan 17:20:50 GMT 2027"}) {
    EXPECT_EQ(parse_timestamp(text), parse_rfc3339("2027-01-10T17:20:50Z")) << text;
  }
  for (const char* text : {"2027-01-10 18:20:50 CST", "Sun Jan 10 18:20:50 IST 2027"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
}

TEST(IrregularInput, LevelMayAdjoinPunctuationOrAColorCode) {
  for (const char* layout : {"10:15:30.1234|{}|Shop|an error", "[10:15:30] production.{}: an error",
                             "[10:15:30,123: {}/MainProcess] an error", "\x1b[1;32m{}\x1b[0m an error", "<{}> an error",
                             "GET /var/log/error.log X-TRACE-ID ERROR_CODE {}"}) {
    EXPECT_EQ(detect_line_level(fmt::format(fmt::runtime(layout), "INFO")), "info") << layout;
  }
  EXPECT_EQ(detect_line_level("\x1b[31merror\x1b[39m: a"), "error");
  EXPECT_EQ(detect_line_level("SEVERE: a"), "error");
  EXPECT_EQ(detect_line_level("a severe storm"), "");
}

TEST(IrregularInput, WordWithinATagOrPathIsNoLevel) {
  for (const char* text :
       {"<trace:4bf9>", "[TRACE/4bf9]", "|debug-proxy|info|", "GET /api/DEBUG/vars", "Level.DEBUG", "<error>0</error>",
        "<INFO>0</INFO>", "Promise<Error>", "state = 'FATAL'", "TRACE.log", "if level == logging.INFO:"}) {
    EXPECT_EQ(detect_line_level(text), "") << text;
    EXPECT_EQ(detect_line_level(text + " warning: a"s), "warn") << text;
  }
  for (const char* text : {"10:15:30:INFO:a", "1,INFO,a", "1;INFO;a", "*INFO* a"}) {
    EXPECT_EQ(detect_line_level(text), "info") << text;
    EXPECT_EQ(detect_line_level(text + " WARN"s), "warn") << text;
  }
}

TEST(IrregularInput, ErrorSeverityIsTheLevelOnlyOfPostgresql) {
  EXPECT_THAT(decode_rows(R"({"error_severity":"ERROR","backend_type":"client backend"})"),
              ElementsAre(HasSubstr("|error|")));
  EXPECT_THAT(decode_rows(R"({"error_severity":"high"})"),
              ElementsAre("arrival|unknown_service|||error_severity='high'"));
}

std::string make_otlp_request(std::string_view service_value, std::string_view record) {
  return fmt::format(R"({{"resourceLogs":[{{"resource":{{"attributes":[{{"key":"service.name","value":{}}}]}},)"
                     R"("scopeLogs":[{{"logRecords":[{}]}}]}}]}})",
                     service_value, record);
}

TEST(IrregularInput, OtlpRecordMayHaveProtobufNames) {
  const auto decode_record = [](std::string_view record) {
    return decode_rows(make_otlp_request(R"({"stringValue":"a"})", record), BodyFormat::kOtlpJson);
  };
  EXPECT_EQ(decode_record(R"({"time_unix_nano":"5","severity_text":"ERROR","Body":{"string_value":"m"},"attributes":)"
                          R"([{"Key":"n","Value":{"array_value":{"values":[{"int_value":"17"}]}}}]})"),
            decode_record(R"({"timeUnixNano":"5","severityText":"ERROR","body":{"stringValue":"m"},"attributes":)"
                          R"([{"key":"n","value":{"arrayValue":{"values":[{"intValue":"17"}]}}}]})"));
  EXPECT_EQ(decode_record(R"({"body":{"text":"m"}})"), decode_record(R"({"body":{"later":1,"stringValue":"m"}})"));
}

// Release 0.4.0 stores these under another service, so a retry would not find its first attempt.
TEST(IrregularInput, ServiceUnderANonstandardNameIsRefused) {
  const std::string otlp = make_otlp_request(R"({"string_value":"a"})", "{}");
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kOtlpJson, .body = otlp}).message, HasSubstr("string_value"));
  const std::string push = R"({"streams":[{"labels":{"app":"a"},"values":[["1","m"]]}]})";
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kLokiJson, .body = push}).message, HasSubstr("\"stream\""));
}

TEST(IrregularInput, DeprecatedOtlpListIsReadUnlessTheNewOneIsSet) {
  const auto wrap_field = [](std::string_view tag, const std::string& content) {
    return fmt::format("{}{}{}", tag, static_cast<char>(content.size()), content);
  };
  const std::string records = wrap_field("\x12", wrap_field("\x2a", wrap_field("\x0a", "m")));
  const std::string old_list = wrap_field("\xc2\x3e", records);
  for (const std::string& lists : {old_list, old_list + wrap_field("\x12", records)}) {
    EXPECT_THAT(decode_rows(wrap_field("\x0a", lists), BodyFormat::kOtlpProtobuf), ElementsAre(HasSubstr("||m")));
  }
}

TEST(IrregularInput, NoTextAroundAHeaderHidesIt) {
  const std::string line = "a line of text, which is long enough\n";
  for (const std::string& header :
       {"\xfd\x37zXZ\0\0\x04"s, "BZh91AY&SY\xff\xff\xff\xff\0"s, "BZh91AY&SY\xff\n"s, "\x04\x22\x4d\x18\x64"s,
        "PK\x03\x04\x14\0"s, "\x1f\x8b\x08\0"s, "\x28\xb5\x2f\xfd"s}) {
    for (const std::string& prefix : {line, line + "unfinished"}) {
      for (const std::string& suffix : {""s, "\n"s, fmt::format("\n{0}{0}{0}", line)}) {
        EXPECT_EQ(find_compressed_data(fmt::format("{}{}\xff{}", prefix, header, suffix)), prefix.size());
      }
    }
  }
}

TEST(IrregularInput, QuotedStreamOfBinaryDataIsNotReported) {
  SeededRandom random(1);
  std::string data(200, '\0');
  for (char& byte : data) byte = static_cast<char>(random.draw_bits());
  const std::string prefix = "body: \x1f\x8b\x08\0\0\0\0\0\0\x03\0\0\x40\xff\xbf"s;  // A stored block of 16 KiB.
  EXPECT_EQ(find_compressed_data(prefix + data + '\n'), std::nullopt);
  EXPECT_EQ(find_compressed_data(prefix + "a line of text\n"), 6U);
}

}  // namespace
}  // namespace wintrail
