#include "ingest/marker_writer.h"

#include <gtest/gtest.h>

#include "unit/ingest/decoding.h"

namespace wintrail {
namespace {

TEST(MarkerWriter, ReusedMarkerRestoresEachText) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  const int64_t midnight_ns = parse_rfc3339("2027-01-08").value_or(0);
  // Consecutive texts have the same digits in the same positions, but not always the same layout.
  const std::vector<std::pair<std::string, int64_t>> times = {
      {"2027-01-08T00:00:01.250Z", midnight_ns + 1'250'000'000},
      {"2027-01-07T23:59:60.250Z", midnight_ns + 250'000'000},
      {"2027-01-08 01:00:00 PM", midnight_ns + (kSecondNs * 13 * 3600)},
      {"2027-01-08 12:00:00 PM", midnight_ns + (kSecondNs * 12 * 3600)},
      {"2027-01-07T16:00:00-08:00", midnight_ns},
      {"2027-01-07T17:00:00-07:00", midnight_ns},
      {"1970-01-01T00:00:00Z", 0},
      {"1969-12-31T23:59:59Z", -kSecondNs},
      {"1799366400000", midnight_ns},
      {"0001799366400", midnight_ns},
      {"1799366400.00", midnight_ns},
      {"17", 17 * kSecondNs}};
  MarkerWriter writer;
  for (int round = 0; round < 2; ++round) {
    for (const auto& [text, timestamp_ns] : times) {
      const Field marker = writer.make_canonical_marker(text, timestamp_ns);
      EXPECT_EQ(EventMarker::decode_path(marker.path).restore_time_text(marker.value, timestamp_ns), text);
    }
  }
}

TEST(MarkerWriter, MarkersChangeNeitherTheKeyNorTheRoutingOfABody) {
  std::string body;
  for (int index = 0; index < 100; ++index)
    body += fmt::format("{{\"ts\":1799366400.{0},\"service\":\"s{0}\",\"level\":30,\"msg\":\"m\"}}\n", index);
  const DecodedBatch previous = decode_request({.body = body, .format_version = kEventMarkerFormatVersion - 1}, 8);
  const DecodedBatch current = decode_request({.body = body, .format_version = kEventMarkerFormatVersion}, 8);
  EXPECT_EQ(current.content_hash, previous.content_hash);
  EXPECT_EQ(current.identifies_retry, previous.identifies_retry);
  EXPECT_TRUE(std::ranges::equal(current.pieces, previous.pieces, {}, &DecodedPiece::group, &DecodedPiece::group));
  EXPECT_EQ(format_rows(current), format_rows(previous));
  EXPECT_EQ(format_rows(previous, /*shows_markers=*/true), format_rows(previous));
  EXPECT_NE(format_rows(current, /*shows_markers=*/true), format_rows(current));
}

}  // namespace
}  // namespace wintrail
