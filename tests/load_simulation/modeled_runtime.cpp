#include "load_simulation/modeled_runtime.h"

namespace wintrail {
namespace {

// A thread's share of the cores is computed again after this long.
constexpr Duration kWorkerQuantum = 5ms;
constexpr Duration kEventLoopQuantum = 200us;
// What a waking thread waits for each thread that is ahead of it on its core.
constexpr Duration kKernelTimeSlice = 1ms;
constexpr Duration kSpareTimeWindow = 50ms;

Duration scale_duration(Duration duration, double factor) { return duration_cast<Duration>(duration * factor); }

}  // namespace

void ModeledMachine::set_node_count(size_t node_count) {
  for (size_t index = 0; index < kWorkPriorityCount; ++index)
    weights[index] = get_cpu_weight(static_cast<WorkPriority>(index), node_count);
}

void ModeledMachine::add_threads(WorkPriority priority, int count) {
  running_thread_count += count;
  running_weight += int64_t{count} * weights[static_cast<size_t>(priority)];
}

LinkByteCounts ModeledMachine::count_link_bytes(TimePoint now) const {
  const auto count_queued_bytes = [&](TimePoint end_time) {
    return static_cast<uint64_t>(static_cast<double>((std::max(end_time, now) - now).count()) / link_ns_per_byte);
  };
  return {enqueued_bytes.received_bytes - count_queued_bytes(ingress_end_time),
          enqueued_bytes.sent_bytes - count_queued_bytes(egress_end_time)};
}

double ModeledMachine::get_slowdown(WorkPriority priority) const {
  const double weight_ratio =
      static_cast<double>(running_weight) / (kCoreCount * weights[static_cast<size_t>(priority)]);
  return (running_thread_count <= kCoreCount ? 1 : std::max(1.0, weight_ratio)) / (1 - stolen_fraction);
}

TimePoint ModeledRuntime::get_time() const { return clock_.get_time() + charged_time_; }

int64_t ModeledRuntime::get_unix_time_ns() const { return clock_.get_unix_time_ns() + charged_time_.count(); }

void ModeledRuntime::post_callback(Callback callback) {
  ready_.emplace_back(clock_.get_time(), std::move(callback));
  if (std::exchange(is_awake_, true)) return;
  machine_.add_threads(WorkPriority::kInsert, 1);
  const Duration delay = scale_duration(kKernelTimeSlice, machine_.get_slowdown(WorkPriority::kInsert) - 1);
  clock_.schedule_timer(clock_.get_time() + delay, [this] {
    wake_up_time_ = clock_.get_time();
    charge_cpu_time(costs_.wake_up_cost);
    run_callbacks();
  });
}

TimerId ModeledRuntime::schedule_timer(TimePoint deadline, Callback callback) {
  timers_.emplace(++last_timer_, std::move(callback));
  clock_.schedule_timer(deadline, [this, timer = last_timer_] {
    if (!timers_.contains(timer)) return;
    post_callback([this, timer] {
      if (auto entry = timers_.extract(timer)) entry.mapped()();
    });
  });
  return last_timer_;
}

bool ModeledRuntime::has_spare_time() { return half_load_time_ < clock_.get_time() + kSpareTimeWindow; }

void ModeledRuntime::run_callbacks() {
  if (ready_.empty()) {
    is_awake_ = false;
    machine_.add_threads(WorkPriority::kInsert, -1);
    return;
  }
  while (!machine_.is_frozen && !ready_.empty() && charged_time_ < kEventLoopQuantum) {
    Callback callback = std::move(ready_.front().second);
    ready_.pop_front();
    charge_cpu_time(costs_.callback_cost);
    callback();
  }
  const Duration cost = std::exchange(charged_time_, 0s);
  cpu_time_ += cost;
  loop_cpu_time_ += cost;
  const TimePoint now = clock_.get_time();
  const Duration duration =
      machine_.is_frozen ? kWorkerQuantum : scale_duration(cost, machine_.get_slowdown(WorkPriority::kInsert));
  half_load_time_ = std::clamp(half_load_time_, now, now + (2 * kSpareTimeWindow)) + (2 * duration);
  clock_.schedule_timer(now + duration, [this] { run_callbacks(); });
}

WorkId ModeledRuntime::submit_work(WorkTag tag, Callback work, Callback on_done) {
  clock_.post_callback([this] { start_work(); });
  return scheduler_.add_item(tag, {std::move(work), std::move(on_done)});
}

void ModeledRuntime::start_work() {
  while (auto started = scheduler_.start_next_item()) work_items_.spawn_task(run_work_item(std::move(*started)));
}

Duration ModeledRuntime::take_work_cost(WorkClass work_class) {
  if (work_class == WorkClass::kSeal && unsealed_bytes_ > 0) {
    last_seal_bytes_ = std::exchange(unsealed_bytes_, 0);
    unmerged_bytes_ += last_seal_bytes_;
    return CostModel::get_byte_cost(costs_.seal_ns_per_byte, last_seal_bytes_);
  }
  if (work_class == WorkClass::kSmallMerge) {
    return CostModel::get_byte_cost(costs_.merge_ns_per_byte, std::exchange(unmerged_bytes_, 0));
  }
  const bool is_query = work_class == WorkClass::kQuery || work_class == WorkClass::kLongQuery ||
                        work_class == WorkClass::kGatewayQuery || work_class == WorkClass::kLongGatewayQuery;
  return is_query ? costs_.query_slice_cost : costs_.work_item_cost;
}

Task<> ModeledRuntime::run_work_item(StartedWork started) {
  const WorkClass work_class = started.tag.work_class;
  const WorkPriority priority = started.priority;
  std::exchange(started.item.work, {})();
  const Duration cost = std::exchange(charged_time_, 0s) + take_work_cost(work_class);
  machine_.add_threads(priority, 1);
  for (Duration remaining = cost; remaining > 1ns;) {
    const double slowdown = machine_.get_slowdown(priority);
    const Duration duration =
        machine_.is_frozen ? kWorkerQuantum : std::min(kWorkerQuantum, scale_duration(remaining, slowdown));
    if (!machine_.is_frozen) remaining -= scale_duration(duration, 1 / slowdown);
    co_await sleep_for(clock_, duration);
  }
  machine_.add_threads(priority, -1);
  co_await sleep_for(clock_, work_class == WorkClass::kDisk ? costs_.disk_delay : 0s);
  cpu_time_ += cost;
  scheduler_.finish_item(started.tag, cost, priority == WorkPriority::kIdle);
  if (started.item.on_done) post_callback(std::move(started.item.on_done));
  clock_.post_callback([this] { start_work(); });
}

}  // namespace wintrail
