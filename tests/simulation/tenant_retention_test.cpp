// The TenantChecker compares the true age of each expired row with its tenant's retention.
#include <gmock/gmock.h>

#include "part/service_key.h"
#include "replica/removal/retention_admin.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class TenantRetention : public Scenario {
 protected:
  // Inserts one block with a piece of each of `tenants`.
  void insert_block(const std::vector<std::string>& tenants = {"", "red", "blue"}) {
    std::vector<TestPiece> batch;
    for (const std::string& tenant : tenants) {
      batch.push_back(cluster->make_piece());
      batch.back().service = make_service_key(tenant, "api");
      piece_tenants[batch.back().id] = tenant;
    }
    ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, batch)));
  }

  std::vector<std::string> list_shown_tenants(NodeId node = kNodeB) {
    std::vector<std::string> tenants;
    for (const PieceId id : *read_pieces(node)) tenants.push_back(piece_tenants.at(id));
    std::ranges::sort(tenants);
    return tenants;
  }

  Status set_retention(NodeId node, const std::string& tenant, std::optional<Duration> retention) {
    return cluster->run_call(cluster->get_tenant_checker().set_retention(node, tenant, retention));
  }

  void resume_expiry(NodeId node) {
    const RetentionCommand command{.change = {.duration = options.replica.retention}, .is_confirmed = true};
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<RetentionOutcome>(
        node, [command](NodeProcess& process) { return change_retention(process.get_environment(), command); })));
  }

  // C must have been down since before the changes that only A is to keep.
  void give_up_first_node() {
    cluster->disable_checks();
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(5s);
  }

  std::map<PieceId, std::string> piece_tenants;
};

TEST_F(TenantRetention, EachTenantExpiresAtItsOwnTimeAndThePartWithTheLast) {
  options.replica.retention = 30s;
  options.tenant_retentions = {{"red", 10s}, {"blue", 60s}};
  options.tiering_age = 2s;
  start_cluster();
  insert_block();
  cluster->run_for(15s);
  EXPECT_THAT(list_shown_tenants(), testing::ElementsAre("", "blue"));
  cluster->run_for(20s);
  EXPECT_THAT(list_shown_tenants(), testing::ElementsAre("blue"));
  // One rewrite for each retention but the longest.
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 2);
  EXPECT_FALSE(get_status(kNodeA).has_pending_deletion);
  cluster->run_for(30s);
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
}

TEST_F(TenantRetention, PartWithoutTheTenantIsNeitherRewrittenNorRead) {
  options.tenant_retentions = {{"red", 10s}};
  options.tiering_age = 1s;
  start_cluster();
  insert_block({"", "blue"});
  wait_until([&] { return get_status(kNodeA).tier.remote_part_count == 1; });
  insert_block();
  wait_until([&] { return get_status(kNodeA).tier.remote_part_count == 2; });
  cluster->get_bucket().faults = {.refusal_probability = 1};
  cluster->run_for(15s);
  EXPECT_EQ(count_entries(EntryType::kMaskRows), 1);
  cluster->get_bucket().faults = {};
  wait_until([&] { return get_status(kNodeA).masked_row_count == 0; });
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 1);
}

TEST_F(TenantRetention, ShortRetentionLimitsOnlyTheMergesOfYoungerParts) {
  options.tenant_retentions = {{"red", 16s}};
  options.replica.merge_policy.fan_in = 4;
  start_cluster();
  for (int second = 0; second < 64; ++second) {
    insert_block();
    cluster->run_for(500ms);
    EXPECT_LE(std::ranges::count(list_shown_tenants(), "red"), 2 * (16 + 2 + 3));
  }
  cluster->run_for(40s);
  EXPECT_LT(get_status(kNodeA).target_part_count, 10);
  EXPECT_THAT(list_shown_tenants(), testing::AllOf(testing::SizeIs(128), testing::Not(testing::Contains("red"))));
}

TEST_F(TenantRetention, ReplicasStayActiveWhileTheyLoadAMask) {
  options.tenant_retentions = {{"red", 5s}};
  start_cluster();
  insert_block();
  cluster->run_for(2s);
  const auto is_inactive = [&](NodeId node) { return get_status(node).state != ReplicaState::kActive; };
  EXPECT_FALSE(cluster->run_until([&] { return std::ranges::any_of(cluster->get_nodes(), is_inactive); }, 10s));
  EXPECT_EQ(count_entries(EntryType::kMaskRows), 1);
}

TEST_F(TenantRetention, BacklogOfRewritesLeavesRoomForADeletion) {
  options.tenant_retentions = {{"red", 2s}};
  options.replica.max_mask_bytes = 400;
  start_cluster();
  cluster->disable_checks();
  set_merges_paused(true);
  for (int second = 0; second < 40; ++second) {
    insert_block();
    cluster->run_for(1s);
  }
  ASSERT_GT(std::ranges::count(list_shown_tenants(), "red"), 10);
  delete_pieces(kNodeA, "blue", {PieceId(3)});
  set_merges_paused(false);
  cluster->run_for(20s);
  EXPECT_THAT(list_shown_tenants(), testing::AllOf(testing::SizeIs(79), testing::Not(testing::Contains("red"))));
}

