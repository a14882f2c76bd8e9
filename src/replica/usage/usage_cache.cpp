#include "replica/usage/usage_cache.h"

#include <limits>

namespace wintrail {

void UsageCache::set_parts(std::vector<PartKey> keys, std::set<size_t> split_indexes) {
  std::vector<Run> kept_runs;
  for (Run& run : runs_) {
    const auto found =
        std::ranges::search(keys, std::span(keys_).subspan(run.first_index, run.end_index - run.first_index));
    run.first_index = found.begin() - keys.begin();
    run.end_index = found.end() - keys.begin();
    const auto split_index = split_indexes.upper_bound(run.first_index);
    if (!found.empty() && (split_index == split_indexes.end() || *split_index >= run.end_index))
      kept_runs.push_back(std::move(run));
  }
  keys_ = std::move(keys);
  split_indexes_ = std::move(split_indexes);
  runs_ = std::move(kept_runs);
}

size_t UsageCache::find_unmeasured_part() const {
  size_t index = 0;
  for (const Run& run : runs_) {
    if (run.first_index == index) index = run.end_index;
  }
  return index;
}

void UsageCache::add_run(Run run) {
  std::erase_if(runs_,
                [&](const Run& old) { return run.first_index <= old.first_index && old.end_index <= run.end_index; });
  const auto next = std::ranges::upper_bound(runs_, run.first_index, {}, &Run::first_index);
  runs_.insert(next, std::move(run));
}

std::vector<UsageCache::Run> UsageCache::select_joined_runs() const {
  std::vector<Run> selected;
  if (runs_.size() <= kMaxRunCount) return selected;
  double min_cost = std::numeric_limits<double>::infinity();
  for (size_t index = 1; index < runs_.size(); ++index) {
    const Run& left = runs_[index - 1];
    const Run& right = runs_[index];
    if (left.end_index != right.first_index || split_indexes_.contains(right.first_index)) continue;
    // The parts to measure again after a change, divided by the distance from the nearer end.
    const double cost = static_cast<double>(right.end_index - left.first_index) /
                        static_cast<double>(1 + std::min(left.first_index, keys_.size() - right.end_index));
    if (cost >= min_cost) continue;
    min_cost = cost;
    selected = {left, right};
  }
  return selected;
}

UsageCache::Run UsageCache::join_runs(const std::vector<Run>& runs) {
  UsageByTenant sum;
  for (const Run& run : runs) {
    auto tenants = decode_value<UsageByTenant>(run.usage);
    // This leaves the tenants that both have.
    sum.merge(tenants);
    for (const auto& [tenant, usage] : tenants) sum[tenant] += usage;
  }
  keep_largest_services(sum);
  return {runs.front().first_index, runs.back().end_index, SharedBytes(encode_value(sum))};
}

void keep_largest_services(UsageByTenant& tenants) {
  for (auto& [tenant, usage] : tenants) {
    if (usage.services.size() <= TenantUsage::kMaxCountedServiceCount) continue;
    const auto largest = usage.list_largest_services(TenantUsage::kMaxCountedServiceCount);
    usage.services = {largest.begin(), largest.end()};
  }
}

}  // namespace wintrail
