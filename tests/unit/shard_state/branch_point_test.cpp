#include <gtest/gtest.h>

#include "shard_state/log_report.h"

namespace wintrail {
namespace {

void append_entry(LogChain& chain, LogEntry entry) {
  entry.previous = chain.get_state().head;
  chain.append_entry(encode_entry(entry), 100);
}

void append_fence(LogChain& chain, uint32_t version) {
  append_entry(chain, {.type = EntryType::kFenceRouting, .routing = RoutingEntry{{RoutingVersion(version)}}});
}

TEST(BranchPointTest, OnlyTheFencesBeforeTheForkAreCommonEvenWithoutABlockAfterThem) {
  LogChain kept;
  append_fence(kept, 1);
  LogChain branch = kept;
  append_fence(branch, 2);
  append_entry(branch, {.part = {.blocks = {BlockNumber(1), BlockNumber(1)}}});
  const std::optional<BranchPoint> point = find_branch_point(branch, kept);
  ASSERT_TRUE(point);
  EXPECT_EQ(point->last_block, BlockNumber(0));
  EXPECT_EQ(point->common_fence_version, RoutingVersion(1));
}

}  // namespace
}  // namespace wintrail
