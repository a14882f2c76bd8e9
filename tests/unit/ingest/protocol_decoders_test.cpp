#include <snappy.h>

#include <protozero/pbf_writer.hpp>

#include "decoding.h"

namespace wintrail {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// Each of these returns one protobuf field; a message is a concatenation of fields.
template <auto kAddField, class Value>
std::string encode_field(uint32_t number, Value value) {
  std::string field;
  protozero::pbf_writer writer(field);
  (writer.*kAddField)(number, value);
  return field;
}
std::string encode_varint(uint32_t number, int64_t value) {
  return encode_field<&protozero::pbf_writer::add_int64>(number, value);
}
std::string encode_fixed64(uint32_t number, uint64_t value) {
  return encode_field<&protozero::pbf_writer::add_fixed64>(number, value);
}
std::string encode_bytes(uint32_t number, const std::string& bytes) {
  std::string field;
  protozero::pbf_writer(field).add_bytes(number, bytes);
  return field;
}
std::string encode_pair(uint32_t number, const std::string& key, const std::string& value) {
  return encode_bytes(number, encode_bytes(1, key) + encode_bytes(2, value));
}

std::string compress_snappy(const std::string& bytes) {
  std::string output;
  snappy::Compress(bytes.data(), bytes.size(), &output);
  return output;
}

const std::vector<std::string> kOtlpRows = {
    "1799375856000000001|shop|warn|paid|#service_name='shop'|host.name='h'|scope_name='library'|count=-"
    "9007199254740993|ratio=0.5|"
    "user/id='7'|user/"
    "tags=[true,\"a\",null]|message='AQI='|trace_id='ab01'|severity_number=14|severity_text='Warning'|level_raw='"
    "Warning'|"
    "observed_timestamp=1799375856000000002",
    "1799375856000000003|shop|info|{\"a\":1}|#service_name='shop'|host.name='h'|severity_number=9"};

TEST(OtlpDecoder, ReadsProtobuf) {
  const std::string tags =
      encode_bytes(1, encode_varint(2, 1)) + encode_bytes(1, encode_bytes(1, "a")) + encode_bytes(1, "");
  const std::string user = encode_pair(1, "id", encode_bytes(1, "7")) + encode_pair(1, "tags", encode_bytes(5, tags));
  const std::string first_record =
      encode_fixed64(1, 1799375856000000001) + encode_fixed64(11, 1799375856000000002) + encode_varint(2, 14) +
      encode_bytes(3, "Warning") + encode_bytes(5, encode_bytes(1, "paid")) +
      encode_pair(6, "count", encode_varint(3, -9007199254740993)) +
      encode_pair(6, "ratio", encode_fixed64(4, std::bit_cast<uint64_t>(0.5))) +
      encode_pair(6, "user", encode_bytes(6, user)) + encode_pair(6, "message", encode_bytes(7, "\1\2")) +
      encode_bytes(9, "\xab\1") + encode_bytes(10, "\0\0"s) + encode_varint(99, 1);
  const std::string second_record = encode_fixed64(11, 1799375856000000003) + encode_varint(2, 9) +
                                    encode_bytes(5, encode_bytes(6, encode_pair(1, "a", encode_varint(3, 1))));
  const std::string resource =
      encode_pair(1, "service.name", encode_bytes(1, "shop")) + encode_pair(1, "host.name", encode_bytes(1, "h"));
  const std::string body =
      encode_bytes(1, encode_bytes(2, encode_bytes(2, first_record) + encode_bytes(1, encode_bytes(1, "library"))) +
                          encode_bytes(2, encode_bytes(2, second_record)) + encode_bytes(1, resource));
  EXPECT_EQ(decode_rows(body, BodyFormat::kOtlpProtobuf), kOtlpRows);
  EXPECT_EQ(get_decode_error({.format = BodyFormat::kOtlpProtobuf, .body = body.substr(0, body.size() - 1)}).code,
            ErrorCode::kBadRequest);
}

TEST(OtlpDecoder, ReadsJsonInAnyMemberOrder) {
  const char* body = R"({"resourceLogs":[{"scopeLogs":[
    {"logRecords":[{"timeUnixNano":"1799375856000000001","observedTimeUnixNano":1799375856000000002,"unknown":[{}],
      "severityNumber":"SEVERITY_NUMBER_WARN2","severityText":"Warning","body":{"stringValue":"p\u0061id"},"attributes":[
      {"key":"count","value":{"intValue":"-9007199254740993"}},{"value":{"doubleValue":0.5},"key":"ratio"},
      {"key":"user","value":{"kvlistValue":{"values":[{"key":"id","value":{"stringValue":"7"}},
        {"key":"tags","value":{"arrayValue":{"values":[{"boolValue":true},{"stringValue":"a"},{}]}}}]}}},
      {"key":"message","value":{"bytesValue":"AQI="}}],"traceId":"AB01","spanId":"","flags":null}],
     "scope":{"name":"library"}},
    {"scope":null,"logRecords":[{"observedTimeUnixNano":"1799375856000000003","severityNumber":9,
      "body":{"kvlistValue":{"values":[{"key":"a","value":{"intValue":1}}]}}}]}],
    "resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}},
                              {"key":"host.name","value":{"stringValue":"\u0068"}}]}}]})";
  EXPECT_EQ(decode_rows(body, BodyFormat::kOtlpJson), kOtlpRows);
}

