// Tails whose replicas are too busy to finish a scan.

#include <gtest/gtest.h>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

Task<Result<ShardQueryReply>> refuse_after(Runtime& runtime, Duration delay, ErrorCode code) {
  co_await sleep_for(runtime, delay);
  co_return make_error(code, "the node is short of CPU");
}

Result<TailResult> poll_tail(TailCursor cursor, Duration refusal_delay, ErrorCode code = ErrorCode::kOverloaded) {
  TestCluster cluster;
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    TestNode& node = cluster.get_node(index);
    serve_requests<ShardQueryRequest>(*node.network, [&node, refusal_delay, code](NodeId, const auto&) {
      return refuse_after(node.runtime, refusal_delay, code);
    });
  }
  return cluster.run_query(cluster.get_gateway().tail_logs({.query = "{}", .cursor = std::move(cursor), .wait = 0s}));
}

TEST(StalledTailTest, OnlyARefusalNearTheTimeLimitReducesTheScan) {
  EXPECT_EQ(poll_tail({}, 0s).get_error().code, ErrorCode::kOverloaded);
  const Result<TailResult> result = poll_tail({}, 20s);
  ASSERT_TRUE(result);
  EXPECT_GT(result->cursor.max_block_count, 0);
}

TEST(StalledTailTest, TimeLimitOfOneRowIsTransient) {
  EXPECT_EQ(poll_tail({.max_block_count = 1, .max_row_count = 1}, 1min).get_error().code, ErrorCode::kOverloaded);
}

TEST(StalledTailTest, RefusalOfAMatchBeforeTheTimeLimitOfOneRowIsTransient) {
  const TailCursor cursor{.max_block_count = 1, .max_row_count = 1};
  EXPECT_EQ(poll_tail(cursor, 22s, ErrorCode::kLimitExceeded).get_error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(poll_tail(cursor, 0s, ErrorCode::kLimitExceeded).get_error().code, ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace wintrail
