#include "query/shard/plan_pool.h"

#include "query/shard/alias_search.h"

namespace wintrail {
namespace {

ScanPlan compile_plan(const logql::LogQuery& query) {
  ScanPlan plan = make_scan_plan(query);
  if (!query.keeps_oversized_lines) return plan;
  for (PlannedStage& stage : plan.stages) {
    stage.run = [run = std::move(stage.run)](LogLine& line) {
      try {
        return run(line);
      } catch (const Failure& failure) {
        if (failure.get_error().code != ErrorCode::kLimitExceeded) throw;
        line.set_error(kLimitError, "");
        return true;
      }
    };
  }
  return plan;
}

}  // namespace

PlanPool::PlanPool(Slice& slice, logql::LogQuery query) : query_(std::move(query)) {
  auto plan = std::make_unique<ScanPlan>(compile_plan(query_));
  if (plan->services) {
    auto [services, is_truncated] = find_aliased_services(slice, *plan->services);
    slice.context.are_aliases_truncated |= is_truncated;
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
    ScanPlan compiled = compile_plan(query_);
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
  if (idle_plans_.empty()) return nullptr;
  std::unique_ptr<const ScanPlan> plan = std::move(idle_plans_.back());
  idle_plans_.pop_back();
  return plan;
}

}  // namespace wintrail
