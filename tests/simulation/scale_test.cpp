// The three failures that show only at scale, with their real part counts and durations, on virtual time.
#include <numeric>

#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr size_t kClone = static_cast<size_t>(TransferPurpose::kClone);

class Scale : public Scenario {
 protected:
  uint64_t count_parts(NodeId node) const {
    uint64_t count = 0;
    for (ShardId shard; shard.value < options.shard_count; shard = shard + 1)
      count += get_status(node, shard).target_part_count;
    return count;
  }

  // C is away for 20 minutes, in which the shard makes 5,000 parts. The budget is scaled to these small parts.
  void build_clone_backlog() {
    options.replica.part_interval = 200ms;
    options.replica.send_bytes_per_second = kSendBytesPerSecond;
    start_cluster();
    cluster->disable_checks();
    set_merges_paused(true);
    insert_pieces(kNodeA, 10);
    cluster->kill_node(kNodeC);
    start_load(kNodeA, {}, 240ms);
    cluster->run_for(20min);
    ASSERT_GE(count_parts(kNodeA), 5000);
  }

  // Returns after at most `timeout`. Expects A to keep to its budget in every second.
  void wait_for_clone(Duration timeout) {
    const auto count_sent_bytes = [&] {
      const auto& byte_counts = get_statistics(kNodeA).sent_bytes;
      return std::accumulate(std::begin(byte_counts), std::end(byte_counts), uint64_t{0});
    };
    for (Duration elapsed = 0s; elapsed < timeout && get_status(kNodeC).state != ReplicaState::kActive; elapsed += 1s) {
      const uint64_t earlier_bytes = count_sent_bytes();
      cluster->run_for(1s);
      EXPECT_LE(count_sent_bytes() - earlier_bytes, kSendBytesPerSecond * 21 / 20);
    }
  }

  static constexpr uint64_t kSendBytesPerSecond = 100'000;
};

TEST_F(Scale, MergeBacklogOf50000PartsStaysBoundedAndDrains) {
  options.shard_count = 60;
  options.replica.part_interval = 1s;
  options.replica.log_retention_entries = 100;
  start_cluster();
  cluster->disable_checks();
  set_merges_paused(true);
  for (ShardId shard; shard.value < options.shard_count; shard = shard + 1)
    start_load(NodeId(shard.value % 3), shard, 1s);
  while (count_parts(kNodeA) < 50'000 && !cluster->get_checker().get_violation()) {
    cluster->run_for(60s);
    EXPECT_LT(cluster->get_store().get_image().size(), options.shard_count * 115);
    const size_t acknowledged_count = acknowledged_pieces[{}].size();
    EXPECT_GE(read_pieces(kNodeC)->size(), acknowledged_count);
  }
  set_merges_paused(false);
  cluster->run_for(120s);
  for (const NodeId node : cluster->get_nodes()) {
    EXPECT_LT(count_parts(node), options.shard_count * 2 * options.replica.merge_policy.fan_in);
    EXPECT_LT(list_part_paths(node).size(), options.shard_count * 3 * options.replica.merge_policy.fan_in);
  }
  stop_load();
  EXPECT_LE(std::ranges::max(acknowledgement_times), 1200ms);
  expect_convergence();
}

TEST_F(Scale, CloneOf5000PartsUsesBothPeers) {
  build_clone_backlog();
  cluster->start_node(kNodeC);
  cluster->run_for(2s);
  EXPECT_EQ(read_pieces(kNodeC).get_error().code, ErrorCode::kReplicaLost);
  wait_for_clone(58s);
  EXPECT_EQ(get_status(kNodeC).state, ReplicaState::kActive);
  const uint64_t cloned_bytes = get_statistics(kNodeC).received_bytes[kClone];
  for (const NodeId peer : {kNodeA, kNodeB}) EXPECT_GT(get_statistics(peer).sent_bytes[kClone], cloned_bytes / 3);
  stop_load();
  expect_convergence();
}

TEST_F(Scale, RebuildingPeerProvesFreshnessWithoutTheStoreOrTheThirdReplica) {
  build_clone_backlog();
  stop_load();
  cluster->start_node(kNodeC);
  cluster->run_for(2s);
  cluster->kill_node(kNodeA);
  cluster->get_store().set_quorum(false);
  cluster->run_for(4s);
  ASSERT_EQ(get_status(kNodeC).state, ReplicaState::kLost);
  EXPECT_EQ(read_pieces(kNodeB)->size(), acknowledged_pieces[{}].size());
  heal_faults();
  expect_convergence();
}

TEST_F(Scale, CloneSurvivesTheDeathOfASourceAndItsOwnRestartWithinTheBudget) {
  build_clone_backlog();
  const Duration usual_time = std::ranges::max(acknowledgement_times);
  const uint64_t lacked_bytes = get_status(kNodeA).target_byte_count;
  cluster->start_node(kNodeC);
  wait_for_clone(3s);
  uint64_t cloned_bytes = get_statistics(kNodeC).received_bytes[kClone];
  cluster->cut_power(kNodeC);
  cluster->start_node(kNodeC);
  wait_for_clone(3s);
  cluster->kill_node(kNodeB);
  ASSERT_EQ(get_status(kNodeC).state, ReplicaState::kLost);

  acknowledgement_times.clear();
  wait_for_clone(54s);
  EXPECT_EQ(get_status(kNodeC).state, ReplicaState::kActive);
  EXPECT_LE(std::ranges::max(acknowledgement_times), usual_time * 6 / 5);
  cloned_bytes += get_statistics(kNodeC).received_bytes[kClone];
  EXPECT_LE(cloned_bytes, lacked_bytes * 101 / 100);
  stop_load();
  heal_faults();
  expect_convergence();
}

// The parameter is the number of chunks after which the peers merge and drop the sources.
class MergeDuringFetch : public Scenario, public testing::WithParamInterface<int> {};

TEST_P(MergeDuringFetch, RedirectsToTheMergedPartAndMovesAtMostTwiceTheBytes) {
  options.replica.fetch_chunk_bytes = 4000;
  start_cluster();
  set_merges_paused(true);
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 100, 6000);
  const uint64_t lacked_bytes = get_status(kNodeA).target_byte_count;
  int chunk_count = 0;
  cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
    if (message.type != MessageType::kFetchPart || !message.is_reply || message.receiver != kNodeC) return 0s;
    ++chunk_count;
    return count_entries(EntryType::kMergeParts) == 0 ? 300ms : 10ms;
  });
  cluster->start_node(kNodeC);
  wait_until([&] { return chunk_count >= GetParam(); });
  set_merges_paused(false);
  wait_until([&] { return count_entries(EntryType::kMergeParts) == 1; });
  ASSERT_GT(get_status(kNodeC).pending_part_count, 0);

  // One chunk after another, the merged part takes under 3 s.
  wait_until(
      [&] {
        cluster->check_visible_parts();
        return get_status(kNodeC).position == get_status(kNodeA).position && get_status(kNodeC).pending_part_count == 0;
      },
      4s);
  EXPECT_LE(count_received_bytes(kNodeC), 2 * lacked_bytes);
  expect_convergence();
}

INSTANTIATE_TEST_SUITE_P(EarlyOrLate, MergeDuringFetch, testing::Values(1, 100, 250));

}  // namespace
}  // namespace wintrail
