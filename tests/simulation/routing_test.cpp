// Retries, queries and faults across routing changes.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/saved_state.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

Task<> store_receipt(Task<Result<BatchReceipt>> insert, std::optional<Result<BatchReceipt>>& receipt) {
  receipt = co_await insert;
}

class Routing : public Scenario {
 protected:
  void start_with_two_shards() { start_with_shards(2); }

  void start_with_shards(uint32_t shard_count) {
    options.node_count = 5;
    options.shard_count = shard_count;
    options.max_shard_count = 6;
    options.shards_per_group = 1;
    start_cluster();
    client.emplace(*cluster);
    for (int index = 0; index < 12; ++index) services.push_back(fmt::format("service-{}", index));
  }

  Result<BatchReceipt> insert_batch(NodeId gateway, const std::vector<TestPiece>& pieces) {
    return cluster->run_call(client->insert_batch(gateway, pieces));
  }

  Status add_shards(uint32_t shard_count) {
    return cluster->run_call(add_shards_on_node(*cluster, kNodeA, shard_count));
  }

  void expect_one_copy_of_each(const std::vector<TestPiece>& pieces) {
    ASSERT_TRUE(wait_until_solved(*cluster, [&] { return find_divergence(*cluster); }));
    std::vector<PieceId> stored_pieces;
    const ClusterMap map = cluster->get_newest_map();
    for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
      std::ranges::copy(*read_pieces(map.shards[shard.value].replicas[0], shard), std::back_inserter(stored_pieces));
    }
    std::vector<PieceId> expected_pieces(pieces.size());
    std::ranges::transform(pieces, expected_pieces.begin(), &TestPiece::id);
    EXPECT_THAT(stored_pieces, testing::UnorderedElementsAreArray(expected_pieces));
    for (const std::string& service : services) EXPECT_TRUE(cluster->run_call(client->read_service(kNodeB, service)));
  }

  std::optional<RoutedClient> client;
  std::vector<std::string> services;
};

TEST_F(Routing, RetryAfterEachOfSeveralChangesIsStoredOnce) {
  start_with_two_shards();
  const auto batch = client->make_batch(services);
  EXPECT_EQ(insert_batch(kNodeA, batch)->duplicate_row_count, 0);
  ASSERT_TRUE(add_shards(3));
  EXPECT_EQ(insert_batch(kNodeB, batch)->duplicate_row_count, 24);
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeC, services[0], ShardId(1), 2)));
  EXPECT_EQ(insert_batch(kNodeC, batch)->duplicate_row_count, 24);
  ASSERT_TRUE(add_shards(6));
  EXPECT_EQ(insert_batch(kNodeD, batch)->duplicate_row_count, 24);
  expect_one_copy_of_each(batch);
}

TEST_F(Routing, RetryStoresOnlyTheRowsThatTheFirstAttemptDidNot) {
  start_with_two_shards();
  const auto batch = client->make_batch(services);
  // Shard 1 is on B, C and D, and shard 0 keeps A and B.
  cluster->kill_node(kNodeC);
  cluster->kill_node(kNodeD);
  EXPECT_TRUE(insert_batch(kNodeA, batch).get_error().is_outcome_unknown);
  heal_faults();
  cluster->run_for(3s);
  ASSERT_TRUE(add_shards(5));
  const uint64_t duplicate_count = insert_batch(kNodeB, batch)->duplicate_row_count;
  EXPECT_GT(duplicate_count, 0);
  EXPECT_LT(duplicate_count, 24);
  expect_one_copy_of_each(batch);
}

// The first attempt is stored only on C and D, the second omits those rows, and both nodes are then lost.
class LostFirstAttempt : public Routing, public testing::WithParamInterface<bool> {};

