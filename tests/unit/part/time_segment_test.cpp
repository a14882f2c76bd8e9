#include <gtest/gtest.h>

#include "support/part_model.h"

namespace wintrail::part_model {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kHourNs = 3600 * kSecondNs;
constexpr int64_t kYearNs = kHourNs * 24 * 365;
constexpr int64_t kLastRowNs = 990'000'000;

// Appends up to 100 rows, 10 ms apart.
void add_rows(Rows& rows, int64_t start_ns, int64_t count) {
  for (int64_t index = 0; index < count; ++index)
    rows.push_back({start_ns + (index * kSecondNs / 100), index % 2 == 0 ? "api" : "db"});
}

TEST(TimeSegments, KeepWrongClocksAndLateBatchesApart) {
  std::vector<BuiltPart> parts;
  for (int64_t second = 0; second < 20; ++second) {
    Rows rows;
    add_rows(rows, second * kSecondNs, 100);
    add_rows(rows, (second * kSecondNs) - kHourNs, 70);
    add_rows(rows, (second * kSecondNs) + kYearNs, 1);
    parts.push_back(build_block(rows));
  }
  EXPECT_EQ(
      parts[0].summary.segments,
      (std::vector<TimeSegment>{{0, kLastRowNs, 100}, {-kHourNs, 690'000'000 - kHourNs, 70}, {kYearNs, kYearNs, 1}}));
  const BuiltPart merged = merge_in_memory(
      std::vector{merge_in_memory(std::span(parts).first(12)), merge_in_memory(std::span(parts).subspan(12))});
  constexpr int64_t kEndNs = 19 * kSecondNs;
  EXPECT_EQ(merged.summary.segments, (std::vector<TimeSegment>{{0, kEndNs + kLastRowNs, 2000},
                                                               {-kHourNs, kEndNs + 690'000'000 - kHourNs, 1400},
                                                               {kYearNs, kEndNs + kYearNs, 20}}));
  const OpenPart part(merged.bytes);
  EXPECT_TRUE(part.reader.find_granules({.min_timestamp_ns = 30 * kSecondNs, .max_timestamp_ns = kHourNs}).empty());
  EXPECT_EQ(part.reader.find_granules({.service = "api"}).size(), 3);
  EXPECT_EQ(part.reader.find_granules({.segment_index = 2}).at(0).granule->row_count, 20);
}

TEST(TimeSegments, KeepAWholeLateBlockApart) {
  std::vector<BuiltPart> parts;
  for (int64_t second = 0; second < 6; ++second) {
    Rows rows;
    add_rows(rows, second * kSecondNs, second == 3 ? 10 : 100);
    if (second == 3) add_rows(rows, -kHourNs, 100);
    parts.push_back(build_block(rows));
  }
  EXPECT_EQ(merge_in_memory(parts).summary.segments,
            (std::vector<TimeSegment>{{0, (5 * kSecondNs) + kLastRowNs, 510}, {-kHourNs, kLastRowNs - kHourNs, 100}}));
}

TEST(TimeSegments, AreNotMadeForBackfillsSparseTrafficOrBufferedLines) {
  Rows backfill;
  std::vector<BuiltPart> sparse_parts;
  std::vector<BuiltPart> buffered_parts;
  for (int64_t index = 0; index < 48; ++index) {
    add_rows(backfill, index * kHourNs, 3);
    sparse_parts.push_back(build_block({backfill.back()}));
    Rows rows;
    add_rows(rows, index * kSecondNs, 100);
    add_rows(rows, (index - 30) * kSecondNs, 10);
    buffered_parts.push_back(build_block(rows));
  }
  EXPECT_TRUE(build_block(backfill).summary.segments.empty());
  EXPECT_TRUE(merge_in_memory(sparse_parts).summary.segments.empty());
  EXPECT_EQ(buffered_parts[0].summary.segments.size(), 2);
  EXPECT_TRUE(merge_in_memory(buffered_parts).summary.segments.empty());
}

}  // namespace
}  // namespace wintrail::part_model
