#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace wintrail {
namespace {

TEST(TimerQueueTest, MatchesAnOrderedMapUnderRandomOperations) {
  using Key = std::pair<TimePoint, int>;
  std::mt19937 random(1);
  TimerQueue queue;
  std::map<Key, TimerId> expected;
  std::vector<std::pair<Key, TimerId>> created;
  int fired_step = 0;
  for (int step = 0; step < 200'000; ++step) {
    if (const unsigned choice = random() % 100; choice < 35 || expected.empty()) {
      const Key key{TimePoint(Duration(random() % 1000)), step};
      expected[key] = queue.add_timer(key.first, [&fired_step, step] { fired_step = step; });
      created.emplace_back(key, expected[key]);
    } else if (choice < 99) {
      // Often a timer that is gone, and whose slot has been reused.
      const auto [key, id] = created[created.size() - 1 - (random() % std::min<size_t>(created.size(), 50))];
      ASSERT_EQ(static_cast<bool>(queue.remove_timer(id)), expected.erase(key) == 1);
    } else {
      queue.remove_next_timer()();
      ASSERT_EQ(fired_step, expected.extract(expected.begin()).key().second);
    }
    ASSERT_EQ(queue.size(), expected.size());
    ASSERT_EQ(queue.get_next_deadline(), expected.empty() ? kNoDeadline : expected.begin()->first.first);
  }
}

}  // namespace
}  // namespace wintrail