TEST_P(LostFirstAttempt, RetryIsRefusedIfAnEarlierRetryOmittedTheLostRows) {
  start_with_two_shards();
  std::vector<std::vector<TestPiece>> batches(4);
  for (auto& batch : batches) batch = client->make_batch(services);
  cluster->kill_node(kNodeA);
  cluster->kill_node(kNodeB);
  for (const auto& batch : batches) ASSERT_FALSE(insert_batch(kNodeC, batch));
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, /*shards_per_group=*/2)));
  for (const auto& batch : batches) ASSERT_TRUE(cluster->run_call(RoutedClient(*cluster).insert_batch(kNodeA, batch)));
  for (const NodeId node : {kNodeA, kNodeC, kNodeD, NodeId(4)}) cluster->cut_power(node);
  cluster->roll_back_store({});
  cluster->replace_disk(kNodeC);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC, NodeId(4)}) cluster->start_node(node);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.given_up_nodes = {kNodeD}})));
  cluster->run_for(10s);
  if (GetParam()) ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, /*shards_per_group=*/1)));
  // A batch whose second attempt went to the lost shard too is stored anew.
  int refusal_count = 0;
  std::vector<TestPiece> pieces;
  for (const auto& batch : batches) {
    const Result<BatchReceipt> receipt = insert_batch(kNodeA, batch);
    if (receipt) {
      EXPECT_EQ(insert_batch(kNodeB, batch)->duplicate_row_count, 24);
      pieces.insert(pieces.end(), batch.begin(), batch.end());
      continue;
    }
    ++refusal_count;
    EXPECT_EQ(receipt.get_error().code, ErrorCode::kRetryIncomplete);
    EXPECT_TRUE(receipt.get_error().is_outcome_unknown);
    EXPECT_EQ(insert_batch(kNodeB, batch).get_error().code, ErrorCode::kRetryIncomplete);
    std::ranges::copy_if(batch, std::back_inserter(pieces), [&](const TestPiece& piece) {
      return cluster->get_checker().get_piece_blocks(piece.id).front()->shard == ShardId(0);
    });
  }
  EXPECT_GT(refusal_count, 0);
  cluster->replace_disk(kNodeD);
  cluster->start_node(kNodeD);
  expect_one_copy_of_each(pieces);
}

INSTANTIATE_TEST_SUITE_P(WithAnotherRoutingChange, LostFirstAttempt, testing::Bool());

// The second attempt omits the rows of the first, and they expire before it does.
TEST_F(Routing, RetryAfterTheOmittingPieceHasExpiredDuplicatesNoLine) {
  options.replica.retention = 60s;
  start_with_two_shards();
  const auto batch = client->make_batch(services);
  // Node B holds both shards.
  const auto read_all_pieces = [&] {
    std::vector<PieceId> pieces = *read_pieces(kNodeB, ShardId(0));
    std::ranges::copy(*read_pieces(kNodeB, ShardId(1)), std::back_inserter(pieces));
    return pieces;
  };
  const auto wait_for_expiry = [&] {
    const auto count_parts = [&] {
      return get_status(kNodeB, ShardId(0)).target_part_count + get_status(kNodeB, ShardId(1)).target_part_count;
    };
    const uint64_t part_count = count_parts();
    wait_until([&] { return count_parts() < part_count; }, options.replica.retention);
  };
  cluster->kill_node(kNodeC);
  cluster->kill_node(kNodeD);
  ASSERT_FALSE(insert_batch(kNodeA, batch));
  heal_faults();
  cluster->run_for(25s);
  const size_t first_piece_count = read_all_pieces().size();
  ASSERT_THAT(first_piece_count, testing::AllOf(testing::Gt(0), testing::Lt(batch.size())));
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, /*shards_per_group=*/2)));
  ASSERT_TRUE(insert_batch(kNodeA, batch));
  wait_for_expiry();
  ASSERT_EQ(read_all_pieces().size(), batch.size() - first_piece_count);
  ASSERT_TRUE(insert_batch(kNodeA, batch));
  ASSERT_EQ(read_all_pieces().size(), batch.size() - first_piece_count);
  wait_for_expiry();
  ASSERT_TRUE(insert_batch(kNodeA, batch));
  EXPECT_THAT(read_all_pieces(), testing::IsEmpty());
}

TEST_F(Routing, FirstAttemptThatArrivesAfterTheRetryIsFencedAndRerouted) {
  start_with_two_shards();
  const auto batch = client->make_batch(services);
  bool is_delayed = true;
  cluster->intercept_messages([&](const NetworkMessage& message) {
    return is_delayed && message.type == MessageType::kInsertPieces && message.sender == NodeId(4) ? 1200ms : 0ms;
  });
  std::optional<Result<BatchReceipt>> first_receipt;
  TaskScope calls;
  calls.spawn_task(store_receipt(client->insert_batch(NodeId(4), batch), first_receipt));
  cluster->run_for(10ms);
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[0], ShardId(0), 2)));
  EXPECT_EQ(insert_batch(kNodeB, batch)->duplicate_row_count, 0);
  ASSERT_FALSE(first_receipt);
  is_delayed = false;
  wait_until([&] { return first_receipt.has_value(); });
  EXPECT_TRUE(*first_receipt);
  EXPECT_EQ(cluster->find_process(NodeId(4))->batch_router->get_rerouted_batch_count(), 1);
  expect_one_copy_of_each(batch);
}

