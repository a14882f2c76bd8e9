// A Runtime in which work takes time: the event loop runs one callback at a time, the production WorkScheduler starts
// work items, and the threads of all of a machine's nodes share its cores by weight.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "flow_control/link_meter.h"
#include "load_simulation/cost_model.h"
#include "runtime/work_scheduler.h"
#include "support/seeded_random.h"
#include "support/simulated_runtime.h"

namespace wintrail {

struct ModeledMachine {
  static constexpr int kCoreCount = 4;

  // Only while no worker thread runs.
  void set_node_count(size_t node_count);
  // `count` is negative when threads stop running.
  void add_threads(WorkPriority priority, int count);
  // The wall time of a running thread for each unit of its CPU time.
  double get_slowdown(WorkPriority priority) const;
  // What has left the link's queues.
  LinkByteCounts count_link_bytes(TimePoint now) const;

  std::array<int, kWorkPriorityCount> weights{1024};
  int running_thread_count = 0;
  int64_t running_weight = 0;
  bool is_frozen = false;
  // The share of each core that the hypervisor gives to other machines.
  double stolen_fraction = 0;
  double link_ns_per_byte = 0;
  Duration added_link_delay{};
  // The machine that its packets do not reach for now.
  const ModeledMachine* stalled_peer = nullptr;
  // When each direction of the link has sent all that is queued.
  TimePoint egress_end_time;
  TimePoint ingress_end_time;
  // Including what is still queued.
  LinkByteCounts enqueued_bytes;
};

class ModeledRuntime : public Runtime {
 public:
  ModeledRuntime(SimulatedRuntime& clock, ModeledMachine& machine, const CostModel& costs)
      : clock_(clock), machine_(machine), costs_(costs), random_(clock.draw_random()) {}

  TimePoint get_time() const override;
  int64_t get_unix_time_ns() const override;
  uint64_t draw_random() override { return random_.draw_bits(); }
  void post_callback(Callback callback) override;
  TimerId schedule_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.extract(timer); }
  WorkId submit_work(WorkTag tag, Callback work, Callback on_done) override;
  bool cancel_work(WorkId work) override { return scheduler_.remove_item(work).has_value(); }
  bool has_spare_time() override;
  Duration get_busy_time() const override { return get_time() - wake_up_time_; }
  // That of the event loop, whichever thread asks. Work items are charged by the cost model instead.
  Duration get_thread_cpu_time() const override { return loop_cpu_time_; }

  // Adds to the cost of the callback or work item that is running.
  void charge_cpu_time(Duration cost) { charged_time_ += cost; }
  // The next seal, and later a merge, pay for these rows.
  void record_received_rows(uint64_t byte_count) { unsealed_bytes_ += byte_count; }
  uint64_t get_last_seal_bytes() const { return last_seal_bytes_; }
  // How long the oldest callback that is ready has waited.
  Duration get_queue_delay() const { return ready_.empty() ? 0s : clock_.get_time() - ready_.front().first; }
  Duration get_cpu_time() const { return cpu_time_; }
  ModeledMachine& get_machine() const { return machine_; }

 private:
  void run_callbacks();
  void start_work();
  Duration take_work_cost(WorkClass work_class);
  Task<> run_work_item(StartedWork started);

  SimulatedRuntime& clock_;
  ModeledMachine& machine_;
  const CostModel& costs_;
  SeededRandom random_;
  WorkScheduler scheduler_{ModeledMachine::kCoreCount};
  std::deque<std::pair<TimePoint, Callback>> ready_;
  absl::flat_hash_map<TimerId, Callback> timers_;
  TimerId last_timer_ = 0;
  bool is_awake_ = false;
  TimePoint wake_up_time_;
  Duration charged_time_{};
  Duration cpu_time_{};
  Duration loop_cpu_time_{};  // A part of cpu_time_.
  // When the event loop's recent time awake falls back to half of the elapsed time.
  TimePoint half_load_time_;
  uint64_t unsealed_bytes_ = 0;
  uint64_t unmerged_bytes_ = 0;
  uint64_t last_seal_bytes_ = 0;
  TaskScope work_items_;
};

}  // namespace wintrail
