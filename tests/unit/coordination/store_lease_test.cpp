#include "coordination/store_lease.h"

#include <gtest/gtest.h>

#include "support/simulated_store.h"

namespace wintrail {
namespace {

class StoreLeaseTest : public testing::Test {
 protected:
  StoreLeaseTest() {
    writers.spawn_task(coordinator.maintain_heartbeat(/*starts_incarnation=*/false));
    clock.run_for(1s);
    incarnation = *coordinator.get_incarnation();
  }

  // As a process that has just started.
  bool prove_incarnation() {
    StoreLease lease(clock, store);
    return clock.run_task(lease.prove_incarnation(incarnation));
  }

  void interrupt_store(Duration duration) {
    store.set_quorum(false);
    clock.run_for(duration);
    store.set_quorum(true);
  }

  SimulatedRuntime clock{1};
  SimulatedStore store{clock};
  StoreLease coordinator{clock, store};
  StoreIncarnation incarnation;
  TaskScope writers;
};

TEST_F(StoreLeaseTest, IncarnationSurvivesElections) {
  for (int election = 0; election < 20; ++election) {
    interrupt_store(2s);
    clock.run_for(1s + (election * 17ms));
    EXPECT_TRUE(prove_incarnation());
  }
}

TEST_F(StoreLeaseTest, IncarnationSurvivesTheRestartOfEachWriterInTurn) {
  StoreLease successor(clock, store);
  TaskScope successors;
  successors.spawn_task(successor.maintain_heartbeat(/*starts_incarnation=*/false));
  clock.run_for(1500ms);
  writers.cancel_tasks();
  interrupt_store(1500ms);
  clock.run_for(1min);
  EXPECT_TRUE(prove_incarnation());
}

TEST_F(StoreLeaseTest, OnlyOneOfThreeHoldersWrites) {
  StoreLease second(clock, store);
  StoreLease third(clock, store);
  TaskScope holders;
  for (StoreLease* lease : {&second, &third})
    holders.spawn_task(lease->maintain_heartbeat(/*starts_incarnation=*/false));
  clock.run_for(2s);
  // All three try to write when the store returns.
  interrupt_store(1s);
  clock.run_for(2s);
  int write_count = 0;
  store.set_interceptor([&](NodeId, const Transaction& transaction) {
    write_count += transaction.puts.empty() ? 0 : 1;
    return TransactionDelays{};
  });
  clock.run_for(30s);
  store.set_interceptor({});
  EXPECT_GT(write_count, 15);
  EXPECT_LE(write_count, 31);
  EXPECT_TRUE(prove_incarnation());
}

TEST_F(StoreLeaseTest, OutageOfTheLeaseTimeEndsTheIncarnation) {
  interrupt_store(kStoreLeaseTime);
  EXPECT_FALSE(prove_incarnation());
  clock.run_for(5s);
  EXPECT_FALSE(prove_incarnation());
  incarnation = *coordinator.get_incarnation();
  EXPECT_TRUE(prove_incarnation());
}

TEST_F(StoreLeaseTest, RollbackEndsTheIncarnationForAReaderThatHeldTheLease) {
  StoreLease reader(clock, store);
  ASSERT_TRUE(clock.run_task(reader.prove_incarnation(incarnation)));
  // The image is newer than anything that the reader has seen.
  clock.run_for(500ms);
  store.restore_image(store.get_image(), kStoreLeaseTime);
  clock.run_for(kStoreLeaseTime);
  EXPECT_FALSE(clock.run_task(reader.prove_incarnation(incarnation)));
}

TEST_F(StoreLeaseTest, LowerSequenceNumberEndsTheIncarnationEvenWithoutAnOutage) {
  const StoreImage image = store.get_image();
  clock.run_for(1s);
  store.restore_image(image);
  EXPECT_FALSE(prove_incarnation());
}

TEST_F(StoreLeaseTest, DelayedCopiesOfOldHeartbeatsProveNothing) {
  const StoreImage image = store.get_image();
  std::vector<Transaction> writes;
  store.set_observer([&](NodeId, const Transaction& transaction) { writes.push_back(transaction); });
  clock.run_for(10s);
  store.set_observer({});
  writers.cancel_tasks();
  store.restore_image(image);
  const auto replay_writes = [](SimulatedRuntime& runtime, SimulatedStore& target,
                                std::vector<Transaction> copies) -> Task<> {
    for (Transaction& copy : copies) {
      co_await sleep_for(runtime, 100ms);
      (void)co_await target.execute_transaction(std::move(copy), 1s);
    }
  };
  ASSERT_GT(writes.size(), 5);
  writers.spawn_task(replay_writes(clock, store, writes));
  EXPECT_FALSE(prove_incarnation());
}

class RaftStore : public KeyValueStore {
 public:
  explicit RaftStore(SimulatedRuntime& clock) : runtime_(clock), store_(clock) {}