// The parameter delays the piece of the unaffected shard, so that its reply precedes or follows the refusal.
class ReroutedBatch : public Routing, public testing::WithParamInterface<Duration> {};

TEST_P(ReroutedBatch, UnchangedPieceIsSentOnce) {
  start_with_shards(3);
  const NodeId gateway(4);
  const ShardRouter router = cluster->find_process(gateway)->batch_router->get_router();
  // A spread fences the service's old shard and its two new ones.
  const bool is_on_shard_zero = router.get_group(router.select_group(services[0])).first_shard == ShardId(0);
  const ShardId first_spread_shard(is_on_shard_zero ? 0 : 1);
  const ShardId unaffected_shard(is_on_shard_zero ? 2 : 0);
  std::map<ShardId, int> send_counts;
  cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
    if (message.type != MessageType::kInsertPieces || message.sender != gateway || message.is_reply) return 0s;
    const auto request = decode_value<InsertPiecesRequest>(message.bytes);
    for (const ShardBatch& batch : request.batches) send_counts[batch.shard] += static_cast<int>(batch.count_pieces());
    if (request.is_resent) return 0s;
    return request.batches.front().shard == unaffected_shard ? GetParam() : 300ms;
  });
  const auto batch = client->make_batch(services);
  std::optional<Result<BatchReceipt>> receipt;
  TaskScope calls;
  calls.spawn_task(store_receipt(client->insert_batch(gateway, batch), receipt));
  cluster->run_for(10ms);
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[0], first_spread_shard, 2)));
  // Its key lookup appends the fence.
  auto pieces = client->make_batch({services[0]});
  ASSERT_TRUE(insert_batch(kNodeA, pieces));
  wait_until([&] { return receipt.has_value(); });
  cluster->intercept_messages([](const NetworkMessage& /*message*/) { return 0s; });
  ASSERT_TRUE(*receipt);
  EXPECT_EQ(cluster->find_process(gateway)->batch_router->get_rerouted_batch_count(), 1);
  EXPECT_EQ(send_counts[unaffected_shard], 1);
  pieces.insert(pieces.end(), batch.begin(), batch.end());
  expect_one_copy_of_each(pieces);
}

INSTANTIATE_TEST_SUITE_P(Delays, ReroutedBatch, testing::Values(0ms, 450ms));

TEST_F(Routing, GatewayWithAnOldMapReadsTheNewShards) {
  start_with_two_shards();
  cluster->get_store().cut_off_node(NodeId(4));
  drop_requests(MessageType::kClusterMap, NodeId(4));
  ASSERT_TRUE(add_shards(6));
  const auto batch = client->make_batch(services);
  EXPECT_GT(insert_batch(kNodeA, batch)->positions.size(), 2);
  for (const std::string& service : services) EXPECT_FALSE(cluster->run_call(client->read_service(NodeId(4), service)));
  heal_faults();
  EXPECT_TRUE(cluster->run_call(client->read_service(NodeId(4), services[0])));
  expect_one_copy_of_each(batch);
}

TEST_F(Routing, ShardsAreAddedWhileAMachineIsDown) {
  start_with_two_shards();
  for (const NodeId node : {NodeId(2), NodeId(3), NodeId(4)}) {
    cluster->kill_node(node);
    ASSERT_TRUE(add_shards(node.value + 2));
    EXPECT_TRUE(insert_batch(kNodeA, client->make_batch(services)));
    heal_faults();
    ASSERT_TRUE(wait_until_solved(*cluster, [&] { return find_divergence(*cluster); }));
  }
  EXPECT_EQ(ShardRouter(cluster->get_newest_map()).get_shard_count(), 6);
}

// After a change from two shards to three, node C is the only replica of shard 0, and the writer of shard 1.
class RoutingBesideDownShard : public Routing {
 protected:
  void SetUp() override {
    start_with_two_shards();
    old_router.emplace(cluster->get_newest_map());
    ASSERT_TRUE(add_shards(3));
    cluster->run_for(5s);
    cluster->kill_node(kNodeA);
    cluster->kill_node(kNodeB);
    cluster->run_for(3s);
  }

