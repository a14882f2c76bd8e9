#include "runtime/work_scheduler.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace wintrail {
namespace {

// What a flow is charged until an item's CPU time is known, so that it cannot take every free core at once.
constexpr Duration kAdvanceCharge = 1ms;

// Linux divides a thread's weight by this for each step of its nice value.
constexpr double kWeightRatio = 1.25;

struct ClassPolicy {
  const char* name;
  WorkPriority priority;
  size_t max_running_count;
  // This many items may run although no core is free.
  size_t min_running_count = 1;
  // Its threads mostly wait for the disk, and so occupy no core.
  bool is_blocking = false;
  // Items beyond max_running_count may run at the priority kIdle.
  bool can_overflow = false;
};

// A merge cannot be interrupted, so only `thread_count` of them may hold cores that other work waits for.
ClassPolicy make_merge_policy(const char* name, WorkPriority priority, size_t thread_count) {
  return {.name = name, .priority = priority, .max_running_count = thread_count, .can_overflow = true};
}

ClassPolicy make_blocking_policy(const char* name, WorkPriority priority, size_t thread_count) {
  return {name, priority, thread_count, thread_count, true};
}

ClassPolicy get_policy(WorkClass work_class, size_t core_count = 1) {
  switch (work_class) {
    case WorkClass::kHandshake:
      return {"handshake", WorkPriority::kInsert, core_count};
    case WorkClass::kClientHandshake:
      return {"tls-accept", WorkPriority::kInsert, core_count / 2};
    case WorkClass::kSocket:
      return {"socket", WorkPriority::kInsert, core_count};
    case WorkClass::kDecode:
      return {"decode", WorkPriority::kInsert, core_count};
    case WorkClass::kSeal:
      return {"seal", WorkPriority::kInsert, core_count};
    case WorkClass::kDisk:
      // Each replica has up to three fsyncs in progress, and on a slow disk they must not queue as well.
      return make_blocking_policy("disk", WorkPriority::kInsert, std::max<size_t>(128, 2 * core_count));
    case WorkClass::kQuery:
      // A slice may wait for the disk or overrun its length, and a cheap query must not queue behind it.
      return {"query", WorkPriority::kQuery, std::max<size_t>(4, core_count), 4};
    case WorkClass::kGatewayQuery:
      return {"gateway", WorkPriority::kQuery, std::max<size_t>(4, core_count), 4};
    case WorkClass::kSmallMerge:
      return make_merge_policy("small-merge", WorkPriority::kQuery, 1 + (core_count / 16));
    case WorkClass::kTransfer:
      return make_blocking_policy("transfer", WorkPriority::kQuery, std::max<size_t>(8, core_count));
    case WorkClass::kLongQuery:
      return {"long-query", WorkPriority::kBackground, core_count};
    case WorkClass::kLongGatewayQuery:
      return {"long-gateway", WorkPriority::kBackground, core_count};
    case WorkClass::kDeferredHandshake:
      return {"tls-deferred", WorkPriority::kBackground, core_count / 2};
    case WorkClass::kRemoteRead:
      // An id lookup over 30 days takes 3,300 round trips on each shard. More threads per core thrash under overload.
      return make_blocking_policy("remote-read", WorkPriority::kBackground,
                                  std::clamp<size_t>(16 * core_count, 64, 512));
    case WorkClass::kObjectTransfer:
      return make_blocking_policy("object-transfer", WorkPriority::kBackground, 32);
    case WorkClass::kLargeMerge:
      return make_merge_policy("large-merge", WorkPriority::kBackground, (core_count + 1) / 2);
  }
  std::abort();
}

}  // namespace

const char* get_work_class_name(WorkClass work_class) { return get_policy(work_class).name; }

WorkPriority get_priority(WorkClass work_class) { return get_policy(work_class).priority; }

int get_nice_increment(WorkPriority priority, size_t machine_node_count) {
  if (priority == WorkPriority::kInsert) return 0;
  if (priority == WorkPriority::kIdle) return 19;
  const double sharing_increment = std::log(std::max<size_t>(machine_node_count, 1)) / std::log(kWeightRatio);
  // The limit leaves the background priority, whose nice value ends at 19, a third of the query priority's weight.
  const int query_increment = std::min(5 + static_cast<int>(std::lround(sharing_increment)), 14);
  return priority == WorkPriority::kQuery ? query_increment : std::min(query_increment + 7, 19);
}

int get_cpu_weight(WorkPriority priority, size_t machine_node_count) {
  return static_cast<int>(1024 / std::pow(kWeightRatio, get_nice_increment(priority, machine_node_count)));
}

template <class Change>
void WorkScheduler::FairQueue::update_flow(uint64_t flow_id, Change change) {
  const auto entry = flows_.try_emplace(flow_id).first;
  Flow& flow = entry->second;
  if (!flow.items_by_rank.empty()) backlogged_flows_.erase({flow.virtual_time, flow_id});
  change(flow);
  if (!flow.items_by_rank.empty()) {
    backlogged_flows_.emplace(flow.virtual_time, flow_id);
  } else if (flow.running_count == 0) {
    flows_.erase(entry);
  }
}

