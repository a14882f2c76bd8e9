// The replica side of queries: serves the messages of query/messages.h. For the event loop thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "coordination/service_locator.h"
#include "flow_control/flow_control.h"
#include "query/gateway/query_credits.h"
#include "query/node_query.h"
#include "query/shard/leased_snapshots.h"
#include "query/shard/query_queue.h"
#include "query/shard/reply_cache.h"
#include "query/shard/scan_job.h"
#include "runtime/async.h"

namespace wintrail {

// The part of ReplicaHost that queries use.
struct ShardAccess {
  std::function<Task<Result<std::shared_ptr<const Snapshot>>>(ShardId, ReadRequirement)> acquire_snapshot;
  std::function<Task<std::vector<std::shared_ptr<const Snapshot>>>(std::vector<ShardId>)> acquire_fresh_snapshots;
  std::function<void(ShardId, PartId)> report_suspect_part;
};

// What the two sides of one node's engine share.
struct QueryContext {
  NodeId node;
  Runtime& runtime;
  FileSystem& file_system;
  Network& network;
  FlowControl& flow_control;
  QueryOptions options;
  QueryStatistics statistics;
  QueryMemory::NodeTotal memory_total = std::make_shared<std::atomic<uint64_t>>(0);
  QueryCredits credits{runtime};
  RouterCache routers;
  // ClusterDirectory::wait_for_routing.
  std::function<Task<Status>(RoutingVersion, TimePoint)> wait_for_routing;
  // ClusterDirectory::wait_for_map.
  std::function<Task<Status>(std::function<bool(const ClusterMap&)>, TimePoint)> wait_for_map;
  // ClusterDirectory::is_store_behind.
  std::function<bool()> is_store_behind;
  // See replica/routing/routing_admin.h.
  std::function<Task<Status>(Duration)> confirm_routing;
  LocatorCache locators;
  // A query's requests for one node share a NodeQueryRequest if there are at least this many.
  size_t min_shared_request_count = 16;
};

// The error of a query that has run for options.timeout.
Error make_time_limit_error(const QueryOptions& options);

class ShardServer {
 public:
  ShardServer(QueryContext& context, ShardAccess source);

  uint64_t get_cache_bytes() const { return caches_->indexes.get_used_bytes(); }
  uint64_t get_parked_query_count() const { return queue_.get_parked_query_count(); }

 private:
  class Execution;
  struct ExecutionList;
  struct SliceOutcome;
  struct Leader;
  struct RunningRequest {
    TimePoint start_time;
    bool is_scanning = false;
    bool is_remote = false;  // It waits for object storage, which no other replica would read faster.
    uint64_t finished_slice_count = 0;
    Duration earlier_cpu_time{};            // QueryQueue::get_cpu_time at start_time.
    std::shared_ptr<const Leader> awaited;  // Its progress counts as that of this request.
  };
  // A long request. Its repetitions wait for it, and then start again from what it has cached.
  struct Leader {
    Leader(Runtime& runtime, const RunningRequest& running) : finished(runtime), request(&running) {}

    Signal finished;
    const RunningRequest* request;  // Null once it has ended.
  };

  Task<Result<ShardQueryReply>> serve_query(ShardQueryRequest request);
  Task<Result<NodeQueryReply>> serve_node_query(NodeQueryRequest request);
  Task<Result<ShardProgressReply>> serve_progress(ShardProgressRequest request);
  Task<Result<Position>> serve_tail(ShardTailRequest request);
  Task<Result<bool>> serve_lease(SnapshotLeaseRequest request);
  // Yields true if the snapshot lacks lines of its expected state.
  Task<bool> lease_snapshot(const SnapshotLeaseRequest& request, ShardId shard);
  // Yields kRestartCode if the request needs a newer snapshot.
  Task<Result<ShardQueryReply>> scan_snapshot(std::shared_ptr<const Snapshot> snapshot,
                                              const ShardQueryRequest& request, RunningRequest& progress,
                                              TimePoint deadline, bool may_restart);
  Task<Result<ScanResults>> load_results(std::shared_ptr<const Snapshot> snapshot, const ShardQueryRequest& request,
                                         RunningRequest& progress, TimePoint deadline, bool may_restart);
  // Also caches them, if there is a `key`.
  ScanResults take_results(Execution& execution, std::optional<BatchKey> key);
  Task<Status> run_slices(std::shared_ptr<Execution> execution, RunningRequest& progress, TimePoint deadline);
  // Yields kRestartCode, or the error of the time limit.
  Task<Error> wait_for_leader(std::shared_ptr<Leader> leader, RunningRequest& progress, TimePoint deadline);
  static Task<SliceOutcome> run_slice(std::shared_ptr<Execution> execution, QueryQueue::Entry& entry, bool is_alone);
  // Calls Runtime::set_query_results_deferred after a change of `count`, and returns a guard that undoes both.
  auto count_scan(size_t& count);
  Task<> close_idle_parts();
  Task<bool> has_replica(ShardId shard);

  QueryContext& context_;
  ShardAccess source_;
  std::shared_ptr<ScanCaches> caches_;
  ReplyCache replies_{context_.options.count_cache_bytes / 8};
  QueryQueue queue_;
  LeasedSnapshots leases_{context_.runtime, [this](ShardId shard) { return has_replica(shard); }};
  // The requests that scan during their freshness check, and those that wait only for their scan.
  size_t unverified_scan_count_ = 0;
  size_t awaited_scan_count_ = 0;
  // By request id. The handlers' frames own the values.
  absl::flat_hash_map<uint64_t, const RunningRequest*> running_requests_;
  absl::flat_hash_map<BatchKey, std::shared_ptr<Leader>> leaders_;  // By make_repetition_key.
  TaskScope idle_part_closer_;                                      // Runs only while parts may be open.
};

}  // namespace wintrail
