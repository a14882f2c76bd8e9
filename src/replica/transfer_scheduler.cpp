#include "replica/transfer_scheduler.h"

#include <algorithm>

namespace wintrail {
namespace {

// A gateway that died or stalled holds its part of the window for this long, plus an allowance for its size.
constexpr Duration kGrantLifetime = 100ms;
// On a slow link the allowance follows the recent transfers, up to this.
constexpr Duration kMaxAllowance = 5s;
// The time of a smaller transfer is mostly latency.
constexpr uint64_t kMinTimedBytes = 128 << 10;

}  // namespace

Task<std::optional<GrantId>> TransferScheduler::wait_for_grant(uint64_t service_hash, uint64_t byte_count) {
  Waiter waiter{byte_count, Future<Ok>(runtime_)};
  auto queue = std::ranges::find(queues_, service_hash, &ServiceQueue::service_hash);
  if (queue == queues_.end()) queue = queues_.insert(queue, {service_hash});
  const auto entry = queue->waiters.insert(queue->waiters.end(), &waiter);
  const absl::Cleanup leave_queue = [&] {
    if (waiter.grant) return;
    queue->waiters.erase(entry);
    if (queue->waiters.empty()) queues_.erase(queue);
  };
  issue_grants();
  co_await waiter.granted.wait_until(runtime_.get_time() + kMaxWaitTime + get_transfer_allowance(byte_count));
  co_return waiter.grant;
}

void TransferScheduler::record_arrival(GrantId grant) {
  const auto transfer = transfers_.find(grant);
  if (transfer == transfers_.end()) return;
  // A window's worth of arrivals changes the window by a half or a quarter.
  const auto [byte_count, start_time] = transfer->second;
  const Duration elapsed = runtime_.get_time() - start_time;
  if (byte_count >= kMinTimedBytes)
    time_per_byte_ = (time_per_byte_ + (elapsed / static_cast<int64_t>(byte_count))) / 2;
  if (elapsed > kTargetTransferTime) {
    window_bytes_ -= std::min(byte_count / 2, window_bytes_ - kMinWindowBytes);
  } else if (!queues_.empty()) {
    window_bytes_ = std::min(window_bytes_ + (byte_count / 4), kMaxWindowBytes);
  }
  cancel_grant(grant);
}

void TransferScheduler::cancel_grant(GrantId grant) {
  if (const auto transfer = transfers_.extract(grant)) granted_bytes_ -= transfer.mapped().byte_count;
  issue_grants();
}

// A huge transfer exceeds the window for long, and much smaller ones beside it add little to the link's queue.
std::list<TransferScheduler::ServiceQueue>::iterator TransferScheduler::select_queue() {
  if (queues_.empty() || granted_bytes_ < window_bytes_) return queues_.begin();
  uint64_t largest_bytes = 0;
  for (const auto& [grant, transfer] : transfers_) largest_bytes = std::max(largest_bytes, transfer.byte_count);
  return std::ranges::find_if(queues_, [&](const ServiceQueue& queue) {
    return granted_bytes_ + queue.waiters.back()->byte_count <= largest_bytes + (largest_bytes / 2);
  });
}

// Within a service the newest piece goes first, so that under overload the admitted ones are not late as well.
void TransferScheduler::issue_grants() {
  for (auto queue = select_queue(); queue != queues_.end(); queue = select_queue()) {
    Waiter& waiter = *queue->waiters.back();
    queue->waiters.pop_back();
    if (queue->waiters.empty()) {
      queues_.erase(queue);
    } else {
      queues_.splice(queues_.end(), queues_, queue);
    }
    waiter.grant = last_grant_ = last_grant_ + 1;
    waiter.granted.set_value({});
    transfers_[last_grant_] = {waiter.byte_count, runtime_.get_time()};
    granted_bytes_ += waiter.byte_count;
  }
  if (!transfers_.empty() && tasks_.get_task_count() == 0) tasks_.spawn_task(expire_grants());
}

// An expired transfer counts as a late arrival.
Task<> TransferScheduler::expire_grants() {
  while (!transfers_.empty()) {
    const auto [grant, transfer] = *transfers_.begin();
    const Duration expected_time = time_per_byte_ * static_cast<int64_t>(transfer.byte_count);
    const Duration allowance =
        std::max(get_transfer_allowance(transfer.byte_count), std::min(2 * expected_time, kMaxAllowance));
    co_await sleep_until(runtime_, transfer.start_time + kGrantLifetime + allowance);
    record_arrival(grant);
  }
}

}  // namespace wintrail
