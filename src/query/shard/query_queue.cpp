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
                         uint64_t& progress_count)
    : queue_(queue),
      tenant_hash_(compute_checksum(request.tenant)),
      shape_(tenant_hash_ + hash_request_shape(request)),
      rank_(request.rank),
      deadline_(deadline),
      progress_count_(progress_count) {}

QueryQueue::Entry::~Entry() {
  if (is_parked_ && --queue_.parked_request_counts_[rank_] == 0) queue_.parked_request_counts_.erase(rank_);
}

WorkTag QueryQueue::Entry::select_tag() const {
  const TimePoint now = queue_.runtime_.get_time();
  const Duration predicted = queue_.history_.predict_cpu_time(shape_, now);
  const Duration cost = std::max(cpu_time_, predicted);
  // A flow of their own, oldest first, or a slight overload would starve the worst ranks for as long as it lasts.
  const auto make_parked_tag = [this](WorkClass work_class) {
    return WorkTag(work_class, tenant_hash_ - 2, static_cast<uint64_t>(deadline_.time_since_epoch().count()));
  };
  if (cost < kShortQueryCpuTime) {
    // Within a shape of known cost, requests that have begun go first. Otherwise none would finish in a flood.
    const bool is_known = queue_.history_.has_answers(shape_, now);
    // A request of an unknown shape that has begun may be a scan, and a flood of those would fill that flow.
    if (is_parked_ && (is_known || cpu_time_ == 0s)) return make_parked_tag(WorkClass::kQuery);
    const uint64_t level = std::bit_width(static_cast<uint64_t>(2 * (is_known ? predicted : cost) / kMinSliceLength)) +
                           (is_known && cpu_time_ == 0s ? 1 : 0);
    return {WorkClass::kQuery, tenant_hash_ + (rank_ >= kBusyHostRank ? 1 : 0), (level << kRankBits) + rank_};
  }
  if (is_parked_) return make_parked_tag(WorkClass::kLongQuery);
  // A request of an expensive shape may concern a quiet service, so first slices do not queue behind the long ones.
  if (cpu_time_ == 0s) return {WorkClass::kLongQuery, tenant_hash_ - 1, rank_};
  // Each eightfold range of cost is a flow, so that neither medium nor huge queries can starve the others. The rare
  // long requests of cheap shapes, as after a cache miss, have flows of their own.
  const uint64_t level = (std::bit_width(static_cast<uint64_t>(cost / kShortQueryCpuTime)) - 1) / 3;
  return {WorkClass::kLongQuery, tenant_hash_ + (2 * level) + (predicted < kShortQueryCpuTime ? 1 : 0), rank_};
}

Status QueryQueue::Entry::park_query(size_t max_count) {
  if (is_parked_) return Ok{};
  auto& request_counts = queue_.parked_request_counts_;
  if (request_counts.size() >= max_count && !request_counts.contains(rank_)) {
    return make_error(ErrorCode::kOverloaded, "the node is short of CPU: {} other queries have waited for {} or more",
                      request_counts.size(), format_duration(kMaxStartDelay));
  }
  ++request_counts[rank_];
  is_parked_ = true;
  return Ok{};
}

// Fails ahead of the time limit, whose error would blame a query that has mostly waited.
Status QueryQueue::Entry::check_deadline() const {
  if (queue_.runtime_.get_time() + (2 * kProgressPeriod) < deadline_) return Ok{};
  return make_error(ErrorCode::kOverloaded,
                    "the node is short of CPU: the query had run for only {} when its time limit neared",
                    format_duration(floor<std::chrono::milliseconds>(cpu_time_)));
}

Task<Status> QueryQueue::Entry::run_slice(SliceFunction function) {
  Runtime& runtime = queue_.runtime_;
  const Duration length = std::clamp(kSliceGrowthFactor * cpu_time_, kMinSliceLength, kMaxSliceLength);
  WorkTag tag = select_tag();
  if (const Status status = is_parked_ ? check_deadline() : Ok{}; !status) co_return status;
  const bool is_cheap_start = cpu_time_ == 0s && tag.work_class == WorkClass::kQuery;
  const size_t max_parked_count = is_cheap_start ? kMaxParkedCheapQueryCount : kMaxParkedQueryCount;
  for (const TimePoint parking_time = runtime.get_time() + (is_cheap_start ? kMaxStartDelay : kParkingDelay);;) {
    const uint64_t finished_count = queue_.finished_slice_counts_[tag.work_class];
    const std::optional<Result<Duration>> cpu_time = co_await run_cancellable_work(
        runtime, tag, runtime.get_time() + kProgressPeriod, [function, length] { return function(length); });
    if (cpu_time) {
      if (!*cpu_time) co_return cpu_time->get_error();
      // A simulation measures no CPU time.
      const Duration cost = **cpu_time > 0s ? **cpu_time : length;
      // In a flood, the first slices alone would keep a shape expensive for good.
      if (cpu_time_ > 0s || tag.work_class == WorkClass::kQuery)
        queue_.history_.record_slice(shape_, runtime.get_time(), cost, cpu_time_ + cost);
      cpu_time_ += cost;
      queue_.cpu_time_ += cost;
      ++queue_.finished_slice_counts_[tag.work_class];
      ++progress_count_;
      co_return Ok{};
    }
    if (queue_.finished_slice_counts_[tag.work_class] > finished_count) ++progress_count_;
    if (const Status status = check_deadline(); !status) co_return status;
    if (runtime.get_time() < parking_time) continue;
    if (const Status status = park_query(max_parked_count); !status) co_return status;
    tag = select_tag();
  }
}

Task<Status> QueryQueue::Entry::run_remote_slice(SliceFunction function) {
  Runtime& runtime = queue_.runtime_;
  // Each query is a flow, so that a long one cannot keep the threads from a short one.
  const WorkTag tag(WorkClass::kRemoteRead, tenant_hash_ + rank_);
  while (true) {
    const uint64_t finished_count = queue_.finished_slice_counts_[tag.work_class];
    const auto cpu_time = co_await run_cancellable_work(runtime, tag, runtime.get_time() + kProgressPeriod,
                                                        [function, permits = queue_.remote_permits_] {
                                                          const RemoteReadScope scope(permits.get());
                                                          return function(kMaxSliceLength);
                                                        });
    if (cpu_time) ++queue_.finished_slice_counts_[tag.work_class];
    if (queue_.finished_slice_counts_[tag.work_class] > finished_count) ++progress_count_;
    if (!cpu_time) continue;
    if (!*cpu_time) co_return cpu_time->get_error();
    cpu_time_ += **cpu_time;
    queue_.cpu_time_ += **cpu_time;
    co_return Ok{};
  }
}

}  // namespace wintrail
