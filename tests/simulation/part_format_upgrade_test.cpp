#include "simulation/scenario.h"

namespace wintrail {
namespace {

TEST_F(Scenario, MergesWriteTheNewestPartFormatOnlyAfterTheRaise) {
  const auto merge_pieces = [this](size_t piece_count) {
    insert_pieces(kNodeA, piece_count);
    cluster->run_for(1min);
    expect_convergence();
    const ReplicaStatus status = *cluster->find_process(kNodeB)->host->get_replica_status({}, StatusDetail::kParts);
    EXPECT_EQ(status.parts.size(), 1);
    return status.parts.at(0).summary.format_version;
  };
  options.format_version = kPreviousClusterFormatVersion;
  options.replica.reproduces_merges = true;
  start_cluster();
  EXPECT_EQ(merge_pieces(3), kRollupFormatVersion);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { map.format_version = kClusterFormatVersion; })));
  EXPECT_EQ(merge_pieces(3), kLongIdHashFormatVersion);
  EXPECT_GE(get_statistics(kNodeB).reproduced_merge_count, 2);
}

}  // namespace
}  // namespace wintrail
