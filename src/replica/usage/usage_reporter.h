// Reports what each tenant has sent to a shard, from its log, and what it stores there, from the indexes of its parts.
#pragma once

#include "replica/read/snapshot_source.h"
#include "replica/usage/usage_messages.h"

namespace wintrail {

class UsageReporter {
 public:
  UsageReporter(ShardCore& core, SnapshotSource& snapshots) : core_(core), snapshots_(snapshots) {}

  // Reflects every insert and deletion that was acknowledged before the call.
  Task<Result<UsageByTenant>> report_usage(ShardUsageRequest request);

 private:
  // A part's id and masked row count, which determine its usage.
  using PartKey = std::pair<PartId, uint64_t>;

  Task<Result<std::shared_ptr<const UsageByTenant>>> load_part_usage(VisiblePart visible);

  ShardCore& core_;
  SnapshotSource& snapshots_;
  // One report at a time, so that no index is read twice.
  Semaphore lock_{core_.context.runtime, 1};
  // For the parts of the latest report.
  std::map<PartKey, std::shared_ptr<const UsageByTenant>> part_usages_;
};

}  // namespace wintrail
