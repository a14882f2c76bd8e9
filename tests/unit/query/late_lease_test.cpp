// A log query leases its snapshots only for a second page or a restart.

#include <gtest/gtest.h>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

const ShardId kShard(0);

class LateLeaseTest : public testing::Test {
 protected:
  static constexpr int64_t kLinesPerBlock = 50;

  LateLeaseTest() { cluster.change_routing({.spreads = {{compute_checksum("api"), kShard, 1}}}); }

  void change_snapshots(const std::function<void(Snapshot&)>& change_snapshot) {
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index)
      change_snapshot(cluster.get_node(index).snapshots[kShard.value]);
  }

  // A block takes several pages.
  void insert_block() {
    std::vector<TestRow> rows;
    rows.reserve(kLinesPerBlock);
    for (int index = 0; index < kLinesPerBlock; ++index) rows.push_back({end_ns++, "api", "", std::string(500, 'x')});
    cluster.insert_rows(std::move(rows));
    change_snapshots([&](Snapshot& snapshot) { snapshot.parts.back().running_max_timestamp_ns = end_ns - 1; });
  }

  void expire_first_part() {
    change_snapshots([](Snapshot& snapshot) {
      snapshot.blocks.first = snapshot.parts.front().part.blocks.last + 1;
      snapshot.parts.erase(snapshot.parts.begin());
      snapshot.position = snapshot.position + 1;
    });
  }

  void record_deletion() {
    change_snapshots([](Snapshot& snapshot) {
      snapshot.tenant_mask_positions[get_tenant_slot("")] = snapshot.position = snapshot.position + 1;
      snapshot.mask_horizons.push_back({snapshot.position, INT64_MAX});
    });
  }

  // Calls `change_shard` when the query sends its message `message_index`. Returns false if it has fewer. The answer
  // must have exactly the lines of the position that it reports.
  bool check_answer(size_t message_index, const std::function<void()>& change_shard) {
    std::map<Position, int64_t> first_timestamps;
    const auto record_position = [&] {
      const Snapshot& snapshot = cluster.get_node(0).snapshots[kShard.value];
      first_timestamps[snapshot.position] = snapshot.parts.front().part.summary.min_timestamp_ns;
    };
    record_position();
    size_t message_count = 0;
    cluster.get_network().set_interceptor([&](const NetworkMessage&) {
      if (message_count++ == message_index) change_shard();
      record_position();
      return Duration();
    });
    const Result<LogResult> result = cluster.run_query(cluster.get_gateway().query_logs(scan, {}));
    cluster.get_network().set_interceptor(nullptr);
    EXPECT_TRUE(result) << message_index << ": " << result.get_error().message;
    if (!result) return false;
    int64_t expected_ns = first_timestamps.at(result->coverage.positions.at(kShard));
    for (const ResultLine& line : result->lines) EXPECT_EQ(line.key.timestamp_ns, expected_ns++) << message_index;
    EXPECT_EQ(expected_ns, end_ns) << message_index;
    return message_count > message_index;
  }

  TestCluster cluster{1, {.timeout = 2s, .page_bytes = 8192}};
  LogScan scan{.query = R"({service="api"})", .is_forward = true, .limit = 5000};
  int64_t end_ns = 1000;
};

TEST_F(LateLeaseTest, AnswerOfOnePageSendsNoLeaseMessage) {
  cluster.insert_rows({{1000, "api", "", "order 9e164277981d6f53"}});
  size_t lease_message_count = 0;
  cluster.get_network().set_interceptor([&](const NetworkMessage& message) {
    lease_message_count += message.type == MessageType::kSnapshotLease ? 1 : 0;
    return Duration();
  });
  scan.query = R"({} |= "9e164277981d6f53")";
  EXPECT_EQ(cluster.run_query(cluster.get_gateway().query_logs(scan, {}))->lines.size(), 1);
  cluster.clock.run_for(1s);
  cluster.get_network().set_interceptor(nullptr);
  EXPECT_EQ(lease_message_count, 0);
}

TEST_F(LateLeaseTest, PagedAnswerReflectsItsPositionBesideExpiry) {
  insert_block();
  size_t message_index = 0;
  do insert_block();
  while (check_answer(message_index++, [this] { expire_first_part(); }));
  EXPECT_GT(message_index, 8);
}

TEST_F(LateLeaseTest, PagedAnswerReflectsItsPositionBesideADeletion) {
  insert_block();
  size_t message_index = 0;
  while (check_answer(message_index, [this] { record_deletion(); })) ++message_index;
  EXPECT_GT(message_index, 8);
}

TEST_F(LateLeaseTest, PagedAnswerReflectsItsPositionBesideAMerge) {
  const auto merge_parts = [this] {
    cluster.merge_all_parts();
    change_snapshots([](Snapshot& snapshot) { snapshot.position = snapshot.position + 1; });
  };
  insert_block();
  for (size_t message_index = 0; message_index < 12; ++message_index) {
    insert_block();
    EXPECT_TRUE(check_answer(message_index, merge_parts));
  }
}

TEST_F(LateLeaseTest, SlowFirstPageRestartsAfterExpiry) {
  insert_block();
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) cluster.get_node(index).probe_delay = 1200ms;
  size_t message_index = 0;
  do insert_block();
  while (check_answer(message_index++, [this] { expire_first_part(); }));
  EXPECT_GT(message_index, 8);
}

}  // namespace
}  // namespace wintrail