TEST(OtlpDecoder, ReadsCompactAttributesLikeSpacedOnes) {
  const auto make_body = [](std::string_view attribute) {
    return fmt::format(R"({{"resourceLogs":[{{"scopeLogs":[{{"logRecords":[{{"attributes":[{}]}}]}}]}}]}})", attribute);
  };
  const auto decode_attribute = [&](const std::string& attribute) {
    const auto rows = capture_failure([&] { return decode_rows(make_body(attribute), BodyFormat::kOtlpJson); });
    return rows ? rows->at(0) : "error";
  };
  const std::string attribute = R"({"key":"a\u0062","value":{"stringValue":"c\n"}})";
  EXPECT_THAT(decode_attribute(attribute), HasSubstr("|ab='c\n'"));
  for (size_t offset = 1; offset < attribute.size(); ++offset) {
    for (const char* replacement : {"", " ", "\"", "\\", ",", "}", "x"}) {
      const std::string mutated = std::string(attribute).replace(offset, 1, replacement);
      EXPECT_EQ(decode_attribute(mutated), decode_attribute("{ " + mutated.substr(1))) << mutated;
    }
  }
}

TEST(OtlpDecoder, AcceptsEmptyRequestsAndRefusesForeignOnes) {
  EXPECT_THAT(decode_rows("", BodyFormat::kOtlpProtobuf), ElementsAre());
  EXPECT_THAT(decode_rows("{}", BodyFormat::kOtlpJson), ElementsAre());
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kOtlpJson, .body = R"({"message":"a"})"}).message,
              HasSubstr("resourceLogs"));
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kOtlpJson, .body = R"({"resourceLogs":[1]})"}).message,
              HasSubstr("byte 17"));
}

TEST(OtlpDecoder, ReadsIntegersInFloatingPointNotation) {
  const std::string body =
      R"({"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":1.799375856e+18,"severityNumber":9.0}]}]}]})";
  EXPECT_THAT(
      decode_rows(body, BodyFormat::kOtlpJson),
      ElementsAre("1799375856000000000|unknown_service|info||#service_name='unknown_service'|severity_number=9"));
}

TEST(OtlpDecoder, MakesStreamLabelsOfSomeResourceAttributes) {
  const std::string body = R"({"resourceLogs":[{"resource":{"attributes":[{"key":"os","value":{"stringValue":"o"}},
    {"key":"k8s.pod.name","value":{"stringValue":"p"}},{"key":"cloud.region","value":{"stringValue":"r"}}]},
    "scopeLogs":[{"logRecords":[{"attributes":[{"key":"level","value":{"stringValue":"WARN"}}]}]}]}]})";
  EXPECT_THAT(decode_rows(body, BodyFormat::kOtlpJson),
              ElementsAre("arrival|unknown_service|warn||#cloud.region='r'|#k8s.pod.name='p'|os='o'|level='WARN'"));
}

