#include "query/shard/plan_pool.h"

#include "part/service_alias.h"
#include "query/shard/open_granule.h"

namespace wintrail {
namespace {

// Returns the services that hold rows of which one of `aliases`, which are sorted, is an alias.
std::set<std::string> find_aliased_services(Slice& slice, const std::vector<std::string>& aliases) {
  ScanContext& context = slice.context;
  const std::string alias_tenant(get_key_tenant(make_alias_prefix(context.tenant, "")));
  std::set<std::string> services;
  for (const VisiblePart& visible : context.snapshot->parts) {
    if (visible.part.summary.min_timestamp_ns != kAliasTimestampNs) continue;
    context.check_cancellation();
    slice.current_part = visible.part.id;
    const ScannedPart part(context, visible);
    for (const GranuleMatch& match :
         part.reader->find_granules({.max_timestamp_ns = kAliasTimestampNs, .tenant = alias_tenant})) {
      for (const ServiceRun& run : match.runs) {
        const std::string_view pair = get_key_service(run.service);
        const size_t separator = pair.find(kTenantSeparator);
        if (std::binary_search(aliases.begin(), aliases.end(), pair.substr(0, separator))) {
          services.emplace(pair.substr(separator + 1));
        }
      }
    }
  }
  return services;
}

}  // namespace

PlanPool::PlanPool(Slice& slice, logql::LogQuery query) : query_(std::move(query)) {
  auto plan = std::make_unique<ScanPlan>(make_scan_plan(query_));
  if (plan->services) {
    std::set<std::string> services = find_aliased_services(slice, *plan->services);
    slice.context.aliased_services.insert(services.begin(), services.end());
    services.insert(plan->services->begin(), plan->services->end());
    plan->services = services_.emplace(services.begin(), services.end());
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
  if (idle_plans_.empty()) return nullptr;
  std::unique_ptr<const ScanPlan> plan = std::move(idle_plans_.back());
  idle_plans_.pop_back();
  return plan;
}

}  // namespace wintrail
