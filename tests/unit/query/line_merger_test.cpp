#include "query/gateway/line_merger.h"

#include <gtest/gtest.h>

#include "query/gateway/shard_client.h"

namespace wintrail {
namespace {

uint32_t get_first_limit(uint32_t limit, uint32_t shard_count) {
  LineMerger merger(limit, /*is_forward=*/false, /*page_bytes=*/uint64_t{8} << 20,
                    std::make_shared<QueryMemory>(QueryOptions(), std::make_shared<std::atomic<uint64_t>>()));
  std::vector<ShardQueryRequest> requests;
  requests.reserve(shard_count);
  for (uint32_t shard = 0; shard < shard_count; ++shard)
    requests.push_back({.shard = ShardId(shard), .log_scan = LogScan()});
  merger.add_shards(std::move(requests));
  return merger.make_requests().front().log_scan->limit;
}

TEST(LineMergerTest, SearchOfManyShardsStartsWithoutLinkCredit) {
  EXPECT_EQ(get_first_limit(10'000, 12), kMaxUnpacedLineCount);
  EXPECT_EQ(get_first_limit(1000, 1), 1001);
}

}  // namespace
}  // namespace wintrail
