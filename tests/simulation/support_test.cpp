// The simulated disk, network, store and runtime must themselves produce the faults that other tests rely on.
#include <gmock/gmock.h>

#include "support/memory_file_system.h"
#include "support/node_runtime.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

using testing::ElementsAre;

TEST(MemoryFileSystem, PowerCutKeepsOnlySyncedBytesAndEntries) {
  MemoryFileSystem disk;
  disk.create_directories("/data");
  replace_file(disk, "/data", "log", "synced")->append_bytes(" unsynced");
  disk.create_file("/data/unlisted", WriteMode::kBulk)->sync_data();
  disk.cut_power(PowerCutMode::kLoseAll);
  EXPECT_THAT(disk.list_file_paths(), ElementsAre("/data/log"));
  EXPECT_EQ(read_whole_file(disk, "/data/log"), "synced");
}

TEST(MemoryFileSystem, FailedSyncIsNotRepairedByALaterOne) {
  MemoryFileSystem disk;
  disk.create_directories("/data");
  const auto file = replace_file(disk, "/data", "log", "a");
  file->append_bytes("b");
  disk.set_fault_hook([](FileOperation, const std::string&) { return ErrorCode::kDiskFailure; });
  EXPECT_THROW(file->sync_data(), Failure);
  disk.set_fault_hook({});
  file->sync_data();
  EXPECT_EQ(read_whole_file(disk, "/data/log"), "ab");
  EXPECT_EQ(disk.list_durable_files("/data").at(0).contents, "a");
}

TEST(MemoryFileSystem, ReplaceFileIsAtomicAtEveryCrashPoint) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryFileSystem disk(seed);
    disk.create_directories("/data");
    replace_file(disk, "/data", "map", "old");
    disk.halt_after(seed % 5);
    EXPECT_THROW(replace_file(disk, "/data", "map", "new"), Failure);
    disk.cut_power();
    outcomes.insert(read_whole_file(disk, "/data/map"));
  }
  EXPECT_THAT(outcomes, ElementsAre("new", "old"));
}

TEST(NodeRuntime, HaltedProcessRunsItsCallbacksInOrderAfterResuming) {
  SimulatedRuntime clock;
  NodeRuntime runtime(clock, 1);
  std::vector<int> order;
  runtime.halt_process();
  for (int index = 0; index < 3; ++index) runtime.post_callback([&order, index] { order.push_back(index); });
  clock.run_for(1s);
  EXPECT_TRUE(order.empty());
  runtime.resume_process();
  clock.run_for(1s);
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
}

Task<Result<ByteSegments>> echo_request(NodeId /*sender*/, SharedBytes request) { co_return ByteSegments{request}; }

TEST(SimulatedNetwork, DistinguishesUnreachableFromUnknown) {
  SimulatedRuntime clock;
  SimulatedNetwork network(clock);
  const auto caller = network.attach_node(NodeId(0), clock);
  const auto send_request = [&] {
    return clock.run_task(caller->send_request(NodeId(1), MessageType::kConfirm, SharedBytes("text"), {.timeout = 1h}));
  };
  EXPECT_EQ(send_request().get_error().code, ErrorCode::kUnreachable);
  const auto callee = network.attach_node(NodeId(1), clock);
  callee->set_handler(MessageType::kConfirm, echo_request);
  EXPECT_EQ(send_request()->get_view(), "text");

  network.block_link(NodeId(1), NodeId(0));
  const TimePoint start_time = clock.get_time();
  EXPECT_TRUE(send_request().get_error().is_outcome_unknown);
  EXPECT_LT(clock.get_time() - start_time, 1s);
  EXPECT_FALSE(caller->is_responsive(NodeId(1)));
  network.unblock_links();
  EXPECT_TRUE(caller->is_responsive(NodeId(1)));
}

TEST(SimulatedStore, AppliesATransactionAfterItsTimeout) {
  SimulatedRuntime clock;
  SimulatedStore store(clock);
  store.set_interceptor([](NodeId, const Transaction&) { return TransactionDelays{.request = 5s}; });
  const Transaction transaction{.comparisons = {{"key", std::nullopt}}, .puts = {{"key", "value"}}};
  EXPECT_EQ(clock.run_task(store.execute_transaction(transaction, 1s)).get_error().code, ErrorCode::kNoQuorum);
  EXPECT_TRUE(store.get_image().empty());
  clock.run_for(10s);
  EXPECT_EQ(store.get_image().at("key"), "value");
}

}  // namespace
}  // namespace wintrail
