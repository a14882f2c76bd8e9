// Merges and rebuilds beside inserts. See journal/merge-throughput.md.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr uint32_t kFanIn = 10;
constexpr Duration kInsertInterval = 100ms;
// Less than the pushes of the load.
constexpr uint64_t kSendBytesPerSecond = 4000;

class MergeThroughput : public Scenario {
 protected:
  MergeThroughput() { options.replica.merge_policy.fan_in = kFanIn; }

  // Runs the load, which makes a run of kFanIn parts each second. Returns the greatest part count.
  uint64_t measure_max_part_count(Duration duration) {
    start_load(kNodeA, {}, kInsertInterval);
    uint64_t max_part_count = 0;
    for (const TimePoint end_time = cluster->get_time() + duration; is_running_before(end_time);) {
      cluster->run_for(500ms);
      max_part_count = std::max(max_part_count, get_status(kNodeA).target_part_count);
    }
    stop_load();
    EXPECT_LE(std::ranges::max(acknowledgement_times), 3 * kInsertInterval);
    return max_part_count;
  }

  // Leaves C down and behind the trimmed log of a shard with one part.
  void lose_large_part() {
    options.replica.log_retention_entries = 10;
    start_cluster();
    cluster->kill_node(kNodeC);
    insert_pieces(kNodeA, 100, 2000);
    wait_until([&] { return get_status(kNodeA).target_part_count == 1; });
  }

  uint64_t count_cloned_bytes() const {
    return count_sent_bytes(kNodeA, TransferPurpose::kClone) + count_sent_bytes(kNodeB, TransferPurpose::kClone);
  }

  uint64_t count_sent_bytes(NodeId node, TransferPurpose purpose) const {
    return get_statistics(node).sent_bytes[static_cast<size_t>(purpose)];
  }
};

TEST_F(MergeThroughput, MergesKeepUpWithInsertsThatExceedTheSendBudget) {
  options.replica.send_bytes_per_second = kSendBytesPerSecond / 10;
  start_cluster();
  EXPECT_LE(measure_max_part_count(30s), 4 * kFanIn);
  EXPECT_GT(count_sent_bytes(kNodeA, TransferPurpose::kMerge), 30 * options.replica.send_bytes_per_second);
  expect_convergence();
}

TEST_F(MergeThroughput, BacklogWithoutInsertsIsCopiedAtTheSendBandwidth) {
  options.replica.send_bytes_per_second = kSendBytesPerSecond;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 2 * 128, 100);
  set_merges_paused(false);
  wait_until([&] { return count_sent_bytes(kNodeA, TransferPurpose::kMerge) > 0; });
  cluster->run_for(5s);
  EXPECT_NEAR(count_sent_bytes(kNodeA, TransferPurpose::kMerge), 5 * kSendBytesPerSecond, kSendBytesPerSecond / 2.0);
  expect_convergence();
}

TEST_F(MergeThroughput, CopyThatMakesProgressOutlastsItsTimeout) {
  options.replica.fetch_chunk_bytes = 400;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, kFanIn, 800);
  cluster->intercept_messages([](const NetworkMessage& message) -> Duration {
    return message.type == MessageType::kFetchPart && message.is_reply ? 3s : 0s;
  });
  set_merges_paused(false);
  cluster->run_for(70s);
  ASSERT_EQ(count_entries(EntryType::kMergeParts), 0);
  wait_until([&] { return count_entries(EntryType::kMergeParts) == 1; }, 5min);
  expect_convergence();
  EXPECT_EQ(count_sent_bytes(kNodeA, TransferPurpose::kMerge), 2 * get_status(kNodeA).target_byte_count);
}

TEST_F(MergeThroughput, RebuildRunsAtTheSendBudgetBesideInsertsAndTheirMerges) {
  options.replica.send_bytes_per_second = kSendBytesPerSecond;
  options.replica.log_retention_entries = 10;
  start_cluster();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 100, 800);
  wait_until([&] { return get_status(kNodeA).target_part_count == 1; });
  cluster->start_node(kNodeC);
  cluster->run_for(2s);
  // The replica that rebuilds is now the only one that can stage a merge result.
  cluster->kill_node(kNodeB);
  cluster->run_for(2s);
  const uint64_t earlier_part_count = get_status(kNodeA).target_part_count;
  const uint64_t earlier_pushed_bytes = count_sent_bytes(kNodeA, TransferPurpose::kStage);
  const uint64_t earlier_cloned_bytes = count_sent_bytes(kNodeA, TransferPurpose::kClone);

  EXPECT_LE(measure_max_part_count(10s), earlier_part_count + (3 * kFanIn));
  ASSERT_EQ(get_status(kNodeC).state, ReplicaState::kLost);
  ASSERT_GT(count_sent_bytes(kNodeA, TransferPurpose::kStage) - earlier_pushed_bytes, 10 * kSendBytesPerSecond);
  EXPECT_NEAR(count_sent_bytes(kNodeA, TransferPurpose::kClone) - earlier_cloned_bytes, 10 * kSendBytesPerSecond,
              kSendBytesPerSecond / 2.0);
  heal_faults();
  expect_convergence();
}

