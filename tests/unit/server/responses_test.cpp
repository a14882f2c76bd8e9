#include "server/responses.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include "common/checksum.h"
#include "server/loki_query_endpoints.h"
#include "server/positions.h"

namespace wintrail {
namespace {

TEST(ResponsesTest, PositionsRoundTripInBothForms) {
  const Positions positions = {{ShardId(7), Position(1042)}, {ShardId(9), Position(UINT64_MAX)}};
  EXPECT_EQ(format_positions(positions), "7:1042,9:18446744073709551615");
  EXPECT_EQ(parse_positions(format_positions(positions)), positions);
  EXPECT_EQ(parse_positions(format_positions_json(positions)), positions);
}

Positions make_positions(uint32_t shard_count, uint64_t max_position) {
  Positions positions;
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    const uint64_t hash = compute_checksum(std::to_string(shard));
    positions[ShardId(shard)] = Position((hash % max_position) + (hash >> 63) * 1'000'000'000'000);
  }
  return positions;
}

TEST(ResponsesTest, PositionsHeaderOf600ShardsFitsAProxyBufferAfterTenYears) {
  const Positions positions = make_positions(600, 400'000'000);
  HttpResponse response;
  add_positions_header(response, positions);
  const std::string header(response.find_header("Wintrail-Positions").value_or(""));
  EXPECT_LE(header.size(), kMaxPositionsHeaderBytes);
  EXPECT_EQ(parse_positions(header), positions);
  EXPECT_EQ(parse_positions("700:1," + header).size(), 601);
  EXPECT_THROW(parse_positions(header.substr(0, 100)), Failure);
}

TEST(ResponsesTest, PositionsThatFitNoHeaderAreCountedInstead) {
  HttpResponse response;
  add_positions_header(response, make_positions(5000, 400'000'000));
  EXPECT_EQ(response.headers, (NameValuePairs{{"Wintrail-Positions-Omitted", "5000"}}));
}

TEST(ResponsesTest, LokiBodyHasThePositionsThatFitNoHeader) {
  const Positions positions = make_positions(5000, 400'000'000);
  const HttpResponse response = make_loki_response(R"({"status":"success"})", {positions});
  EXPECT_EQ(convert_json_to_positions(boost::json::parse(response.body).at("positions")), positions);
  EXPECT_EQ(make_loki_response(R"({"a":1})", {make_positions(5, 100)}).body, "{\"a\":1}\n");
}

TEST(ResponsesTest, RepeatedShardKeepsHighestPosition) {
  EXPECT_EQ(parse_positions("7:9, 7:3,"), (Positions{{ShardId(7), Position(9)}}));
}

TEST(ResponsesTest, RejectsMalformedPositions) {
  for (const char* text : {"7", "7:", "a:1", "7:-1", "4294967296:1", "{", R"({"7": "1"})", R"({"7": 1.5})"}) {
    EXPECT_THROW(parse_positions(text), Failure) << text;
  }
}

TEST(ResponsesTest, TransientInsertErrorCarriesOutcomeAndRetryAfter) {
  for (const ErrorCode code : {ErrorCode::kNoQuorum, ErrorCode::kNotReplica, ErrorCode::kInternal}) {
    const HttpResponse response = make_insert_error_response({code, "text", true});
    EXPECT_EQ(response.status, 503);
    EXPECT_EQ(response.find_header("Retry-After"), "1");
    const Error error = parse_error_response(response);
    EXPECT_EQ(error.code, code);
    EXPECT_EQ(error.message, "text");
    EXPECT_TRUE(error.is_outcome_unknown);
  }
}

TEST(ResponsesTest, ErrorThatQuotesInvalidUtf8IsValidJson) {
  const HttpResponse response = make_error_response({ErrorCode::kBadRequest, "bad \xff\"\n"});
  EXPECT_EQ(boost::json::parse(response.body).at("error").at("message"), "bad \ufffd\"\n");
}

TEST(ResponsesTest, ProxyErrorIsTransientWithUnknownOutcome) {
  const Error error = parse_error_response(make_response("<html>", "text/html", 502));
  EXPECT_EQ(get_http_status(error.code), 503);
  EXPECT_TRUE(error.is_outcome_unknown);
}

}  // namespace
}  // namespace wintrail