  std::vector<TestPiece> make_batch(uint32_t old_shard, uint32_t new_shard) {
    const ShardRouter router(cluster->get_newest_map());
    for (int index = 0;; ++index) {
      const std::string service = fmt::format("service-{}", index);
      if (old_router->select_group(service) == old_shard && router.select_group(service) == new_shard)
        return client->make_batch({service});
    }
  }

  std::optional<ShardRouter> old_router;
};

TEST_F(RoutingBesideDownShard, RefusesOnlyTheServicesThatItHasHeld) {
  EXPECT_TRUE(insert_batch(kNodeD, make_batch(1, 1)));
  EXPECT_FALSE(insert_batch(kNodeD, make_batch(0, 1)));
}

TEST_F(RoutingBesideDownShard, DelaysNoLookupOfAnotherShardOnItsNode) {
  std::optional<Result<BatchReceipt>> blocked_receipt;
  TaskScope calls;
  for (int index = 0; index < 20; ++index) {
    calls.spawn_task(store_receipt(client->insert_batch(kNodeD, make_batch(0, 0)), blocked_receipt));
    cluster->run_for(3ms);
  }
  const TimePoint start_time = cluster->get_time();
  EXPECT_TRUE(insert_batch(kNodeD, make_batch(1, 2)));
  EXPECT_LT(cluster->get_time() - start_time, 1200ms);
}

TEST_F(Routing, ChangeThatEveryMapHasLostReturnsFromTheLogOfShardZero) {
  start_with_two_shards();
  const StoreImage old_store = cluster->get_store().get_image();
  // No node can save the new map.
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_disk(node).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
      return path.find("cluster_map") != std::string::npos ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
    });
  }
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[0], ShardId(1), 1)));
  const ClusterMap changed_map = cluster->get_newest_map();
  const auto batch = client->make_batch(services);
  ASSERT_TRUE(insert_batch(kNodeA, batch));
  for (const NodeId node : cluster->get_nodes()) {
    cluster->cut_power(node);
    cluster->get_disk(node).set_fault_hook({});
  }
  cluster->roll_back_store(old_store);
  heal_faults();
  cluster->run_for(10s);
  EXPECT_FALSE(cluster->run_call(spread_service_on_node(*cluster, kNodeB, services[1], ShardId(0), 2)));
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  cluster->run_for(5s);
  EXPECT_EQ(cluster->get_newest_map().routing_changes, changed_map.routing_changes);
  EXPECT_TRUE(insert_batch(kNodeB, batch));
  expect_one_copy_of_each(batch);
}

// Only node C keeps the first change and the batch, and it is given up. The parameters tell whether that change adds
// shards or moves a service, and whether another one takes its version.
class LostRouting : public Routing, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(LostRouting, ReturningMachineYieldsItsMapAndARetryIsStoredOnce) {
  const auto [adds_shards, reuses_version] = GetParam();
  start_with_two_shards();
  const ShardId old_shard(ShardRouter(cluster->get_newest_map()).select_group(services[0]));
  const auto old_batch = client->make_batch(services);
  ASSERT_TRUE(insert_batch(kNodeA, old_batch));
  cluster->run_for(2s);
  const StoreImage old_store = cluster->get_store().get_image();
  std::map<NodeId, DiskImage> old_disks;
  for (const NodeId node : cluster->get_nodes()) {
    if (node != kNodeC) old_disks.emplace(node, cluster->get_disk(node).take_image());
  }
  ASSERT_TRUE(adds_shards ? add_shards(4)
                          : cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[0],
                                                                     ShardId(1 - old_shard.value), 1)));
  auto batch = client->make_batch(services);
  ASSERT_TRUE(cluster->run_call(RoutedClient(*cluster).insert_batch(kNodeA, batch)));
  cluster->run_for(2s);
  for (const NodeId node : cluster->get_nodes()) cluster->cut_power(node);
  cluster->roll_back_store(old_store);
  for (const auto& [node, disk] : old_disks) {
    cluster->replace_disk(node, disk);
    cluster->start_node(node);
  }
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.given_up_nodes = {kNodeC}})));
  cluster->run_for(5s);
  if (reuses_version)
    ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[1], old_shard, 1)));
  const ClusterMap kept_map = *cluster->find_process(kNodeA)->directory->get_map();
  cluster->start_node(kNodeC);
  cluster->run_for(20s);
  EXPECT_EQ(cluster->find_process(kNodeC)->directory->get_map()->routing_changes, kept_map.routing_changes);
  ASSERT_TRUE(insert_batch(kNodeC, batch));
  batch.insert(batch.end(), old_batch.begin(), old_batch.end());
  expect_one_copy_of_each(batch);
}

