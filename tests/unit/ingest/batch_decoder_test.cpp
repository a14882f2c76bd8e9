#include <libdeflate.h>
#include <lz4frame.h>
#include <zstd.h>

#include "decoding.h"
#include "ingest/piece_splitter.h"
#include "part/service_alias.h"
#include "part/service_key.h"

namespace wintrail {
namespace {

using testing::ElementsAre;

constexpr const char* kStampedLine = "{\"timestamp\":\"2027-01-08T02:37:36.123456Z\",\"message\":\"a\"}\n";

std::string compress_body(std::string_view body, Compression compression) {
  std::string output(body.size() + 1024, '\0');
  if (compression == Compression::kZstd) {
    output.resize(ZSTD_compress(output.data(), output.size(), body.data(), body.size(), 1));
    return output;
  }
  if (compression == Compression::kLz4) {
    output.resize(LZ4F_compressFrame(output.data(), output.size(), body.data(), body.size(), nullptr));
    return output;
  }
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> compressor(
      libdeflate_alloc_compressor(1), libdeflate_free_compressor);
  const auto compress = compression == Compression::kGzip ? libdeflate_gzip_compress : libdeflate_zlib_compress;
  output.resize(compress(compressor.get(), body.data(), body.size(), output.data(), output.size()));
  return output;
}

class CompressedBody : public testing::TestWithParam<Compression> {
 protected:
  static InsertRequest make_request(std::string_view body) {
    return {.compression = GetParam(), .body = compress_body(body, GetParam())};
  }
};
INSTANTIATE_TEST_SUITE_P(All, CompressedBody,
                         testing::Values(Compression::kGzip, Compression::kDeflate, Compression::kZstd,
                                         Compression::kLz4));

TEST_P(CompressedBody, HasTheRowsAndTheKeyOfThePlainBody) {
  InsertRequest request = make_request(kStampedLine);
  request.body += request.body;
  const DecodedBatch plain = decode_request({.body = std::string(kStampedLine) + kStampedLine});
  const DecodedBatch batch = decode_request(request);
  EXPECT_EQ(format_rows(batch), format_rows(plain));
  EXPECT_EQ(batch.content_hash, plain.content_hash);
}

TEST_P(CompressedBody, IsLimitedAfterDecompression) {
  EXPECT_EQ(decode_request(make_request(std::string(kMaxTestBodyBytes, 'a'))).report.line_count, 1U);
  EXPECT_EQ(get_decode_error(make_request(std::string(kMaxTestBodyBytes + 1, 'a'))).code, ErrorCode::kTooLarge);
}

TEST_P(CompressedBody, IsRefusedWhenTruncated) {
  for (InsertRequest request = make_request(kStampedLine); request.body.size() > 1;) {
    request.body.pop_back();
    EXPECT_EQ(get_decode_error(request).code, ErrorCode::kBadRequest) << request.body.size();
  }
}

// 0xe3069283 is the published CRC-32C of "123456789", and e5 b0 8a c7 its masked form.
TEST(FramedSnappy, ReadsEachChunkTypeAndVerifiesChecksums) {
  using namespace std::string_literals;
  const std::string body = "\xff\x06\0\0sNaPpY"s + "\x01\x0d\0\0\xe5\xb0\x8a\xc7"s + "123456789" + "\xfe\x01\0\0\0"s +
                           "\0\x0f\0\0\xe5\xb0\x8a\xc7\x09\x20"s + "123456789";
  EXPECT_EQ(format_rows(decode_request({.compression = Compression::kSnappy, .body = body})),
            decode_rows("123456789123456789"));
  const std::string truncated = body.substr(0, body.size() - 1);
  for (const std::string& corrupt : {truncated, truncated + "0", body + "\x02\0\0\0"s, body + "\x01\0\0\0"s}) {
    EXPECT_EQ(get_decode_error({.compression = Compression::kSnappy, .body = corrupt}).code, ErrorCode::kBadRequest);
  }
}

// Formats `line_format` with each number from 10.
bool identifies_retry(std::string_view line_format, int line_count, BodyFormat format = BodyFormat::kLines) {
  std::string body;
  for (int index = 0; index < line_count; ++index) body += fmt::format(fmt::runtime(line_format), 10 + index) + '\n';
  return decode_request({.format = format, .body = body}).identifies_retry;
}

TEST(BatchKey, ComesFromTheBodyWithTenSubSecondTimesOrTraceIds) {
  for (const char* line_format :
       {R"({{"timestamp":1799375856.0{}}})", R"({{"time":"2027-01-08T02:37:{}.5Z"}})",
        "2027-01-08 02:37:36,0{} a\n2027/01/08 02:37:36 b", "[2027-01-08T02:37:{}.250+01:00] GET",
        R"({{"time":1799375856,"msg":"2027-01-08 02:37:36.0000{} a"}})",
        R"({{"ts":1799375856,"traceId":"00000000000000{}"}})",
        R"({{"msg":"2027-01-08 02:37:36 a","trace":{{"id":"00000000000000{}"}}}})"}) {
    EXPECT_TRUE(identifies_retry(line_format, 10)) << line_format;
    EXPECT_FALSE(identifies_retry(line_format, 9)) << line_format;
  }
  // Moves the only evidence across the windows of the vectorised search.
  for (size_t offset = 0; offset < 200; ++offset) {
    std::string body = "2027-01-08 02:37:36 " + std::string(offset, 'a');
    for (int index = 10; index < 20; ++index) body += fmt::format("\n2027-01-08 02:37:{}.1", index);
    EXPECT_TRUE(decode_request({.body = body}).identifies_retry) << offset;
    EXPECT_FALSE(identifies_retry(std::string(offset, 'a') + " 17993758{}.1", 10)) << offset;
  }
}

TEST(BatchKey, IsRandomUnlessEveryLineHasADateAndTime) {
  for (const char* line_format :
       {"budget 00:00:{}.5", "00:00:{}.5 subtitle", "17993758{}.250 GET", "expires 2027-01-08 02:37:{}.5",
        "2027-01-08 02:37:{}.5 a\nundated", "9999-99-99 02:37:{}.5", R"({{"trace_id":"00000000000000{}"}})",
        R"({{"timestamp":"2027-01-08","trace_id":"00000000000000{}"}})",
        R"({{"time":1799375856,"msg":"budget 00:00:{}.5"}})", "{{\"timestamp\":1799375856.0{}}}\n{{}}"}) {
    EXPECT_FALSE(identifies_retry(line_format, 40)) << line_format;
  }
}

TEST(BatchKey, IsRandomForIndexedDocumentsWithAnId) {
  EXPECT_FALSE(identifies_retry("{{\"index\":{{\"_id\":\"{}\"}}}}\n{{}}", 40, BodyFormat::kElasticsearchBulk));
  EXPECT_FALSE(
      decode_request({.format = BodyFormat::kElasticsearchBulk, .body = "{}", .document_id = "1"}).identifies_retry);
}

TEST(BatchKey, IsRandomForBodiesThatDistinctEventsCanRepeat) {
  for (const char* line_format :
       {"line {}", R"({{"timestamp":17993758{}}})", R"({{"timestamp":1799375856.000001,"n":{}}})", "02:37:{}.000 a",
        "02:37:36.123456 frame {}", "10.0.0.{} took 1.5", R"({{"trace_id":"{}"}})",
        R"({{"trace_id":"0000000000000001","n":{}}})"}) {
    EXPECT_FALSE(identifies_retry(line_format, 40)) << line_format;
  }
}

TEST(BatchKey, ComesFromTheBodyIfEveryDocumentHasAnId) {
  EXPECT_TRUE(identifies_retry("{{\"create\":{{\"_id\":\"{}\"}}}}\n{{}}", 1, BodyFormat::kElasticsearchBulk));
  EXPECT_FALSE(identifies_retry("{{\"create\":{{\"_id\":\"{}\"}}}}\n{{}}\n{{\"create\":{{}}}}\n{{}}", 1,
                                BodyFormat::kElasticsearchBulk));
}

// A second event can have exactly such a body, and would be lost if it were taken for a retry.
TEST(BatchKey, IsRandomIfTheTimesLackADateOrSomeLinesLackATime) {
  for (const char* line_format : {R"({{"timestamp":"1970-01-01T00:00:{}.5Z"}})", "I0108 02:37:{}.123 started",
                                  R"({{"trace_id":"00000000000000{}"}})", "{{\"timestamp\":1799375856.{}}}\nundated"}) {
    EXPECT_FALSE(identifies_retry(line_format, 20)) << line_format;
  }
}

TEST(BatchKey, DoesNotComeFromTimestampsThatAreDurations) {
  EXPECT_FALSE(identifies_retry(R"({{"timestamp":{}.5}})", 20));
  EXPECT_FALSE(identifies_retry("1970-01-01 00:00:01.{} booted", 20));
  EXPECT_FALSE(identifies_retry(R"({{"timestamp":1,"trace_id":"00000000000000{}"}})", 20));
}

TEST(BatchKey, DependsOnTheContentTypeOnlyIfTheRowsDo) {
  const auto has_one_key = [](const std::string& body) {
    return decode_request({.body = body}).content_hash ==
           decode_request({.format = BodyFormat::kText, .body = body}).content_hash;
  };
  EXPECT_FALSE(has_one_key(R"([{"service":"a"},{"service":"b"}])"));
  EXPECT_FALSE(has_one_key("text\n{\r\n \"service\":\"a\"\r\n}\r\n"));
  EXPECT_TRUE(has_one_key("text\n{\n  name: 1\n}\n"));
  EXPECT_TRUE(has_one_key("[main] text\n{\"service\":\"a\"}"));
}

TEST(BatchKey, CoversTheHeaderTheParametersAndTheBody) {
  const std::vector<InsertRequest> requests = {
      {.body = "a", .idempotency_key = "1"},
      {.body = "b", .idempotency_key = "1"},
      {.body = "a", .idempotency_key = "2"},
      {.body = "a", .parameters = {.default_service = "s"}, .idempotency_key = "1"},
      {.body = "a", .parameters = {.message_field = "s"}, .idempotency_key = "1"},
      {.body = "a", .idempotency_key = "1", .tenant = "s"},
      {.body = "a", .idempotency_key = "1", .tenant = "t"},
      {.body = kStampedLine, .idempotency_key = "1"},
      {.body = kStampedLine}};
  std::set<BatchKey> keys;
  for (const InsertRequest& request : requests) {
    keys.insert(decode_request(request).content_hash);
    EXPECT_TRUE(keys.contains(decode_request(request).content_hash));
  }
  EXPECT_EQ(keys.size(), requests.size());
}

TEST(Routing, PutsEachServiceInItsGroupAndChargesTheMajority) {
  constexpr size_t kShardCount = 8;
  std::string body;
  for (int index = 0; index < 100; ++index)
    body += fmt::format("{{\"service\":\"s{}\"}}\n{{\"service\":\"hot\"}}\n", index);
  const ShardRouter router = make_router(kShardCount);
  const DecodedBatch batch = decode_request({.body = body}, kShardCount);
  ASSERT_EQ(batch.pieces.size(), router.get_group_count());
  for (const DecodedPiece& piece : batch.pieces) {
    visit_batch_rows(piece.rows.encode_rows(),
                     [&](const Row& row) { EXPECT_EQ(router.select_group(row.service), piece.group); });
  }
  EXPECT_EQ(format_rows(batch).size(), 200U);
  EXPECT_EQ(batch.pieces[router.select_group("hot")].service_hash, compute_checksum("hot"));
}

TEST(Routing, UsesTheServiceKeyOfTheTenant) {
  const std::string body = R"({"timestamp":"2027-01-08T02:37:36Z","service":"a","level":"info","message":"canonical"}
{"service":"a"}
text)";
  const DecodedBatch batch = decode_request({.body = body, .parameters = {.default_service = "a"}, .tenant = "t"}, 64);
  ASSERT_EQ(batch.pieces.size(), 1U);
  EXPECT_EQ(batch.pieces[0].row_count, 3U);
  EXPECT_EQ(batch.pieces[0].group, make_router(64).select_group(make_service_key("t", "a")));
  visit_batch_rows(batch.pieces[0].rows.encode_rows(),
                   [](const Row& row) { EXPECT_EQ(row.service, make_service_key("t", "a")); });
}

TEST(Routing, NoInputYieldsTheKeyOfAnotherTenantOrAStreamLabel) {
  EXPECT_THAT(decode_rows("{\"service\":\"\xfft\xffs\",\"\xfe\xffk\":1,\"\\u00fe\\u00ff\":2}"),
              ElementsAre("arrival|�t�s|||��k=1|þÿ=2"));
  EXPECT_EQ(get_decode_error({.body = "a", .tenant = "t\xffs"}).code, ErrorCode::kBadRequest);
}

TEST(Routing, SplittingPiecesAgainEqualsDecodingForTheNewRouting) {
  std::string body;
  for (int index = 0; index < 200; ++index) {
    body += fmt::format(R"({{"service":"s{}","service_name":"alias{}","n":{},"o":{{"p":[1]}},"message":"m"}})"
                        "\n",
                        index % 30, index % 7, index);
  }
  const auto list_rows = [](const std::vector<DecodedPiece>& pieces) {
    std::multiset<std::string> rows;
    for (const DecodedPiece& piece : pieces) {
      visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
        rows.insert(fmt::format("{} {} {} {}", piece.group, piece.row_count, row.timestamp_ns, format_row(row)));
      });
    }
    return rows;
  };
  for (const std::string tenant : {"", "t"}) {
    const InsertRequest request{.body = body, .tenant = tenant};
    EXPECT_EQ(list_rows(split_pieces(decode_request(request, 6).pieces, make_router(50), {})),
              list_rows(decode_request(request, 50).pieces));
  }
}