TEST(OtlpDecoder, RenamesValuesThatALaterOneWouldHide) {
  const auto encode_attribute = [](int number, const std::string& name, const std::string& value) {
    return encode_pair(number, name, encode_bytes(1, value));
  };
  const std::string records = encode_bytes(2, encode_attribute(6, "a", "3") + encode_attribute(6, "message", "2")) +
                              encode_bytes(2, encode_attribute(6, "trace_id", "own") + encode_bytes(9, "\xab")) +
                              encode_bytes(2, encode_attribute(6, "a", "1")) + encode_bytes(2, "");
  const std::string resource =
      encode_attribute(1, "a", "1") + encode_attribute(1, "a_raw", "taken") + encode_attribute(1, "message", "1");
  const std::string body =
      encode_bytes(1, encode_bytes(1, resource) + encode_bytes(2, records) +
                          encode_bytes(2, encode_bytes(1, encode_attribute(3, "a", "2")) + encode_bytes(2, "")));
  const std::string prefix = "arrival|unknown_service|||#service_name='unknown_service'|";
  EXPECT_THAT(decode_rows(body, BodyFormat::kOtlpProtobuf),
              ElementsAre(prefix + "a_raw_2='1'|a_raw='taken'|message_raw_2='1'|a='3'|message='2'",
                          prefix + "a='1'|a_raw='taken'|message='1'|trace_id_raw='own'|trace_id='ab'",
                          prefix + "a='1'|a_raw='taken'|message='1'|a='1'", prefix + "a='1'|a_raw='taken'|message='1'",
                          prefix + "a_raw_2='1'|a_raw='taken'|message='1'|a='2'"));
}

TEST(OtlpDecoder, RenamedValueHidesNoOtherLabel) {
  const std::string record = encode_pair(6, "url.raw", encode_bytes(1, "own")) +
                             encode_pair(6, "url", encode_bytes(1, "1")) + encode_pair(6, "url", encode_bytes(1, "2")) +
                             encode_pair(6, "level_raw", encode_bytes(1, "3")) + encode_bytes(3, "INFO");
  EXPECT_THAT(decode_rows(encode_bytes(1, encode_bytes(2, encode_bytes(2, record))), BodyFormat::kOtlpProtobuf),
              ElementsAre(HasSubstr("|url.raw='own'|url_raw_2='1'|url='2'|level_raw_raw_2='3'|")));
}

TEST(OtlpDecoder, RenamesManyValuesOfOneNameInLinearTime) {
  std::string record;
  for (int index = 0; index <= 100'000; ++index) record += encode_pair(6, "a", encode_varint(3, index));
  EXPECT_THAT(decode_rows(encode_bytes(1, encode_bytes(2, encode_bytes(2, record))), BodyFormat::kOtlpProtobuf),
              ElementsAre(HasSubstr("|a_raw_100000=0|a_raw_99999=1|")));
}

TEST(OtlpDecoder, DetectsTheLevelWithoutASeverityNumber) {
  const std::string body = R"({"resourceLogs":[{"scopeLogs":[{"logRecords":[{"severityText":"SEVERE"},
    {"body":{"stringValue":"ERROR: a"},"attributes":[{"key":"loss","value":{"doubleValue":NaN}}]},
    {"attributes":[{"key":"level","value":{"intValue":40}},{"key":"levelname","value":{"stringValue":"ERROR"}}]}]}]}]})";
  EXPECT_THAT(decode_rows(body, BodyFormat::kOtlpJson),
              testing::AllOf(testing::SizeIs(3), testing::Each(HasSubstr("service|error|"))));
}

