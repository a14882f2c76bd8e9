#include "query/gateway/query_credits.h"

#include <algorithm>
#include <tuple>

#include "common/units.h"

namespace wintrail {
namespace {

// A backlog is both this long and this old. A burst that arrives at once is none.
constexpr size_t kMinBacklogLength = 16;
constexpr Duration kMinBacklogAge = 100ms;
// Inserts alone can keep the event loop busy, and pacing would then sustain its own backlog. So it outlasts a short
// trial only with more waiters than ordinary traffic brings within kMaxWaitTime.
constexpr size_t kMinFloodWaiterCount = QueryCredits::kMaxWaiterCount / 2;
constexpr Duration kTrialTime = 1s;
// The pause for each credit of a paced query. It rises while the event loop is busy, and falls while it is not.
constexpr Duration kMinCreditPause = 50us;
constexpr Duration kMaxCreditPause = 10ms;
constexpr Duration kMaxQueryPause = 1s;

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

QueryCredits::~QueryCredits() {
  if (pacing_timer_) runtime_.cancel_timer(*pacing_timer_);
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

void QueryCredits::update_paced_senders() {
  const TimePoint now = runtime_.get_time();
  std::erase_if(pacing_end_times_, [now](const auto& entry) { return entry.second <= now; });
  if (pacing_end_times_.empty()) {
    if (runtime_.has_spare_time()) return;
    credit_pause_ = kMaxCreditPause;
  }
  const bool is_flood = waiter_count_ >= kMinFloodWaiterCount;
  if (!is_flood && (waiter_count_ < kMinBacklogLength || now < next_trial_time_)) return;
  next_trial_time_ = now + kMaxWaitTime;
  std::map<uint64_t, size_t> waiter_counts;
  for (const auto& [tenant_hash, tenant] : tenants_) {
    for (const auto& [shape_hash, shape] : tenant.shapes) {
      if (!shape.waiters.empty()) waiter_counts[shape.waiters.front()->sender_hash_] += shape.waiters.size();
    }
  }
  // The waiters' age does not count, because the queries of a flood's first moments can occupy the replicas for
  // seconds.
  for (const auto& [sender_hash, waiter_count] : waiter_counts) {
    // Other hosts queue behind a flood too, but less.
    if (waiter_count >= std::max(kMinBacklogLength, waiter_count_ / waiter_counts.size()))
      pacing_end_times_[sender_hash] = now + (is_flood ? kMaxWaitTime : kTrialTime);
  }
}

void QueryCredits::pause_paced_senders(size_t credit_count) {
  credit_pause_ =
      std::clamp(credit_pause_ * (runtime_.has_spare_time() ? 9 : 13) / 10, kMinCreditPause, kMaxCreditPause);
  const Duration pause = std::min(credit_pause_ * static_cast<int64_t>(credit_count), kMaxQueryPause);
  pacing_timer_ = runtime_.schedule_timer(runtime_.get_time() + pause, [this] {
    pacing_timer_.reset();
    serve_waiters();
  });
}

QueryCredits::Holder* QueryCredits::select_waiter() const {
  std::tuple best(SIZE_MAX, SIZE_MAX, SIZE_MAX, kNoDeadline);
  Holder* selected = nullptr;
  for (const auto& [tenant_hash, tenant] : tenants_) {
    for (const auto& [shape_hash, shape] : tenant.shapes) {
      if (shape.waiters.empty()) continue;
      Holder* const holder = shape.waiters.front();
      const bool is_paced = pacing_end_times_.contains(holder->sender_hash_);
      if (is_paced && pacing_timer_) continue;
      // Paced shapes mostly hold nothing, so only their queues tell which of them floods.
      const std::tuple candidate(tenant.held_count, shape.held_count, is_paced ? shape.waiters.size() : 0,
                                 holder->arrival_time_);
      if (candidate < best) std::tie(best, selected) = std::pair(candidate, holder);
    }
  }
  return selected;
}

// The last query may overdraw the credits, so that one of many shards can start.
void QueryCredits::serve_waiters() {
  if (waiter_count_ > 0 && held_count_ < kCreditCount) update_paced_senders();
  while (waiter_count_ > 0 && held_count_ < kCreditCount) {
    Holder* const holder = select_waiter();
    if (holder == nullptr) return;
    if (pacing_end_times_.contains(holder->sender_hash_)) pause_paced_senders(holder->requested_count_);
    update_holder(*holder, /*is_waiting=*/false, holder->requested_count_);
    holder->expiry_timer_ = runtime_.schedule_timer(runtime_.get_time() + kMaxHoldTime,
                                                    [holder] { holder->release_credits(holder->held_count_); });
    holder->granted_.set_value({});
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
