#include "query/shard/shard_server.h"

#include "common/checksum.h"
#include "common/units.h"

namespace wintrail {
namespace {

// A log query keeps the normal priority for a few slices, which cover the newest lines of even a quiet service. A count
// has a longer latency limit, and is often expensive.
constexpr uint64_t kUrgentLogSliceCount = 3;
constexpr uint64_t kUrgentCountSliceCount = 1;
// A query's slices after these queue for the node's permits, so that they cannot crowd out a medium query's slices.
constexpr uint64_t kUnqueuedSliceCount = 4;
constexpr size_t kLongSlicePermitCount = 16;
constexpr Throttle::Options kFirstSliceThrottle{.reference_cores = 0.03, .may_refuse = true};
constexpr Throttle::Options kLaterSliceThrottle{.reference_cores = 0.02};
constexpr int kCostSmoothingDivisor = 8;
// The event loops' work for one request: the call, the freshness probe and the thread switches.
constexpr Duration kRequestCost = 400us;
// A request is refused when it needs its first slice of a class in which this many have been unfinished for this long.
// It takes more than a few slow disk reads, and a burst that drains sooner is served.
constexpr size_t kMaxLateSliceCount = 32;
constexpr Duration kMaxUrgentSliceDelay = 500ms;
constexpr Duration kMaxMediumSliceDelay = 1s;
// A long query has several slices waiting, and a replica that takes over with cold caches has many such queries.
constexpr size_t kMaxLateLongSliceCount = 128;
constexpr Duration kMaxLongSliceDelay = 2s;
// A scan whose slice takes longer than this counts as long.
constexpr Duration kProgressCheckPeriod = 1s;
constexpr Duration kIdlePartTimeout = 2s;
constexpr size_t kMaxRunningRequestCount = 16'384;

bool indicates_damage(ErrorCode code) {
  return code == ErrorCode::kCorrupt || code == ErrorCode::kNotFound || code == ErrorCode::kDiskFailure;
}

uint64_t hash_query_text(const ShardQueryRequest& request) {
  uint64_t hash = request.log_scan ? compute_checksum(request.log_scan->query) : 0;
  for (const CountScan& scan : request.count_scans) hash += compute_checksum(scan.query) + 1;
  return hash;
}

}  // namespace

Error make_time_limit_error(const QueryOptions& options) {
  return make_error(ErrorCode::kLimitExceeded,
                    "the query reached the time limit of {}; narrow its selector or time range",
                    format_duration(options.timeout));
}

struct ShardServer::SliceOutcome {
  bool has_more_steps = false;
  uint64_t scanned_row_count = 0;
  std::optional<Error> error;
  std::optional<PartId> last_part;
  Duration cpu_time{};
};

// The scans of one request, which run one after the other. Worker threads share it.
class ShardServer::Execution {
 public:
  Execution(const QueryContext& node, std::shared_ptr<ScanCaches> caches, std::shared_ptr<const Snapshot> snapshot,
            ShardQueryRequest request)
      : context{std::move(snapshot), std::move(caches), node.options.max_series_count,
                QueryMemory(node.options, node.memory_total), request.tenant},
        runtime_(node.runtime),
        request_(std::move(request)) {}

  // A slice that runs alone may also end phases and start jobs.
  SliceOutcome run_slice(bool is_alone) {
    Slice slice{context, runtime_};
    const Result<bool> has_more = capture_failure([&] { return is_alone ? run_jobs(slice) : job_->run_steps(slice); });
    if (!has_more)
      return {false, slice.scanned_row_count, has_more.get_error(), slice.current_part, slice.get_cpu_time()};
    return {*has_more, slice.scanned_row_count, {}, {}, slice.get_cpu_time()};
  }

  bool is_log_query() const { return request_.count_scans.empty(); }
  const ShardQueryRequest& get_request() const { return request_; }
  // Only while no slice is running.
  bool is_finished() const { return results.size() == request_.count_scans.size() + (request_.log_scan ? 1 : 0); }

  ScanContext context;
  std::vector<SharedBytes> results;

 private:
  bool run_jobs(Slice& slice) {
    while (!is_finished()) {
      if (!job_) {
        job_ = results.size() < request_.count_scans.size()
                   ? make_count_job(context, request_.count_scans[results.size()])
                   : make_log_job(context, *request_.log_scan);
      }
      if (job_->run_steps(slice)) return true;
      if (std::optional<SharedBytes> result = job_->finish_phase()) {
        results.push_back(std::move(*result));
        job_.reset();
      }
    }
    return false;
  }

