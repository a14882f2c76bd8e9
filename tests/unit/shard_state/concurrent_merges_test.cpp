#include <gmock/gmock.h>

#include "shard_state/merge_policy.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Each part has one block, from block 1 on, and the insert time 0. Returns the first and last block of each run.
std::vector<std::pair<uint64_t, uint64_t>> select_runs(const std::vector<uint32_t>& levels, BlockRange busy_range,
                                                       Duration age = 0s) {
  std::vector<LoggedPart> parts;
  for (const uint32_t level : levels) {
    const BlockNumber block(parts.size() + 1);
    parts.push_back({{}, {.byte_count = 1000}, {block, block}, level});
  }
  const MergeLimits limits{.max_insert_time_span = 1h, .now_ns = age.count(), .busy_ranges = {busy_range}};
  std::vector<std::pair<uint64_t, uint64_t>> runs;
  for (const auto run : select_merges(parts, {.fan_in = 6}, limits))
    runs.emplace_back(run.front().blocks.first.value, run.back().blocks.last.value);
  return runs;
}

TEST(ConcurrentMerges, NextRunStartsAfterTheBusyParts) {
  const BlockRange busy_range{BlockNumber(1), BlockNumber(6)};
  EXPECT_THAT(select_runs(std::vector<uint32_t>(11), busy_range), IsEmpty());
  EXPECT_THAT(select_runs(std::vector<uint32_t>(12), busy_range), ElementsAre(Pair(7, 12)));
}

TEST(ConcurrentMerges, RunWaitsForAResultOfItsLevel) {
  const BlockRange busy_range{BlockNumber(6), BlockNumber(7)};
  EXPECT_THAT(select_runs({1, 1, 1, 1, 1, 0, 0}, busy_range), IsEmpty());
  EXPECT_THAT(select_runs({0, 0, 0, 0, 0, 0, 0}, busy_range), ElementsAre(Pair(1, 5)));
}

TEST(ConcurrentMerges, IdleShardWaitsForItsRunningMerges) {
  EXPECT_THAT(select_runs({0, 0, 0, 0, 0}, {BlockNumber(1), BlockNumber(2)}, 1min), IsEmpty());
  EXPECT_THAT(select_runs({0, 0, 0, 0, 0}, {}, 1min), ElementsAre(Pair(1, 5)));
}

}  // namespace
}  // namespace wintrail
