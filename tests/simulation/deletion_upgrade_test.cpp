// A deletion during an upgrade from a release whose replicas ignore its bound, and whose filters differ.
#include <gtest/gtest.h>

#include "deletion/deletion_service.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

template <class Request>
Task<Result<typename Request::Reply>> make_empty_reply() {
  co_return typename Request::Reply{};
}

class DeletionUpgrade : public Scenario {};

TEST_F(DeletionUpgrade, OnlyAnUpgradedReplicaRunsTheDeletion) {
  start_cluster();
  insert_pieces(kNodeA, 2);
  const ReplicaSet replicas = cluster->get_newest_map().shards[0].replicas;
  size_t unbounded_count = 0;
  for (const NodeId node : {replicas[0], replicas[1]}) {
    Network& network = *cluster->find_process(node)->network;
    serve_requests<ListDeletionsRequest>(network,
                                         [](NodeId, auto) { return make_empty_reply<ListDeletionsRequest>(); });
    serve_requests<DeleteLinesRequest>(network, [&](NodeId, auto) {
      ++unbounded_count;
      return make_empty_reply<DeleteLinesRequest>();
    });
  }
  NodeProcess& process = *cluster->find_process(replicas[2]);
  DeletionService service(process.get_environment(), *process.host);
  // A dry run goes to the same replicas, and adds no entry that the simulator's model would not know.
  const DeleteLinesRequest request{
      .deletion = service.make_request("", {}), .filter = R"({service="absent"})", .is_dry_run = true};
  EXPECT_TRUE(cluster->run_call(service.delete_lines(request, std::nullopt)));
  EXPECT_EQ(unbounded_count, 0);
}

// C has no DeletionService, so it refuses the new messages as an earlier release does.
class DeletionBesideEarlierRelease : public Scenario {
 protected:
  // Only the earlier release lets '.' match a line feed.
  static constexpr const char* kAmbiguousFilter = R"({service="service"} | label_format text="a\nb" | text=~"a.b")";

  void SetUp() override {
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 4);
    upgrade_node(kNodeA);
    upgrade_node(kNodeB);
  }

  void upgrade_node(NodeId node) {
    NodeProcess& process = *cluster->find_process(node);
    services_.try_emplace(node, process.get_environment(), *process.host);
  }

  DeleteLinesRequest make_request(std::string filter) {
    return {.deletion = services_.at(kNodeA).make_request("", {}),
            .filter = std::move(filter),
            .dialect = logql::Dialect::kLoki};
  }

  Result<DeletionResult> delete_lines(std::string filter) {
    return cluster->run_call(services_.at(kNodeA).delete_lines(make_request(std::move(filter)), std::nullopt));
  }

 private:
  std::map<NodeId, DeletionService> services_;
};

TEST_F(DeletionBesideEarlierRelease, IsRefusedOnlyIfTheReleasesSelectOtherLines) {
  const auto refused = delete_lines(kAmbiguousFilter);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.get_error().code, ErrorCode::kConflict);
  EXPECT_EQ(count_entries(EntryType::kConfirmDeletion), 0);
  EXPECT_EQ(delete_lines(R"({service="service"})")->line_count, 5);
}

TEST_F(DeletionBesideEarlierRelease, FollowsTheCurrentRulesAfterTheUpgrade) {
  upgrade_node(kNodeC);
  EXPECT_EQ(delete_lines(kAmbiguousFilter)->line_count, 0);
}

TEST_F(DeletionBesideEarlierRelease, FollowsTheRulesOfThatReleasesGateway) {
  const auto line_count = cluster->run_call(cluster->run_on_node<uint64_t>(kNodeC, [this](NodeProcess& process) {
    return call_node(*process.network, kNodeA, make_request(kAmbiguousFilter));
  }));
  EXPECT_EQ(*line_count, 5);
}

}  // namespace
}  // namespace wintrail
