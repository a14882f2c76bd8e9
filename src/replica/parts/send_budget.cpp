#include "replica/parts/send_budget.h"

#include <algorithm>

namespace wintrail {
namespace {

// Unused budget carries over for this long, which absorbs timer latency.
constexpr Duration kBurstTime = 10ms;
constexpr Duration kDemandPeriod = 2s;
constexpr uint64_t kMinChunksPerSecond = 32;
constexpr uint64_t kMaxBypassingBytesPerByte = 4;

}  // namespace

SendBudget::SendBudget(Runtime& runtime, uint64_t bytes_per_second)
    : runtime_(runtime), bytes_per_second_(std::max<uint64_t>(bytes_per_second, 1)), waiter_added_(runtime) {
  tasks_.spawn_task(grant_waiters());
}

void SendBudget::add_demand(uint64_t byte_count) {
  update_demand_rate();
  demand_byte_count_ += byte_count;
}

void SendBudget::update_demand_rate() {
  const std::chrono::duration<double> period = runtime_.get_time() - demand_start_time_;
  if (period < kDemandPeriod) return;
  demand_bytes_per_second_ =
      static_cast<uint64_t>(static_cast<double>(std::exchange(demand_byte_count_, 0)) / period.count());
  demand_start_time_ = runtime_.get_time();
}

uint64_t SendBudget::get_max_chunk_bytes() const {
  return ((bytes_per_second_ + demand_bytes_per_second_) / kMinChunksPerSecond) + 1;
}

Task<bool> SendBudget::acquire_bytes(TransferPurpose purpose, uint64_t byte_count, TimePoint deadline) {
  auto& queue = waiters_.at(static_cast<size_t>(purpose));
  const auto waiter =
      queue.insert(queue.end(), Waiter{static_cast<size_t>(purpose), byte_count, false, Future<Ok>(runtime_)});
  const absl::Cleanup leave_queue = [&queue, waiter] { queue.erase(waiter); };
  waiter_added_.notify_all();
  co_await waiter->granted.wait_until(deadline);
  co_return waiter->is_granted;
}

Task<> SendBudget::grant_waiters() {
  while (true) {
    co_await waiter_added_.wait_until(kNoDeadline, [this] { return select_waiter() != nullptr; });
    if (free_time_ > runtime_.get_time()) {
      co_await sleep_until(runtime_, free_time_);
      continue;
    }
    Waiter* const waiter = select_waiter();
    for (uint64_t& byte_count : bypassing_bytes_) byte_count += waiter->byte_count;
    bypassing_bytes_.at(waiter->purpose_index) = 0;
    update_demand_rate();
    const std::chrono::duration<double> send_time(static_cast<double>(waiter->byte_count) /
                                                  (bytes_per_second_ + demand_bytes_per_second_));
    // The chunk's size may stem from a demand that has ended.
    free_time_ = std::max(free_time_, runtime_.get_time() - kBurstTime) +
                 std::min(std::chrono::duration_cast<Duration>(send_time), kDemandPeriod);
    waiter->is_granted = true;
    waiter->granted.set_value({});
  }
}

SendBudget::Waiter* SendBudget::select_waiter() {
  Waiter* selected = nullptr;
  for (auto& queue : waiters_) {
    const auto waiter = std::ranges::find(queue, false, &Waiter::is_granted);
    if (waiter == queue.end()) continue;
    const bool is_starved =
        bypassing_bytes_.at(waiter->purpose_index) >= waiter->byte_count * kMaxBypassingBytesPerByte;
    if (selected == nullptr || is_starved) selected = &*waiter;
  }
  return selected;
}

}  // namespace wintrail
