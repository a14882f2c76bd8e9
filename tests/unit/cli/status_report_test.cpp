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
      statuses.emplace_back(NodeStatus{.has_store_quorum = true});
    }
    for (ShardId shard; shard.value < 60; shard = shard + 1) {
      map.shards.push_back({.replicas = {NodeId(0), NodeId(1), NodeId(2)}});
      for (std::optional<NodeStatus>& status : statuses) {
        status->replicas.push_back(
            {.shard = shard, .state = ReplicaState::kActive, .target_row_count = 1000, .accepts_inserts = true});
      }
    }
  }
  std::string format_report() const {
    return format_status_report(describe_cluster(map, statuses), TextStyler(ColorMode::kNever), false);
  }

  ClusterMap map;
  std::vector<std::optional<NodeStatus>> statuses;
};

TEST_F(StatusReportTest, HealthyClusterCountsEachLineOnceAndListsNoShard) {
  EXPECT_THAT(format_report(),
              StartsWith("HEALTHY  3/3 nodes up, 60/60 shards healthy, store has a quorum\n60,000 lines"));
  EXPECT_THAT(format_report(), Not(HasSubstr("SHARD")));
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
  EXPECT_THAT(format_report(), HasSubstr("Inserts are refused for shards: 0, 1, 2, 3, 4, 5, 6, 7 and 52 more"));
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

}  // namespace
}  // namespace wintrail
