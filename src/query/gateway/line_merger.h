// Merges the shards' lines into the first `limit` of the total order. Each shard is first asked for a little more than
// its even share, and again only if its next line could still be among the first. So a page costs the gateway memory
// in proportion to `limit`, not to `limit` times the shard count. For one thread at a time.
#pragma once

#include <memory>
#include <vector>

#include "query/query_memory.h"
#include "query/requests.h"

namespace wintrail {

class LineMerger {
 public:
  // Each of `requests` has a log_scan, with the same direction. Their limits are ignored.
  LineMerger(std::vector<ShardQueryRequest> requests, uint32_t limit, std::shared_ptr<QueryMemory> memory);

  // Returns the requests of the next round, or none if the result is complete.
  std::vector<ShardQueryRequest> take_requests() { return std::exchange(next_requests_, {}); }
  // Takes the replies to those requests. A shard without a reply is left out. Throws Failure.
  void add_replies(const std::vector<std::pair<ShardId, ShardQueryReply>>& replies);

  // One more than `limit` if more lines follow.
  std::vector<ResultLine> take_lines() { return std::move(lines_); }

 private:
  bool precedes(const LineKey& left, const LineKey& right) const;
  void merge_lines(std::vector<ResultLine> lines);

  std::map<ShardId, ShardQueryRequest> requests_;
  std::vector<ShardQueryRequest> next_requests_;
  size_t capacity_;
  bool is_forward_;
  std::shared_ptr<QueryMemory> memory_;
  std::vector<ResultLine> lines_;
};

}  // namespace wintrail
