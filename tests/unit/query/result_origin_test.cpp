#include <gtest/gtest.h>

#include "query/shard/cached_results.h"

namespace wintrail {
namespace {

TEST(ResultOrigin, OutlivesOnlyDeletionsOfEarlierTimes) {
  const Snapshot snapshot{.mask_horizons = {{Position(5), 900}}};
  const ResultOrigin origin(snapshot, 100);
  EXPECT_TRUE(origin.is_prefix_of(snapshot));
  EXPECT_TRUE(origin.is_prefix_of({.mask_horizons = {{Position(5), 900}, {Position(7), 99}}}));
  EXPECT_FALSE(origin.is_prefix_of({.mask_horizons = {{Position(5), 900}, {Position(7), 100}}}));
  // The result lacks rows that an earlier snapshot shows.
  EXPECT_FALSE(origin.is_prefix_of({}));
}

}  // namespace
}  // namespace wintrail
