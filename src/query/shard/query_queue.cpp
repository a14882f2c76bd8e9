#include "query/shard/query_queue.h"

#include <algorithm>
#include <bit>

#include "common/checksum.h"
#include "common/units.h"
#include "runtime/cpu.h"
#include "tier/remote_read_scope.h"

namespace wintrail {
namespace {

// Every query of a flood gets a first slice, so that one is short. Later ones save thread switches.
constexpr Duration kMinSliceLength = 2ms;
constexpr Duration kMaxSliceLength = 10ms;
constexpr int kSliceGrowthFactor = 3;
// Gateways take a request without progress for 2 s to be stuck.
constexpr Duration kProgressPeriod = QueryQueue::kMaxStartDelay;
constexpr uint64_t kRanksPerShard = 1 << 20;
constexpr int kRankBits = 48;
constexpr uint64_t kBusyHostRank = uint64_t{1} << (kRankBits - 1);

// The CPU time, or nothing if the slice has not run.
using SliceResult = std::optional<Result<Duration>>;

Task<SliceResult> abandon_slice_at(Runtime& runtime, TimePoint deadline, Task<SliceResult> slice) {
  TaskGroup<SliceResult> group(runtime);
  group.spawn_task(std::move(slice));
  co_return (co_await group.wait_for_result(deadline)).value_or(std::nullopt);
}

}  // namespace

uint64_t hash_request_shape(const ShardQueryRequest& request) {
  uint64_t hash = request.log_scan ? hash_query_shape(request.log_scan->query) : 0;
  for (const CountScan& scan : request.count_scans) hash += hash_query_shape(scan.query) + 1;
  return hash;
}

uint64_t draw_query_rank(Runtime& runtime, size_t shard_count, bool is_host_busy) {
  return ((runtime.draw_random() % kRanksPerShard + 1) * shard_count) + (is_host_busy ? kBusyHostRank : 0);
}

// A holder may wait for the disk, so a small machine gets more permits than cores.
QueryQueue::QueryQueue(Runtime& runtime)
    : runtime_(runtime), remote_permits_(std::make_shared<ComputePermits>(std::max<size_t>(count_usable_cores(), 4))) {}

QueryQueue::Entry::Entry(QueryQueue& queue, const ShardQueryRequest& request, TimePoint deadline,
                         uint64_t& progress_count, bool is_remote)
    : queue_(queue),
      is_remote_(is_remote),
      tenant_hash_(compute_checksum(request.tenant)),
      shape_(tenant_hash_ + hash_request_shape(request) + (is_remote ? 1 : 0)),
      rank_(request.rank),
      deadline_(deadline),
      progress_count_(progress_count) {}

QueryQueue::Entry::~Entry() {
  auto& request_counts = queue_.parked_request_counts_[is_remote_ ? 1 : 0];
  if (is_parked_ && --request_counts[rank_] == 0) request_counts.erase(rank_);
}

WorkTag QueryQueue::Entry::select_tag() const {
  const TimePoint now = queue_.runtime_.get_time();
  const Duration predicted = queue_.history_.predict_cpu_time(shape_, now);
  const Duration cost = std::max(cpu_time_, predicted);
  // Remote requests have one class, so no flow is used for both.
  const WorkClass short_class = is_remote_ ? WorkClass::kRemoteRead : WorkClass::kQuery;
  const WorkClass long_class = is_remote_ ? WorkClass::kRemoteRead : WorkClass::kLongQuery;
  // A flow of their own, oldest first, or a slight overload would starve the worst ranks for as long as it lasts.
  const auto parked_rank = static_cast<uint64_t>(deadline_.time_since_epoch().count());
  if (cost < kShortQueryCpuTime) {
    // Within a shape of known cost, requests that have begun go first. Otherwise none would finish in a flood.
    const bool is_known = queue_.history_.has_answers(shape_, now);
    // A request of an unknown shape that has begun may be a scan, and a flood of those would fill that flow.
    if (is_parked_ && (is_known || cpu_time_ == 0s)) return {short_class, tenant_hash_ - 5, parked_rank};
    const uint64_t level = std::bit_width(static_cast<uint64_t>(2 * (is_known ? predicted : cost) / kMinSliceLength)) +
                           (is_known && cpu_time_ == 0s ? 1 : 0);
    return {short_class, tenant_hash_ - (rank_ >= kBusyHostRank ? 3 : 4), (level << kRankBits) + rank_};
  }
  if (is_parked_) return {long_class, tenant_hash_ - 2, parked_rank};
  // A request of an expensive shape may concern a quiet service, so first slices do not queue behind the long ones.
  if (cpu_time_ == 0s) return {long_class, tenant_hash_ - 1, rank_};
  // Each eightfold range of cost is a flow, so that neither medium nor huge queries can starve the others. The rare
  // long requests of cheap shapes, as after a cache miss, have flows of their own.
  const uint64_t level = (std::bit_width(static_cast<uint64_t>(cost / kShortQueryCpuTime)) - 1) / 3;
  return {long_class, tenant_hash_ + (2 * level) + (predicted < kShortQueryCpuTime ? 1 : 0), rank_};
}

Error QueryQueue::Entry::make_overload_error(std::string_view reason) const {
  return make_error(ErrorCode::kOverloaded, "the node is short of {}: {}",
                    is_remote_ ? "threads that read objects" : "CPU", reason);
}

Status QueryQueue::Entry::park_query(size_t max_count) {
  if (is_parked_) return Ok{};
  auto& request_counts = queue_.parked_request_counts_[is_remote_ ? 1 : 0];
  if (request_counts.size() >= max_count && !request_counts.contains(rank_)) {
    return make_overload_error(fmt::format("{} other queries have waited for {} or more", request_counts.size(),
                                           format_duration(kMaxStartDelay)));
  }
  ++request_counts[rank_];
  is_parked_ = true;
  return Ok{};
}

// Fails ahead of the time limit, whose error would blame a query that has mostly waited.
Status QueryQueue::Entry::check_deadline() const {
  if (queue_.runtime_.get_time() + (2 * kProgressPeriod) < deadline_) return Ok{};
  return make_overload_error(fmt::format("the query had run for only {} when its time limit neared",
                                         format_duration(floor<std::chrono::milliseconds>(cpu_time_))));
}

Task<Status> QueryQueue::Entry::run_slice(SliceFunction function) {
  Runtime& runtime = queue_.runtime_;
  const Duration length = std::clamp(kSliceGrowthFactor * cpu_time_, kMinSliceLength, kMaxSliceLength);
  WorkTag tag = select_tag();
  if (const Status status = is_parked_ ? check_deadline() : Ok{}; !status) co_return status;
  const bool is_cheap_start = cpu_time_ == 0s && tag.work_class == WorkClass::kQuery;
  const size_t max_parked_count = is_cheap_start ? kMaxParkedCheapQueryCount : kMaxParkedQueryCount;
  if (is_remote_) {
    function = [scan = std::move(function), permits = queue_.remote_permits_](Duration scan_length) {
      const RemoteReadScope scope(permits.get());
      return scan(scan_length);
    };
  }
  for (const TimePoint start_time = runtime.get_time();;) {
    const uint64_t finished_count = queue_.finished_slice_counts_[tag.work_class];
    Task<SliceResult> slice = run_cancellable_work(runtime, tag, runtime.get_time() + kProgressPeriod,
                                                   [function, length] { return function(length); });
    // On saturated processors, a slice that has started can take seconds.
    const SliceResult cpu_time = co_await (
        is_parked_ ? abandon_slice_at(runtime, deadline_ - kProgressPeriod, std::move(slice)) : std::move(slice));
    if (cpu_time) {
      if (!*cpu_time) co_return cpu_time->get_error();
      // A simulation measures no CPU time.
      const Duration used_time = **cpu_time > 0s ? **cpu_time : length;
      // A round trip to object storage holds a thread, however little it computes.
      const Duration cost = is_remote_ ? std::max(used_time, kMinSliceLength) : used_time;
      // In a flood, the first slices alone would keep a shape expensive for good.
      if (cpu_time_ > 0s || tag.work_class == WorkClass::kQuery)
        queue_.history_.record_slice(shape_, runtime.get_time(), cost, cpu_time_ + cost);
      cpu_time_ += cost;
      queue_.cpu_time_ += used_time;
      last_slice_end_time_ = runtime.get_time();
      ++queue_.finished_slice_counts_[tag.work_class];
      ++progress_count_;
      co_return Ok{};
    }
    if (queue_.finished_slice_counts_[tag.work_class] > finished_count) ++progress_count_;
    if (const Status status = is_parked_ ? check_deadline() : Ok{}; !status) co_return status;
    // A slice may also wait behind others of its own request, which is no overload.
    const Duration wait_time = runtime.get_time() - std::max(start_time, last_slice_end_time_);
    if (wait_time < kProgressPeriod) continue;
    if (const Status status = check_deadline(); !status) co_return status;
    if (wait_time < (is_cheap_start ? kMaxStartDelay : kParkingDelay)) continue;
    if (const Status status = park_query(max_parked_count); !status) co_return status;
    tag = select_tag();
  }
}

}  // namespace wintrail
