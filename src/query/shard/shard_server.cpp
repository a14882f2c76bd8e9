#include "query/shard/shard_server.h"

#include "common/units.h"
#include "query/pipeline/regex_limits.h"
#include "query/removed_lines.h"
#include "query/shard/repetition_key.h"

namespace wintrail {
namespace {

// A tail's smallest scan renders two lines, which must fit the time limit or get kLimitError.
Duration get_max_match_time(const ShardQueryRequest& request, Duration timeout) {
  return request.log_scan && request.log_scan->keeps_oversized_lines ? timeout / 3 : timeout;
}

// A request that has waited for identical ones is refused at this time, since the error of the time limit would blame
// its query. The margin covers the time by which the gateway's deadline is earlier.
TimePoint get_refusal_time(TimePoint start_time, TimePoint deadline) {
  return deadline - std::min<Duration>(2s, (deadline - start_time) / 10);
}

Error make_follower_error() {
  return make_error(ErrorCode::kOverloaded, "the query has waited for identical queries until its time limit neared");
}

// Parallelism grows with the work done, so a query that is about to end does not wake many threads.
constexpr Duration kCpuTimePerParallelSlice = 5ms;
constexpr Duration kIdlePartTimeout = 2s;
// The node is starved once a request is this old, and this many times older than the CPU time that all queries have had
// since. Another replica has colder caches, so it is faster only if this one is far slower than an idle core.
constexpr Duration kMinStarvationTime = 400ms;
constexpr int kStarvationRatio = 5;
constexpr size_t kMaxRunningRequestCount = 65'536;
// A request of a NodeQueryRequest gets one slice of this length. Beside more work, its own messages would cost little.
constexpr Duration kSharedSliceLength = 2ms;
// One expensive shard may be an exception. After a second, the query is taken to be expensive.
constexpr size_t kMaxUnfinishedSharedCount = 2;
constexpr size_t kMaxSharedResultBytes = size_t{1} << 20;

std::shared_ptr<const Snapshot> select_leased_snapshot(LeasedSnapshots& leases, const ShardQueryRequest& request,
                                                       std::shared_ptr<const Snapshot> newest) {
  if (request.lease_id == 0) return newest;
  // The gateway renews the lease only after the first page.
  return leases.select_snapshot(request.lease_id, std::move(newest), request.requirement.min_position,
                                request.timeout + SnapshotLeaseRequest::kDuration);
}

ShardQueryReply make_reply(const Snapshot& snapshot, const ShardQueryRequest& request, ScanResults scanned) {
  ShardQueryReply reply{.position = snapshot.position,
                        .last_block = snapshot.blocks.last,
                        .results = std::move(scanned.results),
                        .statistics = scanned.statistics,
                        .unconfirmed_hash = snapshot.unconfirmed_hash,
                        .fence_version = snapshot.fence_version,
                        .unconfirmed_session = snapshot.unconfirmed_session};
  reply.fence_horizons = snapshot.fence_horizons;
  reply.fence_restore_count = snapshot.fence_restore_count;
  reply.lineage_id = snapshot.lineage_id;
  if (request.log_scan) describe_removable_lines(snapshot, request.tenant, reply);
  return reply;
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
  bool has_waited = false;  // For object storage.
};

// The scans of one request, which run one after the other. Worker threads share it.
class ShardServer::Execution {
 public:
  Execution(const QueryContext& node, std::shared_ptr<ScanCaches> caches, std::shared_ptr<const Snapshot> snapshot,
            ShardQueryRequest request, TimePoint deadline)
      : context{std::move(snapshot),
                std::move(caches),
                node.options.max_series_count,
                QueryMemory(node.options, node.memory_total),
                request.tenant,
                request.label_rules},
        runtime_(node.runtime),
        request_(std::move(request)),
        deadline_(deadline),
        max_match_time_(get_max_match_time(request_, node.options.timeout)) {}

