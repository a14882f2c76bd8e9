// Gives each running slice of a job its own ScanPlan. RE2 takes a lock for every match, so eight threads that share one
// expression spend three quarters of their time on that lock's cache line. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "query/pipeline/scan_plan.h"
#include "query/pipeline/scan_query.h"
#include "query/shard/scan_job.h"

namespace wintrail {

// The __error__ of a line that LogScan::keeps_oversized_lines has kept.
inline constexpr std::string_view kLimitError = "LimitExceededErr";

class PlanPool {
 public:
  // Returns its plan to the pool when destroyed.
  using Lease = std::unique_ptr<const ScanPlan, std::function<void(const ScanPlan*)>>;

  // Throws what make_scan_plan throws. The plans' services include those that hold rows of their aliases.
  PlanPool(Slice& slice, logql::LogQuery query);

  Lease lease_plan();
  const std::optional<std::vector<std::string>>& get_services() const { return services_; }

 private:
  std::unique_ptr<const ScanPlan> take_idle_plan();

  logql::LogQuery query_;
  std::optional<std::vector<std::string>> services_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<const ScanPlan>> idle_plans_;
};

}  // namespace wintrail