TEST(Routing, SplittingKeepsOnlyThePiecesThatStayAloneInAGroup) {
  std::string body;
  for (int index = 0; index < 12; ++index) body += fmt::format(R"({{"service":"s{}","message":"m"}}{})", index, '\n');
  const InsertRequest request{.body = body};
  const std::vector<DecodedPiece> pieces = decode_request(request, 60).pieces;
  for (const size_t shard_count : {6, 30, 60, 120}) {
    const std::vector<DecodedPiece> expected = decode_request(request, shard_count).pieces;
    const std::vector<DecodedPiece> split = split_pieces(pieces, make_router(shard_count), {});
    ASSERT_EQ(split.size(), expected.size());
    for (size_t index = 0; index < split.size(); ++index) {
      EXPECT_EQ(std::pair(split[index].group, split[index].row_count),
                std::pair(expected[index].group, expected[index].row_count));
      if (shard_count == 60)
        EXPECT_EQ(split[index].rows.get_source_batch().data(), pieces[index].rows.get_source_batch().data());
    }
  }
}

TEST(Routing, AnAliasRowNeedsNoFormerGroupOfItsAlias) {
  const uint64_t alias_hash = compute_checksum("alias");
  const ShardRouter router(ClusterMap{
      .shards_per_group = 1,
      .shards = std::vector<ShardPlacement>(4),
      .routing_changes = {{.shard_count = 4, .shards_per_group = 1, .spreads = {{alias_hash, ShardId(0), 4}}}}});
  const auto former_groups = router.list_former_groups_of_service(alias_hash);
  ASSERT_EQ(former_groups.size(), 1);
  InsertRequest request{.body = R"({"service":"stored","service_name":"alias"})"};
  const DecodedBatch batch = decode_batch(request, router, kArrivalTimeNs, kMaxTestBodyBytes);
  EXPECT_TRUE(filter_former_groups(batch.pieces, router, former_groups).empty());
}