INSTANTIATE_TEST_SUITE_P(Routing, LostRouting, testing::Combine(testing::Bool(), testing::Bool()));

// C is given up and B loses its disk. D has the fence of shard 1, but A lacks the change in shard 0, and neither has
// saved the map.
class LostRoutingChange : public Routing {
 protected:
  // Leaves the fences of shard 1 as the only trace of the changes on A, B and D. Each change but the last spreads a
  // service over the first `earlier_shard_count` shards.
  void lose_changes(uint32_t change_count, uint32_t earlier_shard_count = 2) {
    start_with_two_shards();
    const auto service = std::ranges::find_if(services, [&](const std::string& name) {
      return ShardRouter(cluster->get_newest_map()).select_group(name) == 0;
    });
    ASSERT_NE(service, services.end());
    for (const NodeId node : {kNodeA, kNodeD}) {
      cluster->get_disk(node).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
        return path.starts_with(get_shard_directory(ShardId(1))) ? std::nullopt
                                                                 : std::optional(ErrorCode::kDiskFailure);
      });
    }
    for (uint32_t index = 1; index < change_count; ++index) {
      ASSERT_TRUE(
          cluster->run_call(spread_service_on_node(*cluster, kNodeB, *service, ShardId(0), earlier_shard_count)));
    }
    ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeB, *service, ShardId(1), 1)));
    changed_map = cluster->get_newest_map();
    batch = client->make_batch({*service});
    ASSERT_TRUE(insert_batch(kNodeB, batch));
    cluster->run_for(3s);
    for (const NodeId node : cluster->get_nodes()) {
      cluster->cut_power(node);
      cluster->get_disk(node).set_fault_hook({});
    }
    if (update_kept_state) update_saved_state(*cluster, kNodeD, ShardId(1), update_kept_state);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeA, kNodeB, kNodeD}) cluster->start_node(node);
    cluster->run_for(10s);
    // The first run gives B a map, so that it can answer the second.
    (void)cluster->run_call(cluster->restore_logs(kNodeA, {.given_up_nodes = {kNodeC, NodeId(4)}}));
    cluster->run_for(3s);
  }

  void expect_restored_changes() {
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.given_up_nodes = {kNodeC, NodeId(4)}})));
    cluster->run_for(5s);
    EXPECT_EQ(cluster->get_newest_map().routing_changes, changed_map.routing_changes);
    heal_faults();
    EXPECT_TRUE(insert_batch(kNodeB, batch));
    expect_one_copy_of_each(batch);
  }

  // Applied to the only log of shard 1 that remains.
  std::function<void(ShardState&)> update_kept_state;
  ClusterMap changed_map;
  std::vector<TestPiece> batch;
};

TEST_F(LostRoutingChange, ChangeThatOnlyAFenceRemembersReturnsToTheMap) {
  lose_changes(1);
  expect_restored_changes();
}

TEST_F(LostRoutingChange, TwoChangesThatOnlyFencesRememberNeedNoConsentToDataLoss) {
  lose_changes(2);
  expect_restored_changes();
}

TEST_F(LostRoutingChange, ChangesThatLoggedNoFenceInTheKeptShardReturnToTheMap) {
  lose_changes(3, /*earlier_shard_count=*/1);
  expect_restored_changes();
}

TEST_F(LostRoutingChange, ThirtyTwoChangesReturnToTheMap) {
  lose_changes(32);
  expect_restored_changes();
}

TEST_F(LostRoutingChange, ThirtyThreeChangesNeedNoConsentToDataLoss) {
  lose_changes(33);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeA, {.given_up_nodes = {kNodeC, NodeId(4)}}));
  if (!status) {
    ASSERT_THAT(status.get_error().message, testing::HasSubstr("routing version 33, which the cluster map lacks"));
  }
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

TEST_F(LostRoutingChange, FenceOfAnEarlierReleaseNeedsNoConsentToDataLoss) {
  // A fence of 1eb9553 has only its version.
  update_kept_state = [](ShardState& state) {
    ASSERT_TRUE(state.routing.last_fence_change);
    state.routing.last_fence_change.reset();
  };
  lose_changes(1);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeA, {.given_up_nodes = {kNodeC, NodeId(4)}}));
  if (!status) {
    ASSERT_THAT(status.get_error().message, testing::HasSubstr("routing version 1, which the cluster map lacks"));
  }
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

