#include "replica/transfer_scheduler.h"

#include <algorithm>

namespace wintrail {
namespace {

// A gateway that died or stalled holds its part of the window for this long, plus the transfer allowance.
constexpr Duration kGrantLifetime = 100ms;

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
  if (runtime_.get_time() - start_time > kTargetTransferTime) {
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

// Within a service the newest piece goes first, so that under overload the admitted ones are not late as well.
void TransferScheduler::issue_grants() {
  while (!queues_.empty() && granted_bytes_ < window_bytes_) {
    std::list<Waiter*>& waiters = queues_.front().waiters;
    Waiter& waiter = *waiters.back();
    waiters.pop_back();
    if (waiters.empty()) {
      queues_.pop_front();
    } else {
      queues_.splice(queues_.end(), queues_, queues_.begin());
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
    co_await sleep_until(runtime_, transfer.start_time + kGrantLifetime + get_transfer_allowance(transfer.byte_count));
    record_arrival(grant);
  }
}

}  // namespace wintrail
