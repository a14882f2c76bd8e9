// A retry may reach a node of another release. It is stored once only if both releases give the body the same key, and
// route each of its lines to the same group. Release 0.3.0 has produced the expected values: never regenerate them.
#include "decoding.h"
#include "part/service_alias.h"

namespace wintrail {
namespace {

// The key, a star if it identifies a retry, and each line after its group.
std::string describe_request(const InsertRequest& request) {
  const DecodedBatch batch = decode_request(request, /*shard_count=*/16);
  const auto [first, second, third] = batch.content_hash;
  std::string text = fmt::format("{:08x}{:08x}{:08x}{}", first, second, third, batch.identifies_retry ? "*" : "");
  for (const DecodedPiece& piece : batch.pieces) {
    visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
      if (row.timestamp_ns != kAliasTimestampNs) text += fmt::format(" <{}>{}", piece.group, format_row(row));
    });
  }
  return text;
}

struct ReleasedBatch {
  InsertRequest request;
  std::string description;
};

void expect_descriptions(const std::vector<ReleasedBatch>& batches) {
  for (const auto& [request, description] : batches) EXPECT_EQ(describe_request(request), description) << request.body;
}

TEST(ReleasedKeys, CoverTheHeaderTheTenantAndTheParameters) {
  expect_descriptions({
      {{.body = "a", .idempotency_key = "1"},
       "847e2422b10d8456da5763bb* <7>arrival|unknown_service||a|#service_name='unknown_service'"},
      {{.format = BodyFormat::kText, .body = "a", .idempotency_key = "1"},
       "847e2422b10d8456da5763bb* <7>arrival|unknown_service||a|#service_name='unknown_service'"},
      {{.body = "a", .parameters = {.default_service = "s"}}, "3c410f6fc52334f8c1a1d2af <6>arrival|s||a|#service='s'"},
      {{.body = "a", .tenant = "t"},
       "db40d47417914054927073f6 <4>arrival|\377t\377unknown_service||a|#service_name='unknown_service'"},
      {{.body = R"({"a":"s","b":"WARN","c":"m","d":1799375856})", .parameters = {"", "d", "a", "b", "c"}},
       "ca631deb0b3a4436b689f77a <6>1799375856000000000|s|warn|m|level_raw='WARN'"},
      {{.body = R"({"timestamp":"2027-01-08T02:37:36Z","service":"a","level":"info","message":"m","n":1})"},
       "812082f9cba5a95369c65b9d <7>1799375856000000000|a|info|m|n=1"},
      {{.body = R"({"log":"m\n","kubernetes":{"container_name":"app","labels":{"app":"loan"}}})"},
       "f409e6af971002dbf68eda1e <2>arrival|app||m|kubernetes/container_name='app'|kubernetes/labels/app='loan'"},
      {{.body = R"({"service":"a","loss":NaN})"}, "35c2d8acce98e6fbee227f43 <7>arrival|a|||loss='NaN'"},
      {{.body = "\xef\xbb\xbf{\"service\":\"a\"}\r\n\r\ncaf\xe9\r\n"},
       "8a6ac93d03db3c585a8b497b <7>arrival|a|| <7>arrival|unknown_service||caf�|#service_name='unknown_service'"},
      {{.body = "a\rb\r"},
       "6ce7340b4e29d27f700603b4 <7>arrival|unknown_service||a|#service_name='unknown_service' "
       "<7>arrival|unknown_service||b|#service_name='unknown_service'"},
  });
}

TEST(ReleasedKeys, CoverArrays) {
  expect_descriptions({
      {{.body = R"([{"service":"a"},{"service":"b"}])"}, "9554bf82754cdbcdf18d22a7 <2>arrival|b|| <7>arrival|a||"},
      {{.body = R"([{"service":"a"},{"service":"b"}])", .may_be_array = false},
       "9554bf82754cdbcdf18d22a7 <2>arrival|b|| <7>arrival|a||"},
      {{.format = BodyFormat::kText, .body = R"([{"service":"a"},{"service":"b","n":NaN}])"},
       "b7e0a3aa11e7734b7f0549ed "
       "<7>arrival|unknown_service||[{\"service\":\"a\"},{\"service\":\"b\",\"n\":NaN}]|#service_name='unknown_"
       "service'"},
      {{.body = "[\n {\n  \"service\": \"a\"\n },\n {\"service\":\"b\",\"n\":NaN}\n]\n"},
       "78fdd781f33bcfb64c38204c <2>arrival|b|||n='NaN' <7>arrival|a||"},
      {{.body = "[{\"service\":\"a\"},{\"service\":\"b\",\"msg\":\"\xe9\"}]"},
       "d0e36fb4995bbe29ab7c9903 <2>arrival|b||� <7>arrival|a||"},
      {{.body = R"([{"service":"a"},null,{"service":"b","msg":"x"y"}])"},
       "bd2f8b1a82fdf1b8999e41d1 <7>arrival|a|| <7>arrival|unknown_service||null|#service_name='unknown_service' "
       "<7>arrival|unknown_service||{\"service\":\"b\",\"msg\":\"x\"y\"}|#service_name='unknown_service'"},
      {{.body = "[{\"service\":\"a\"}]\nnull\n[]\n[{\"service\":\"b\"}]\n{\"service\":\"c\"}\ntext\n"},
       "211b94a1eaf0b95a37e0498b <2>arrival|b|| <4>arrival|c|| <7>arrival|a|| "
       "<7>arrival|unknown_service||null|#service_name='unknown_service' "
       "<7>arrival|unknown_service||text|#service_name='unknown_service'"},
      {{.body = "[{\"service\":\"a\"}]\ntext\n"},
       "a222fd29da942d21ea49032c <7>arrival|unknown_service||[{\"service\":\"a\"}]|#service_name='unknown_service' "
       "<7>arrival|unknown_service||text|#service_name='unknown_service'"},
      {{.body = "[]"}, "91f5841e0965318d5e8e5747*"},
      {{.body = "[main] started\n"},
       "2f745915e30e4635b54f41cf <7>arrival|unknown_service||[main] started|#service_name='unknown_service'"},
  });
}

