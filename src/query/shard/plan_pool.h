// Gives each running slice of a job its own ScanPlan. RE2 takes a lock for every match, so eight threads that share one
// expression spend three quarters of their time on that lock's cache line. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "query/memory_charge.h"
#include "query/pipeline/scan_plan.h"
#include "query/pipeline/scan_query.h"
#include "query/shard/scan_job.h"

namespace wintrail {

class PlanPool {
 public:
  // Returns its plan to the pool when destroyed.
  using Lease = std::unique_ptr<const ScanPlan, std::function<void(const ScanPlan*)>>;

  // Throws what make_scan_plan throws. The plans' services include those that hold rows of their aliases.
  PlanPool(Slice& slice, logql::LogQuery query);

  Lease lease_plan();
  // For cache keys: what determines the result beside the scan itself.
  std::string encode_scope(const std::string& tenant) const;

 private:
  // If there is none, charges the query for a new plan and returns null.
  std::unique_ptr<const ScanPlan> take_idle_plan();

  logql::LogQuery query_;
  std::optional<std::vector<std::string>> services_;
  uint64_t plan_bytes_ = 0;
  std::mutex mutex_;
  MemoryCharge charge_;
  std::vector<std::unique_ptr<const ScanPlan>> idle_plans_;
};

}  // namespace wintrail
