#include "cli/status_report.h"

#include <gmock/gmock.h>

#include "server/node_status.h"

namespace wintrail {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class StatusReportTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 3; ++index) {
      map.nodes.push_back({.name = fmt::format("node-{}", index)});
      statuses.emplace_back(NodeStatus{.has_store_quorum = true, .max_format_version = kClusterFormatVersion});
      report.store.members.push_back({.name = fmt::format("coordinator-{}", index), .state = MemberState::kVoting});
    }
    for (ShardId shard; shard.value < 60; shard = shard + 1) {
      map.shards.push_back({.replicas = {NodeId(0), NodeId(1), NodeId(2)}});
      for (std::optional<NodeStatus>& status : statuses) {
        status->replicas.push_back({.shard = shard,
                                    .state = ReplicaState::kActive,
                                    .replicas = map.shards.back().replicas,
                                    .target_row_count = 1000,
                                    .accepts_inserts = true});
      }
    }
  }
  std::string format_report() const {
    return format_status_report(describe_cluster(map, report), TextStyler(ColorMode::kNever), false);
  }

  ClusterMap map{.format_version = kClusterFormatVersion, .retention = 24h};
  ClusterReport report;
  std::vector<std::optional<NodeStatus>>& statuses = report.nodes;
};

TEST_F(StatusReportTest, HealthyClusterCountsEachLineOnceAndListsNoShard) {
  EXPECT_THAT(format_report(),
              StartsWith("HEALTHY  3/3 nodes up, 60/60 shards healthy, store has a quorum\n60,000 lines"));
  EXPECT_THAT(format_report(), Not(HasSubstr("SHARD")));
}

TEST_F(StatusReportTest, NamesTheUnreadablePartOfAReplacedReplica) {
  map.nodes.push_back({.name = "node-3"});
  statuses.emplace_back(NodeStatus{.has_store_quorum = true, .max_format_version = kClusterFormatVersion});
  statuses.back()->replicas.push_back({.shard = ShardId(7), .branch_problem = "cannot read part 3"});
  EXPECT_THAT(format_report(), HasSubstr("Keep the disk of node-3: shard 7: cannot read part 3"));
  statuses[0]->replicas[0].problem = statuses[0]->replicas[0].branch_problem = "cannot read part 4";
  EXPECT_THAT(format_report(), Not(HasSubstr("Keep the disk of node-0")));
  statuses[0]->replicas[0].problem = "cannot write the log";
  EXPECT_THAT(format_report(), HasSubstr("Keep the disk of node-0"));
}

TEST_F(StatusReportTest, OneUnreachableNodeIsDegraded) {
  statuses[1].reset();
  EXPECT_THAT(format_report(), StartsWith("DEGRADED  2/3 nodes up, 0/60 shards healthy"));
  EXPECT_THAT(format_report(), HasSubstr("! Unreachable nodes: node-1\n"));
  EXPECT_THAT(format_report(), HasSubstr("(44 more with --all)"));
}

TEST_F(StatusReportTest, TwoUnreachableNodesRefuseInserts) {
  statuses[1].reset();
  statuses[2].reset();
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(),
              HasSubstr("Inserts are refused for shards (not_enough_replicas): 0, 1, 2, 3, 4, 5, 6, 7 and 52 more"));
}

TEST_F(StatusReportTest, LostQuorumIsUnavailable) {
  for (std::optional<NodeStatus>& status : statuses) status->has_store_quorum = false;
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(), HasSubstr("store has no quorum"));
}

TEST_F(StatusReportTest, RebuildShowsItsRemainingBytes) {
  statuses[2]->replicas[7].state = ReplicaState::kLost;
  statuses[2]->replicas[7].pending_byte_count = 2'500'000;
  EXPECT_THAT(format_report(), HasSubstr("! node-2 is rebuilding shards: 7\n"));
  EXPECT_THAT(format_report(), HasSubstr("node-2 rebuilding, 2.5 MB left"));
}

TEST_F(StatusReportTest, EachFullDiskCountsAsALostCopy) {
  statuses[0]->disk_problem = Error{ErrorCode::kDiskFull, "no space"};
  EXPECT_THAT(format_report(), StartsWith("DEGRADED"));
  statuses[2]->disk_problem = statuses[0]->disk_problem;
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(), HasSubstr("! Nodes whose disk is full: node-0, node-2\n"));
  statuses[2].reset();
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (disk_full): 0, 1"));
}

TEST_F(StatusReportTest, FailedWritesOfOneShardAffectOnlyThatShard) {
  statuses[0]->replicas[7].disk_error = ErrorCode::kDiskFailure;
  EXPECT_THAT(format_report(), StartsWith("DEGRADED  3/3 nodes up, 59/60"));
  statuses[1]->replicas[7].is_voting = false;
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (disk_failure): 7\n"));
}

TEST_F(StatusReportTest, OwnLatestInsertOverridesTheProbesAndOtherNodes) {
  statuses[1]->inserts.outcomes[ShardId(7)] = {.age = 0s};
  report.own_inserts.outcomes[ShardId(7)] = {1s, ErrorCode::kTimeout};
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (timeout): 7\n"));
  std::swap(report.own_inserts.outcomes[ShardId(7)].error, statuses[1]->inserts.outcomes[ShardId(7)].error);
  EXPECT_THAT(format_report(), StartsWith("HEALTHY"));
}

