// Reads the lines of one log query from the shards, a page at a time. All pages reflect the positions of the first.
// For the event loop thread.
#pragma once

#include <functional>

#include "query/gateway/line_merger.h"
#include "query/gateway/scatter_gather.h"

namespace wintrail {

class LogReader {
 public:
  // Adapts the first request to a shard.
  using RequestAdapter = std::function<void(ShardQueryRequest&)>;

  // `shards` must have routed a request with `scan`.
  LogReader(ScatterGather shards, const LogScan& scan, uint64_t page_bytes, RequestAdapter adapt_request = nullptr);

  // Requires that the previous page is no longer used. Only the last page can be empty.
  Task<Result<std::vector<ResultLine>>> read_page();
  // See LineMerger.
  void skip_lines(TimeRange time_range, uint32_t limit) { merger_->skip_lines(time_range, limit); }
  bool is_finished() const { return merger_->is_finished(); }
  // True if a line may follow those that were read. Exact after the last page.
  bool has_more() const { return !is_finished() || merger_->has_more(); }
  // Of the last line that was read.
  const TieHistory& get_tie_history() const { return tie_history_; }
  const ScatterGather& get_shards() const { return shards_; }
  Task<bool> keep_snapshots() { return shards_.keep_snapshots(); }

 private:
  std::shared_ptr<LineMerger> make_merger() const;

  ScatterGather shards_;
  RequestAdapter adapt_request_;
  uint32_t limit_;
  bool is_forward_;
  uint64_t page_bytes_;
  std::shared_ptr<LineMerger> merger_ = make_merger();  // A worker may outlive a cancelled query.
  TieHistory tie_history_;
  // Before the first page. After a restart, only a failover can need another.
  int remaining_restart_count_ = 3;
};

}  // namespace wintrail