void WorkScheduler::FairQueue::add_item(const WorkTag& tag, WorkId id) {
  ++statistics_.queued_count;
  update_flow(tag.flow, [&](Flow& flow) {
    // A flow earns no credit while it has nothing queued.
    if (flow.items_by_rank.empty()) flow.virtual_time = std::max(flow.virtual_time, virtual_time_);
    flow.items_by_rank.emplace(tag.rank, id);
  });
}

void WorkScheduler::FairQueue::remove_item(const WorkTag& tag, WorkId id) {
  --statistics_.queued_count;
  update_flow(tag.flow, [&](Flow& flow) { flow.items_by_rank.erase({tag.rank, id}); });
}

WorkId WorkScheduler::FairQueue::start_next_item() {
  --statistics_.queued_count;
  ++statistics_.running_count;
  WorkId id = 0;
  update_flow(backlogged_flows_.begin()->second, [&](Flow& flow) {
    id = flow.items_by_rank.begin()->second;
    flow.items_by_rank.erase(flow.items_by_rank.begin());
    virtual_time_ = std::max(virtual_time_, flow.virtual_time);
    flow.virtual_time += kAdvanceCharge;
    ++flow.running_count;
  });
  return id;
}

void WorkScheduler::FairQueue::finish_item(uint64_t flow_id, Duration cpu_time) {
  --statistics_.running_count;
  statistics_.cpu_time += cpu_time;
  // Without this, a stream of new flows would all start at one virtual time, ahead of every older flow.
  virtual_time_ += cpu_time / std::ssize(flows_);
  update_flow(flow_id, [&](Flow& flow) {
    flow.virtual_time += cpu_time - kAdvanceCharge;
    --flow.running_count;
  });
}

WorkId WorkScheduler::add_item(WorkTag tag, WorkItem item) {
  get_queue(tag.work_class).add_item(tag, ++last_id_);
  queued_items_.emplace(last_id_, StartedWork{tag, std::move(item)});
  return last_id_;
}

std::optional<WorkItem> WorkScheduler::remove_item(WorkId id) {
  auto entry = queued_items_.extract(id);
  if (!entry) return std::nullopt;
  get_queue(entry.mapped().tag.work_class).remove_item(entry.mapped().tag, id);
  return std::move(entry.mapped().item);
}

size_t WorkScheduler::count_busy_cores(WorkPriority priority) const {
  size_t core_count = 0;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    const ClassPolicy policy = get_policy(static_cast<WorkClass>(index));
    if (policy.is_blocking || policy.priority > priority) continue;
    core_count += queues_[index].get_statistics().running_count;
    if (priority != WorkPriority::kIdle) core_count -= overflow_counts_[index];
  }
  return core_count;
}

std::optional<WorkPriority> WorkScheduler::select_start_priority(WorkClass work_class) const {
  const auto index = static_cast<size_t>(work_class);
  const WorkClassStatistics& statistics = queues_[index].get_statistics();
  if (statistics.queued_count == 0) return std::nullopt;
  const ClassPolicy policy = get_policy(work_class, core_count_);
  const size_t running_count = statistics.running_count - overflow_counts_[index];
  if (running_count < policy.min_running_count ||
      (running_count < policy.max_running_count && count_busy_cores(policy.priority) < core_count_)) {
    return policy.priority;
  }
  if (policy.can_overflow && count_busy_cores(WorkPriority::kIdle) < core_count_) return WorkPriority::kIdle;
  return std::nullopt;
}

std::optional<StartedWork> WorkScheduler::start_next_item() {
  std::optional<std::tuple<WorkPriority, uint64_t, WorkClass>> best;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    const auto work_class = static_cast<WorkClass>(index);
    const std::optional<WorkPriority> priority = select_start_priority(work_class);
    if (!priority) continue;
    const std::tuple candidate(*priority, queues_[index].get_statistics().running_count, work_class);
    if (!best || candidate < *best) best = candidate;
  }
  if (!best) return std::nullopt;
  const auto [priority, running_count, work_class] = *best;
  if (priority == WorkPriority::kIdle) ++overflow_counts_[static_cast<size_t>(work_class)];
  StartedWork started = std::move(queued_items_.extract(get_queue(work_class).start_next_item()).mapped());
  started.priority = priority;
  return started;
}

void WorkScheduler::finish_item(const WorkTag& tag, Duration cpu_time, bool is_overflow) {
  if (is_overflow) --overflow_counts_[static_cast<size_t>(tag.work_class)];
  get_queue(tag.work_class).finish_item(tag.flow, cpu_time);
}

WorkStatistics WorkScheduler::get_statistics() const {
  WorkStatistics statistics;
  std::ranges::transform(queues_, statistics.begin(), &FairQueue::get_statistics);
  return statistics;
}

}  // namespace wintrail
