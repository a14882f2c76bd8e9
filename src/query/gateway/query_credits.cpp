#include "query/gateway/query_credits.h"

#include <algorithm>
#include <tuple>

#include "common/units.h"

namespace wintrail {
namespace {

// A burst that arrives at once is no backlog of its shape.
constexpr Duration kMinBacklogAge = 100ms;
// About what a shard request costs the gateway's event loop, and the time for which a credit is guaranteed.
constexpr Duration kCreditTime = QueryCredits::kMaxHoldTime / int64_t{QueryCredits::kCreditCount};
// The debt of a burst that takes all credits.
constexpr Duration kMaxBurstDebt = QueryCredits::kMaxHoldTime;
// Each repayment visits all debts.
constexpr Duration kMinRepaymentPeriod = 10ms;

}  // namespace

QueryCredits::Holder::~Holder() {
  if (expiry_timer_) credits_.runtime_.cancel_timer(*expiry_timer_);
  if (queue_entry_) credits_.update_holder(*this, /*is_waiting=*/false, 0);
  release_credits(held_count_);
  if (--credits_.query_counts_[sender_hash_] == 0) credits_.query_counts_.erase(sender_hash_);
}

Task<Status> QueryCredits::Holder::acquire_credits(size_t request_count) {
  requested_count_ = request_count;
  is_excess_ = credits_.charge_sender(*this);
  // The other queries of its shape do not queue behind it.
  if (is_excess_) shape_ = ~shape_;
  if (credits_.waiter_count_ >= kMaxWaiterCount && credits_.has_shape_backlog(*this)) {
    co_return make_error(ErrorCode::kOverloaded, "the node is overloaded: {} queries are waiting to start",
                         credits_.waiter_count_);
  }
  arrival_time_ = credits_.runtime_.get_time();
  credits_.update_holder(*this, /*is_waiting=*/true, 0);
  credits_.serve_waiters();
  if (co_await granted_.wait_until(arrival_time_ + kMaxWaitTime)) co_return Ok{};
  credits_.update_holder(*this, /*is_waiting=*/false, 0);
  co_return make_error(ErrorCode::kOverloaded, "the node is overloaded: the query cannot start within {}",
                       format_duration(kMaxWaitTime));
}

void QueryCredits::Holder::release_credits(size_t credit_count) {
  if (held_count_ == 0) return;
  credits_.update_holder(*this, /*is_waiting=*/false, held_count_ - std::min(credit_count, held_count_));
  credits_.serve_waiters();
}

void QueryCredits::Holder::schedule_expiry() {
  Runtime& runtime = credits_.runtime_;
  expiry_timer_ = runtime.schedule_timer(runtime.get_time() + kMaxHoldTime, [this, &runtime] {
    // Without spare time, a late reply may be waiting for an event loop instead of a worker.
    if (is_excess_ && held_count_ > 0 && !runtime.has_spare_time()) return schedule_expiry();
    release_credits(held_count_);
  });
}

bool QueryCredits::has_shape_backlog(const Holder& holder) const {
  const auto tenant = tenants_.find(holder.tenant_hash_);
  if (tenant == tenants_.end()) return false;
  const std::map<uint64_t, Shape>& shapes = tenant->second.shapes;
  const auto shape = shapes.find(holder.shape_);
  if (shape == shapes.end()) return shapes.size() >= kMaxWaiterCount;
  const std::list<Holder*>& waiters = shape->second.waiters;
  return waiters.size() >= kMinBacklogLength && waiters.front()->arrival_time_ + kMinBacklogAge <= runtime_.get_time();
}

void QueryCredits::repay_debts() {
  const TimePoint now = runtime_.get_time();
  if (now < repayment_time_ + kMinRepaymentPeriod) return;
  const Duration elapsed_time = now - std::exchange(repayment_time_, now);
  const Duration cpu_time = runtime_.get_thread_cpu_time();
  const Duration used_cpu_time = cpu_time - std::exchange(repayment_cpu_time_, cpu_time);
  if (debts_.empty()) return;
  // A loop that competes for its core has less time to share than has passed.
  const Duration share = (runtime_.has_spare_time() ? elapsed_time : used_cpu_time) / std::ssize(debts_);
  absl::erase_if(debts_, [share](auto& entry) { return (entry.second -= share) <= 0s; });
}

bool QueryCredits::charge_sender(const Holder& holder) {
  repay_debts();
  Duration& debt = debts_[holder.sender_hash_];
  const bool is_excess = debt > kMaxBurstDebt;
  // Refused queries count too, so all of a flood is excess. The limit ends that soon after the flood.
  debt = std::min(debt, 2 * kMaxBurstDebt) + (kCreditTime * static_cast<int64_t>(holder.requested_count_));
  return is_excess;
}

// The last query may overdraw the credits, so that one of many shards can start.
QueryCredits::Holder* QueryCredits::select_waiter() const {
  if (held_count_ - excess_held_count_ >= kCreditCount) return nullptr;
  const bool may_start_excess = held_count_ < kCreditCount && (excess_held_count_ == 0 || runtime_.has_spare_time());
  std::tuple best(true, SIZE_MAX, SIZE_MAX, kNoDeadline);
  Holder* selected = nullptr;
  for (const auto& [tenant_hash, tenant] : tenants_) {
    for (const auto& [shape_hash, shape] : tenant.shapes) {
      if (shape.waiters.empty()) continue;
      Holder* const holder = shape.waiters.front();
      if (holder->is_excess_ && !may_start_excess) continue;
      const std::tuple candidate(holder->is_excess_, tenant.held_count, shape.held_count, holder->arrival_time_);
      if (candidate < best) std::tie(best, selected) = std::pair(candidate, holder);
    }
  }
  return selected;
}

void QueryCredits::serve_waiters() {
  while (Holder* const holder = waiter_count_ > 0 ? select_waiter() : nullptr) {
    update_holder(*holder, /*is_waiting=*/false, holder->requested_count_);
    holder->schedule_expiry();
    holder->granted_.set_value({});
  }
}

void QueryCredits::update_holder(Holder& holder, bool is_waiting, size_t held_count) {
  Tenant& tenant = tenants_[holder.tenant_hash_];
  Shape& shape = tenant.shapes[holder.shape_];
  for (size_t* total : {&held_count_, &tenant.held_count, &shape.held_count})
    *total = *total + held_count - holder.held_count_;
  if (holder.is_excess_) excess_held_count_ = excess_held_count_ + held_count - holder.held_count_;
  holder.held_count_ = held_count;
  if (holder.queue_entry_) {
    shape.waiters.erase(*holder.queue_entry_);
    holder.queue_entry_.reset();
    --waiter_count_;
  }
  if (is_waiting) {
    holder.queue_entry_ = shape.waiters.insert(shape.waiters.end(), &holder);
    ++waiter_count_;
  }
  if (shape.held_count == 0 && shape.waiters.empty()) tenant.shapes.erase(holder.shape_);
  if (tenant.shapes.empty()) tenants_.erase(holder.tenant_hash_);
}

}  // namespace wintrail