TEST_F(Routing, ReturningBlockIsAppendedUnlessOneOfItsServicesHasMoved) {
  start_with_two_shards();
  std::erase_if(services, [&](const std::string& name) {
    return ShardRouter(cluster->get_newest_map()).select_group(name) != 0;
  });
  cluster->kill_node(kNodeC);
  const std::vector batches{client->make_batch({services.at(0)}), client->make_batch({services.at(0)}),
                            client->make_batch({services.at(0), services.at(1)})};
  for (const auto& batch : batches) ASSERT_TRUE(insert_batch(kNodeA, batch));
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.given_up_nodes = {kNodeA}})));
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeC, services[1], ShardId(1), 1)));
  ASSERT_TRUE(insert_batch(kNodeC, batches[1]));
  cluster->start_node(kNodeA);
  cluster->run_for(20s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::ElementsAre(batches[0][0].id, batches[1][0].id));
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);

  std::vector<TestPiece> pieces;
  for (const auto& batch : batches) {
    ASSERT_TRUE(insert_batch(kNodeC, batch));
    std::ranges::copy(batch, std::back_inserter(pieces));
  }
  expect_one_copy_of_each(pieces);
}

TEST_F(Routing, FenceBeforeTheForkDoesNotQuarantineABranch) {
  options.replica.log_retention_entries = 16;
  start_with_two_shards();
  insert_pieces(kNodeA, 3);
  ASSERT_TRUE(add_shards(3));
  insert_pieces(kNodeA, 3);
  cluster->run_for(3s);
  ASSERT_NE(get_status(kNodeC).routing.fence_version, RoutingVersion(0));
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 30);
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.given_up_nodes = {kNodeA}})));
  heal_faults();
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

// Status asks no removed node, so it would never report that node's quarantine.
TEST_F(Routing, RemovedNodeQuarantinesItsBlocksOnAReplica) {
  start_with_two_shards();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 3);
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.given_up_nodes = {kNodeA}})));
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeC, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeA, kNodeD}); })));
  wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeC, [](ClusterMap& map) { map.nodes[kNodeA.value].state = NodeState::kRemoved; })));
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeC, 3)));
  cluster->run_for(5s);
  cluster->start_node(kNodeA);
  cluster->run_for(20s);
  EXPECT_FALSE(cluster->get_replica_status(kNodeA));
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
  EXPECT_EQ(get_statistics(kNodeD).quarantined_block_count, 3);
}

TEST_F(Routing, RestoreCreatesAnUnroutedShardWhoseReplicasAreFencedButHaveNoLog) {
  start_with_two_shards();
  const StoreImage old_store = cluster->get_store().get_image();
  cluster->intercept_transactions([](NodeId /*node*/, const Transaction& transaction) {
    const bool reads_genesis = !transaction.reads.empty() && transaction.reads[0].begin.starts_with("genesis/");
    return TransactionDelays{.request = reads_genesis ? 10s : 0s};
  });
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) { append_shards(map, 3, {}); })));
  cluster->run_for(2s);
  const NodeId replica = cluster->get_newest_map().shards[2].replicas[0];
  const auto report = cluster->run_call(cluster->run_on_node<LogReport>(kNodeA, [replica](NodeProcess& process) {
    return call_node(*process.network, replica, FenceLogRequest{ShardId(2), Epoch(2)});
  }));
  ASSERT_EQ(report->checkpoint.epoch, Epoch(0));
  cluster->roll_back_store(old_store);
  heal_faults();
  cluster->run_for(15s);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  ASSERT_TRUE(add_shards(3));
  const auto batch = client->make_batch(services);
  EXPECT_TRUE(insert_batch(kNodeA, batch));
  expect_one_copy_of_each(batch);
}

// The parameter is true for a cluster that 1eb9553 has restored from a backup, which raised only the map's epoch.
class AddedShard : public Routing, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_with_two_shards();
    ASSERT_TRUE(
        cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { map.epoch = Epoch(GetParam() ? 2 : 1); })));
  }
};

INSTANTIATE_TEST_SUITE_P(IsRestored, AddedShard, testing::Bool());

