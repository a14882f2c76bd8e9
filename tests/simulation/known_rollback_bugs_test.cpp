// Rollbacks that no running process can notice, as the README's known issues describe.
#include "common/encoding.h"
#include "replica/log/log_messages.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

class UnnoticedRollback : public Scenario {
 protected:
  // The checker would end the run at the stale read.
  void start_without_checks() {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    cluster->disable_checks();
  }

  // Shows the log of `image`, and leaves the heartbeat and the evidence.
  void replace_store_log(const StoreImage& image) {
    const auto is_log_key = [](const auto& pair) {
      return pair.first.starts_with("head/") || pair.first.starts_with("log/");
    };
    StoreImage result = cluster->get_store().get_image();
    std::erase_if(result, is_log_key);
    std::ranges::copy_if(image, std::inserter(result, result.end()), is_log_key);
    cluster->get_store().restore_image(result);
  }

  void expect_known_stale_read(const TestPiece& piece) {
    const auto pieces = read_pieces(kNodeC, {}, {.timeout = 5s});
    const bool is_stale = pieces && std::ranges::count(*pieces, piece.id) == 0;
    EXPECT_KNOWN_BUG(EXPECT_FALSE(is_stale), "is_stale");
  }
};

// Like an etcd behind an HTTP proxy, the simulated store ends no connection.
TEST_F(UnnoticedRollback, LoneReplicaNoticesAFastRestoreBehindAProxy) {
  options.has_coordinators = false;
  start_without_checks();
  isolate_node(kNodeC);
  cluster->pause_node(kNodeC);
  const StoreImage old_store = cluster->get_store().get_image();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  replace_store_log(old_store);
  cluster->resume_node(kNodeC);
  expect_known_stale_read(piece);
}

TEST_F(UnnoticedRollback, ProcessThatWasRestoredWithItsMemoryDoesNotVouchForARead) {
  start_without_checks();
  for (const MessageType type : {MessageType::kSyncLog, MessageType::kConfirm}) drop_requests(type, kNodeC);
  cluster->pause_node(kNodeC);
  cluster->save_machine(kNodeB);
  cluster->start_node(kNodeB);
  wait_until([&] { return get_status(kNodeB).accepts_inserts; });
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  cluster->cut_power(kNodeA);
  cluster->roll_back_store({});
  cluster->run_for(20s);
  cluster->restore_machine(kNodeB);
  cluster->intercept_messages({});
  cluster->resume_node(kNodeC);
  cluster->run_for(5s);
  expect_known_stale_read(piece);
}

// A replica of 0.1.0 becomes current once its log matches the store. Evidence that names its process has that effect.
TEST_F(UnnoticedRollback, OldDiskUnderTheStartRuleOfTheFirstReleaseDoesNotVouchForARead) {
  start_without_checks();
  cluster->run_for(2s);
  const StoreImage old_store = cluster->get_store().get_image();
  const DiskImage old_disk = cluster->get_disk(kNodeB).take_image();
  for (const MessageType type : {MessageType::kSyncLog, MessageType::kConfirm}) drop_requests(type, kNodeC);
  cluster->pause_node(kNodeC);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB, old_disk);
  cluster->roll_back_store(old_store);
  cluster->start_node(kNodeB);
  cluster->run_for(20s);
  cluster->intercept_messages({});
  cluster->resume_node(kNodeC);
  cluster->run_for(5s);
  expect_no_stale_read(kNodeC, piece);
  const auto report = cluster->run_call(cluster->run_on_node<LogReport>(
      kNodeB, [](NodeProcess& process) { return call_node(*process.network, kNodeB, FenceLogRequest{}); }));
  ASSERT_TRUE(report);
  StoreImage image = cluster->get_store().get_image();
  image["evidence/000000"] = encode_value(StoreEvidence{.restored_run_ids = {report->run_id}});
  cluster->get_store().restore_image(image);
  cluster->run_for(5s);
  expect_known_stale_read(piece);
}

// The diverged member has an entry that no replica has applied, so the replicas verify the quorum's log. It applies
// writes only in an external etcd, whose members repeat their raft terms after a rollback.
TEST_F(UnnoticedRollback, EntryThatOnlyADivergedMemberHoldsIsNotAcknowledged) {
  options.has_coordinators = false;
  start_without_checks();
  const StoreImage quorum_store = cluster->get_store().get_image();
  StoreImage member_store;
  schedule_after_entry(EntryType::kCreatePart, [&] {
    cluster->kill_node(kNodeA);
    member_store = cluster->get_store().get_image();
    cluster->roll_back_store(quorum_store);
  });
  ASSERT_FALSE(try_insert(kNodeA, cluster->make_piece()));
  heal_faults();
  cluster->run_for(20s);
  ASSERT_TRUE(cluster->has_store_evidence(kNodeC, {}));
  isolate_node(kNodeC);
  cluster->pause_node(kNodeC);
  replace_store_log(member_store);
  cluster->run_for(2s);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  replace_store_log(quorum_store);
  cluster->resume_node(kNodeC);
  expect_known_stale_read(piece);
}

}  // namespace
}  // namespace wintrail