TEST_F(StatusReportTest, IdleNodeReportsTheLatestInsertOfANodeThatReachesTheStore) {
  statuses[1]->inserts.outcomes[ShardId(7)] = {2s};
  statuses[2]->inserts.outcomes[ShardId(7)] = {1s, ErrorCode::kNoQuorum};
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (no_quorum): 7\n"));
  statuses[2]->has_store_quorum = false;
  EXPECT_THAT(format_report(), StartsWith("DEGRADED"));
  statuses[2]->has_store_quorum = true;
  statuses[1]->inserts.outcomes[ShardId(7)].age = 0s;
  EXPECT_THAT(format_report(), StartsWith("HEALTHY"));
}

TEST_F(StatusReportTest, RecentFailuresAreDegradedEvenIfTheLatestInsertSucceeded) {
  report.own_inserts = {.outcomes = {{ShardId(7), {}}}, .failure_count = 3};
  EXPECT_THAT(format_report(), StartsWith("DEGRADED"));
  EXPECT_THAT(format_report(), HasSubstr("! Inserts that have just failed at this node: 3\n"));
}

TEST_F(StatusReportTest, StartingReplicaWithoutTheStoreIsAMissingReplica) {
  statuses[2].reset();
  statuses[0]->probe = {.unreachable_peers = {NodeId(2)}};
  statuses[1]->has_store_quorum = false;
  for (ReplicaStatus& replica : statuses[1]->replicas) replica = {.shard = replica.shard, .is_voting = false};
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (not_enough_replicas): 0, 1"));
}

TEST_F(StatusReportTest, InsertsNeedALinkFromAWriterToAPeer) {
  statuses[0]->probe = {.unreachable_peers = {NodeId(1), NodeId(2)}};
  statuses[1]->probe = {.unreachable_peers = {NodeId(0), NodeId(2)}};
  statuses[2]->probe = {.unreachable_peers = {NodeId(0)}};
  EXPECT_THAT(format_report(), StartsWith("DEGRADED"));
  EXPECT_THAT(format_report(), HasSubstr("! Nodes that cannot reach node-0: node-1, node-2\n"));
  statuses[2]->replicas[5].accepts_inserts = false;
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (not_enough_replicas): 5\n"));
}

// The report that node-1 collects if it cannot reach node-2, and neither can write shard 7.
TEST_F(StatusReportTest, UnwritableReplicaBehindABrokenLinkDoesNotCount) {
  statuses[0]->probe.emplace();
  statuses[1]->probe = {.unreachable_peers = {NodeId(2)}};
  statuses[1]->replicas[7].disk_error = ErrorCode::kDiskFailure;
  statuses[2].reset();
  statuses[0]->inserts.outcomes[ShardId(7)] = {1s, ErrorCode::kDiskFailure};
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards (disk_failure): 7\n"));
}

TEST_F(StatusReportTest, ActiveReplicasThatCannotReadServeNoQueries) {
  for (std::optional<NodeStatus>& status : statuses) status->probe = {.read_errors = {{ShardId(3), Error{}}}};
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(), HasSubstr("! Queries fail for shards: 3\n"));
}

TEST_F(StatusReportTest, OwnLatestQueryOverridesTheProbes) {
  report.own_queries.outcomes = {{ShardId(2), {}}, {ShardId(3), {1s, ErrorCode::kDataUnavailable}}};
  EXPECT_THAT(format_report(), HasSubstr("! Queries fail for shards: 3\n"));
}

TEST_F(StatusReportTest, CoordinatorThatDoesNotVoteIsNamed) {
  for (const MemberState state : {MemberState::kUnreachable, MemberState::kLeaderless, MemberState::kLearner}) {
    report.store.members[1].state = state;
    EXPECT_THAT(format_report(), StartsWith("DEGRADED"));
    EXPECT_THAT(format_report(), HasSubstr(": coordinator-1\n"));
  }
}

TEST_F(StatusReportTest, StoreThatRefusesWritesIsUnavailable) {
  report.store.alarms = {"CORRUPT"};
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(), HasSubstr("alarm: CORRUPT\n"));
  report.store.alarms.clear();
  report.store.write_refusal = "permission denied";
  EXPECT_THAT(format_report(), StartsWith("UNAVAILABLE"));
  EXPECT_THAT(format_report(), HasSubstr("permission denied"));
}

TEST_F(StatusReportTest, ShardWithoutACurrentReplicaMakesTheTotalsIncomplete) {
  statuses[0].reset();
  statuses[1]->replicas[9].state = ReplicaState::kStarting;
  statuses[2]->replicas[9] = {.shard = ShardId(9), .state = ReplicaState::kLost};
  EXPECT_THAT(format_report(), HasSubstr("At least 59,000 lines in 0 B per copy (incomplete: 1 shards are unknown)"));
  EXPECT_THAT(format_report(), testing::ContainsRegex("\n9 +unavailable( +unknown){4} "));
}

TEST_F(StatusReportTest, UpgradeIsHealthyAndNamesTheRemainingNodes) {
  map.format_version = 2;
  statuses[2]->max_format_version = 2;
  EXPECT_THAT(format_report(), StartsWith("HEALTHY"));
  EXPECT_THAT(format_report(), testing::ContainsRegex("format version stays at 2 [^:]*: node-2\n"));
}

}  // namespace
}  // namespace wintrail
