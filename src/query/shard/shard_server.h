// The replica side of queries: serves the messages of query/messages.h. For the event loop thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "io/async.h"
#include "io/throttle.h"
#include "query/shard/long_scan_limiter.h"
#include "query/shard/scan_job.h"
#include "query/shard/slice_backlog.h"

namespace wintrail {

// The part of ReplicaHost that queries use.
struct ShardAccess {
  std::function<Task<Result<std::shared_ptr<const Snapshot>>>(ShardId, ReadRequirement)> acquire_snapshot;
  std::function<void(ShardId, PartId)> report_suspect_part;
};

// What the two sides of one node's engine share.
struct QueryContext {
  NodeId node;
  Runtime& runtime;
  FileSystem& file_system;
  Network& network;
  QueryOptions options;
  QueryStatistics statistics;
  QueryMemory::NodeTotal memory_total = std::make_shared<std::atomic<uint64_t>>(0);
};

// The error of a query that has run for options.timeout.
Error make_time_limit_error(const QueryOptions& options);

class ShardServer {
 public:
  ShardServer(QueryContext& context, ShardAccess source);

  uint64_t get_cache_bytes() const { return caches_->indexes.get_used_bytes(); }
  uint64_t get_throttled_count() const {
    return first_slice_throttle_.get_delayed_count() + later_slice_throttle_.get_delayed_count();
  }

 private:
  class Execution;
  struct SliceOutcome;

  Task<Result<ShardQueryReply>> serve_query(ShardQueryRequest request);
  Task<Result<ShardProgressReply>> serve_progress(ShardProgressRequest request);
  Task<Result<Position>> serve_tail(ShardTailRequest request);
  Task<Status> run_slices(std::shared_ptr<Execution> execution, ShardProgressReply& progress, TimePoint deadline);
  Task<Result<SliceOutcome>> run_slice(std::shared_ptr<Execution> execution, uint64_t slice_index, bool is_alone);

  Status check_capacity(const ShardQueryRequest& request);
  Task<> close_idle_parts();

  QueryContext& context_;
  ShardAccess source_;
  std::shared_ptr<ScanCaches> caches_;
  Semaphore long_slice_permits_;
  // The first slices of requests are ranked by their queries, and later ones start in the order of arrival.
  Throttle first_slice_throttle_;
  Throttle later_slice_throttle_;
  // What a first slice is charged until its CPU time is known.
  Duration mean_first_slice_time_ = 1ms;
  // Slices at the normal priority, at the low priority, and those of the latter that need a permit.
  SliceBacklog urgent_slices_;
  SliceBacklog medium_slices_;
  SliceBacklog long_slices_;
  LongScanLimiter long_scans_;
  // By request id. The handlers' frames own the values.
  absl::flat_hash_map<uint64_t, const ShardProgressReply*> running_requests_;
  TaskScope idle_part_closer_;  // Runs only while parts may be open.
};

}  // namespace wintrail
