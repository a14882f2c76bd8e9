// The scope of a deletion, through a node whose cluster map lacks the added shards and after restarts.
#include <gmock/gmock.h>

#include "deletion/deletion_service.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class DeletionWithOldMap : public Scenario {
 protected:
  // D holds no replica of shard 0, and reads the store as it was before shard 1 was added.
  void SetUp() override {
    options.node_count = 4;
    options.max_shard_count = 2;
    options.shards_per_group = 1;
    start_cluster();
    cluster->get_store().set_stale_reads(kNodeD, cluster->get_store().get_image());
    drop_requests(MessageType::kClusterMap, kNodeD);
    ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2)));
    cluster->run_for(10s);
    ASSERT_EQ(cluster->find_process(kNodeD)->directory->get_map()->shards.size(), 1);
    for (const NodeId node : cluster->get_nodes()) {
      NodeProcess& process = *cluster->find_process(node);
      services_.try_emplace(node, process.get_environment(), *process.host);
    }
  }

  // A dry run goes to the same shards, and adds no entry that the simulator's model would not know.
  Result<DeletionResult> run_deletion(NodeId node, std::optional<DeletionScope> scope = std::nullopt) {
    DeletionService& service = services_.at(node);
    const DeleteLinesRequest request{
        .deletion = service.make_request("", {}), .filter = R"({service="absent"})", .is_dry_run = true};
    return cluster->run_call(service.delete_lines(request, std::move(scope)));
  }

  Result<std::vector<DeletionReport>> list_deletions(NodeId node) {
    return cluster->run_call(services_.at(node).list_deletions(""));
  }

 private:
  std::map<NodeId, DeletionService> services_;
};

TEST_F(DeletionWithOldMap, CoversShardsThatOnlyTheSecondReadOfTheMapShows) {
  cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
    if (message.type == ReadDeletionBoundRequest::kType) cluster->get_store().set_stale_reads(kNodeD, std::nullopt);
    return 0s;
  });
  const auto result = run_deletion(kNodeD);
  ASSERT_TRUE(result) << result.get_error().message;
  EXPECT_EQ(result->scope.bounds.size(), 2);
}

TEST_F(DeletionWithOldMap, ListsNoDeletionWithoutAllOfItsShards) {
  cluster->disable_checks();
  for (const ShardId shard : {ShardId(0), ShardId(1)}) {
    ReplicaSet replicas = cluster->get_newest_map().shards[shard.value].replicas;
    std::erase(replicas, kNodeD);
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<uint64_t>(replicas[0], [shard](NodeProcess& process) {
      return process.host->mask_rows(shard, {.id = 1, .shard_count = 2},
                                     [](auto&&...) -> Task<Result<RowMask>> { co_return RowMask(); });
    })));
  }
  EXPECT_FALSE(list_deletions(kNodeD));
  cluster->get_store().set_stale_reads(kNodeD, std::nullopt);
  const auto reports = list_deletions(kNodeD);
  ASSERT_TRUE(reports) << reports.get_error().message;
  EXPECT_NE(reports->at(0).state, DeletionState::kUnacknowledged);
}

TEST_F(DeletionWithOldMap, RefusesAScopeWithMoreShards) {
  const auto preview = run_deletion(kNodeA);
  ASSERT_TRUE(preview) << preview.get_error().message;
  const auto result = run_deletion(kNodeD, preview->scope);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.get_error().message, testing::HasSubstr("scope has 2 shards"));
}

using UnconfirmedScope = Scenario;

TEST_F(UnconfirmedScope, OutlivesATrimAndARestartUnlessItsBlocksDiffer) {
  options.replica.log_retention_entries = 8;
  start_cluster();
  const auto run_dry_run = [&](std::optional<DeletionScope> scope) {
    std::map<NodeId, DeletionService> services;
    for (const NodeId node : cluster->get_nodes()) {
      if (NodeProcess* const process = cluster->find_process(node))
        services.try_emplace(node, process->get_environment(), *process->host);
    }
    DeletionService& service = services.at(kNodeC);
    const DeleteLinesRequest request{
        .deletion = service.make_request("", {}), .filter = R"({service="absent"})", .is_dry_run = true};
    return cluster->run_call(service.delete_lines(request, std::move(scope)));
  };
  schedule_after_entry(EntryType::kCreatePart, [&] {
    cluster->kill_node(kNodeA);
    cluster->kill_node(kNodeB);
  });
  ASSERT_FALSE(try_insert(kNodeC, cluster->make_piece()));
  const auto preview = run_dry_run(std::nullopt);
  ASSERT_TRUE(preview) << preview.get_error().message;
  DeletionScope scope = preview->scope;
  ASSERT_TRUE(scope.bounds.at(0).unconfirmed_hash);
  heal_faults();
  cluster->run_for(10s);
  insert_pieces(kNodeA, 90);
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(10s);
  const auto result = run_dry_run(scope);
  ASSERT_TRUE(result) << result.get_error().message;
  scope.bounds[0].unconfirmed_session->id = ChainHash(1);
  EXPECT_FALSE(run_dry_run(scope));
}

}  // namespace
}  // namespace wintrail
