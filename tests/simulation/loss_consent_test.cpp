// The consent of `restore-log --allow-data-loss` covers only the losses that the command has found, while they last.
#include <gmock/gmock.h>

#include "simulation/scenario.h"

namespace wintrail {
namespace {

class LossConsentTest : public Scenario {
 protected:
  void start_with_one_part() {
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(20s);
    part = cluster->get_replica_status(kNodeA, {}, StatusDetail::kParts)->parts.at(0);
  }

  void report_part(const ReplicaSet& nodes) {
    for (const NodeId node : nodes) cluster->find_process(node)->host->report_suspect_part({}, part.id);
    cluster->run_for(10s);
  }

  void lose_files(const ReplicaSet& nodes) {
    for (const NodeId node : nodes) cluster->get_disk(node).remove_path(find_part_path(node, 1));
    report_part(nodes);
  }

  auto lose_object() {
    auto object = cluster->get_bucket().objects.extract(part.remote_object->address.name);
    report_part({kNodeA, kNodeB, kNodeC});
    return object;
  }

  void accept_loss() { ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true}))); }

  void expect_no_replacement() {
    cluster->run_for(2min);
    EXPECT_EQ(count_entries(EntryType::kReplaceLostPart), 0);
    EXPECT_FALSE(read_pieces(kNodeA));
  }

  void expect_replacement() {
    cluster->run_for(15s);
    EXPECT_THAT(*read_pieces(kNodeA), testing::IsEmpty());
  }

  LoggedPart part;
};

TEST_F(LossConsentTest, EndsWhenThePartTurnsUp) {
  start_with_one_part();
  cluster->kill_node(kNodeC);
  lose_files({kNodeA, kNodeB});
  drop_requests(MessageType::kCheckLostPart, kNodeA);
  accept_loss();
  cluster->start_node(kNodeC);
  expect_convergence();
  heal_faults();
  cluster->kill_node(kNodeC);
  lose_files({kNodeA, kNodeB});
  expect_no_replacement();
  accept_loss();
  expect_replacement();
}

TEST_F(LossConsentTest, DoesNotCoverAnObjectThatWasRepairedBeforeIt) {
  options.tiering_age = 3s;
  start_with_one_part();
  cluster->get_bucket().objects.insert(lose_object());
  accept_loss();
  ASSERT_EQ(count_entries(EntryType::kStartEpoch), 1);
  cluster->run_for(3s);
  lose_object();
  expect_no_replacement();
}

TEST_F(LossConsentTest, EndsIfTheStorageDoesNotAnswer) {
  options.tiering_age = 3s;
  start_with_one_part();
  lose_object();
  cluster->get_bucket().faults.refusal_probability = 1;
  accept_loss();
  cluster->run_for(10s);
  cluster->get_bucket().faults = {};
  expect_no_replacement();
  accept_loss();
  expect_replacement();
}

TEST_F(LossConsentTest, NeedsEveryReplicaThatReportedToTheCommand) {
  start_with_one_part();
  lose_files({kNodeA, kNodeB, kNodeC});
  drop_requests(MessageType::kCheckLostPart, kNodeC);
  accept_loss();
  expect_no_replacement();
  heal_faults();
  expect_replacement();
}

// A cluster that is restored from a backup has only new processes too.
TEST_F(LossConsentTest, DoesNotPassToANewProcess) {
  start_with_one_part();
  lose_files({kNodeA, kNodeB, kNodeC});
  drop_requests(MessageType::kCheckLostPart, kNodeC);
  accept_loss();
  cluster->run_for(5s);
  restart_node(kNodeC);
  heal_faults();
  expect_no_replacement();
  accept_loss();
  expect_replacement();
}

}  // namespace
}  // namespace wintrail
