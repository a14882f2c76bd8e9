#include "coordination/store_continuity.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

// Returns whether a poll after one at term 2 and revision 100 stays in the same generation.
bool is_continuous(Duration gap, uint64_t term, uint64_t revision, uint64_t revision_at_start = 100) {
  StoreContinuity continuity;
  const TimePoint start_time{1h};
  continuity.record_poll(start_time, 0, {.term = 2, .revision = 100});
  const uint64_t generation = continuity.get_generation();
  continuity.record_poll(start_time + gap, revision_at_start, {.term = term, .revision = revision});
  return continuity.get_generation() == generation;
}

TEST(StoreContinuity, RegularPollsShareAGeneration) {
  EXPECT_TRUE(is_continuous(1s, 2, 100));
  EXPECT_TRUE(is_continuous(2s, 2, 500));
}

TEST(StoreContinuity, OverlappingPollMayAnswerWithAnEarlierRevision) { EXPECT_TRUE(is_continuous(0s, 2, 95, 90)); }

TEST(StoreContinuity, EachSignOfARestartBeginsAGeneration) {
  EXPECT_FALSE(is_continuous(1s, 3, 100));
  EXPECT_FALSE(is_continuous(1s, 1, 100));
  EXPECT_FALSE(is_continuous(1s, 2, 99));
  EXPECT_FALSE(is_continuous(4s, 2, 100));
}

}  // namespace
}  // namespace wintrail
