#include "io/handshake_queue.h"

namespace wintrail {
namespace {

constexpr Throttle::Options kThrottle{.reference_cores = 0.05, .min_cores = 0.02};
// What a first step is charged in advance, and refunded once its CPU time is known.
constexpr Duration kFirstStepCost = 3ms;

}  // namespace

HandshakeQueue::HandshakeQueue(Runtime& runtime)
    : runtime_(runtime), permits_(runtime, kMaxFirstStepCount), throttle_(runtime, kThrottle) {}

Task<> HandshakeQueue::run_first_step(std::string remote_host, Step step) {
  const auto waiter = std::make_shared<Waiter>(Future<Ok>(runtime_));
  const auto [host, is_new] = hosts_.try_emplace(std::move(remote_host));
  if (is_new) turns_.push_back(host);
  host->second.waiters.push_back(waiter);
  if (dispatcher_.get_task_count() == 0) dispatcher_.spawn_task(dispatch_waiters());
  co_await waiter->is_dispatched.wait_until(kNoDeadline);
  const absl::Cleanup refund = [this] { throttle_.add_cost(-kFirstStepCost); };
  co_await run_step(std::move(step));
}

Task<> HandshakeQueue::dispatch_waiters() {
  while (!turns_.empty()) {
    Semaphore::Permit permit = co_await permits_.acquire_permit();
    (void)co_await throttle_.admit_work(/*rank=*/0, kFirstStepCost);  // Without may_refuse it cannot fail.
    if (const std::shared_ptr<Waiter> waiter = take_next_waiter()) {
      waiter->permit = std::move(permit);
      waiter->is_dispatched.set_value({});
    }
  }
}

std::shared_ptr<HandshakeQueue::Waiter> HandshakeQueue::take_next_waiter() {
  const HostMap::iterator entry = turns_.front();
  turns_.pop_front();
  Host& host = entry->second;
  const bool is_newest = std::exchange(host.serves_newest, !host.serves_newest);
  std::shared_ptr<Waiter> waiter = (is_newest ? host.waiters.back() : host.waiters.front()).lock();
  is_newest ? host.waiters.pop_back() : host.waiters.pop_front();
  if (host.waiters.empty()) {
    hosts_.erase(entry);
  } else {
    turns_.push_back(entry);
  }
  return waiter;
}

Task<> HandshakeQueue::run_step(Step step) {
  const bool has_normal_priority = !std::exchange(has_normal_priority_step_, true);
  const absl::Cleanup release_priority = [&] { has_normal_priority_step_ &= !has_normal_priority; };
  const WorkClass work_class = has_normal_priority ? WorkClass::kHandshake : WorkClass::kClientHandshake;
  throttle_.add_cost(*co_await run_work(runtime_, work_class, [&runtime = runtime_, step = std::move(step)] {
    const Duration start_cpu_time = runtime.get_thread_cpu_time();
    step();
    return runtime.get_thread_cpu_time() - start_cpu_time;
  }));
}

}  // namespace wintrail
