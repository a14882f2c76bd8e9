// The gateway side of queries: routes a query to the shards that can hold its lines, and merges their answers.
// For the event loop thread. Every coroutine throws Failure, and stops its shards' work when it is cancelled.
#pragma once

#include <memory>
#include <set>

#include "io/lag_monitor.h"
#include "io/throttle.h"
#include "query/gateway/shard_client.h"

namespace wintrail {

class QueryGateway {
 public:
  QueryGateway(QueryContext& context, ClusterMapSource get_map);

  Runtime& get_runtime() const { return context_.runtime; }
  uint64_t get_throttled_count() const { return throttle_.get_delayed_count(); }

  // scan.limit is at most kMaxLineLimit.
  Task<LogResult> query_logs(LogScan scan, ReadOptions options);
  Task<MetricResult> query_metric(MetricRequest request, ReadOptions options);
  Task<LabelCountResult> count_labels(LabelCountRequest request, ReadOptions options);
  // Delivers each line once, in the order in which blocks became visible, however often a call fails and is repeated.
  Task<TailResult> tail_logs(TailRequest request);

 private:
  using Replies = std::vector<std::pair<ShardId, ShardQueryReply>>;
  // One client query.
  struct Operation {
    ReadOptions options;
    TimePoint deadline;
    std::shared_ptr<QueryMemory> memory;
    Coverage coverage;
    // Of the snapshots that `coverage` reports.
    std::map<ShardId, BlockNumber> last_blocks;
  };

  struct SlotReleaser {
    void operator()(uint64_t* running_count) const { --*running_count; }
  };
  using Slot = std::unique_ptr<uint64_t, SlotReleaser>;

  // Counts one more of `kind` until the result is destroyed, or throws Failure(kOverloaded).
  static Slot take_slot(uint64_t& running_count, uint64_t max_count, std::string_view kind);
  template <class T>
  Task<T> admit_query(Task<T> query);
  Operation start_operation(ReadOptions options) const;

  Task<LogResult> run_log_query(LogScan scan, Operation& operation);
  Task<MetricResult> run_metric_query(MetricRequest request, ReadOptions options);
  Task<LabelCountResult> run_label_count(LabelCountRequest request, ReadOptions options);
  Task<TailResult> start_tail(TailRequest request);
  Task<TailResult> read_new_lines(const TailRequest& request, TailCursor cursor);
  Task<> wait_for_new_blocks(const TailCursor& cursor, TimePoint deadline);

  // Compiles the queries of `request`, which checks them, and returns a copy of it for each shard that they need.
  Task<std::vector<ShardQueryRequest>> route_request(ShardQueryRequest request, const ReadOptions& options);
  Task<Replies> gather_replies(std::vector<ShardQueryRequest> requests, Operation& operation);
  Task<LogResult> gather_lines(std::vector<ShardQueryRequest> requests, uint32_t limit, Operation& operation);

  QueryContext& context_;
  ClusterMapSource get_map_;
  ShardClient client_;
  // Running requests that ask more than one shard group.
  uint64_t wide_request_count_ = 0;
  // Counts each query that replicas refused as a late timer, so that an idle gateway does not flood busy replicas.
  LagMonitor replica_lag_;
  Throttle throttle_;
};

// Runs `function` where its `byte_count` bytes of input do least harm: a small job on the event loop, which saves two
// thread switches, and a large one behind the first slices of other queries. Throws the function's Failure.
template <class Function>
auto run_sized_work(Runtime& runtime, size_t byte_count, Function function) -> Task<decltype(function())> {
  constexpr size_t kMaxInlineBytes = size_t{256} << 10;
  constexpr size_t kMaxShortBytes = size_t{4} << 20;
  if (byte_count <= kMaxInlineBytes) co_return function();
  const WorkClass work_class = byte_count <= kMaxShortBytes ? WorkClass::kQuery : WorkClass::kLongQuery;
  co_return *co_await run_work(runtime, work_class, std::move(function));
}

}  // namespace wintrail