  // A slice that runs alone may also end phases and start jobs.
  SliceOutcome run_slice(Duration length, bool is_alone) {
    Slice slice{context, runtime_, length};
    const MatchDeadline match_deadline(deadline_ - slice.start_time, max_match_time_);
    const Result<bool> has_more = capture_failure([&] { return is_alone ? run_jobs(slice) : job_->run_steps(slice); });
    const std::scoped_lock lock(context.statistics_mutex);
    context.statistics += slice.statistics;
    if (!has_more)
      return {false, slice.scanned_row_count, has_more.get_error(), slice.current_part, slice.get_cpu_time()};
    return {*has_more, slice.scanned_row_count, {}, {}, slice.get_cpu_time(), slice.has_waited()};
  }

  const ShardQueryRequest& get_request() const { return request_; }
  // Only while no slice is running.
  bool is_finished() const { return results.size() == request_.count_scans.size() + (request_.log_scan ? 1 : 0); }

  ScanContext context;
  std::vector<SharedBytes> results;
  bool is_remote = false;  // Its slices may wait for object storage.

 private:
  bool run_jobs(Slice& slice) {
    while (!is_finished()) {
      if (!job_) {
        job_ = results.size() < request_.count_scans.size()
                   ? make_count_job(slice, request_.count_scans[results.size()])
                   : make_log_job(slice, *request_.log_scan);
      }
      if (job_->run_steps(slice)) return true;
      if (std::optional<SharedBytes> result = job_->finish_phase(slice)) {
        results.push_back(std::move(*result));
        job_.reset();
      }
    }
    return false;
  }

  const Runtime& runtime_;
  ShardQueryRequest request_;
  TimePoint deadline_;
  Duration max_match_time_;
  std::unique_ptr<ScanJob> job_;
};

// The scans of a NodeQueryRequest, for one worker thread at a time. One that fails or does not finish is abandoned.
struct ShardServer::ExecutionList {
  struct Item {
    size_t request_index = 0;
    std::optional<BatchKey> cache_key;
    std::unique_ptr<Execution> execution;
  };

  bool has_more_steps() const {
    return started_count < items.size() && unfinished_count < kMaxUnfinishedSharedCount &&
           result_bytes < kMaxSharedResultBytes;
  }

  // A QueryQueue::SliceFunction.
  Duration run_slice(Duration length) {
    Duration cpu_time{};
    while (has_more_steps() && cpu_time < length) {
      Execution& execution = *items[started_count++].execution;
      const SliceOutcome outcome = execution.run_slice(kSharedSliceLength, /*is_alone=*/true);
      cpu_time += outcome.cpu_time;
      scanned_row_count += outcome.scanned_row_count;
      unfinished_count += execution.is_finished() ? 0 : 1;
      for (const SharedBytes& result : execution.results) result_bytes += result.size();
    }
    return cpu_time;
  }