TEST(OtlpDecoder, LimitsNestingAndExpansion) {
  const auto make_request = [](const std::string& resource, const std::string& records) {
    return InsertRequest{.format = BodyFormat::kOtlpProtobuf,
                         .body = encode_bytes(1, encode_bytes(1, resource) + encode_bytes(2, records))};
  };
  std::string value;
  for (int depth = 0; depth < 1000; ++depth) value = encode_bytes(5, encode_bytes(1, value));
  EXPECT_THAT(format_rows(decode_request(make_request(encode_pair(1, "a", value), encode_bytes(2, "")))),
              ElementsAre(HasSubstr("|a=" + std::string(32, '[') + '"')));
  std::string records;
  for (int count = 0; count < 1000; ++count) records += encode_bytes(2, "");
  EXPECT_EQ(
      get_decode_error(make_request(encode_pair(1, "a", encode_bytes(1, std::string(1 << 20, 'a'))), records)).code,
      ErrorCode::kTooLarge);
  EXPECT_EQ(get_decode_error(make_request(encode_pair(1, std::string(1 << 20, 'a'), ""), records)).code,
            ErrorCode::kTooLarge);
}

const std::vector<std::string> kLokiRows = {
    "1799375856000000001|shop|warn|a|#job='\"j\"'|#level='WARN'|#service_name='shop'|trace_id='t'",
    "1799375856000000000|shop|warn|b�|#job='\"j\"'|#level='WARN'|#service_name='shop'",
    "1799375856000000000|web|error|c|#app='web'|level='error'"};

TEST(LokiDecoder, ReadsSnappyProtobuf) {
  const std::string seconds = encode_varint(1, 1799375856);
  const std::string first_stream = encode_bytes(1, R"({job="\"j\"", level="WARN",service_name = "shop"})") +
                                   encode_bytes(2, encode_bytes(1, seconds + encode_varint(2, 1)) +
                                                       encode_bytes(2, "a") + encode_pair(3, "trace_id", "t")) +
                                   encode_pair(2, seconds, "b\xff");
  const std::string second_stream =
      encode_bytes(2, encode_bytes(1, seconds) + encode_bytes(2, "c") + encode_pair(3, "level", "error")) +
      encode_bytes(1, R"({app="web"})");
  const std::string body = encode_bytes(1, first_stream) + encode_bytes(1, second_stream);
  EXPECT_EQ(decode_rows(compress_snappy(body), BodyFormat::kLokiProtobuf), kLokiRows);
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kLokiProtobuf, .body = body}).message, HasSubstr("snappy"));
}

TEST(LokiDecoder, ReadsJson) {
  const std::string body = R"({"streams":[{"stream":{"job":"\"j\"","level":"WARN","service_name":"shop"},
    "values":[["1799375856000000001","a",{"trace_id":"t"}],["1799375856000000000","b)"
                           "\xff"
                           R"("]]},
    {"values":[["1799375856000000000","c",{"level":"error"}]],"stream":{"app":"web"}}]})";
  EXPECT_EQ(decode_rows(body, BodyFormat::kLokiJson), kLokiRows);
}

std::string decode_loki_entry(std::string_view labels, std::string_view line, std::string_view metadata = "{}") {
  return decode_rows(fmt::format(R"({{"streams":[{{"stream":{},"values":[["0","{}",{}]]}}]}})", labels, line, metadata),
                     BodyFormat::kLokiJson)
      .at(0);
}

TEST(LokiDecoder, GivesEqualLabelSetsEqualFields) {
  EXPECT_EQ(decode_loki_entry(R"({"z":"old","e":"","n":null,"a":{"b":1},"z":"new"})", "x", R"({"z":NaN})"),
            "0|unknown_service||x|#a_b='1'|#z='new'|z='NaN'");
  EXPECT_EQ(decode_loki_entry("{}", ""), "0|unknown_service|||#service_name='unknown_service'");
}

TEST(LokiDecoder, TakesTheLevelFromLabelsThenMetadataThenTheLine) {
  EXPECT_THAT(decode_loki_entry(R"({"lvl":"DBG"})", "info", R"({"detected_level":"WRN"})"), HasSubstr("|warn|info|"));
  EXPECT_THAT(decode_loki_entry(R"({"lvl":"DBG"})", "info", R"({"level":"err"})"), HasSubstr("|debug|info|"));
  EXPECT_THAT(decode_loki_entry("{}", "info", R"({"lvl":"err","Severity":"notice"})"), HasSubstr("|notice|info|"));
  EXPECT_THAT(decode_loki_entry("{}", "CRITICAL"), HasSubstr("|critical|CRITICAL|"));
}

