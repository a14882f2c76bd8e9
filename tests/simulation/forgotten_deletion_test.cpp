// restore-log keeps a log that ends before an acknowledged deletion.
#include <gmock/gmock.h>

#include "simulation/scenario.h"
#include "support/known_bug.h"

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
    delete_pieces(kNodeA, "", {secret_.id});
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
  }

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

TEST_F(ForgottenDeletion, ReturningBlockStaysDeletedAfterARestoreFromARolledBackDisk) {
  const std::string old_log = read_log(kNodeA);
  delete_piece_and_lose_disks();
  write_log(kNodeA, old_log);
  restore_log(kNodeA, {{kNodeC}});
  const ptrdiff_t visible_count = count_deleted_pieces();
  EXPECT_KNOWN_BUG(EXPECT_EQ(visible_count, 0), "visible_count");
}

TEST_F(ForgottenDeletion, AppliesAgainWhenItsOnlyHolderReturns) {
  delete_piece_and_lose_disks();
  restore_log(kNodeC, {{kNodeA}});
  EXPECT_EQ(count_deleted_pieces(), 0);
}

}  // namespace
}  // namespace wintrail
