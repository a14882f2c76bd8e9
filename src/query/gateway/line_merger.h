// Merges the shards' lines into the first `limit` of the total order, in pages of bounded size. Each shard is first
// asked for a little more than its even share, and again only if its next line could still be among the first. So a
// query holds about one page, whatever its limit, its shard count and the size of its lines. For one thread at a time.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "query/query_memory.h"
#include "query/requests.h"

namespace wintrail {

class LineMerger {
 public:
  LineMerger(uint32_t limit, bool is_forward, uint64_t page_bytes, std::shared_ptr<QueryMemory> memory);

  // Each of `requests` is the first for its shard, and has a log_scan, whose limits are ignored.
  void add_shards(std::vector<ShardQueryRequest> requests);
  // Returns the requests of the next round, or none if a page is ready.
  std::vector<ShardQueryRequest> make_requests();
  // Takes the replies to those requests, which `memory` must include. A shard without a reply is left out. Throws
  // Failure.
  void add_replies(const std::vector<std::pair<ShardId, ShardQueryReply>>& replies);

  // Requires that a page is ready. `memory` includes its lines until the next make_requests.
  std::vector<ResultLine> take_page();
  // After take_page: continues with the first `limit` lines of `time_range` in the same blocks.
  void skip_lines(TimeRange time_range, uint32_t limit);
  // After take_page: true if that was the last page.
  bool is_finished() const;
  // After the last page: true if a line follows the first `limit`.
  bool has_more() const { return !lines_.empty(); }

 private:
  struct Source {
    ShardQueryRequest request;
    // The shard has sent every line that precedes this key. Unset before the first reply and after the last.
    std::optional<LineKey> frontier;
    // The line at the frontier has not been sent, because it did not fit.
    bool is_frontier_pending = false;
    bool is_new = true;
    bool has_reply = false;
    uint64_t buffered_bytes = 0;
  };

  bool precedes(const LineKey& left, const LineKey& right) const;
  // Of lines_, those that precede every line that `source` has not sent.
  size_t count_preceding_lines(const Source& source) const;
  // The source whose frontier is first, or null if all have finished.
  const Source* find_blocking_source() const;
  size_t count_final_lines() const;
  void merge_lines(std::vector<ResultLine> lines);
  void release_bytes(const ResultLine& line);

  std::map<ShardId, Source> sources_;
  // The lines that may still be returned, plus one that tells whether more follow. 0 if only positions are asked for.
  size_t capacity_;
  bool is_forward_;
  uint64_t page_bytes_;
  std::shared_ptr<QueryMemory> memory_;
  std::deque<ResultLine> lines_;
  uint64_t releasable_bytes_ = 0;
};

}  // namespace wintrail
