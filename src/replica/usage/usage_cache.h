// The stored usage of a replica's parts, as the sums of a few runs of adjacent parts. So its memory does not grow with
// parts times tenants. A run is measured again once one of its parts has changed. Parts change mostly at the two ends,
// by merges and by expiry, so the runs are shortest there.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "replica/usage/usage_messages.h"

namespace wintrail {

class UsageCache {
 public:
  static constexpr size_t kMaxRunCount = 12;

  // A part's id and masked row count, which determine its usage.
  using PartKey = std::pair<PartId, uint64_t>;

  struct Run {
    size_t first_index = 0;
    size_t end_index = 0;
    // An encoded UsageByTenant, which is several times smaller than the maps.
    SharedBytes usage;
  };

  // Discards the runs that `keys` lacks. No run will hold both a part at one of `split_indexes` and the one before it.
  void set_parts(std::vector<PartKey> keys, std::set<size_t> split_indexes = {});
  // Returns the index of the first part that no run holds, or else the number of parts.
  size_t find_unmeasured_part() const;
  // Adds `run`, which replaces the runs inside it.
  void add_run(Run run);
  // If there are too many runs, returns two adjacent ones to join; otherwise none.
  std::vector<Run> select_joined_runs() const;
  // In the order of their parts.
  const std::vector<Run>& get_runs() const { return runs_; }

  // Returns the sum of `runs`, which are adjacent. Safe on any thread.
  static Run join_runs(const std::vector<Run>& runs);

 private:
  std::vector<PartKey> keys_;
  std::set<size_t> split_indexes_;
  std::vector<Run> runs_;
};

// Leaves each tenant its TenantUsage::kMaxCountedServiceCount largest services.
void keep_largest_services(UsageByTenant& tenants);

}  // namespace wintrail
