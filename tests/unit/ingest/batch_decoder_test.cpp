#include <libdeflate.h>
#include <zstd.h>

#include "decoding.h"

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
                         testing::Values(Compression::kGzip, Compression::kDeflate, Compression::kZstd));

TEST_P(CompressedBody, HasTheRowsAndTheKeyOfThePlainBody) {
  InsertRequest request = make_request(kStampedLine);
  request.body += request.body;
  const DecodedBatch plain = decode_request({.body = std::string(kStampedLine) + kStampedLine});
  const DecodedBatch batch = decode_request(request);
  EXPECT_EQ(format_rows(batch), format_rows(plain));
  EXPECT_EQ(batch.key.value(), plain.key.value());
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

bool has_key(std::initializer_list<const char*> timestamps) {
  std::string body;
  for (const char* timestamp : timestamps) body += fmt::format("{{\"timestamp\":\"{}\"}}\n", timestamp);
  return decode_request({.body = body}).key.has_value();
}

TEST(BatchKey, ComesFromTheBodyOnlyIfItsTimestampsShowARetry) {
  EXPECT_TRUE(has_key({"1799375856.000001"}));
  EXPECT_TRUE(has_key({"1799375856.001", "1799375856.002"}));
  EXPECT_TRUE(has_key({"1799375856.001", "1799375857", "none"}));
  EXPECT_FALSE(has_key({"none"}));
  EXPECT_FALSE(has_key({"1799375856", "1799375857.000000"}));
  EXPECT_FALSE(has_key({"1799375856.001", "1799375856.001"}));
  EXPECT_FALSE(has_key({"1799375856.000001", "none"}));
}

TEST(BatchKey, CoversTheHeaderTheParametersAndTheBody) {
  const std::vector<InsertRequest> requests = {
      {.body = "a", .idempotency_key = "1"},
      {.body = "b", .idempotency_key = "1"},
      {.body = "a", .idempotency_key = "2"},
      {.body = "a", .parameters = {.default_service = "s"}, .idempotency_key = "1"},
      {.body = "a", .parameters = {.message_field = "s"}, .idempotency_key = "1"},
      {.body = kStampedLine, .idempotency_key = "1"},
      {.body = kStampedLine}};
  std::set<BatchKey> keys;
  for (const InsertRequest& request : requests) {
    keys.insert(decode_request(request).key.value());
    EXPECT_TRUE(keys.contains(decode_request(request).key.value()));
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
    visit_batch_rows(piece.rows, [&](const Row& row) { EXPECT_EQ(router.select_group(row.service), piece.group); });
  }
  EXPECT_EQ(format_rows(batch).size(), 200U);
  EXPECT_EQ(batch.pieces[router.select_group("hot")].service_hash, compute_checksum("hot"));
}

TEST(BatchDecoder, RefusedRequestLeavesNoRowsForTheNext) {
  const InsertRequest request{.format = BodyFormat::kElasticsearchBulk, .body = "{\"index\":{}}\n{}\nbroken\n"};
  EXPECT_EQ(get_decode_error(request).code, ErrorCode::kBadRequest);
  EXPECT_THAT(decode_rows("a"), ElementsAre("arrival|unknown_service||a"));
}

}  // namespace
}  // namespace wintrail
