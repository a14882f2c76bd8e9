#include "query/gateway/query_credits.h"

#include <algorithm>
#include <tuple>

#include "common/units.h"

namespace wintrail {
namespace {

// A backlog is both this long and this old. A burst that arrives at once is none.
constexpr size_t kMinBacklogLength = 16;
constexpr Duration kMinBacklogAge = 100ms;

}  // namespace

QueryCredits::Holder::~Holder() {
  if (expiry_timer_) credits_.runtime_.cancel_timer(*expiry_timer_);
  if (queue_entry_) credits_.update_holder(*this, /*is_waiting=*/false, 0);
  release_credits(held_count_);
}

Task<Status> QueryCredits::Holder::acquire_credits(size_t request_count) {
  if (credits_.waiter_count_ >= kMaxWaiterCount && credits_.has_backlog(*this)) {
    co_return make_error(ErrorCode::kOverloaded, "the node is overloaded: {} queries are waiting to start",
                         credits_.waiter_count_);
  }
  requested_count_ = request_count;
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

bool QueryCredits::has_backlog(const Holder& holder) const {
  const auto tenant = tenants_.find(holder.tenant_hash_);
  if (tenant == tenants_.end()) return false;
  const std::map<uint64_t, Shape>& shapes = tenant->second.shapes;
  const auto shape = shapes.find(holder.shape_);
  if (shape == shapes.end()) return shapes.size() >= kMaxWaiterCount;
  const std::list<Holder*>& waiters = shape->second.waiters;
  return waiters.size() >= kMinBacklogLength && waiters.front()->arrival_time_ + kMinBacklogAge <= runtime_.get_time();
}

QueryCredits::Holder& QueryCredits::select_waiter() const {
  std::tuple best(SIZE_MAX, SIZE_MAX, kNoDeadline);
  Holder* selected = nullptr;
  for (const auto& [tenant_hash, tenant] : tenants_) {
    for (const auto& [shape_hash, shape] : tenant.shapes) {
      if (shape.waiters.empty()) continue;
      const std::tuple candidate(tenant.held_count, shape.held_count, shape.waiters.front()->arrival_time_);
      if (candidate < best) std::tie(best, selected) = std::pair(candidate, shape.waiters.front());
    }
  }
  WINTRAIL_CHECK(selected != nullptr, "no query waits for credits");
  return *selected;
}

// The last query may overdraw the credits, so that one of many shards can start.
void QueryCredits::serve_waiters() {
  while (waiter_count_ > 0 && held_count_ < kCreditCount) {
    Holder& holder = select_waiter();
    update_holder(holder, /*is_waiting=*/false, holder.requested_count_);
    holder.expiry_timer_ = runtime_.schedule_timer(runtime_.get_time() + kMaxHoldTime,
                                                   [&holder] { holder.release_credits(holder.held_count_); });
    holder.granted_.set_value({});
  }
}

void QueryCredits::update_holder(Holder& holder, bool is_waiting, size_t held_count) {
  Tenant& tenant = tenants_[holder.tenant_hash_];
  Shape& shape = tenant.shapes[holder.shape_];
  for (size_t* total : {&held_count_, &tenant.held_count, &shape.held_count})
    *total = *total + held_count - holder.held_count_;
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
