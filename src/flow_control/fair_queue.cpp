#include "flow_control/fair_queue.h"

#include <algorithm>

namespace wintrail {
namespace {

// A turn lasts for this many bytes, so that a flow of small transfers gets as much as one of large transfers.
constexpr uint64_t kTurnBytes = 256 << 10;
// The mix stands for many services.
constexpr uint64_t kMixedTurnBytes = 8 * kTurnBytes;

}  // namespace

Task<> FairQueue::wait_for_turn(Flow flow, uint64_t byte_count, QueuePosition position, TimePoint deadline,
                                std::function<bool()> try_acquire) {
  Waiter waiter{std::move(try_acquire), Future<Ok>(runtime_), byte_count, position};
  Waiters& waiters = tenants_.find_or_append(flow.tenant_hash).find_or_append(flow.service_hash);
  // In a backlog of under a second no client times out, and the oldest would starve if the newest went first.
  const bool is_backlog_long = static_cast<double>(waiter_count_++) > served_count_.get_value(runtime_.get_time());
  const bool overtakes_equals = position == QueuePosition::kFront || is_backlog_long;
  const auto is_overtaken = [&](const Waiter* other) {
    return other->position > position || (other->position == position && overtakes_equals);
  };
  const auto entry = waiters.insert(
      position == QueuePosition::kBack ? waiters.end() : std::ranges::find_if(waiters, is_overtaken), &waiter);
  const absl::Cleanup leave_queue = [&] {
    if (waiter.is_queued) remove_waiter(flow, entry);
  };
  serve_waiters();
  co_await waiter.served.wait_until(deadline);
}

void FairQueue::serve_waiters() {
  while (!empty() && has_capacity_() && serve_next_waiter()) {
  }
}

bool FairQueue::serve_next_waiter() {
  for (auto& [tenant_hash, services, tenant_turn_bytes] : tenants_.entries) {
    for (auto& [service_hash, waiters, service_turn_bytes] : services.entries) {
      const Waiter& waiter = *waiters.front();
      if (!waiter.try_acquire()) continue;
      waiter.served.set_value({});
      served_count_.add_term(runtime_.get_time(), 1);
      services.charge_turn(service_hash, waiter.byte_count,
                           service_hash == kMixedServices ? kMixedTurnBytes : kTurnBytes);
      tenants_.charge_turn(tenant_hash, waiter.byte_count, kTurnBytes);
      remove_waiter({tenant_hash, service_hash}, waiters.begin());
      return true;
    }
  }
  return false;
}

void FairQueue::remove_waiter(Flow flow, Waiters::iterator waiter) {
  RoundRobin<Waiters>& services = tenants_.find_or_append(flow.tenant_hash);
  Waiters& waiters = services.find_or_append(flow.service_hash);
  (*waiter)->is_queued = false;
  --waiter_count_;
  waiters.erase(waiter);
  if (waiters.empty()) services.erase_entry(flow.service_hash);
  if (services.entries.empty()) tenants_.erase_entry(flow.tenant_hash);
}

}  // namespace wintrail