TEST_F(MergeThroughput, MergeResultsDoNotQueueBehindTheChunksOfACatchUp) {
  options.shard_count = 40;
  options.replica.send_bytes_per_second = kSendBytesPerSecond;
  options.replica.fetch_chunk_bytes = 100;
  start_cluster();
  cluster->kill_node(kNodeC);
  for (ShardId shard(1); shard.value < options.shard_count; shard = shard + 1) {
    for (int index = 0; index < 3; ++index) {
      TestPiece piece = cluster->make_piece(shard);
      piece.message_bytes = 2000;
      insert_piece(kNodeA, piece);
    }
  }
  for (ShardId shard(1); shard.value < options.shard_count; shard = shard + 1)
    wait_until([&] { return get_status(kNodeA, shard).target_part_count == 1; }, 5min);
  cluster->start_node(kNodeC);
  cluster->run_for(2s);
  cluster->kill_node(kNodeB);
  cluster->run_for(2s);
  EXPECT_LE(measure_max_part_count(10s), 3 * kFanIn);
  ASSERT_GT(get_status(kNodeC, ShardId(1)).pending_part_count, 0);
}

TEST_F(MergeThroughput, MissedMergeResultsAreSentWithinTheSendBudget) {
  options.replica.send_bytes_per_second = kSendBytesPerSecond;
  start_cluster();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 5 * kFanIn, 2000);
  cluster->run_for(3s);
  cluster->start_node(kNodeC);
  cluster->run_for(5s);
  const uint64_t merged_bytes = get_statistics(kNodeC).received_bytes[static_cast<size_t>(TransferPurpose::kMerge)];
  EXPECT_GT(merged_bytes, 0);
  EXPECT_LE(merged_bytes, 2 * 5 * kSendBytesPerSecond);
  expect_convergence();
}

TEST_F(MergeThroughput, RebuildOfOnePartRunsAtTheSendBudgetBetweenSites) {
  constexpr uint64_t kChunkBytes = 1000;
  // The ratio of the defaults.
  options.replica.fetch_chunk_bytes = kChunkBytes;
  options.replica.send_bytes_per_second = 100 * kChunkBytes;
  lose_large_part();
  cluster->get_network().set_conditions({.min_delay = 15ms, .max_delay = 15ms});
  cluster->start_node(kNodeC);
  wait_until([&] { return count_cloned_bytes() > 0; });
  cluster->run_for(3s);
  ASSERT_EQ(get_status(kNodeC).state, ReplicaState::kLost);
  EXPECT_NEAR(count_cloned_bytes(), 300 * kChunkBytes, 20 * kChunkBytes);
  expect_convergence();
  EXPECT_EQ(count_cloned_bytes(), get_status(kNodeA).target_byte_count);
}

TEST_F(MergeThroughput, SlowLinkCarriesOneChunkAtATime) {
  options.replica.fetch_chunk_bytes = 50'000;
  lose_large_part();
  // A second chunk in the link's queue would exceed its timeout.
  TimePoint link_free_time;
  cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
    if (message.type != MessageType::kFetchPart || !message.is_reply) return 0s;
    link_free_time = std::max(link_free_time, cluster->get_time()) + 2500ms;
    return link_free_time - cluster->get_time();
  });
  cluster->start_node(kNodeC);
  expect_convergence();
  EXPECT_EQ(count_cloned_bytes(), get_status(kNodeA).target_byte_count);
}

TEST_F(MergeThroughput, ShardMergesOnSeveralCores) {
  start_cluster();
  for (const NodeId node : cluster->get_nodes()) cluster->set_work_delays(node, {.merge_run_time = 3s});
  EXPECT_LE(measure_max_part_count(60s), 8 * kFanIn);
  EXPECT_EQ(get_statistics(kNodeB).merge_count, 0);
  expect_convergence();
}

TEST_F(MergeThroughput, SlowCopyDoesNotDelayTheNextMerge) {
  start_cluster();
  cluster->intercept_messages([](const NetworkMessage& message) -> Duration {
    return message.type == MessageType::kFetchPart && message.is_reply ? 3s : 0s;
  });
  EXPECT_LE(measure_max_part_count(60s), 8 * kFanIn);
  expect_convergence();
}

