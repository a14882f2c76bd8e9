// Gives each running slice of a job its own ScanPlan. RE2 takes a lock for every match, so eight threads that share one
// expression spend three quarters of their time on that lock's cache line. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "query/pipeline/scan_plan.h"
#include "query/pipeline/scan_query.h"

namespace wintrail {

class PlanPool {
 public:
  // Returns its plan to the pool when destroyed.
  using Lease = std::unique_ptr<const ScanPlan, std::function<void(const ScanPlan*)>>;

  explicit PlanPool(logql::LogQuery query) : query_(std::move(query)) {}
  // Throws what make_scan_plan throws.
  Lease lease_plan() {
    std::unique_ptr<const ScanPlan> plan = take_idle_plan();
    if (!plan) plan = std::make_unique<const ScanPlan>(make_scan_plan(query_));
    return {plan.release(), [this](const ScanPlan* returned) {
              const std::scoped_lock lock(mutex_);
              idle_plans_.emplace_back(returned);
            }};
  }

 private:
  std::unique_ptr<const ScanPlan> take_idle_plan() {
    const std::scoped_lock lock(mutex_);
    if (idle_plans_.empty()) return nullptr;
    std::unique_ptr<const ScanPlan> plan = std::move(idle_plans_.back());
    idle_plans_.pop_back();
    return plan;
  }

  logql::LogQuery query_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<const ScanPlan>> idle_plans_;
};

}  // namespace wintrail
