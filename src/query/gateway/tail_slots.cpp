#include "query/gateway/tail_slots.h"

#include <algorithm>

namespace wintrail {

Task<Result<TailResult>> TailSlots::run_poll(std::string tenant, Task<Result<TailResult>> poll) {
  if (context_.statistics.running_tail_count >= context_.options.max_concurrent_tails && !free_slot(tenant)) {
    co_return co_await refuse_poll();
  }
  Poll running(context_.runtime);
  polls_[tenant].push_back(&running);
  ++context_.statistics.running_tail_count;
  const absl::Cleanup end_poll = [&] { remove_poll(tenant, &running); };
  running.spawn_task(std::move(poll));
  co_return *co_await running.wait_for_result();
}

bool TailSlots::free_slot(const std::string& tenant) {
  const auto largest = std::ranges::max_element(polls_, {}, [](const auto& entry) { return entry.second.size(); });
  const auto own = polls_.find(tenant);
  if (largest == polls_.end() || largest->second.size() < (own == polls_.end() ? 0 : own->second.size()) + 2)
    return false;
  Poll* const poll = largest->second.back();
  poll->spawn_task(refuse_poll());
  remove_poll(largest->first, poll);
  return true;
}

void TailSlots::remove_poll(const std::string& tenant, Poll* poll) {
  const auto entry = polls_.find(tenant);
  if (entry == polls_.end()) return;
  context_.statistics.running_tail_count -= entry->second.remove(poll);
  if (entry->second.empty()) polls_.erase(entry);
}

Task<Result<TailResult>> TailSlots::refuse_poll() {
  ++context_.statistics.refused_query_count;
  co_return make_error(ErrorCode::kOverloaded, "the node is running its limit of {} tails",
                       context_.options.max_concurrent_tails);
}

}  // namespace wintrail
