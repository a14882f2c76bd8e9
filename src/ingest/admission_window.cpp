#include "ingest/admission_window.h"

#include <algorithm>
#include <numeric>

namespace wintrail {
namespace {

// An interval shorter than this is not what bounds the latency of a healthy insert.
constexpr Duration kMinInterval = 1s;
constexpr int kEpochsPerInterval = 4;
// By Little's law, this is the mean latency under overload, in part intervals.
constexpr double kTargetLatency = 1.25;
// Without congestion the limit grows by this factor in each epoch, so it nearly doubles in an interval.
constexpr double kGrowthFactor = 1.15;
// Goodput also falls when a process pauses or commits are slow, and a limit that followed it would lower it further.
// So the estimate of the capacity falls by at most this factor in each epoch with traffic: a fifth in an interval.
constexpr double kCapacityDecayFactor = 0.95;

}  // namespace

AdmissionWindow::AdmissionWindow(Runtime& runtime, Duration part_interval, std::function<bool()> is_congested)
    : runtime_(runtime),
      epoch_duration_(std::max(part_interval, kMinInterval) / kEpochsPerInterval),
      is_congested_(std::move(is_congested)) {}

template <class Change>
void AdmissionWindow::change_share(uint64_t key, Change change) {
  const auto entry = shares_.try_emplace(key).first;
  Share& share = entry->second;
  if (!share.waiters.empty()) waiting_shares_.erase({share.admitted_cost, key});
  admitted_cost_ -= share.admitted_cost;
  if (share.admitted_cost > kMaxLightCost) heavy_costs_.erase(heavy_costs_.find(share.admitted_cost));
  change(share);
  if (share.admitted_cost > kMaxLightCost) heavy_costs_.insert(share.admitted_cost);
  admitted_cost_ += share.admitted_cost;
  if (!share.waiters.empty()) {
    waiting_shares_.emplace(share.admitted_cost, key);
  } else if (share.admitted_cost == 0) {
    shares_.erase(entry);
  }
}

void AdmissionWindow::Releaser::operator()(AdmissionWindow* window) const {
  window->change_share(share, [this](Share& state) { state.admitted_cost -= cost; });
  window->admit_waiters();
}

AdmissionWindow::Permit AdmissionWindow::try_admit(uint64_t share, uint64_t cost) {
  update_limit();
  const auto entry = shares_.find(share);
  const uint64_t share_cost = cost + (entry == shares_.end() ? 0 : entry->second.admitted_cost);
  return has_room(share_cost) ? grant_permit(share, cost) : Permit();
}

Task<AdmissionWindow::Permit> AdmissionWindow::wait_for_admission(uint64_t share, uint64_t cost) {
  Waiter waiter{cost, Future<Ok>(runtime_)};
  std::list<Waiter*>::iterator entry;
  change_share(share, [&](Share& state) { entry = state.waiters.insert(state.waiters.end(), &waiter); });
  {
    const absl::Cleanup leave_queue = [&] {
      if (!waiter.permit) change_share(share, [&](Share& state) { state.waiters.erase(entry); });
    };
    last_constrained_epoch_ = epoch_;
    admit_waiters();
    co_await waiter.admitted.wait_until(runtime_.get_time() + kMaxWaitTime);
  }
  co_return std::move(waiter.permit);
}

void AdmissionWindow::record_acknowledgement(uint64_t cost) {
  update_limit();
  acknowledged_costs_[epoch_ % kEpochCount] += cost;
}

AdmissionWindow::Permit AdmissionWindow::grant_permit(uint64_t share, uint64_t cost) {
  change_share(share, [cost](Share& state) { state.admitted_cost += cost; });
  return {this, Releaser{share, cost}};
}

bool AdmissionWindow::has_room(uint64_t share_cost) const {
  if (!limit_) return true;
  const uint64_t max_counted_cost = std::max(share_cost, kMaxLightCost);
  uint64_t counted_cost = admitted_cost_;
  for (const uint64_t heavy_cost : heavy_costs_) {
    if (heavy_cost <= max_counted_cost) break;
    counted_cost -= heavy_cost - max_counted_cost;
  }
  return counted_cost < *limit_;
}

void AdmissionWindow::admit_waiters() {
  while (has_room(0)) {
    const auto next = std::ranges::find_if(waiting_shares_, [this](const auto& entry) {
      return has_room(entry.first + shares_.at(entry.second).waiters.back()->cost);
    });
    if (next == waiting_shares_.end()) return;
    const uint64_t share = next->second;
    Waiter& waiter = *shares_.at(share).waiters.back();
    waiter.permit = grant_permit(share, waiter.cost);
    waiter.admitted.set_value({});
    change_share(share, [](Share& state) { state.waiters.pop_back(); });
  }
}

void AdmissionWindow::update_limit() {
  const int64_t epoch = runtime_.get_time().time_since_epoch() / epoch_duration_;
  if (epoch == epoch_) return;
  const auto clear_epoch = [this](int64_t number) { acknowledged_costs_[number % kEpochCount] = 0; };
  for (int64_t skipped = std::max<int64_t>(epoch_ + 1, epoch - kEpochCount); skipped < epoch; ++skipped) {
    clear_epoch(skipped);
  }
  const double cost_per_interval =
      std::accumulate(acknowledged_costs_.begin(), acknowledged_costs_.end(), 0.0) * kEpochsPerInterval / kEpochCount;
  clear_epoch(epoch);
  epoch_ = epoch;
  capacity_per_interval_ = std::max(cost_per_interval, kCapacityDecayFactor * capacity_per_interval_);
  if (is_congested_()) {
    limit_ = std::max(kMinLimit, static_cast<uint64_t>(kTargetLatency * capacity_per_interval_));
    last_constrained_epoch_ = epoch;
  } else if (epoch - last_constrained_epoch_ > static_cast<int64_t>(kEpochCount)) {
    limit_.reset();
  } else if (limit_) {
    limit_ = static_cast<uint64_t>(kGrowthFactor * static_cast<double>(*limit_));
  }
  admit_waiters();
}

}  // namespace wintrail