TEST_F(TenantRetention, ContinuousExpiryDoesNotHoldBackTheDeletionOfFiles) {
  options.tenant_retentions = {{"red", 2s}};
  options.tiering_age = 200ms;
  start_cluster();
  for (int second = 0; second < 60; ++second) {
    insert_block();
    cluster->run_for(1s);
    for (const NodeId node : cluster->get_nodes()) {
      const auto status = cluster->get_replica_status(node, {}, StatusDetail::kFiles);
      ASSERT_LT(std::ranges::count(status->files, false, &PartFileStatus::is_logged), 25) << "node " << node.value;
    }
  }
}

TEST_F(TenantRetention, FastClockOfOneNodeExpiresNothing) {
  options.tenant_retentions = {{"red", 1h}};
  start_cluster();
  insert_block();
  cluster->set_wall_clock_offset(kNodeA, 2h);
  cluster->run_for(20s);
  EXPECT_EQ(count_entries(EntryType::kMaskRows), 0);
}

TEST_F(TenantRetention, LengtheningWinsOverAMaskInFlight) {
  options.tenant_retentions = {{"red", 5s}};
  start_cluster();
  insert_block();
  bool has_staged = false;
  cluster->intercept_messages([&](const NetworkMessage& message) {
    if (message.type != MessageType::kStagePart || !message.is_reply) return 0ms;
    has_staged = true;
    return 1500ms;
  });
  wait_until([&] { return has_staged; });
  ASSERT_TRUE(set_retention(kNodeB, "red", 1h));
  cluster->intercept_messages({});
  cluster->run_for(30s);
  EXPECT_THAT(list_shown_tenants(), testing::Contains("red"));
}

TEST_F(TenantRetention, RollbackOfTheStoreDoesNotReviveAShorterOne) {
  options.tenant_retentions = {{"red", 30s}};
  start_cluster();
  insert_block();
  const StoreImage old_store = cluster->get_store().get_image();
  ASSERT_TRUE(set_retention(kNodeB, "red", 1h));
  cluster->roll_back_store(old_store);
  cluster->run_for(1min);
  EXPECT_FALSE(set_retention(kNodeA, "blue", 2h));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  cluster->run_for(10s);
  EXPECT_EQ(cluster->get_newest_map().tenant_retentions, (TenantRetentions{{"red", 1h}}));
  EXPECT_THAT(list_shown_tenants(), testing::Contains("red"));
}

TEST_F(TenantRetention, GiveUpSuspendsItAndOnlyALongerOneReturns) {
  options.tenant_retentions = {{"red", 40s}};
  start_cluster();
  insert_block();
  cluster->run_for(2s);
  cluster->kill_node(kNodeC);
  ASSERT_TRUE(set_retention(kNodeA, "blue", 50s));
  ASSERT_TRUE(set_retention(kNodeA, "red", 1h));
  give_up_first_node();
  cluster->run_for(1min);
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  EXPECT_EQ(cluster->get_newest_map().tenant_retentions, (TenantRetentions{{"red", 1h}}));
  ASSERT_TRUE(set_retention(kNodeC, "", 1s));
  cluster->run_for(10s);
  EXPECT_THAT(list_shown_tenants(), testing::ElementsAre("", "blue", "red"));
  resume_expiry(kNodeC);
  cluster->run_for(10s);
  EXPECT_THAT(list_shown_tenants(), testing::ElementsAre("blue", "red"));
}

TEST_F(TenantRetention, ReturningDeletionDoesNotRepeatAnExpiry) {
  options.tenant_retentions = {{"red", 10s}};
  start_cluster();
  cluster->disable_checks();
  insert_block({"red", "red", "blue"});
  cluster->run_for(2s);
  cluster->kill_node(kNodeC);
  delete_pieces(kNodeA, "red", {PieceId(1)});
  cluster->run_for(15s);
  ASSERT_THAT(list_shown_tenants(), testing::ElementsAre("blue"));
  give_up_first_node();
  ASSERT_TRUE(set_retention(kNodeC, "red", 1h));
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::Contains(PieceId(2)));
  EXPECT_THAT(get_statistics(kNodeA).unrepeated_deletions, testing::SizeIs(1));
}

TEST_F(TenantRetention, ReturningDeletionIsRepeatedBesideTheExpiryOfAnotherTenant) {
  options.tenant_retentions = {{"red", 10s}};
  start_cluster();
  cluster->disable_checks();
  insert_block({"blue", "blue", "red"});
  cluster->run_for(2s);
  cluster->kill_node(kNodeC);
  delete_pieces(kNodeA, "blue", {PieceId(1)});
  cluster->run_for(15s);
  ASSERT_THAT(list_shown_tenants(), testing::ElementsAre("blue"));
  give_up_first_node();
  ASSERT_TRUE(set_retention(kNodeC, "red", 1h));
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::ElementsAre(PieceId(2), PieceId(3)));
  EXPECT_THAT(get_statistics(kNodeA).unrepeated_deletions, testing::IsEmpty());
}

TEST_F(TenantRetention, IsRefusedUntilEveryNodeIsUpgraded) {
  options.format_version = 2;
  start_cluster();
  EXPECT_EQ(set_retention(kNodeA, "red", 1h).get_error().code, ErrorCode::kConflict);
}

}  // namespace
}  // namespace wintrail
