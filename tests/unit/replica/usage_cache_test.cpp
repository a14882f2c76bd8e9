#include "replica/usage/usage_cache.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

class UsageCacheTest : public testing::Test {
 protected:
  // The part with id N has N lines of one tenant. Returns how many of the parts had to be measured.
  size_t measure_parts(uint64_t first_id, uint64_t end_id, std::set<size_t> split_indexes = {}) {
    std::vector<UsageCache::PartKey> keys;
    for (uint64_t id = first_id; id < end_id; ++id) keys.emplace_back(PartId(id), id == masked_id ? 1 : 0);
    cache.set_parts(keys, std::move(split_indexes));
    size_t measured_count = 0;
    for (size_t index = 0; (index = cache.find_unmeasured_part()) < keys.size(); ++measured_count) {
      const UsageByTenant usage{{"red", {.stored = {keys[index].first.value - keys[index].second}}}};
      cache.add_run({index, index + 1, SharedBytes(encode_value(usage))});
      for (auto runs = cache.select_joined_runs(); !runs.empty(); runs = cache.select_joined_runs())
        cache.add_run(UsageCache::join_runs(runs));
    }
    return measured_count;
  }

  uint64_t count_lines() const {
    return decode_value<UsageByTenant>(UsageCache::join_runs(cache.get_runs()).usage).at("red").stored.line_count;
  }

  UsageCache cache;
  uint64_t masked_id = UINT64_MAX;
};

TEST_F(UsageCacheTest, HoldsFewSumsOfManyParts) {
  EXPECT_EQ(measure_parts(0, 2000), 2000);
  EXPECT_EQ(cache.get_runs().size(), UsageCache::kMaxRunCount);
  EXPECT_EQ(count_lines(), 1999 * 2000 / 2);
  EXPECT_EQ(measure_parts(0, 2000), 0);
}

TEST_F(UsageCacheTest, MeasuresFewPartsAgainWhileOldOnesExpire) {
  measure_parts(0, 2000);
  size_t measured_count = 0;
  for (uint64_t step = 1; step <= 2000; ++step) {
    measured_count += measure_parts(step, 2000 + step);
    ASSERT_EQ(count_lines(), (1999 * 2000 / 2) + (2000 * step));
  }
  EXPECT_LT(measured_count, 20 * 2000);
}

TEST_F(UsageCacheTest, FollowsADeletion) {
  measure_parts(0, 100);
  masked_id = 50;
  EXPECT_GT(measure_parts(0, 100), 0);
  EXPECT_EQ(count_lines(), (99 * 100 / 2) - 1);
}

TEST_F(UsageCacheTest, StartsARunAtEachSplitIndex) {
  measure_parts(0, 100);
  measure_parts(0, 100, {40, 41, 60});
  for (const size_t index : {40, 41, 60})
    EXPECT_EQ(std::ranges::count(cache.get_runs(), index, &UsageCache::Run::first_index), 1) << index;
  EXPECT_EQ(count_lines(), 99 * 100 / 2);
}

TEST(UsageCache, CountsAServiceThatIsSmallInEachPart) {
  std::vector<UsageCache::Run> runs;
  for (size_t index = 0; index < 3; ++index) {
    UsageByTenant usage;
    usage["red"].services["steady"] = {1, 2};
    for (int service = 0; service < 200; ++service)
      usage["red"].services[fmt::format("{}-{}", index, service)] = {1, 3};
    keep_largest_services(usage);
    runs.push_back({index, index + 1, SharedBytes(encode_value(usage))});
  }
  const auto largest =
      decode_value<UsageByTenant>(UsageCache::join_runs(runs).usage).at("red").list_largest_services(1);
  EXPECT_EQ(largest.at(0), std::pair(std::string("steady"), StoredTotals{3, 6}));
}

}  // namespace
}  // namespace wintrail
