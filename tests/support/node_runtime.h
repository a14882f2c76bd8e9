// The Runtime of one process among several that share a virtual clock. Destroying it drops the process's events, so a
// crash is: halt_process, destroy the objects that use the runtime, destroy the runtime.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "support/seeded_random.h"
#include "support/simulated_runtime.h"

namespace wintrail {

// A work item starts after one random delay and reports its completion after another.
struct WorkDelays {
  Duration max_delay = 1ms;
  double stall_probability = 0;
  Duration max_stall = 3s;
  // Added before the start of each kDisk and kTransfer item.
  Duration disk_delay = 0s;
  // Added before the start of each kLongQuery item.
  Duration long_query_delay = 0s;
  // How long each merge waits for a core, and how long it then takes.
  Duration merge_queue_time = 0s;
  Duration merge_run_time = 0s;
};

class NodeRuntime : public Runtime {
 public:
  NodeRuntime(SimulatedRuntime& clock, uint64_t seed) : clock_(clock), random_(seed) {}
  ~NodeRuntime() override;

  TimePoint get_time() const override { return clock_.get_time(); }
  int64_t get_unix_time_ns() const override { return clock_.get_unix_time_ns() + wall_clock_offset_.count(); }
  uint64_t draw_random() override { return random_.draw_bits(); }
  void post_callback(Callback callback) override { schedule_timer(get_time(), std::move(callback)); }
  TimerId schedule_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override { callbacks_.extract(timer); }
  WorkId submit_work(WorkTag tag, Callback work, Callback on_done) override;
  bool cancel_work(WorkId work) override { return static_cast<bool>(callbacks_.extract(work)); }

  // Like SIGSTOP: no callback or work item runs until resume_process, while time passes.
  void halt_process() { is_halted_ = true; }
  void resume_process();
  bool is_halted() const { return is_halted_; }

  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  void set_work_delays(const WorkDelays& delays) { delays_ = delays; }

 private:
  void run_due_callback();
  Duration draw_work_delay();

  SimulatedRuntime& clock_;
  SeededRandom random_;
  WorkDelays delays_;
  Duration wall_clock_offset_{};
  bool is_halted_ = false;
  TimerId next_timer_ = 1;
  absl::flat_hash_map<TimerId, Callback> callbacks_;
  std::deque<TimerId> due_timers_;
  // Events on the shared clock outlive this object, and do nothing once this is null.
  std::shared_ptr<NodeRuntime*> self_ = std::make_shared<NodeRuntime*>(this);
};

}  // namespace wintrail
