// A node whose disk has stalled still answers every request that needs no disk.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class StalledDisk : public Scenario {
 protected:
  void start_without_merges() {
    start_cluster();
    set_merges_paused(true);
  }

  void stall_disk(NodeId node) { cluster->set_work_delays(node, {.disk_delay = 10min}); }
};

TEST_F(StalledDisk, KeepsOnlyABoundedSizeOfPushedParts) {
  options.replica.insert_buffer_bytes = 64'000;
  start_without_merges();
  stall_disk(kNodeC);
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_pieces(kNodeA, 200, /*message_bytes=*/4000);
  // Every part that has waited is then written.
  cluster->set_work_delays(kNodeC, {});
  cluster->run_for(11min);
  const ReplicaStatus status = *cluster->get_replica_status(kNodeC, {}, StatusDetail::kFiles);
  uint64_t byte_count = 0;
  for (const PartFileStatus& file : status.files) byte_count += file.byte_count;
  EXPECT_GT(byte_count, 0);
  EXPECT_LT(byte_count, options.replica.insert_buffer_bytes * 3 / 4);
}

TEST_F(StalledDisk, DelaysARebuildByOneTimeout) {
  start_without_merges();
  insert_pieces(kNodeA, 100);
  expect_convergence();
  stall_disk(kNodeC);
  cluster->replace_disk(kNodeB);
  cluster->start_node(kNodeB);
  wait_until([&] { return cluster->get_replica_status(kNodeB) && get_status(kNodeB).state == ReplicaState::kActive; },
             15s);
}

}  // namespace
}  // namespace wintrail
