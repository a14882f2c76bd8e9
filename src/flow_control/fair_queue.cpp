#include "flow_control/fair_queue.h"

#include <algorithm>

namespace wintrail {
namespace {

// The mix stands for many services, and its transfers are small.
constexpr uint64_t kMixedTurnsPerRound = 16;

}  // namespace

Task<> FairQueue::wait_for_turn(Flow flow, QueuePosition position, TimePoint deadline,
                                std::function<bool()> try_acquire) {
  Waiter waiter{std::move(try_acquire), Future<Ok>(runtime_), position};
  Waiters& waiters = tenants_.find_or_append(flow.tenant_hash).find_or_append(flow.service_hash);
  const auto is_overtaken = [position](const Waiter* other) { return other->position >= position; };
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
  for (auto& [tenant_hash, services] : tenants_.entries) {
    for (auto& [service_hash, waiters] : services.entries) {
      if (!waiters.front()->try_acquire()) continue;
      waiters.front()->served.set_value({});
      if (service_hash != kMixedServices || ++mixed_turn_count_ % kMixedTurnsPerRound == 0)
        services.move_to_back(service_hash);
      tenants_.move_to_back(tenant_hash);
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
  waiters.erase(waiter);
  if (waiters.empty()) services.erase_entry(flow.service_hash);
  if (services.entries.empty()) tenants_.erase_entry(flow.tenant_hash);
}

}  // namespace wintrail