TEST(ReleasedKeys, CoverObjectsThatSpanLines) {
  expect_descriptions({
      {{.body = "{\n \"service\":\"a\"\n}\n"}, "2380f2593dca8ef4ebabdd84 <7>arrival|a||"},
      {{.format = BodyFormat::kText, .body = "{\n \"service\":\"a\"\n}\n"},
       "197059bde8b817af00069610 <7>arrival|unknown_service||{|#service_name='unknown_service' "
       "<7>arrival|unknown_service|| \"service\":\"a\"|#service_name='unknown_service' "
       "<7>arrival|unknown_service||}|#service_name='unknown_service'"},
      {{.body = "{\n \"service\":\"a\",\"msg\":\"\xe9\"\n}\n"}, "332a6b915be44a3a29567bbe <7>arrival|a||�"},
      {{.body = "{\n \"cut\":\n{\n \"service\":\"a\"\n}\n"},
       "3c8d55e81ac74800376154ec <7>arrival|unknown_service||{|#service_name='unknown_service' "
       "<7>arrival|unknown_service|| \"cut\":|#service_name='unknown_service' <7>arrival|a||"},
      {{.body = "{\n \"service\":\"a\"\n}{\n \"service\":\"b\"\n},\n"},
       "3ad96c891526ec11e3c86606 <2>arrival|b|| <7>arrival|a||"},
      {{.body = " {\"service\":\n\"a\"}\n"}, "44abde104d6391312d4dbe34 <7>arrival|a||"},
      {{.body = "{\n  name: 'caf\xe9'\n}\n"},
       "32a78543803d308ad97f3d29 <7>arrival|unknown_service||{|#service_name='unknown_service' "
       "<7>arrival|unknown_service||  name: 'caf�'|#service_name='unknown_service' "
       "<7>arrival|unknown_service||}|#service_name='unknown_service'"},
      {{.body = R"({"service":"a"}{"service":"b"})"},
       "b5f947dfaaa1a33ee2cf51e5 "
       "<7>arrival|unknown_service||{\"service\":\"a\"}{\"service\":\"b\"}|#service_name='unknown_service'"},
  });
}

TEST(ReleasedKeys, CoverTheOtherProtocols) {
  const auto make_push = [](std::string_view labels) -> InsertRequest {
    return {.format = BodyFormat::kLokiJson,
            .body = fmt::format(R"({{"streams":[{{"stream":{},"values":[["1","a"]]}}]}})", labels)};
  };
  const std::string bulk = "{\"create\":{\"_id\":\"1\"}}\n{\"msg\":\"m\"}\n";
  const std::string otlp = R"({"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":)"
                           R"({"stringValue":"a"}}]},"scopeLogs":[{"logRecords":[{"body":{"stringValue":"m"}}]}]}]})";
  expect_descriptions({
      {make_push(R"({"app":"a"})"), "4a02de05ab46801f487d57b3 <7>1000000000|a||a|#app='a'"},
      {make_push(R"({"app":{"name":"a"}})"), "4f6f5bab8cdbd06a4c4c3f8e <7>1000000000|a||a|#app_name='a'"},
      {make_push(R"({"app":{"version":"1"}})"),
       "25d8ee34376d5844c93a6a28 <7>1000000000|unknown_service||a|#app_version='1'"},
      {make_push(R"({"service_name":"a","service":"b"})"),
       "4e9f01d9486de12bd103680d <7>1000000000|a||a|#service='b'|#service_name='a'"},
      {{.format = BodyFormat::kElasticsearchBulk, .body = bulk, .parameters = {.default_index = "a/b"}},
       "5348fd4f2427471510eb9ee9* <2>arrival|a/b||m|_index='a/b'|_id='1'"},
      {{.format = BodyFormat::kElasticsearchBulk, .body = "{\n\"msg\":\"m\"}", .document_id = "1"},
       "721d16388e6e512e326ceaa4 <7>arrival|unknown_service||m|_id='1'"},
      {{.format = BodyFormat::kOtlpJson, .body = otlp}, "553f61b2cb7815b41357a3de <7>arrival|a||m|#service_name='a'"},
  });
}

}  // namespace
}  // namespace wintrail
