// Live tails. A tail follows blocks instead of time, so it delivers each line once, in the order in which blocks became
// visible, however often a call fails and is repeated. For the event loop thread.
#pragma once

#include "query/gateway/shard_client.h"

namespace wintrail {

class TailReader {
 public:
  TailReader(QueryContext& context, ShardClient& client, ClusterMapSource get_map)
      : context_(context), client_(client), get_map_(std::move(get_map)) {}

  Task<Result<TailResult>> read_lines(TailRequest request);

 private:
  Task<Result<TailResult>> start_tail(TailRequest request);
  Task<Result<TailResult>> read_history(const TailRequest& request, TimeRange time_range, uint32_t limit);
  // Yields std::nullopt if a deletion has come between two pages without a lease.
  Task<std::optional<Result<TailResult>>> read_history_pages(const TailRequest& request, TimeRange time_range,
                                                             uint32_t limit, bool is_leased);
  Task<Result<TailResult>> read_new_lines(const TailRequest& request, TailCursor cursor);
  Task<> wait_for_new_blocks(const TailCursor& cursor, TimePoint deadline);

  QueryContext& context_;
  ShardClient& client_;
  ClusterMapSource get_map_;
};

}  // namespace wintrail