TEST(Routing, AliasRowStaysWithItsLines) {
  const ShardRouter router(ClusterMap{.shards_per_group = 2, .shards = std::vector<ShardPlacement>(4096)});
  InsertRequest request{.body = R"({"service":"a","service_name":"b"})"};
  const DecodedBatch batch = decode_batch(request, router, kArrivalTimeNs, kMaxTestBodyBytes);
  for (const std::vector<DecodedPiece>& pieces : {batch.pieces, split_pieces(batch.pieces, router, {})}) {
    ASSERT_EQ(pieces.size(), 1);
    std::vector<std::string> services;
    visit_batch_rows(pieces[0].rows.encode_rows(), [&](const Row& row) { services.emplace_back(row.service); });
    EXPECT_THAT(services, testing::UnorderedElementsAre("a", make_alias_key("", "b", "a")));
  }
}

TEST(Routing, AddsOneAliasRowToTheGroupOfTheService) {
  const ShardRouter router = make_router(4096);
  const std::string line =
      R"({"timestamp":"2027-01-08T02:37:36Z","service":"a","level":"info","message":"m","service_name":"b"})";
  const std::string push =
      R"({"streams":[{"stream":{"service":"b","service_name":"a"},"values":[["1","x"],["2","y"]]}]})";
  for (const InsertRequest& request : {InsertRequest{.body = fmt::format("{0}\n{0}", line), .tenant = "t"},
                                       InsertRequest{.format = BodyFormat::kLokiJson, .body = push, .tenant = "t"}}) {
    std::vector<uint32_t> alias_groups;
    uint64_t row_count = 0;
    for (const DecodedPiece& piece : decode_request(request, 4096).pieces) {
      row_count += piece.row_count;
      visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
        if (row.service == make_alias_key("t", "b", "a")) alias_groups.push_back(piece.group);
      });
    }
    EXPECT_EQ(row_count, 2U);
    EXPECT_THAT(alias_groups, ElementsAre(router.select_group(make_service_key("t", "a"))));
  }
}

TEST(BatchDecoder, GivesLinesWithoutATimestampIncreasingTimes) {
  std::vector<int64_t> offsets_ns;
  visit_batch_rows(decode_request({.body = "a\n{}\na"}).pieces.at(0).rows.encode_rows(),
                   [&](const Row& row) { offsets_ns.push_back(row.timestamp_ns - kArrivalTimeNs); });
  EXPECT_THAT(offsets_ns, ElementsAre(0, 1, 2));
}

TEST(BatchDecoder, RefusedRequestLeavesNoRowsForTheNext) {
  const InsertRequest request{.format = BodyFormat::kElasticsearchBulk, .body = "{\"index\":{}}\n{}\nbroken\n"};
  EXPECT_EQ(get_decode_error(request).code, ErrorCode::kBadRequest);
  EXPECT_THAT(decode_rows(R"({"msg":"a"})"), ElementsAre("arrival|unknown_service||a"));
}

}  // namespace
}  // namespace wintrail
