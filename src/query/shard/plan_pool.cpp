#include "query/shard/plan_pool.h"

#include "common/encoding.h"
#include "query/shard/alias_search.h"

namespace wintrail {

PlanPool::PlanPool(Slice& slice, logql::LogQuery query) : query_(std::move(query)), charge_(slice.context.memory) {
  query_.label_rules = slice.context.label_rules;
  auto plan = std::make_unique<ScanPlan>(make_scan_plan(query_));
  slice.context.reads_clock |= plan->reads_clock;
  plan_bytes_ = plan->regex_bytes;
  charge_.add_bytes(plan_bytes_);
  if (plan->services && !plan->selects_routing_label) {
    auto [services, is_truncated] = find_aliased_services(slice, *plan->services);
    services.insert(plan->services->begin(), plan->services->end());
    plan->services.emplace(services.begin(), services.end());
    if (is_truncated) plan->services.reset();
  }
  services_ = plan->services;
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

std::string PlanPool::encode_scope(const std::string& tenant) const {
  return encode_value(std::pair(tenant, services_)) + encode_value(query_.label_rules);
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
