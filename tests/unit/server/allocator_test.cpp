#include "server/allocator.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// A merge of one shard leaves over 100 MB free, and its writer may use under a CPU-second before the next one.
TEST(Allocator, WriterOfOneShardKeepsTheFreePagesOfItsLastMerge) {
  EXPECT_GE(compute_max_free_bytes(500ms), 128 * kMebibyte);
  EXPECT_GE(compute_max_free_bytes(1s), 200 * kMebibyte);
}

TEST(Allocator, IdleNodeKeepsAlmostNoFreePages) {
  EXPECT_EQ(compute_max_free_bytes(0s), 0);
  EXPECT_LE(compute_max_free_bytes(30ms), 8 * kMebibyte);
}

// docs/limits.md states this limit from a fifteenth of a core on, which is 2 s of a purge interval.
TEST(Allocator, BusyNodeKeepsTheDocumentedLimit) {
  for (const Duration cpu_time : {2s, 3s, 1024 * 30s}) EXPECT_EQ(compute_max_free_bytes(cpu_time), 512 * kMebibyte);
}

}  // namespace
}  // namespace wintrail
