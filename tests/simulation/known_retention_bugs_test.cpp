// Lines that outlive the retention, as docs/known-issues.md describes.
#include "part/service_key.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using KnownRetentionBugs = Scenario;

TEST_F(KnownRetentionBugs, PartFromAFastClockExpiresInTimeAfterEveryReplicaWasDown) {
  options.replica.retention = 60s;
  start_cluster();
  cluster->kill_node(kNodeC);
  cluster->set_wall_clock_offset(kNodeA, 30s);
  restart_node(kNodeA);
  wait_until([&] { return get_status(kNodeA).accepts_inserts; });
  insert_pieces(kNodeA, 1);
  cluster->set_wall_clock_offset(kNodeA, 0s);
  heal_faults();
  // The new processes see a timestamp that is no longer in the future.
  for (const NodeId node : cluster->get_nodes()) cluster->kill_node(node);
  cluster->run_for(35s);
  heal_faults();
  cluster->run_for(20s);
  ASSERT_EQ(get_status(kNodeA).target_part_count, 1);
  cluster->run_for(20s);
  const uint64_t overdue_part_count = get_status(kNodeA).target_part_count;
  cluster->run_for(25s);
  ASSERT_EQ(get_status(kNodeA).target_part_count, 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(overdue_part_count, 0), "overdue_part_count");
}

TEST_F(KnownRetentionBugs, TenantLineExpiresInTimeAfterEveryReplicaWasDown) {
  options.tenant_retentions = {{"red", 30s}};
  start_cluster();
  TestPiece piece = cluster->make_piece();
  piece.service = make_service_key("red", "api");
  ASSERT_TRUE(try_insert(kNodeA, piece));
  for (const NodeId node : cluster->get_nodes()) cluster->kill_node(node);
  cluster->run_for(25s);
  heal_faults();
  cluster->run_for(25s);
  const size_t overdue_line_count = read_pieces(kNodeA)->size();
  // The delay is no longer than the outage.
  cluster->run_for(10s);
  ASSERT_TRUE(read_pieces(kNodeA)->empty());
  EXPECT_KNOWN_BUG(EXPECT_EQ(overdue_line_count, 0), "overdue_line_count");
}

}  // namespace
}  // namespace wintrail
