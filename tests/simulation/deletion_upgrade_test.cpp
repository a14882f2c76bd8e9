// A deletion during an upgrade from a release whose replicas ignore its bound.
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

}  // namespace
}  // namespace wintrail
