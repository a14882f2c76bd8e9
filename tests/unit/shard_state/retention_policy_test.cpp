#include "shard_state/retention_policy.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

constexpr Duration kRetention{100};

size_t count_expired_parts(const std::vector<int64_t>& insert_times_ns, const ExpiryEvidence& evidence) {
  std::vector<LoggedPart> parts;
  for (const int64_t time_ns : insert_times_ns) {
    const BlockNumber block(parts.size() + 1);
    parts.push_back({.blocks = {block, block}, .max_insert_time_ns = time_ns});
  }
  return select_expired_parts(parts, kRetention, evidence).size();
}

TEST(RetentionPolicy, PartExpiresByTheEarlierClock) {
  EXPECT_EQ(count_expired_parts({800, 900, 901}, {1000, 1000}), 2);
  EXPECT_EQ(count_expired_parts({800, 900, 901}, {9000, 999}), 1);
  EXPECT_EQ(count_expired_parts({800, 900, 901}, {999, 9000}), 1);
}

TEST(RetentionPolicy, FuturePartExpiresWithTheNextPart) {
  EXPECT_EQ(count_expired_parts({800, 9000, 9001, 850, 9002, 950}, {1000, 1000}), 4);
}

TEST(RetentionPolicy, FuturePartWithoutASuccessorExpiresByItsObservedAge) {
  EXPECT_EQ(count_expired_parts({9000, 9001}, {1000, 1000}), 0);
  EXPECT_EQ(count_expired_parts({9000, 9001}, {1000, 1000, BlockNumber(1)}), 1);
}

TEST(RetentionPolicy, PartFarInThePastDoesNotExpireEarlierParts) {
  EXPECT_EQ(count_expired_parts({950, 960, 5}, {1000, 1000}), 0);
  // By the slow clock alone, the first two parts are in the future.
  EXPECT_EQ(count_expired_parts({950, 960, 5}, {200, 1000}), 0);
}

}  // namespace
}  // namespace wintrail
