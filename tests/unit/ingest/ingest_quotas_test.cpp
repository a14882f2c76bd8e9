#include "ingest/ingest_quotas.h"

#include <gtest/gtest.h>

#include "coordination/cluster_store.h"
#include "support/memory_file_system.h"
#include "support/seeded_random.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

constexpr uint64_t kRate = 1'000'000;
constexpr uint32_t kNodeCount = 8;

class Quotas : public testing::Test {
 protected:
  struct Node {
    std::unique_ptr<Network> network;
    std::optional<FlowControl> flow_control;
    std::optional<IngestQuotas> quotas;
    TaskScope calls;
  };

  Quotas() {
    ClusterMap map{.cluster_id = ClusterId(1),
                   .shards = {{.replicas = {NodeId(0), NodeId(1), NodeId(2)}}},
                   .format_version = kClusterFormatVersion,
                   .ingest_rates = {{"a", kRate}}};
    for (uint32_t index = 0; index < kNodeCount; ++index)
      map.nodes.push_back({fmt::to_string(index), fmt::to_string(index)});
    runtime.run_task(initialize_cluster(store, map)).throw_if_error();
    disk.create_directories("/data");
    directory.start_polling();
    runtime.run_for(100ms);
    for (NodeId node; node.value < kNodeCount; node = node + 1) start_node(node);
    owners = rank_quota_owners(map, "a");
  }

  void start_node(NodeId id) {
    Node& node = *(nodes[id] = std::make_unique<Node>());
    node.network = network.attach_node(id, runtime);
    node.flow_control.emplace(id, runtime, *node.network, [this] { return directory.get_map(); });
    node.quotas.emplace(NodeEnvironment{id, runtime, disk, *node.network, store, directory, *node.flow_control});
  }

  Task<> send_request(IngestQuotas& quotas, uint64_t byte_count) {
    const auto account = quotas.find_account("a");
    if (!quotas.check_upload(*account, byte_count)) co_return;
    auto charge = co_await quotas.charge_batch(account, {}, byte_count);
    if (!charge) co_return;
    charge->record_acknowledgement();
    accepted_byte_count += byte_count;
  }

  // Sends `load` times the quota for 20 s, most of it to the last owner. Returns the accepted share of the quota.
  double send_requests(double load, uint64_t mean_byte_count) {
    accepted_byte_count = 0;
    const auto mean_gap = std::chrono::round<Duration>(1s * (static_cast<double>(mean_byte_count) / load / kRate));
    for (const TimePoint deadline = runtime.get_time() + 20s; runtime.get_time() < deadline;) {
      const auto node = nodes.find(random.draw_bool(0.8) ? owners.back() : random.draw_element(owners));
      const uint64_t byte_count = random.draw_integer(mean_byte_count / 2, mean_byte_count * 3 / 2);
      if (node != nodes.end()) {
        node->second->calls.spawn_task(send_request(*node->second->quotas, byte_count));
        sent_byte_count += byte_count;
      }
      runtime.run_for(random.draw_duration(0s, 2 * mean_gap));
    }
    runtime.run_for(100ms);
    return static_cast<double>(accepted_byte_count) / (20 * kRate);
  }

  SeededRandom random{1};
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  SimulatedNetwork network{runtime};
  ClusterDirectory directory{runtime, disk, store, ClusterId(1), "/data"};
  std::map<NodeId, std::unique_ptr<Node>> nodes;
  std::vector<NodeId> owners;
  uint64_t sent_byte_count = 0;
  uint64_t accepted_byte_count = 0;
};

TEST_F(Quotas, OtherTenantsHaveNone) { EXPECT_EQ(nodes.begin()->second->quotas->find_account("b"), nullptr); }

TEST_F(Quotas, UnevenTrafficBelowTheQuotaIsNeverRefusedAndTakesFewCalls) {
  int call_count = 0;
  network.set_interceptor([&](const NetworkMessage& message) {
    call_count += message.type == MessageType::kAcquireQuota && !message.is_reply ? 1 : 0;
    return 0s;
  });
  send_requests(0.9, 1000);
  EXPECT_EQ(accepted_byte_count, sent_byte_count);
  EXPECT_LT(call_count, sent_byte_count / 1000 / 10);
}