TEST(LokiDecoder, RefusesAMalformedLevel) {
  const std::string body = R"({"streams":[{"stream":{},"values":[["1","a",{"level":info}]]}]})";
  EXPECT_EQ(get_decode_error({.format = BodyFormat::kLokiJson, .body = body}).code, ErrorCode::kBadRequest);
}

TEST(LokiDecoder, KeepsUnreadableLabelsAndTimestamps) {
  const std::string stream = encode_bytes(1, "{a=b}") + encode_pair(2, encode_varint(1, 1'000'000'000'000), "x");
  EXPECT_THAT(decode_rows(compress_snappy(encode_bytes(1, stream)), BodyFormat::kLokiProtobuf),
              ElementsAre("arrival|unknown_service||x|#labels='{a=b}'|timestamp='1000000000000000000000'"));
}

TEST(BulkDecoder, ReadsActionsAndDocuments) {
  const DecodedBatch batch = decode_request({.format = BodyFormat::kElasticsearchBulk,
                                             .body = R"({"create":{"_index":"web","_type":"_doc","_id":"1"}}
{"@timestamp":"2027-01-08T02:37:36Z","message":"a"}
{"delete":{"_id":"1"}}
{"update":{"_id":"1"}}
{"doc":{}}
{"index":{}}
{"timereported":"2027-01-08T02:37:36Z","priority":"err","programname":"sshd","message":"b"}
{"index":{}}
not json
)",
                                             .parameters = {.default_index = "logs"}});
  EXPECT_THAT(format_rows(batch),
              ElementsAre("1799375856000000000|web||a|_index='web'|_id='1'",
                          "1799375856000000000|sshd|error|b|level_raw='err'|programname='sshd'|_index='logs'",
                          "arrival|logs||not json|_index='logs'"));
  EXPECT_THAT(batch.report.bulk_items, ElementsAre(BulkItem::kCreated, BulkItem::kDeleteRejected,
                                                   BulkItem::kUpdateRejected, BulkItem::kIndexed, BulkItem::kIndexed));
}

TEST(BulkDecoder, NamesTheLineOfABrokenAction) {
  for (const char* body : {"\n{\"message\":\"a\"}\n", "\n{\"index\":{}}\n"}) {
    EXPECT_THAT(get_decode_error({.format = BodyFormat::kElasticsearchBulk, .body = body}).message,
                HasSubstr("line 2"));
  }
}

TEST(LokiDecoder, ReadsTwoDigitsOfAHexadecimalEscape) {
  const std::string stream = encode_bytes(1, R"({a="\x41bc"})") + encode_bytes(2, encode_bytes(2, "x"));
  EXPECT_THAT(decode_rows(compress_snappy(encode_bytes(1, stream)), BodyFormat::kLokiProtobuf),
              ElementsAre("arrival|unknown_service||x|#a='Abc'"));
}

TEST(JsonEnvelopes, RefuseLinesUnderAnUnknownName) {
  const std::string legacy_loki = R"({"streams":[{"labels":"{a=\"b\"}","entries":[{"line":"x"}]}]})";
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kLokiJson, .body = legacy_loki}).message, HasSubstr("values"));
  const std::string snake_case = R"({"resourceLogs":[{"scopeLogs":[{"log_records":[{}]}]}]})";
  EXPECT_THAT(get_decode_error({.format = BodyFormat::kOtlpJson, .body = snake_case}).message, HasSubstr("logRecords"));
  const std::string extended = R"({"resourceLogs":[{"later":[1],"scopeLogs":[{"logRecords":[{}]},{"scope":{}}]}]})";
  EXPECT_EQ(decode_rows(extended, BodyFormat::kOtlpJson).size(), 1);
}

}  // namespace
}  // namespace wintrail
