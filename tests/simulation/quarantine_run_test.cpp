#include "recovery/quarantine_run.h"

#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using QuarantineRuns = Scenario;

Task<Result<size_t>> count_valid_concurrent_runs(NodeProcess& process) {
  TaskGroup<Result<QuarantineRun>> starts(process.runtime);
  for (int index = 0; index < 2; ++index) starts.spawn_task(begin_quarantine_run(process.get_environment()));
  std::vector<uint64_t> run_ids;
  while (const auto run = co_await starts.wait_for_result()) {
    if (*run) run_ids.push_back((*run)->id);
  }
  size_t valid_count = 0;
  for (const uint64_t id : run_ids) valid_count += co_await check_quarantine_run(*process.directory, id) ? 1 : 0;
  co_return valid_count;
}

TEST_F(QuarantineRuns, OnlyOneOfTwoThatBeginAtOnceMayInsert) {
  start_cluster();
  EXPECT_EQ(*cluster->run_call(cluster->run_on_node<size_t>(kNodeA, count_valid_concurrent_runs)), 1);
}

TEST_F(QuarantineRuns, WriterThatResumesAfterALaterRunHasBegunAppendsNothing) {
  const auto begin_run = [&] {
    const auto begin_on_node = [](NodeProcess& process) { return begin_quarantine_run(process.get_environment()); };
    return cluster->run_call(cluster->run_on_node<QuarantineRun>(kNodeB, begin_on_node))->id;
  };
  start_cluster();
  RoutedClient client(*cluster);
  TestPiece piece = client.make_batch({"api"}).front();
  piece.quarantine_run_id = begin_run();
  // The writer has checked the run, and its append waits in the network.
  delay_appends(kNodeA, {.request = 60s});
  TaskGroup<Result<BatchReceipt>> inserts(cluster->get_clock());
  inserts.spawn_task(client.insert_batch(kNodeA, {piece}));
  cluster->run_for(500ms);
  cluster->pause_node(kNodeA);
  begin_run();
  cluster->run_for(30s);
  heal_faults();
  cluster->run_for(60s);
  EXPECT_FALSE(cluster->run_call(client.insert_batch(kNodeB, {piece})));
  EXPECT_EQ(count_entries(EntryType::kCreatePart), 0);
  piece.quarantine_run_id = begin_run();
  EXPECT_TRUE(cluster->run_call(client.insert_batch(kNodeB, {piece})));
}

}  // namespace
}  // namespace wintrail
