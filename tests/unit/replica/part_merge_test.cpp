#include "replica/parts/part_merge.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

TEST(MergeSize, MergeOfManyRowsInFewBytesIsLarge) {
  MergeSize size;
  for (int index = 0; index < 48; ++index) size.add_source({.byte_count = 1'000'000, .row_count = 50'000});
  EXPECT_TRUE(size.is_small());
  size.add_source({.byte_count = 1'000'000, .row_count = 50'000'000});
  EXPECT_FALSE(size.is_small());
}

TEST(MergeSpaceReservation, ConcurrentMergesLeaveSpaceForInserts) {
  constexpr MergeSize kMerge{.source_count = 2, .byte_count = 100};
  constexpr MergeSize kRewrite{.source_count = 1, .byte_count = 100};
  constexpr uint64_t kReservedBytes = 10;
  std::atomic<uint64_t> total_bytes = 0;
  const auto try_reserve = [&](const MergeSize& size, uint64_t free_bytes) -> std::optional<ErrorCode> {
    const Status status = capture_failure(
        [&] { const MergeSpaceReservation reservation(total_bytes, size, free_bytes, kReservedBytes, "/data"); });
    return status ? std::nullopt : std::optional(status.get_error().code);
  };
  {
    const MergeSpaceReservation running(total_bytes, kMerge, 210, kReservedBytes, "/data");
    EXPECT_EQ(try_reserve(kMerge, 209), ErrorCode::kDiskFull);
    EXPECT_EQ(try_reserve(kMerge, 309), ErrorCode::kOverloaded);
    EXPECT_EQ(try_reserve(kMerge, 310), std::nullopt);
    EXPECT_EQ(try_reserve(kRewrite, 110), std::nullopt);
  }
  EXPECT_EQ(total_bytes, 0);
}

}  // namespace
}  // namespace wintrail
