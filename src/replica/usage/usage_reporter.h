// Reports what each tenant has sent to a shard, from its log, and what it stores there, from the indexes of its parts.
#pragma once

#include "replica/read/snapshot_source.h"
#include "replica/usage/usage_cache.h"

namespace wintrail {

class UsageReporter {
 public:
  UsageReporter(ShardCore& core, SnapshotSource& snapshots) : core_(core), snapshots_(snapshots) {}

  // Reflects every insert and deletion that was acknowledged before the call.
  Task<Result<UsageByTenant>> report_usage(ShardUsageRequest request);

 private:
  // Adds the parts that the cache lacks.
  Task<Status> measure_parts(const std::vector<VisiblePart>& parts, size_t end_index);

  ShardCore& core_;
  SnapshotSource& snapshots_;
  // One report at a time, so that no index is read twice.
  Semaphore lock_{core_.context.runtime, 1};
  UsageCache cache_;
};

}  // namespace wintrail