TEST_F(Quotas, ExcessIsRefusedWhateverTheRequestSize) {
  for (const uint64_t byte_count : {uint64_t{1000}, kRate / 10, 2 * kRate}) {
    const double share = send_requests(5, byte_count);
    EXPECT_GT(share, 0.85) << byte_count;
    EXPECT_LT(share, 1 + (1.25 + (1.5 * byte_count / kRate)) / 20) << byte_count;
  }
}

TEST_F(Quotas, DebtOutlastsARollingRestartAndThenEnds) {
  const auto send_batch = [&](NodeId node, uint64_t byte_count) {
    nodes.at(node)->calls.spawn_task(send_request(*nodes.at(node)->quotas, byte_count));
    runtime.run_for(10ms);
  };
  send_batch(owners[0], 100 * kRate);
  runtime.run_for(2s);
  for (const NodeId node : owners) {
    nodes.erase(node);
    start_node(node);
    runtime.run_for(2s);
    send_batch(node, 1);
  }
  EXPECT_EQ(accepted_byte_count, 100 * kRate);
  runtime.run_for(85s);
  send_batch(owners[0], 1);
  EXPECT_EQ(accepted_byte_count, (100 * kRate) + 1);
}

TEST_F(Quotas, PausedOwnerDoesNotLearnOfADebtThatHasBeenPaid) {
  const TimePoint start_time = runtime.get_time();
  network.set_interceptor([&](const NetworkMessage& message) -> std::optional<Duration> {
    if (message.receiver != owners[0]) return 0s;
    // The insert's own request is lost, and the later messages wait.
    if (runtime.get_time() < start_time + 3s) return std::nullopt;
    return std::max<Duration>(start_time + 30s - runtime.get_time(), 0s);
  });
  nodes.at(owners[1])->calls.spawn_task(send_request(*nodes.at(owners[1])->quotas, 20 * kRate));
  runtime.run_for(30s + 100ms);
  nodes.at(owners[0])->calls.spawn_task(send_request(*nodes.at(owners[0])->quotas, 1));
  runtime.run_for(10ms);
  EXPECT_EQ(accepted_byte_count, (20 * kRate) + 1);
}

TEST(QuotaBucket, LateReportOfADebtDoesNotReviveIt) {
  const TimePoint start_time;
  QuotaBucket owner;
  QuotaBucket paused_holder;
  (void)owner.acquire_bytes(100, 2100, 0, start_time);
  paused_holder.merge_debt(100, owner.read_debt(100, 1, start_time), start_time + 15s);
  const QuotaDebt echo = paused_holder.read_debt(100, 2, start_time + 15s);
  ASSERT_EQ(echo.byte_count, 2000);
  owner.merge_debt(100, echo, start_time + 15s);
  paused_holder.merge_debt(100, owner.read_debt(100, 3, start_time + 15s), start_time + 15s);
  for (QuotaBucket* bucket : {&owner, &paused_holder})
    EXPECT_EQ(bucket->acquire_bytes(100, 1, 0, start_time + 15s).wait_time, 5s);
  EXPECT_EQ(owner.acquire_bytes(100, 1, 0, start_time + 21s).wait_time, 0s);
  owner.merge_debt(100, echo, start_time + 21s);
  EXPECT_EQ(owner.acquire_bytes(100, 1, 0, start_time + 21s).wait_time, 0s);
}

TEST_F(Quotas, EachChangeOfTheOwnerAddsAtMostOneSecond) {
  send_requests(3, 10'000);
  for (int index = 0; index < 4; ++index) {
    if (index < 3) nodes.erase(owners[index]);
    if (index == 3) start_node(owners[0]);
    const double share = send_requests(3, 10'000);
    EXPECT_GT(share, 0.95) << index;
    EXPECT_LT(share, 1.07) << index;
  }
}

}  // namespace
}  // namespace wintrail