TEST_P(AddedShard, RefusesTheFirstPositionsOnlyInARestoredCluster) {
  ASSERT_TRUE(add_shards(3));
  const auto batch = client->make_batch(services);
  ASSERT_TRUE(insert_batch(kNodeB, batch));
  expect_one_copy_of_each(batch);
  const NodeId node = cluster->find_process(kNodeB)->directory->get_map()->shards[2].replicas[0];
  const auto pieces = read_pieces(node, ShardId(2), {.min_position = Position(1)});
  ASSERT_EQ(!pieces, GetParam());
  if (!pieces) EXPECT_EQ(pieces.get_error().code, ErrorCode::kLogDiverged);
}

TEST_P(AddedShard, ReplicaReplacesItsEmptyLogWhenTheShardIsAddedAgainOnOtherNodes) {
  const StoreImage old_store = cluster->get_store().get_image();
  const auto add_unrouted_shard = [this](const ReplicaSet& replicas) {
    return cluster->run_call(cluster->update_map(kNodeB, [replicas](ClusterMap& map) {
      append_shards(map, 3, {});
      map.shards[2].replicas = replicas;
    }));
  };
  // Only node A keeps the log of the first addition, and it is down during the second.
  for (const NodeId node : {kNodeC, kNodeD, NodeId(4)}) cluster->cut_power(node);
  cluster->run_for(1s);
  const DiskImage old_disk = cluster->get_disk(kNodeB).take_image();
  ASSERT_TRUE(add_unrouted_shard({kNodeA, kNodeB, kNodeC}));
  cluster->run_for(3s);
  ASSERT_EQ(get_status(kNodeA, ShardId(2)).epoch, Epoch(1));
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB, old_disk);
  cluster->roll_back_store(old_store);
  for (const NodeId node : {kNodeB, kNodeC, kNodeD, NodeId(4)}) cluster->start_node(node);
  cluster->run_for(10s);
  ASSERT_TRUE(add_unrouted_shard({kNodeA, kNodeC, kNodeD}));
  // A second update makes the store's map newer than node A's.
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { append_shards(map, 4, {}); })));
  heal_faults();
  cluster->run_for(10s);
  EXPECT_EQ(get_status(kNodeA, ShardId(2)).replicas, (ReplicaSet{kNodeA, kNodeC, kNodeD}));
  ASSERT_TRUE(add_shards(4));
  const auto batch = client->make_batch(services);
  EXPECT_TRUE(insert_batch(kNodeB, batch));
  expect_one_copy_of_each(batch);
}

TEST_F(Routing, ShardThatAnEarlierReleaseAddedAfterItsRestoreRefusesAnOldPosition) {
  options.format_version = 2;
  start_with_two_shards();
  // 1eb9553 starts an added shard at position 0 even in a restored cluster, so the map's epoch is raised afterwards.
  ASSERT_TRUE(add_shards(3));
  auto inserted_pieces = client->make_batch(services);
  ASSERT_TRUE(insert_batch(kNodeB, inserted_pieces));
  const NodeId replica = cluster->get_newest_map().shards[2].replicas[0];
  const Position old_position = get_status(replica, ShardId(2)).position;
  ASSERT_GT(old_position, Position(0));
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { map.epoch = Epoch(2); })));
  cluster->run_for(5s);
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(10s);
  EXPECT_TRUE(read_pieces(replica, ShardId(2), {.min_position = old_position}));
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeB, [](ClusterMap& map) { map.format_version = kClusterFormatVersion; })));
  for (int index = 0; index < 20; ++index) {
    const auto batch = client->make_batch(services);
    ASSERT_TRUE(insert_batch(kNodeB, batch));
    std::ranges::copy(batch, std::back_inserter(inserted_pieces));
    cluster->run_for(200ms);
  }
  const Position new_position = get_status(replica, ShardId(2)).position;
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(10s);
  for (const bool is_log_restored : {false, true}) {
    if (is_log_restored) {
      cluster->roll_back_store({});
      cluster->run_for(10s);
      ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {})));
      cluster->run_for(10s);
    }
    expect_one_copy_of_each(inserted_pieces);
    EXPECT_TRUE(read_pieces(replica, ShardId(2), {.min_position = new_position}));
    // The cluster of the backup may have returned either of these.
    for (const Position position : {old_position, old_position + 1}) {
      const auto pieces = read_pieces(replica, ShardId(2), {.min_position = position});
      ASSERT_FALSE(pieces);
      EXPECT_EQ(pieces.get_error().code, ErrorCode::kLogDiverged);
    }
  }
}

