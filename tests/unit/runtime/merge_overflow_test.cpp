#include <gmock/gmock.h>

#include <map>

#include "runtime/work_scheduler.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

void add_items(WorkScheduler& scheduler, WorkClass work_class, int item_count) {
  for (int index = 0; index < item_count; ++index) scheduler.add_item(work_class, {});
}

std::map<WorkPriority, int> start_items(WorkScheduler& scheduler) {
  std::map<WorkPriority, int> started_counts;
  while (const auto started = scheduler.start_next_item()) ++started_counts[started->priority];
  return started_counts;
}

TEST(MergeOverflowTest, BacklogTakesOnlyTheIdleCores) {
  WorkScheduler scheduler(8);
  add_items(scheduler, WorkClass::kDecode, 2);
  add_items(scheduler, WorkClass::kLongQuery, 1);
  add_items(scheduler, WorkClass::kSmallMerge, 100);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kInsert, 2), Pair(WorkPriority::kQuery, 1),
                                                  Pair(WorkPriority::kBackground, 1), Pair(WorkPriority::kIdle, 4)));
  scheduler.finish_item(WorkClass::kDecode, 1ms);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kIdle, 1)));
}

TEST(MergeOverflowTest, NoOtherWorkWaitsForIt) {
  WorkScheduler scheduler(8);
  add_items(scheduler, WorkClass::kSmallMerge, 100);
  ASSERT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kQuery, 1), Pair(WorkPriority::kIdle, 7)));
  add_items(scheduler, WorkClass::kLongQuery, 100);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kBackground, 7)));
  add_items(scheduler, WorkClass::kQuery, 100);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kQuery, 7)));

  scheduler.finish_item(WorkClass::kSmallMerge, 1s, /*is_overflow=*/true);
  EXPECT_THAT(start_items(scheduler), IsEmpty());
  // Merges keep their one thread on busy cores.
  scheduler.finish_item(WorkClass::kSmallMerge, 1s);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kQuery, 1)));
  EXPECT_EQ(scheduler.get_statistics()[static_cast<size_t>(WorkClass::kSmallMerge)].running_count, 7);
}

TEST(MergeOverflowTest, LargeMergesCanUseEveryCore) {
  WorkScheduler scheduler(8);
  add_items(scheduler, WorkClass::kLargeMerge, 100);
  EXPECT_THAT(start_items(scheduler), ElementsAre(Pair(WorkPriority::kBackground, 4), Pair(WorkPriority::kIdle, 4)));
}

}  // namespace
}  // namespace wintrail
