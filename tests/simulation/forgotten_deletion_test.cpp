// restore-log keeps a log that ends before an acknowledged deletion.
#include <gmock/gmock.h>

#include "simulation/scenario.h"

namespace wintrail {
namespace {

class ForgottenDeletion : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
  }

  // Leaves every node stopped, B and the store empty, and C with the piece but without its deletion.
  void delete_piece_and_lose_disks() {
    secret_ = cluster->make_piece();
    secret_.service = "api";
    insert_piece(kNodeA, secret_);
    cluster->run_for(2s);
    cluster->kill_node(kNodeC);
    delete_secret();
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
  }

  void delete_secret() { delete_pieces(kNodeA, "", {secret_.id}); }

  void restore_log(NodeId source, const RestoreConsent& consent) {
    cluster->start_node(source);
    cluster->start_node(kNodeB);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(source, consent)));
    cluster->run_for(10s);
    heal_faults();
    cluster->run_for(30s);
  }

  ptrdiff_t count_deleted_pieces() { return std::ranges::count(*read_pieces(kNodeB), secret_.id); }

  std::string read_log(NodeId node) {
    return read_whole_file(cluster->get_disk(node), get_shard_directory({}) + "/log");
  }

  void write_log(NodeId node, const std::string& bytes) {
    replace_file(cluster->get_disk(node), get_shard_directory({}), "log", bytes);
  }

 private:
  TestPiece secret_;
};

TEST_F(ForgottenDeletion, ReturningBlockIsQuarantinedAfterARestoreFromADamagedLog) {
  const size_t intact_byte_count = read_log(kNodeA).size();
  delete_piece_and_lose_disks();
  std::string log = read_log(kNodeA);
  log.at(intact_byte_count + 20) ^= 1;
  write_log(kNodeA, log);
  restore_log(kNodeA, {.allows_data_loss = true});
  EXPECT_EQ(count_deleted_pieces(), 0);
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, 1);
}

// No disk has a trace of the deletion, so the block is like any other that only a given-up machine holds.
TEST_F(ForgottenDeletion, IsLostWithBothDisksThatRecordedItOnlyByConsent) {
  const std::string old_log = read_log(kNodeA);
  delete_piece_and_lose_disks();
  write_log(kNodeA, old_log);
  for (const NodeId node : {kNodeA, kNodeB}) cluster->start_node(node);
  cluster->run_for(15s);
  EXPECT_FALSE(read_pieces(kNodeA));
  EXPECT_FALSE(cluster->run_call(cluster->restore_logs(kNodeA)));
  restore_log(kNodeA, {{kNodeC}});
  const auto listed = cluster->run_call(cluster->run_on_node<ShardDeletions>(
      kNodeA, [](NodeProcess& process) { return process.host->list_deletions({}); }));
  EXPECT_THAT(listed->log.deletions, testing::IsEmpty());
  delete_secret();
  EXPECT_EQ(count_deleted_pieces(), 0);
}

TEST_F(ForgottenDeletion, AppliesAgainWhenItsOnlyHolderReturns) {
  delete_piece_and_lose_disks();
  restore_log(kNodeC, {{kNodeA}});
  EXPECT_EQ(count_deleted_pieces(), 0);
}

}  // namespace
}  // namespace wintrail