TEST_F(Routing, AddedShardKeepsItsPositionsAfterAnInterruptedRestore) {
  start_with_two_shards();
  ASSERT_TRUE(add_shards(3));
  ASSERT_TRUE(insert_batch(kNodeB, client->make_batch(services)));
  const NodeId replica = cluster->get_newest_map().shards[2].replicas[0];
  const Position position = get_status(replica, ShardId(2)).position;
  ASSERT_GT(position, Position(0));
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { map.epoch = Epoch(2); })));
  cluster->run_for(5s);
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(10s);
  EXPECT_TRUE(read_pieces(replica, ShardId(2), {.min_position = position}));
}

TEST_F(Routing, MapThatLacksAShardDeletesNoReplica) {
  start_with_two_shards();
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) {
    append_shards(map, 3, {});
    map.shards[2].replicas = {kNodeA, kNodeB, kNodeC};
  })));
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->get_replica_status(kNodeA, ShardId(2)));
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { map.shards.pop_back(); })));
  cluster->run_for(20s);
  EXPECT_TRUE(cluster->get_replica_status(kNodeA, ShardId(2)));
}

TEST_F(Routing, FilterSavesTheLookupsOfNewBatchesAndPassesRetries) {
  start_with_two_shards();
  std::vector<TestPiece> pieces;
  std::vector<std::vector<TestPiece>> batches;
  const auto insert_new_batches = [&] {
    for (int index = 0; index < 10; ++index) {
      ASSERT_TRUE(insert_batch(kNodeA, batches.emplace_back(client->make_batch(services))));
      std::ranges::copy(batches.back(), std::back_inserter(pieces));
    }
  };
  const BatchRouter& router = *cluster->find_process(kNodeA)->batch_router;
  insert_new_batches();
  // The filters of the first change do not hold the keys between the two.
  for (const uint32_t shard_count : {3, 4}) {
    ASSERT_TRUE(add_shards(shard_count));
    EXPECT_EQ(insert_batch(kNodeA, batches.back())->duplicate_row_count, 24);
    insert_new_batches();
    const uint64_t lookup_count = router.get_key_lookup_count();
    insert_new_batches();
    EXPECT_LE(router.get_key_lookup_count(), lookup_count + 2);
    for (const auto& batch : batches) EXPECT_EQ(insert_batch(kNodeA, batch)->duplicate_row_count, 24);
  }
  expect_one_copy_of_each(pieces);
}

TEST_F(Routing, ReadsSkipFormerShardsForLaterTimesAndAfterRetention) {
  options.replica.retention = 60s;
  start_with_two_shards();
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[0], ShardId(0), 1)));
  ASSERT_TRUE(insert_batch(kNodeA, client->make_batch(services)));
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, services[0], ShardId(1), 1)));
  const auto new_batch = client->make_batch({services[0]});
  ASSERT_TRUE(insert_batch(kNodeA, new_batch));
  // The first read learns the horizons.
  const auto count_read_shards = [&](PieceId first_piece) {
    cluster->run_for(3s);
    EXPECT_TRUE(cluster->run_call(client->read_service(kNodeB, services[0], 0, first_piece)));
    return *cluster->run_call(client->read_service(kNodeB, services[0], 0, first_piece));
  };
  EXPECT_EQ(count_read_shards(new_batch[0].id), 1);
  EXPECT_EQ(count_read_shards({}), 2);
  cluster->run_for(3min);
  EXPECT_EQ(count_read_shards({}), 1);
}

TEST_F(Routing, LookupsEndWithTheDeduplicationWindow) {
  options.replica.deduplication_blocks = 2;
  options.replica.deduplication_time = 2s;
  start_with_two_shards();
  ASSERT_TRUE(insert_batch(kNodeA, client->make_batch(services)));
  ASSERT_TRUE(add_shards(4));
  const auto count_lookups_of_one_batch = [&] {
    const BatchRouter& router = *cluster->find_process(kNodeA)->batch_router;
    const uint64_t earlier_count = router.get_key_lookup_count();
    EXPECT_TRUE(insert_batch(kNodeA, client->make_batch(services)));
    cluster->run_for(1s);
    return router.get_key_lookup_count() - earlier_count;
  };
  EXPECT_EQ(count_lookups_of_one_batch(), 2);
  for (int index = 0; index < 5; ++index) count_lookups_of_one_batch();
  EXPECT_EQ(count_lookups_of_one_batch(), 0);
}

}  // namespace
}  // namespace wintrail