  const Runtime& runtime_;
  ShardQueryRequest request_;
  std::unique_ptr<ScanJob> job_;
};

ShardServer::ShardServer(QueryContext& context, ShardAccess source)
    : context_(context),
      source_(std::move(source)),
      caches_(std::make_shared<ScanCaches>(context.options, context.file_system)),
      long_slice_permits_(context.runtime, kLongSlicePermitCount),
      first_slice_throttle_(context.runtime, kFirstSliceThrottle),
      later_slice_throttle_(context.runtime, kLaterSliceThrottle),
      urgent_slices_(kMaxLateSliceCount, kMaxUrgentSliceDelay),
      medium_slices_(kMaxLateSliceCount, kMaxMediumSliceDelay),
      long_slices_(kMaxLateLongSliceCount, kMaxLongSliceDelay) {
  Network& network = context.network;
  serve_requests<ShardQueryRequest>(network, [this](NodeId, auto request) { return serve_query(std::move(request)); });
  serve_requests<ShardProgressRequest>(network, [this](NodeId, auto request) { return serve_progress(request); });
  serve_requests<ShardTailRequest>(network, [this](NodeId, auto request) { return serve_tail(request); });
}

Status ShardServer::check_capacity(const ShardQueryRequest& request) {
  if (running_requests_.size() >= kMaxRunningRequestCount) {
    return make_error(ErrorCode::kOverloaded, "the node is running {} shard queries", running_requests_.size());
  }
  if (const Status status = first_slice_throttle_.check_capacity(request.rank); !status) return status;
  const TimePoint now = context_.runtime.get_time();
  if (const Status status = long_scans_.check_capacity(hash_query_text(request), now); !status) return status;
  return urgent_slices_.check_capacity(now);
}

Task<Result<ShardQueryReply>> ShardServer::serve_query(ShardQueryRequest request) {
  if (const Status status = check_capacity(request); !status) co_return status.get_error();
  const TimePoint start = context_.runtime.get_time();
  const TimePoint deadline = start + request.timeout;
  ShardProgressReply progress;
  // The network may deliver a request twice.
  const bool is_first_copy = running_requests_.emplace(request.request_id, &progress).second;
  const absl::Cleanup unregister = [this, is_first_copy, id = request.request_id] {
    if (is_first_copy) running_requests_.erase(id);
  };
  ++context_.statistics.shard_query_count;

  const auto snapshot = co_await source_.acquire_snapshot(request.shard, request.requirement);
  if (!snapshot) co_return snapshot.get_error();
  progress.is_scanning = true;
  if (idle_part_closer_.get_task_count() == 0) idle_part_closer_.spawn_task(close_idle_parts());
  const auto execution = std::make_shared<Execution>(context_, caches_, *snapshot, std::move(request));
  const absl::Cleanup stop_workers = [&execution] { execution->context.is_cancelled = true; };
  if (const Status status = co_await run_slices(execution, progress, deadline); !status) co_return status.get_error();
  co_return ShardQueryReply{(*snapshot)->position, (*snapshot)->blocks.last, context_.runtime.get_time() - start,
                            std::move(execution->results)};
}

Task<Status> ShardServer::run_slices(std::shared_ptr<Execution> execution, ShardProgressReply& progress,
                                     TimePoint deadline) {
  TaskGroup<Result<SliceOutcome>> slices(context_.runtime);
  uint64_t started_count = 0;
  Duration cpu_time{};  // A slice that ended early by its estimate counts in full.
  std::optional<LongScanLimiter::Entry> long_scan;
  while (!slices.empty() || !execution->is_finished()) {
    if (slices.empty()) slices.spawn_task(run_slice(execution, started_count++, /*is_alone=*/true));
    const std::optional<Result<SliceOutcome>> result =
        co_await slices.wait_for_result(std::min(deadline, context_.runtime.get_time() + kProgressCheckPeriod));
    const TimePoint now = context_.runtime.get_time();
    if (!result && now >= deadline) co_return make_time_limit_error(context_.options);
    if (!result || (progress.finished_slice_count >= kUnqueuedSliceCount && (*result)->has_more_steps)) {
      if (!long_scan) long_scan.emplace(long_scans_, hash_query_text(execution->get_request()), now);
      if (const Status status = long_scan->check_progress(cpu_time, now, deadline); !status) co_return status;
    }
    if (!result) continue;
    const SliceOutcome& outcome = **result;
    ++progress.finished_slice_count;
    cpu_time += std::max(outcome.cpu_time, Slice::kLength);
    context_.statistics.scanned_row_count += outcome.scanned_row_count;
    if (outcome.error && outcome.last_part && indicates_damage(outcome.error->code)) {
      source_.report_suspect_part(execution->context.snapshot->shard, *outcome.last_part);
      co_return make_error(ErrorCode::kDataUnavailable, "part {:016x} is unreadable: {}", *outcome.last_part,
                           outcome.error->message);
    }
    if (outcome.error) co_return *outcome.error;
    if (!outcome.has_more_steps) continue;
    // Parallelism grows with the work done, so a query that is about to end does not wake many threads.
    const uint64_t target_count =
        std::min<uint64_t>(progress.finished_slice_count, context_.options.max_parallel_slices);
    const bool is_alone = target_count <= 1;
    do {
      slices.spawn_task(run_slice(execution, started_count++, is_alone));
    } while (started_count - progress.finished_slice_count < target_count);
  }
  co_return Ok{};
}

Task<Result<ShardServer::SliceOutcome>> ShardServer::run_slice(std::shared_ptr<Execution> execution,
                                                               uint64_t slice_index, bool is_alone) {
  const bool is_first = slice_index == 0;
  const uint64_t urgent_count = execution->is_log_query() ? kUrgentLogSliceCount : kUrgentCountSliceCount;
  const bool is_urgent = slice_index < urgent_count;
  SliceBacklog& backlog = is_urgent                           ? urgent_slices_
                          : slice_index < kUnqueuedSliceCount ? medium_slices_
                                                              : long_slices_;
  const TimePoint now = context_.runtime.get_time();
  if (slice_index == urgent_count || slice_index == kUnqueuedSliceCount) {
    if (const Status status = backlog.check_capacity(now); !status) co_return SliceOutcome{.error = status.get_error()};
  }
  // A slice that the throttle may refuse joins the backlog afterwards, or the backlog would refuse every rank.
  std::optional<SliceBacklog::Entry> backlog_entry;
  if (!is_urgent) backlog_entry.emplace(backlog, now);
  Semaphore::Permit permit;
  if (slice_index >= kUnqueuedSliceCount) permit = co_await long_slice_permits_.acquire_permit();
  Throttle& throttle = is_first ? first_slice_throttle_ : later_slice_throttle_;
  const Duration estimate = is_first ? mean_first_slice_time_ : Slice::kLength;
  const Status status = co_await throttle.admit_work(is_first ? execution->get_request().rank : 0,
                                                     estimate + (is_first ? kRequestCost : 0s));
  if (!status) co_return SliceOutcome{.error = status.get_error()};
  if (is_urgent) backlog_entry.emplace(backlog, context_.runtime.get_time());
  Result<SliceOutcome> outcome =
      co_await run_work(context_.runtime, is_urgent ? WorkClass::kQuery : WorkClass::kLongQuery,
                        [execution, is_alone] { return execution->run_slice(is_alone); });
  if (outcome && outcome->cpu_time > 0s) {
    throttle.add_cost(outcome->cpu_time - estimate);
    if (is_first) mean_first_slice_time_ += (outcome->cpu_time - mean_first_slice_time_) / kCostSmoothingDivisor;
  }
  co_return outcome;
}

Task<> ShardServer::close_idle_parts() {
  for (bool has_open_parts = true; has_open_parts || !running_requests_.empty();) {
    co_await sleep_for(context_.runtime, kIdlePartTimeout);
    const uint64_t query_count = context_.statistics.shard_query_count;
    has_open_parts = *co_await run_work(context_.runtime, WorkClass::kTransfer, [caches = caches_] {
      const bool has_remaining = caches->open_parts.close_idle_parts();
      caches->granules.drop_idle_entries();
      caches->templates.advance_epoch();
      return has_remaining;
    }) || query_count != context_.statistics.shard_query_count;
  }
}

Task<Result<ShardProgressReply>> ShardServer::serve_progress(ShardProgressRequest request) {
  const auto running = running_requests_.find(request.request_id);
  co_return running == running_requests_.end() ? ShardProgressReply{} : *running->second;
}

Task<Result<Position>> ShardServer::serve_tail(ShardTailRequest request) {
  const auto snapshot = co_await source_.acquire_snapshot(
      request.shard, {.min_position = request.position + 1, .allows_stale = true, .timeout = request.timeout});
  if (!snapshot) co_return snapshot.get_error();
  co_return (*snapshot)->position;
}

}  // namespace wintrail