  void interrupt_store(Duration duration) {
    store_.set_quorum(false);
    runtime_.run_for(duration);
    store_.set_quorum(true);
  }

  Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) override {
    return store_.execute_transaction(std::move(transaction), timeout);
  }
  uint64_t get_raft_term() const override { return term; }
  bool verify_members() override { return are_members_verified; }
  bool verify_members_since(uint64_t /*earlier_term*/) override { return are_other_members_verified; }

  uint64_t term = 2;
  bool are_members_verified = false;
  bool are_other_members_verified = false;

 private:
  SimulatedRuntime& runtime_;
  SimulatedStore store_;
};

class UnverifiedMember : public testing::Test {
 protected:
  UnverifiedMember() {
    writers.spawn_task(coordinator.maintain_heartbeat(/*starts_incarnation=*/true));
    clock.run_for(10s);
  }

  bool does_lease_survive_election() {
    const StoreIncarnation incarnation = *coordinator.get_incarnation();
    EXPECT_TRUE(clock.run_task(reader.prove_incarnation(incarnation)));
    ++store.term;
    return clock.run_task(reader.prove_incarnation(incarnation));
  }

  SimulatedRuntime clock{1};
  RaftStore store{clock};
  StoreLease coordinator{clock, store};
  StoreLease reader{clock, store};
  TaskScope writers;
};

TEST_F(UnverifiedMember, ElectionEndsTheIncarnationUntilEveryMemberHasAppliedAWrite) {
  EXPECT_FALSE(does_lease_survive_election());
  clock.run_for(2s);
  store.are_members_verified = true;
  clock.run_for(2s);
  EXPECT_TRUE(does_lease_survive_election());
}

TEST_F(UnverifiedMember, IncarnationSurvivesElectionsAfterWhichTheOtherMembersApplyAWrite) {
  StoreLease second(clock, store);
  TaskScope holders;
  holders.spawn_task(second.maintain_heartbeat(/*starts_incarnation=*/false));
  clock.run_for(3s);
  store.are_other_members_verified = true;
  const StoreIncarnation incarnation = *coordinator.get_incarnation();
  for (int election = 0; election < 20; ++election) {
    ++store.term;
    store.interrupt_store(2s);
    clock.run_for(3s + (election * 47ms));
    EXPECT_TRUE(clock.run_task(reader.prove_incarnation(incarnation))) << "election " << election;
  }
  store.are_other_members_verified = false;
  EXPECT_FALSE(does_lease_survive_election());
}

TEST_F(UnverifiedMember, LateMemberEndsTheDependenceOnTheTermWithoutWaitingForAHolder) {
  StoreLease late_coordinator(clock, store);
  clock.run_task(yield_ok(late_coordinator.clear_raft_term()));
  ++store.term;
  EXPECT_FALSE(clock.run_task(late_coordinator.confirm_raft_term()));
  // Verified members do not excuse an earlier election.
  store.are_members_verified = true;
  clock.run_task(yield_ok(late_coordinator.clear_raft_term()));
  EXPECT_FALSE(clock.run_task(late_coordinator.confirm_raft_term()));

  store.are_members_verified = false;
  clock.run_for(10s);
  const StoreIncarnation incarnation = *coordinator.get_incarnation();
  ASSERT_TRUE(clock.run_task(reader.prove_incarnation(incarnation)));
  store.are_members_verified = true;
  clock.run_task(yield_ok(late_coordinator.clear_raft_term()));
  ++store.term;
  clock.run_for(10s);
  EXPECT_TRUE(clock.run_task(reader.prove_incarnation(incarnation)));
}

// A member that restarts waits for this long, and may then have lost an entry without showing it.
TEST_F(UnverifiedMember, WritesAfterTheLeaseTimeVerifyNoElection) {
  const StoreIncarnation incarnation = *coordinator.get_incarnation();
  StoreLease restarted(clock, store);
  EXPECT_TRUE(clock.run_task(restarted.confirm_raft_term()));
  ++store.term;
  EXPECT_FALSE(clock.run_task(restarted.confirm_raft_term()));
  clock.run_for(kStoreLeaseTime);
  store.are_other_members_verified = true;
  clock.run_for(5s);
  EXPECT_NE(coordinator.get_incarnation(), incarnation);
  EXPECT_TRUE(clock.run_task(restarted.confirm_raft_term()));
}

}  // namespace
}  // namespace wintrail
