// Places the slices of shard queries in the node's WorkScheduler. For the event loop thread.
//
// A request's cost is estimated as the CPU time that it has used, or that its shape recently needed if that is more.
// The cheapest goes first, so a cheap query overtakes any number of expensive ones. Requests of similar cost run in the
// order of their ranks, which is the same on every node, so under overload some queries finish instead of all timing
// out. See journal/cpu-scheduler.md.
//
// Remote requests, which read objects, follow the same rules on the threads of WorkClass::kRemoteRead.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>

#include "query/messages.h"
#include "query/shard/cost_history.h"
#include "runtime/async.h"

namespace wintrail {

class ComputePermits;

class QueryQueue {
 public:
  // A request runs as WorkClass::kLongQuery from this cost on.
  static constexpr Duration kShortQueryCpuTime = 20ms;
  // A query whose request has had no slice for this time is parked, or refused if kMaxParkedQueryCount are. That bounds
  // the memory and the gateway slots that a flood can hold. Remote requests count apart, so they refuse no local one.
  static constexpr Duration kParkingDelay = 2s;
  static constexpr size_t kMaxParkedQueryCount = 256;
  // The same for the first slice of a cheap request. A flood of those leaves half of the limit to the others.
  static constexpr Duration kMaxStartDelay = 1s;
  static constexpr size_t kMaxParkedCheapQueryCount = kMaxParkedQueryCount / 2;

  // Of one shard request, once it reads objects.
  static constexpr uint64_t kMaxRemoteSliceCount = 64;

  // Runs on a worker thread for about `length`, and returns the CPU time that it took.
  using SliceFunction = std::function<Duration(Duration length)>;

  // One shard request. Must outlive its coroutines, and not the queue.
  class Entry {
   public:
    // Increments `progress_count` for each finished slice, and each second that it waits while other requests advance.
    // With `is_remote`, the slices run in a RemoteReadScope.
    Entry(QueryQueue& queue, const ShardQueryRequest& request, TimePoint deadline, uint64_t& progress_count,
          bool is_remote);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Yields kOverloaded if the slice was refused, or was still waiting shortly before the deadline.
    Task<Status> run_slice(SliceFunction function);
    void record_answer() const { queue_.history_.record_answer(shape_, queue_.runtime_.get_time()); }
    Duration get_cpu_time() const { return cpu_time_; }

   private:
    WorkTag select_tag() const;
    Error make_overload_error(std::string_view reason) const;
    Status check_deadline() const;
    Status park_query(size_t max_count);

    QueryQueue& queue_;
    bool is_remote_;
    uint64_t tenant_hash_;
    uint64_t shape_;
    uint64_t rank_;
    TimePoint deadline_;
    uint64_t& progress_count_;
    Duration cpu_time_{};
    TimePoint last_slice_end_time_;
    bool is_parked_ = false;
  };

  explicit QueryQueue(Runtime& runtime);

  // Of all slices so far.
  Duration get_cpu_time() const { return cpu_time_; }
  size_t get_parked_query_count() const { return parked_request_counts_[0].size() + parked_request_counts_[1].size(); }

 private:
  Runtime& runtime_;
  CostHistory history_;
  std::shared_ptr<ComputePermits> remote_permits_;
  // By Entry::is_remote_, and by rank, which identifies a query.
  std::array<absl::flat_hash_map<uint64_t, size_t>, 2> parked_request_counts_;
  absl::flat_hash_map<WorkClass, uint64_t> finished_slice_counts_;
  Duration cpu_time_{};
};

// The hash_query_shape of all scans of `request`.
uint64_t hash_request_shape(const ShardQueryRequest& request);

// Returns ShardQueryRequest::rank. Under overload, a query's chance to run is inversely proportional to `shard_count`.
// The cheap queries of busy client hosts together get as much CPU time as the tenant's other cheap queries.
uint64_t draw_query_rank(Runtime& runtime, size_t shard_count, bool is_host_busy);

}  // namespace wintrail
