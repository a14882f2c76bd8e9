#include "runtime/work_scheduler.h"

#include <gmock/gmock.h>

#include <deque>
#include <fstream>
#include <map>

#include "runtime/cpu.h"
#include "support/loopback_support.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::Pair;

void add_items(WorkScheduler& scheduler, WorkTag tag, int item_count) {
  for (int index = 0; index < item_count; ++index) scheduler.add_item(tag, {});
}

std::map<WorkClass, int> start_items(WorkScheduler& scheduler) {
  std::map<WorkClass, int> started_counts;
  while (const auto started = scheduler.start_next_item()) ++started_counts[started->tag.work_class];
  return started_counts;
}

WorkTag run_next_item(WorkScheduler& scheduler, const std::map<uint64_t, Duration>& cpu_time_by_flow = {}) {
  const WorkTag tag = scheduler.start_next_item().value().tag;
  scheduler.finish_item(tag, cpu_time_by_flow.contains(tag.flow) ? cpu_time_by_flow.at(tag.flow) : 1ms);
  return tag;
}

TEST(WorkSchedulerTest, HigherPrioritiesNeverWaitForLowerOnes) {
  WorkScheduler scheduler(8);
  for (const WorkClass work_class : {WorkClass::kLongQuery, WorkClass::kQuery, WorkClass::kDecode}) {
    add_items(scheduler, work_class, 100);
    EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(work_class, 8)));
  }
}

TEST(WorkSchedulerTest, ClassesOfAPriorityShareTheCoresAndNoLowerClassStarves) {
  WorkScheduler scheduler(8);
  for (const WorkClass work_class :
       {WorkClass::kLargeMerge, WorkClass::kLongQuery, WorkClass::kDecode, WorkClass::kSeal}) {
    add_items(scheduler, work_class, 100);
  }
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkClass::kDecode, 4), Pair(WorkClass::kSeal, 4),
                                                  Pair(WorkClass::kLongQuery, 1), Pair(WorkClass::kLargeMerge, 1)));
}

TEST(WorkSchedulerTest, WorkThatWaitsForTheDiskOccupiesNoCore) {
  WorkScheduler scheduler(2);
  add_items(scheduler, WorkClass::kDisk, 200);
  add_items(scheduler, WorkClass::kLongQuery, 100);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkClass::kDisk, 128), Pair(WorkClass::kLongQuery, 2)));
}

TEST(WorkSchedulerTest, FlowsShareCpuTimeWhateverTheSizeOfTheirItems) {
  WorkScheduler scheduler(1);
  add_items(scheduler, {WorkClass::kDecode, 1}, 10'000);
  // The second flow gets no credit for the time before its arrival.
  for (int index = 0; index < 1000; ++index) run_next_item(scheduler);
  add_items(scheduler, {WorkClass::kDecode, 2}, 10'000);
  std::map<uint64_t, int> item_counts;
  for (int index = 0; index < 2100; ++index) ++item_counts[run_next_item(scheduler, {{1, 10ms}, {2, 500us}}).flow];
  EXPECT_NEAR(item_counts[1], 100, 2);
}

TEST(WorkSchedulerTest, ABacklogDelaysNeitherAnotherFlowNorALowerRank) {
  WorkScheduler scheduler(1);
  add_items(scheduler, {WorkClass::kClientHandshake, 1, 9}, 1000);
  for (int index = 0; index < 10; ++index) run_next_item(scheduler);
  scheduler.add_item({WorkClass::kClientHandshake, 1, 3}, {});
  scheduler.add_item({WorkClass::kClientHandshake, 2, 20}, {});
  EXPECT_THAT((std::array{run_next_item(scheduler).rank, run_next_item(scheduler).rank}),
              testing::UnorderedElementsAre(3, 20));
}

TEST(WorkSchedulerTest, AStreamOfNewFlowsDoesNotStarveAnOldOne) {
  WorkScheduler scheduler(1);
  add_items(scheduler, {WorkClass::kClientHandshake, 0}, 1000);
  int old_flow_count = 0;
  for (uint64_t flow = 1; flow <= 300; ++flow) {
    scheduler.add_item({WorkClass::kClientHandshake, flow}, {});
    while (run_next_item(scheduler).flow == 0) ++old_flow_count;
  }
  EXPECT_GE(old_flow_count, 140);
}

TEST(WorkSchedulerTest, LowerPrioritiesOfAMachinesNodesTogetherWeighAsMuchAsOneNodes) {
  for (const size_t node_count : {2, 3, 6}) {
    EXPECT_EQ(get_cpu_weight(WorkPriority::kInsert, node_count), 1024);
    EXPECT_NEAR(node_count * get_cpu_weight(WorkPriority::kQuery, node_count), 335, 35);
  }
  EXPECT_GE(get_cpu_weight(WorkPriority::kQuery, 100), 3 * get_cpu_weight(WorkPriority::kBackground, 100));
}

// The share of a machine's CPU time that its running queries get by their weights, after each of many completions.
TEST(WorkSchedulerTest, QueriesKeepTheirShareOfAMachineThatInsertsSaturate) {
  for (const auto& [node_count, expected_share] : {std::pair(1, 0.14), {2, 0.077}, {4, 0.041}}) {
    WorkScheduler scheduler(8);
    add_items(scheduler, WorkClass::kDecode, 2000);
    add_items(scheduler, WorkClass::kQuery, 2000);
    std::deque<WorkTag> running_tags;
    for (int index = 0; index < 1000; ++index) {
      while (const auto started = scheduler.start_next_item()) running_tags.push_back(started->tag);
      std::map<WorkClass, double> weights;
      for (const WorkTag& tag : running_tags)
        weights[tag.work_class] += get_cpu_weight(get_priority(tag.work_class), node_count);
      ASSERT_NEAR(weights[WorkClass::kQuery] / (weights[WorkClass::kQuery] + weights[WorkClass::kDecode]),
                  expected_share, 0.001);
      // An overrun must not cost later queries their share.
      scheduler.finish_item(running_tags.front(),
                            running_tags.front().work_class == WorkClass::kQuery ? 60'000ms : 1ms);
      running_tags.pop_front();
    }
  }
}

TEST(WorkSchedulerTest, OnlyAQueuedItemCanBeRemoved) {
  WorkScheduler scheduler(1);
  const WorkId first = scheduler.add_item(WorkClass::kSeal, {});
  const WorkId second = scheduler.add_item(WorkClass::kSeal, {});
  run_next_item(scheduler);
  EXPECT_FALSE(scheduler.remove_item(first));
  EXPECT_TRUE(scheduler.remove_item(second));
  EXPECT_FALSE(scheduler.start_next_item());
  const WorkClassStatistics statistics = scheduler.get_statistics()[static_cast<size_t>(WorkClass::kSeal)];
  EXPECT_EQ(std::tuple(statistics.queued_count, statistics.running_count, statistics.cpu_time), std::tuple(0, 0, 1ms));
}

TEST(CpuTest, TheLowestQuotaOfAGroupAndItsAncestorsCounts) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = directory.get_path();
  std::filesystem::create_directories(root / "parent/child");
  std::ofstream(root / "parent/child/cpu.max") << "max 100000\n";
  EXPECT_EQ(read_core_quota(root, "/parent/child"), std::nullopt);
  std::ofstream(root / "cpu.max") << "800000 100000\n";
  std::ofstream(root / "parent/cpu.max") << "250000 100000\n";
  EXPECT_EQ(read_core_quota(root, "/parent/child"), 3);
  EXPECT_EQ(read_core_quota(root, "/"), 8);
}

}  // namespace
}  // namespace wintrail
