#include "shard_state/block_ages.h"

#include <gtest/gtest.h>

#include "shard_state/retention_policy.h"
#include "shard_state/shard_state.h"

namespace wintrail {
namespace {

// One part for each insert time, in seconds, with the blocks from 1 on.
std::vector<LoggedPart> make_parts(std::initializer_list<int64_t> insert_seconds) {
  std::vector<LoggedPart> parts;
  for (const int64_t seconds : insert_seconds) {
    const BlockNumber block(parts.size() + 1);
    parts.push_back({.blocks = {block, block}, .max_insert_time_ns = Duration(seconds * 1s).count()});
  }
  return parts;
}

uint64_t find_aged_block(const BlockAges& ages, Duration min_age, Duration now) {
  return ages.find_aged_sample(min_age, TimePoint(now)).last_block.value;
}

TEST(BlockAges, AgeIsALowerBoundWithinThePrecisionAndTakesFewSamples) {
  constexpr uint64_t kBlockCount = 30 * 86400;
  BlockAges ages;
  for (uint64_t block = 1; block <= kBlockCount; ++block)
    ages.record_progress(Position(block), BlockNumber(block), TimePoint(block * 1s));
  EXPECT_LT(ages.make_samples({}).size(), 2000);
  for (uint64_t seconds = 1; seconds < kBlockCount; seconds *= 3) {
    const uint64_t block = find_aged_block(ages, seconds * 1s, kBlockCount * 1s);
    EXPECT_LE(block, kBlockCount - seconds);
    EXPECT_GE(block, kBlockCount - seconds - (seconds / (kRetentionPrecision - 1)) - 1);
  }
}

TEST(BlockAges, MergeKeepsTheHigherAgeOfEachBlock) {
  BlockAges ages({{Position(1), BlockNumber(1), 100s}, {Position(3), BlockNumber(3), 10s}}, TimePoint(500s));
  ages.merge_samples({{Position(1), BlockNumber(1), 60s}, {Position(2), BlockNumber(2), 50s}}, TimePoint(500s));
  EXPECT_EQ(ages.make_samples(TimePoint(501s)), (AgeSamples{{Position(1), BlockNumber(1), 101s},
                                                            {Position(2), BlockNumber(2), 51s},
                                                            {Position(3), BlockNumber(3), 11s}}));
  EXPECT_EQ(find_aged_block(ages, 101s, 500s), 0);
}

TEST(BlockAges, EstimateIgnoresAFastClockAndWrongInsertTimes) {
  const ShardState state{.parts = make_parts({1000, 900'000, 1100, 5, 1200})};
  const BlockAges ages(estimate_block_ages(state, Duration(400h).count()), {});
  EXPECT_EQ(find_aged_block(ages, 201s, 0s), 0);
  EXPECT_EQ(find_aged_block(ages, 200s, 0s), 1);
  EXPECT_EQ(find_aged_block(ages, 100s, 0s), 4);
}

TEST(BlockAges, EstimateOfARestoredLogEndsAtTheRestore) {
  const ShardState state{.parts = make_parts({1000}), .epoch_starts = {{.unix_time_ms = 5'000'000}}};
  EXPECT_EQ(estimate_block_ages(state, Duration(400h).count()).at(0).age, 4000s);
}

TEST(BlockAges, PartExpiresOnlyByBothKindsOfClock) {
  const std::vector<LoggedPart> parts = make_parts({100, 200, 5000, 300});
  const auto count_parts = [&](Duration time, uint64_t last_measured_block) {
    return select_proven_parts(parts, 50s, {time.count(), time.count()}, BlockNumber(last_measured_block)).size();
  };
  EXPECT_EQ(count_parts(400h, 0), 0);
  EXPECT_EQ(count_parts(400h, 1), 1);
  EXPECT_EQ(count_parts(210s, 4), 1);
  // The third insert time is in the future.
  EXPECT_EQ(count_parts(310s, 2), 2);
  EXPECT_EQ(count_parts(310s, 4), 3);
}

}  // namespace
}  // namespace wintrail
