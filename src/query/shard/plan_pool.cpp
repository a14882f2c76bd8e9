#include "query/shard/plan_pool.h"

#include "query/shard/alias_search.h"

namespace wintrail {

PlanPool::PlanPool(Slice& slice, logql::LogQuery query) : query_(std::move(query)), charge_(slice.context.memory) {
  auto plan = std::make_unique<ScanPlan>(make_scan_plan(query_));
  plan_bytes_ = plan->regex_bytes;
  charge_.add_bytes(plan_bytes_);
  if (plan->services) {
    auto [services, is_truncated, horizon_ns] = find_aliased_services(slice, *plan->services);
    slice.context.alias_horizon_ns = std::max(slice.context.alias_horizon_ns, horizon_ns);
    slice.context.aliased_services.insert(services.begin(), services.end());
    services.insert(plan->services->begin(), plan->services->end());
    if (!is_truncated) services_.emplace(services.begin(), services.end());
    plan->services = services_;
  }
  idle_plans_.push_back(std::move(plan));
}

PlanPool::Lease PlanPool::lease_plan() {
  std::unique_ptr<const ScanPlan> plan = take_idle_plan();
  if (!plan) {
    ScanPlan compiled = make_scan_plan(query_);
    compiled.services = services_;
    plan = std::make_unique<const ScanPlan>(std::move(compiled));
  }
  return {plan.release(), [this](const ScanPlan* returned) {
            const std::scoped_lock lock(mutex_);
            idle_plans_.emplace_back(returned);
          }};
}

std::unique_ptr<const ScanPlan> PlanPool::take_idle_plan() {
  const std::scoped_lock lock(mutex_);
  if (idle_plans_.empty()) {
    charge_.add_bytes(plan_bytes_);
    return nullptr;
  }
  std::unique_ptr<const ScanPlan> plan = std::move(idle_plans_.back());
  idle_plans_.pop_back();
  return plan;
}

}  // namespace wintrail
