#include "query/shard/reply_cache.h"

#include <gtest/gtest.h>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

class ReplyCacheTest : public testing::Test {
 protected:
  void insert_results(const Snapshot& origin) { cache.insert_results(origin, key, {{SharedBytes(std::string("a"))}}); }

  ReplyCache cache{1000};
  Snapshot snapshot{.position = Position(5), .blocks = {BlockNumber(1), BlockNumber(4)}};
  ShardQueryRequest request{.log_scan = LogScan{.query = "{}", .limit = 1}};
  BatchKey key = cache.make_key(request).value();
};

TEST_F(ReplyCacheTest, ResultsServeOnlySnapshotsWithTheSameRows) {
  insert_results(snapshot);
  const auto is_found_after = [&](auto change) {
    Snapshot changed = snapshot;
    changed.position = changed.position + 1;
    change(changed);
    return cache.find_results(changed, key) != nullptr;
  };
  EXPECT_TRUE(is_found_after([](Snapshot&) {}));
  EXPECT_FALSE(is_found_after([](Snapshot& other) { other.blocks.last = BlockNumber(5); }));
  EXPECT_FALSE(is_found_after([](Snapshot& other) { other.blocks.last = BlockNumber(3); }));
  EXPECT_FALSE(is_found_after([](Snapshot& other) { other.blocks.first = BlockNumber(2); }));
  EXPECT_FALSE(is_found_after([](Snapshot& other) { ++other.history_id; }));
  EXPECT_FALSE(is_found_after([](Snapshot& other) { other.shard = ShardId(7); }));
  EXPECT_FALSE(is_found_after([](Snapshot& other) { other.mask_horizons = {{other.position, INT64_MIN}}; }));
}

TEST_F(ReplyCacheTest, KeysTellTenantsAndRulesApart) {
  ShardQueryRequest other = request;
  other.tenant = "other";
  EXPECT_NE(cache.make_key(other), key);
  other = request;
  other.label_rules = logql::LabelRules::kCurrent;
  EXPECT_NE(cache.make_key(other), key);
}

TEST_F(ReplyCacheTest, AnOlderSnapshotDisplacesNothingAndAnIdleShardIsDropped) {
  insert_results(snapshot);
  insert_results({.position = Position(4), .blocks = {BlockNumber(1), BlockNumber(3)}});
  cache.drop_idle_shards();
  EXPECT_NE(cache.find_results(snapshot, key), nullptr);
  cache.drop_idle_shards();
  cache.drop_idle_shards();
  EXPECT_EQ(cache.find_results(snapshot, key), nullptr);
}

TEST_F(ReplyCacheTest, ResultsBeyondTheCapacityAreNotKept) {
  cache.insert_results(snapshot, key, {{SharedBytes(std::string(1000, 'a'))}});
  EXPECT_EQ(cache.find_results(snapshot, key), nullptr);
}

TEST(RepeatedQueryTest, SeesEachInsertAndTheClock) {
  TestCluster cluster;
  const auto query_lines = [&](std::string query) {
    return cluster.run_query(cluster.get_gateway().query_logs({.query = std::move(query), .limit = 99}, {}))->lines;
  };
  for (size_t count = 1; count <= 8; ++count) {
    cluster.insert_rows({{0, "api", "info", "text"}});
    EXPECT_EQ(query_lines("{}").size(), count);
    EXPECT_EQ(query_lines("{}").size(), count);
  }
  const std::string query = "{} | line_format `{{ now | unixEpochNanos }}`";
  const std::string first_text(query_lines(query).at(0).text.get_view());
  EXPECT_NE(query_lines(query).at(0).text.get_view(), first_text);
}

}  // namespace
}  // namespace wintrail