  std::vector<Item> items;
  size_t started_count = 0;
  size_t unfinished_count = 0;
  size_t result_bytes = 0;
  uint64_t scanned_row_count = 0;
};

ShardServer::ShardServer(QueryContext& context, ShardAccess source)
    : context_(context),
      source_(std::move(source)),
      caches_(std::make_shared<ScanCaches>(context.options, context.file_system)),
      queue_(context.runtime) {
  Network& network = context.network;
  serve_requests<ShardQueryRequest>(network, [this](NodeId, auto request) { return serve_query(std::move(request)); });
  serve_requests<NodeQueryRequest>(network,
                                   [this](NodeId, auto request) { return serve_node_query(std::move(request)); });
  serve_requests<ShardProgressRequest>(network,
                                       [this](NodeId, auto request) { return serve_progress(std::move(request)); });
  serve_requests<ShardTailRequest>(network, [this](NodeId, auto request) { return serve_tail(request); });
  serve_requests<SnapshotLeaseRequest>(network,
                                       [this](NodeId, auto request) { return serve_lease(std::move(request)); });
}

// A result is of no use before the probe's reply, which wakes the event loop anyway.
auto ShardServer::count_scan(size_t& count) {
  const auto update_runtime = [this] {
    context_.runtime.set_query_results_deferred(unverified_scan_count_ > 0 && awaited_scan_count_ == 0);
  };
  ++count;
  update_runtime();
  return absl::Cleanup([&count, update_runtime] {
    --count;
    update_runtime();
  });
}

Task<Result<ShardQueryReply>> ShardServer::serve_query(ShardQueryRequest request) {
  if (running_requests_.size() >= kMaxRunningRequestCount) {
    co_return make_error(ErrorCode::kOverloaded, "the node is running {} shard queries", running_requests_.size());
  }
  const TimePoint start = context_.runtime.get_time();
  const TimePoint deadline = start + request.timeout;
  RunningRequest progress{.start_time = start, .earlier_cpu_time = queue_.get_cpu_time()};
  // The network may deliver a request twice.
  const bool is_first_copy = running_requests_.emplace(request.request_id, &progress).second;
  const absl::Cleanup unregister = [this, is_first_copy, id = request.request_id] {
    if (is_first_copy) running_requests_.erase(id);
  };
  ++context_.statistics.shard_query_count;

  for (bool may_restart = true;; may_restart = false) {
    // The freshness check takes a round trip, and nearly always confirms the present snapshot. So its scan starts now.
    TaskGroup<Result<std::shared_ptr<const Snapshot>>> freshness_check(context_.runtime);
    freshness_check.spawn_task(source_.acquire_snapshot(request.shard, request.requirement));
    const auto present = co_await source_.acquire_snapshot(request.shard, {.allows_stale = true, .timeout = 0s});
    std::optional<TaskGroup<Result<ShardQueryReply>>> scan(context_.runtime);
    if (present && request.lease_id == 0 && (*present)->position >= request.requirement.min_position)
      scan->spawn_task(scan_snapshot(*present, request, progress, deadline, may_restart));
    auto unverified_scan = count_scan(unverified_scan_count_);
    auto snapshot = *co_await freshness_check.wait_for_result();
    std::move(unverified_scan).Invoke();
    // A snapshot has the deletions of the whole log, even if a missing part holds its position back.
    while (snapshot && find_tenant_mask_position(**snapshot, request.tenant) > (*snapshot)->position) {
      const auto later = co_await source_.acquire_snapshot(
          request.shard, {.min_position = find_tenant_mask_position(**snapshot, request.tenant),
                          .allows_stale = true,
                          .timeout = request.requirement.timeout,
                          .purpose = ReadPurpose::kNotification});
      if (!later) co_return later.get_error();
      snapshot = co_await source_.acquire_snapshot(request.shard, request.requirement);
    }
    if (!snapshot) co_return snapshot.get_error();
    *snapshot = select_leased_snapshot(leases_, request, *snapshot);
    progress.is_scanning = true;
    if (scan->empty() || *snapshot != *present)
      scan.emplace(context_.runtime).spawn_task(scan_snapshot(*snapshot, request, progress, deadline, may_restart));
    const auto awaited_scan = count_scan(awaited_scan_count_);
    Result<ShardQueryReply> reply = *co_await scan->wait_for_result();
    if (reply) reply->service_time = context_.runtime.get_time() - start;
    if (reply || reply.get_error().code != kRestartCode) co_return reply;
  }
}

Task<Result<NodeQueryReply>> ShardServer::serve_node_query(NodeQueryRequest request) {
  std::vector<ShardQueryRequest>& requests = request.requests;
  if (requests.empty() || !std::ranges::all_of(requests, NodeQueryRequest::may_include_request))
    co_return make_error(ErrorCode::kBadRequest, "a node query needs requests with the default requirement");
  const TimePoint start = context_.runtime.get_time();
  const TimePoint deadline = start + requests.front().timeout;
  uint64_t progress_count = 0;
  QueryQueue::Entry entry(queue_, requests.front(), deadline, progress_count, /*is_remote=*/false);
  std::vector<ShardId> shards(requests.size());
  std::ranges::transform(requests, shards.begin(), &ShardQueryRequest::shard);
  auto snapshots = co_await source_.acquire_fresh_snapshots(std::move(shards));

  NodeQueryReply reply;
  reply.replies.resize(requests.size());
  const auto scans = std::make_shared<ExecutionList>();
  const absl::Cleanup stop_worker = [&scans] {
    for (const ExecutionList::Item& item : scans->items) item.execution->context.is_cancelled = true;
  };
  for (size_t index = 0; index < requests.size(); ++index) {
    std::shared_ptr<const Snapshot>& snapshot = snapshots[index];
    if (!snapshot || find_tenant_mask_position(*snapshot, requests[index].tenant) > snapshot->position) continue;
    snapshot = select_leased_snapshot(leases_, requests[index], snapshot);
    const std::optional<BatchKey> key = replies_.make_key(requests[index]);
    if (const ScanResults* known = key ? replies_.find_results(*snapshot, *key) : nullptr) {
      reply.replies[index] = make_reply(*snapshot, requests[index], *known);
    } else {
      scans->items.push_back(
          {index, key, std::make_unique<Execution>(context_, caches_, snapshot, std::move(requests[index]), deadline)});
    }
  }
  if (idle_part_closer_.get_task_count() == 0) idle_part_closer_.spawn_task(close_idle_parts());
  const auto awaited_scan = count_scan(awaited_scan_count_);
  while (scans->has_more_steps()) {
    const Status status = co_await entry.run_slice(std::bind_front(&ExecutionList::run_slice, scans));
    if (!status) co_return status.get_error();
  }
  if (scans->started_count > scans->unfinished_count) entry.record_answer();
  for (const auto& [index, key, execution] : std::span(scans->items).first(scans->started_count)) {
    if (execution->is_finished())
      reply.replies[index] = make_reply(*snapshots[index], execution->get_request(), take_results(*execution, key));
  }
  context_.statistics.scanned_row_count += scans->scanned_row_count;
  context_.statistics.shard_query_count +=
      std::ranges::count_if(reply.replies, [](const auto& shard_reply) { return shard_reply.has_value(); });
  reply.service_time = context_.runtime.get_time() - start;
  co_return reply;
}

Task<Result<ShardQueryReply>> ShardServer::scan_snapshot(std::shared_ptr<const Snapshot> snapshot,
                                                         const ShardQueryRequest& request, RunningRequest& progress,
                                                         TimePoint deadline, bool may_restart) {
  if (idle_part_closer_.get_task_count() == 0) idle_part_closer_.spawn_task(close_idle_parts());
  Result<ScanResults> scanned = co_await load_results(snapshot, request, progress, deadline, may_restart);
  if (!scanned) co_return scanned.get_error();
  co_return make_reply(*snapshot, request, std::move(*scanned));
}

Task<Result<ScanResults>> ShardServer::load_results(std::shared_ptr<const Snapshot> snapshot,
                                                    const ShardQueryRequest& request, RunningRequest& progress,
                                                    TimePoint deadline, bool may_restart) {
  const std::optional<BatchKey> key = replies_.make_key(request);
  if (const ScanResults* known = key ? replies_.find_results(*snapshot, *key) : nullptr) co_return *known;
  std::shared_ptr<Execution> execution;
  const absl::Cleanup stop_workers = [&execution] { execution->context.is_cancelled = true; };
  // A job cannot resume after a failure, so one that needs an object starts again on the threads that may wait.
  for (const bool is_remote : {false, true}) {
    if (execution) execution->context.is_cancelled = true;
    execution = std::make_shared<Execution>(context_, caches_, snapshot, request, deadline);
    execution->context.may_restart = may_restart;
    progress.is_remote = execution->is_remote = is_remote;
    const Status status = co_await run_slices(execution, progress, deadline);
    if (status) break;
    if (is_remote || status.get_error().code != ErrorCode::kNeedsRemoteRead) co_return status.get_error();
  }
  co_return take_results(*execution, key);
}

ScanResults ShardServer::take_results(Execution& execution, std::optional<BatchKey> key) {
  const ScanContext& context = execution.context;
  if (key && !context.reads_clock) {
    const uint64_t line_count = execution.get_request().log_scan ? context.statistics.matched_line_count : 0;
    replies_.insert_results(*context.snapshot, *key, {execution.results, {.matched_line_count = line_count}});
  }
  return {std::move(execution.results), context.statistics};
}

Task<Error> ShardServer::wait_for_leader(std::shared_ptr<Leader> leader, RunningRequest& progress, TimePoint deadline) {
  progress.awaited = leader;
  const absl::Cleanup stop_waiting = [&progress] { progress.awaited.reset(); };
  if (!co_await leader->finished.wait_for_notification(get_refusal_time(progress.start_time, deadline)))
    co_return make_follower_error();
  co_return make_error(kRestartCode, "an identical request has ended");
}

Task<Status> ShardServer::run_slices(std::shared_ptr<Execution> execution, RunningRequest& progress,
                                     TimePoint deadline) {
  if (!leaders_.empty()) {
    const std::optional<BatchKey> key = make_repetition_key(execution->get_request(), context_.options);
    if (key && leaders_.contains(*key)) co_return co_await wait_for_leader(leaders_[*key], progress, deadline);
  }
  QueryQueue::Entry entry(queue_, execution->get_request(), deadline, progress.finished_slice_count,
                          execution->is_remote);
  const TimePoint now = context_.runtime.get_time();
  // It has restarted with less than half of its time.
  const bool is_late = !execution->context.may_restart && now - progress.start_time > deadline - now;
  const TimePoint end_time = is_late ? get_refusal_time(progress.start_time, deadline) : deadline;
  TaskGroup<SliceOutcome> slices(context_.runtime);
  uint64_t running_count = 0;
  uint64_t wait_count = 0;
  // A remote request never leads, because its repetitions may need only local parts.
  bool is_long = execution->is_remote;
  std::optional<BatchKey> led_key;
  const absl::Cleanup stop_leading = [&] {
    if (!led_key) return;
    const std::shared_ptr<Leader> leader = leaders_.extract(*led_key).mapped();
    leader->request = nullptr;
    leader->finished.notify_all();
  };
  const auto start_slice = [&](bool is_alone) {
    ++running_count;
    slices.spawn_task(run_slice(execution, entry, is_alone));
  };
  while (!slices.empty() || !execution->is_finished()) {
    if (slices.empty()) start_slice(/*is_alone=*/true);
    const std::optional<SliceOutcome> result = co_await slices.wait_for_result(end_time);
    if (!result) co_return is_late ? make_follower_error() : make_time_limit_error(context_.options);
    const SliceOutcome& outcome = *result;
    --running_count;
    context_.statistics.scanned_row_count += outcome.scanned_row_count;
    if (outcome.error && outcome.last_part && indicates_damage(outcome.error->code)) {
      source_.report_suspect_part(execution->context.snapshot->shard, *outcome.last_part);
      const bool is_object_lost = outcome.error->code == ErrorCode::kObjectLost;
      co_return make_error(is_object_lost ? ErrorCode::kObjectLost : ErrorCode::kDataUnavailable,
                           "part {:016x} is unreadable: {}", *outcome.last_part, outcome.error->message);
    }
    if (outcome.error && outcome.error->code == ErrorCode::kTimeout) co_return make_time_limit_error(context_.options);
    if (outcome.error) co_return *outcome.error;
    if (!outcome.has_more_steps) continue;
    // No other slice is running yet. A short request never leads, because a wait would cost more than its work.
    if (entry.get_cpu_time() >= kCpuTimePerParallelSlice && !std::exchange(is_long, true)) {
      const std::optional<BatchKey> key = make_repetition_key(execution->get_request(), context_.options);
      if (key && leaders_.contains(*key)) co_return co_await wait_for_leader(leaders_[*key], progress, deadline);
      led_key = key;
      if (key) leaders_[*key] = std::make_shared<Leader>(context_.runtime, progress);
    }
    // Each round trip to object storage doubles the requests in flight.
    wait_count += outcome.has_waited ? 1 : 0;
    const uint64_t target_count = std::max<uint64_t>(
        std::min<uint64_t>(entry.get_cpu_time() / kCpuTimePerParallelSlice, context_.options.max_parallel_slices),
        std::min(wait_count, QueryQueue::kMaxRemoteSliceCount));
    do {
      start_slice(/*is_alone=*/target_count <= 1);
    } while (running_count < target_count);
  }
  entry.record_answer();
  co_return Ok{};
}

Task<ShardServer::SliceOutcome> ShardServer::run_slice(std::shared_ptr<Execution> execution, QueryQueue::Entry& entry,
                                                       bool is_alone) {
  const auto outcome = std::make_shared<SliceOutcome>();
  const auto run_steps = [execution, outcome, is_alone](Duration length) {
    *outcome = execution->run_slice(length, is_alone);
    return outcome->cpu_time;
  };
  const Status status = co_await entry.run_slice(run_steps);
  if (!status) outcome->error = status.get_error();
  co_return std::move(*outcome);
}

Task<bool> ShardServer::has_replica(ShardId shard) {
  const auto snapshot = co_await source_.acquire_snapshot(
      shard, {.allows_stale = true, .timeout = 0s, .purpose = ReadPurpose::kNotification});
  co_return snapshot || snapshot.get_error().code != ErrorCode::kNotReplica;
}

Task<> ShardServer::close_idle_parts() {
  for (bool has_open_parts = true; has_open_parts || !running_requests_.empty();) {
    co_await sleep_for(context_.runtime, kIdlePartTimeout);
    replies_.drop_idle_shards();
    const uint64_t query_count = context_.statistics.shard_query_count;
    has_open_parts = *co_await run_work(context_.runtime, WorkClass::kTransfer, [caches = caches_] {
      return caches->open_parts.close_idle_parts();
    }) || query_count != context_.statistics.shard_query_count;
  }
}

Task<Result<ShardProgressReply>> ShardServer::serve_progress(ShardProgressRequest request) {
  const auto find_progress = [this](uint64_t request_id) {
    const auto entry = running_requests_.find(request_id);
    if (entry == running_requests_.end()) return RequestProgress{};
    const Leader* const leader = entry->second->awaited.get();
    const RunningRequest& running = leader != nullptr && leader->request != nullptr ? *leader->request : *entry->second;
    const Duration age = context_.runtime.get_time() - running.start_time;
    const Duration cpu_time = queue_.get_cpu_time() - running.earlier_cpu_time;
    return RequestProgress{
        running.is_scanning, running.finished_slice_count,
        running.is_scanning && !running.is_remote && age >= kMinStarvationTime && cpu_time * kStarvationRatio < age};
  };
  ShardProgressReply reply{.requests = {find_progress(request.request_id)}};
  std::ranges::transform(request.other_request_ids, std::back_inserter(reply.requests), find_progress);
  co_return reply;
}

Task<Result<bool>> ShardServer::serve_lease(SnapshotLeaseRequest request) {
  if (request.expected_states.empty()) leases_.end_lease(request.lease_id);
  TaskGroup<bool> shards(context_.runtime);
  for (const auto& [shard, state] : request.expected_states) shards.spawn_task(lease_snapshot(request, shard));
  bool lacks_lines = false;
  while (!shards.empty()) lacks_lines |= *co_await shards.wait_for_result();
  co_return lacks_lines;
}

Task<bool> ShardServer::lease_snapshot(const SnapshotLeaseRequest& request, ShardId shard) {
  const SnapshotState& expected = request.expected_states.at(shard);
  // A scan checks the replica's log before it uses the snapshot.
  const auto newest = co_await source_.acquire_snapshot(
      shard, {.min_position = expected.position, .allows_stale = true, .purpose = ReadPurpose::kNotification});
  if (!newest) co_return false;
  const auto leased =
      leases_.select_snapshot(request.lease_id, *newest, expected.position, SnapshotLeaseRequest::kDuration);
  co_return leased->blocks.first > expected.first_block ||
      find_tenant_mask_position(*leased, request.tenant) > expected.tenant_mask_position;
}

Task<Result<Position>> ShardServer::serve_tail(ShardTailRequest request) {
  const auto snapshot = co_await source_.acquire_snapshot(request.shard, {.min_position = request.position + 1,
                                                                          .allows_stale = true,
                                                                          .timeout = request.timeout,
                                                                          .purpose = ReadPurpose::kNotification});
  if (!snapshot) co_return snapshot.get_error();
  co_return (*snapshot)->position;
}

}  // namespace wintrail
