// A store that returns damaged or stale values. etcd has no checksums, and one member answers each read.
#include <gmock/gmock.h>

#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr const char* kHeadKey = "head/000000";

class DamagedStore : public Scenario {
 protected:
  DamagedStore() { options.replica.merge_policy.fan_in = 24; }

  void set_store_value(const std::string& key, std::string value) {
    StoreImage image = cluster->get_store().get_image();
    image[key] = std::move(value);
    cluster->get_store().restore_image(std::move(image));
  }

  std::string get_store_value(const std::string& key) { return cluster->get_store().get_image().at(key); }

  static std::string flip_bit(std::string value, size_t bit_index) {
    value[bit_index / 8] = static_cast<char>(value[bit_index / 8] ^ (1 << (bit_index % 8)));
    return value;
  }

  // C has missed the last of two entries, and can learn of it only from the store.
  void start_with_isolated_replica() {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    isolate_node(kNodeC);
    cluster->pause_node(kNodeC);
    insert_pieces(kNodeA, 1);
  }
};

TEST_F(DamagedStore, NoFlippedBitOfAnEntryIsApplied) {
  start_with_isolated_replica();
  const std::string key = fmt::format("log/000000/{:020}", 2);
  const std::string value = get_store_value(key);
  for (size_t bit_index = 0; bit_index < 8 * value.size() && !HasFailure(); ++bit_index) {
    set_store_value(key, flip_bit(value, bit_index));
    cluster->resume_node(kNodeC);
    cluster->run_for(1100ms);
    EXPECT_EQ(get_status(kNodeC).log_position, Position(1)) << "bit " << bit_index;
    EXPECT_EQ(get_status(kNodeC).state, ReplicaState::kActive) << "bit " << bit_index;
  }
  // The peers supply the entry, although the store's copy stays damaged.
  heal_faults();
  expect_convergence();
}

TEST_F(DamagedStore, NoFlippedBitOfAHeadChangesAReplica) {
  start_cluster();
  insert_pieces(kNodeA, 2);
  expect_convergence();
  const std::string value = get_store_value(kHeadKey);
  for (size_t bit_index = 0; bit_index < 8 * value.size() && !HasFailure(); ++bit_index) {
    set_store_value(kHeadKey, flip_bit(value, bit_index));
    cluster->run_for(3s);
    for (const NodeId node : cluster->get_nodes()) {
      EXPECT_EQ(get_status(node).epoch, Epoch(1)) << "bit " << bit_index;
      EXPECT_TRUE(read_pieces(node)) << "bit " << bit_index;
    }
  }
  set_store_value(kHeadKey, value);
  expect_convergence();
}

TEST_F(DamagedStore, RestoreRewritesADamagedHead) {
  start_cluster();
  // The format version grows, a space becomes '!', the epoch grows, and the position's first digit changes.
  for (const size_t bit_index : {1, 8, 18, 34}) {
    insert_pieces(kNodeA, 1);
    set_store_value(kHeadKey, flip_bit(get_store_value(kHeadKey), bit_index));
    cluster->run_for(4s);
    EXPECT_THAT(get_status(kNodeA).problem, HasSubstr("restore-log")) << "bit " << bit_index;
    EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA))) << "bit " << bit_index;
    expect_convergence();
  }
}

TEST_F(DamagedStore, NoReplicaStartsFromADamagedGenesis) {
  options.node_count = 4;
  cluster.emplace(options);
  const std::string key = "genesis/000000";
  const std::string value = get_store_value(key);
  // The second value is in the form of earlier releases.
  for (const std::string& intact_value : {value, encode_value(ReplicaSet{kNodeA, kNodeB, kNodeC})}) {
    for (size_t bit_index = 0; bit_index < 8 * intact_value.size() && !HasFailure(); ++bit_index) {
      set_store_value(key, flip_bit(intact_value, bit_index));
      cluster->run_for(300ms);
      EXPECT_EQ(get_status(kNodeA).epoch, Epoch(0)) << "bit " << bit_index;
    }
  }
  set_store_value(key, encode_value(ReplicaSet{kNodeA, kNodeB, kNodeC}));
  expect_convergence();
}

TEST_F(DamagedStore, NewReplicaTakesNoEpochFromADamagedHead) {
  cluster.emplace(options);
  const std::string value = get_store_value(kHeadKey);
  set_store_value(kHeadKey, flip_bit(value, 17));
  cluster->run_for(3s);
  set_store_value(kHeadKey, value);
  expect_convergence();
}

TEST_F(DamagedStore, UnreadableEvidenceIsRecordedAgain) {
  start_cluster();
  set_store_value("evidence/000000", flip_bit(get_store_value("evidence/000000"), 30));
  cluster->run_for(10s);
  cluster->kill_node(kNodeC);
  restart_node(kNodeB);
  wait_until([&] { return get_status(kNodeB).accepts_inserts; }, 5s);
}

// etcd 3.4.23 can answer a linearizable read from an old state after a pause. A write always passes through its log.
TEST_F(DamagedStore, LoneReplicaDoesNotTrustAStaleRead) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const StoreImage stale_image = cluster->get_store().get_image();
  isolate_node(kNodeC);
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    // Only the reads of the log are stale, so that the heartbeat advances.
    const bool reads_head = std::ranges::any_of(transaction.reads, [](const KeyRange& range) {
      const auto& [first_key, end_key, limit] = range;
      return first_key == kHeadKey;
    });
    if (node == kNodeC)
      cluster->get_store().set_stale_reads(node, reads_head ? stale_image : std::optional<StoreImage>());
    return TransactionDelays{};
  });
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  EXPECT_FALSE(read_pieces(kNodeC, {}, {.timeout = 5s}));
  EXPECT_EQ(get_status(kNodeC).log_position, Position(2));
  cluster->intercept_transactions({});
}

TEST_F(DamagedStore, LoneReplicaNoticesARestoreThatWasShorterThanTheLease) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const StoreImage old_store = cluster->get_store().get_image();
  cluster->run_for(10s);
  isolate_node(kNodeC);
  EXPECT_TRUE(cluster->run_call(cluster->read_shard(kNodeC, {}, {.timeout = 5s})));
  // C keeps its lease, and its polls no longer see the store before the read does.
  cluster->intercept_transactions([](NodeId node, const Transaction& transaction) {
    const std::vector<KeyRange>& reads = transaction.reads;
    const bool is_map_poll = reads.size() == 2 && reads[0].begin == ClusterDirectory::kVersionKey;
    const bool is_poll = transaction.max_delay > 0s || (is_map_poll && reads[1].begin == kHeartbeatKey) ||
                         (!reads.empty() && reads[0].begin == kHeartbeatKey);
    return TransactionDelays{.request = node == kNodeC && is_poll ? 5s : 0s};
  });
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  cluster->get_store().restore_image(old_store);
  expect_no_stale_read(kNodeC, piece);
}

}  // namespace
}  // namespace wintrail