TEST_F(MergeThroughput, BacklogOnSlowLinkIsCopiedWithoutChunkTimeouts) {
  constexpr uint64_t kRunCount = 10;
  options.replica.fetch_chunk_bytes = 5000;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, kRunCount * 128, 100);
  // Several merges start before the first result exists.
  cluster->set_work_delays(kNodeA, {.merge_run_time = 500ms});
  TimePoint link_free_time;
  Duration max_chunk_latency{};
  uint64_t chunk_count = 0;
  cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
    if (message.type != MessageType::kFetchPart || !message.is_reply) return 0s;
    ++chunk_count;
    link_free_time = std::max(link_free_time, cluster->get_time()) + 800ms;
    max_chunk_latency = std::max(max_chunk_latency, link_free_time - cluster->get_time());
    return link_free_time - cluster->get_time();
  });
  set_merges_paused(false);
  wait_until([&] { return count_entries(EntryType::kMergeParts) >= kRunCount; }, 5min);
  // The timeout of a chunk.
  EXPECT_LT(max_chunk_latency, 4s);
  EXPECT_LE(count_sent_bytes(kNodeA, TransferPurpose::kMerge), chunk_count * options.replica.fetch_chunk_bytes);
  EXPECT_EQ(count_sent_bytes(kNodeB, TransferPurpose::kMerge), 0);
  cluster->intercept_messages([](const NetworkMessage&) -> Duration { return 0s; });
  expect_convergence();
}

TEST_F(MergeThroughput, UnloggedResultsLeaveScarceDiskSpaceToInserts) {
  constexpr uint64_t kRunCount = 6;
  options.replica.fetch_chunk_bytes = 10'000;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, kRunCount * 128, 2000);
  cluster->run_for(1s);
  const uint64_t run_bytes = get_status(kNodeA).target_byte_count / kRunCount;
  std::map<NodeId, uint64_t> earlier_used_bytes;
  for (const NodeId node : cluster->get_nodes()) {
    earlier_used_bytes[node] = cluster->get_disk(node).get_used_bytes();
    cluster->get_disk(node).set_capacity(earlier_used_bytes[node] + options.replica.reserved_disk_bytes +
                                         (kRunCount * run_bytes));
  }
  // B is asked to help while A's first merge waits for a core.
  cluster->set_work_delays(kNodeA, {.merge_queue_time = 5s});
  cluster->intercept_messages([](const NetworkMessage& message) -> Duration {
    return message.type == MessageType::kFetchPart && message.is_reply ? 3s : 0s;
  });
  set_merges_paused(false);
  cluster->run_for(25s);
  ASSERT_EQ(count_entries(EntryType::kMergeParts), 0);
  ASSERT_GT(count_sent_bytes(kNodeA, TransferPurpose::kMerge), 0);
  EXPECT_EQ(count_sent_bytes(kNodeB, TransferPurpose::kMerge), 0);
  for (const auto& [node, used_bytes] : earlier_used_bytes)
    EXPECT_LE(cluster->get_disk(node).get_used_bytes(), used_bytes + run_bytes);

  cluster->intercept_messages([](const NetworkMessage&) -> Duration { return 0s; });
  cluster->set_work_delays(kNodeA, {});
  wait_until([&] { return count_entries(EntryType::kMergeParts) >= kRunCount; });
  expect_convergence();
}

TEST_F(MergeThroughput, PeerHelpsOnlyWhileTheOwnerHasNoCore) {
  start_cluster();
  cluster->set_work_delays(kNodeA, {.merge_queue_time = 10s});
  EXPECT_LE(measure_max_part_count(60s), 8 * kFanIn);
  EXPECT_GT(get_statistics(kNodeA).merge_count, 3);
  EXPECT_GT(get_statistics(kNodeB).merge_count, 10);
  EXPECT_EQ(get_statistics(kNodeC).merge_count, 0);

  cluster->set_work_delays(kNodeA, {});
  cluster->run_for(11s);
  const uint64_t helper_merge_count = get_statistics(kNodeB).merge_count;
  EXPECT_LE(measure_max_part_count(20s), 8 * kFanIn);
  EXPECT_EQ(get_statistics(kNodeB).merge_count, helper_merge_count);
  expect_convergence();
}

TEST_F(MergeThroughput, OwnerLeavesTheHelpersRunsAlone) {
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 2 * 128);
  cluster->set_work_delays(kNodeA, {.merge_queue_time = 5s});
  cluster->set_work_delays(kNodeB, {.merge_run_time = 20s});
  set_merges_paused(false);
  wait_until([&] { return get_statistics(kNodeA).merge_count == 1; });
  ASSERT_EQ(get_status(kNodeB).merges.busy_ranges.size(), 1);
  cluster->run_for(10s);
  EXPECT_EQ(get_statistics(kNodeA).merge_count, 1);
  wait_until([&] { return get_statistics(kNodeB).merge_count == 1; });
  expect_convergence();
}

TEST_F(MergeThroughput, OwnerMergesTheRunsOfAHelperThatHasDied) {
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 2 * 128);
  cluster->set_work_delays(kNodeA, {.merge_queue_time = 5s});
  cluster->set_work_delays(kNodeB, {.merge_run_time = 1h});
  set_merges_paused(false);
  wait_until([&] { return get_statistics(kNodeA).merge_count == 1; });
  ASSERT_EQ(get_status(kNodeB).merges.busy_ranges.size(), 1);
  cluster->kill_node(kNodeB);
  wait_until([&] { return get_status(kNodeA).target_part_count <= 2; }, 10s);
  cluster->set_work_delays(kNodeB, {});
  heal_faults();
  expect_convergence();
}

}  // namespace
}  // namespace wintrail
