#include "shard_state/retention_setting.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace wintrail {
namespace {

RetentionSetting draw_setting(SeededRandom& random) {
  const auto draw_duration = [&] { return random.draw_element<Duration>({1h, 2h, 3h}); };
  RetentionSetting setting{random.draw_index(2), draw_duration()};
  for (const char* const tenant : {"", "a"}) {
    if (random.draw_bool(0.5)) setting.tenant_durations[tenant] = draw_duration();
  }
  return setting;
}

TEST(RetentionSetting, WithinAVersionEachTenantKeepsItsLongerRetention) {
  const RetentionSetting combined = combine_settings({1, 2h, {{"a", 9h}, {"b", 1h}}}, {1, 3h, {{"c", 1h}}});
  EXPECT_EQ(combined, (RetentionSetting{1, 3h, {{"a", 9h}, {"c", 2h}}}));
  EXPECT_EQ(combined.get_longest_duration(), 9h);
}

// Otherwise the map and the logs could replace each other's setting forever.
TEST(RetentionSetting, CombinationCoversBothSettingsInEitherOrder) {
  SeededRandom random(1);
  for (int round = 0; round < 20'000; ++round) {
    const RetentionSetting left = draw_setting(random);
    const RetentionSetting right = draw_setting(random);
    const RetentionSetting third = draw_setting(random);
    const RetentionSetting combined = combine_settings(left, right);
    ASSERT_EQ(combined, combine_settings(right, left));
    ASSERT_TRUE(combined.covers(left) && combined.covers(right));
    ASSERT_TRUE(combine_settings(combined, third).covers(left));
    ASSERT_EQ(left.covers(right), combined == left);
    ASSERT_TRUE(left.version != right.version || (combined.keeps_lines_of(left) && combined.keeps_lines_of(right)));
  }
}

}  // namespace
}  // namespace wintrail
