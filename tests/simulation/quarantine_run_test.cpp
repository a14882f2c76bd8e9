#include "recovery/quarantine_run.h"

#include "simulation/scenario.h"

namespace wintrail {
namespace {

using QuarantineRuns = Scenario;

Task<Result<size_t>> count_valid_concurrent_runs(NodeProcess& process) {
  TaskGroup<Result<QuarantineRun>> starts(process.runtime);
  for (int index = 0; index < 2; ++index) starts.spawn_task(begin_quarantine_run(process.runtime, *process.directory));
  std::vector<uint64_t> run_ids;
  while (const auto run = co_await starts.wait_for_result()) run_ids.push_back((*run)->id);
  size_t valid_count = 0;
  for (const uint64_t id : run_ids) valid_count += co_await check_quarantine_run(*process.directory, id) ? 1 : 0;
  co_return valid_count;
}

TEST_F(QuarantineRuns, OnlyOneOfTwoThatBeginAtOnceMayInsert) {
  start_cluster();
  EXPECT_EQ(*cluster->run_call(cluster->run_on_node<size_t>(kNodeA, count_valid_concurrent_runs)), 1);
}

}  // namespace
}  // namespace wintrail
