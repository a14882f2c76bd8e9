// Expires the rows of the tenants whose retention is shorter than the longest. Tenants share parts, so it masks those
// rows, and the Merger then rewrites the part as for a deletion. See journal/tenant-retention.md.
#pragma once

#include "replica/quorum.h"
#include "replica/read/snapshot_source.h"

namespace wintrail {

class TenantExpiry {
 public:
  TenantExpiry(ShardCore& core, Quorum& quorum, SnapshotSource& snapshots);

 private:
  // It is not stored: finding it again takes a few index pages of each old part.
  struct Progress {
    uint64_t log_generation = 0;
    RetentionSetting setting;
    // For each retention but the longest. No part that ends by this block shows a row of a tenant with that retention.
    std::map<Duration, BlockNumber> last_clean_blocks;
  };

  Task<> run_rounds();
  void reset_outdated_progress();
  bool is_progress_current() const;
  BlockRange find_due_blocks(Duration retention, std::optional<int64_t> peer_time_ns = {}) const;
  Task<Status> expire_rows(Duration retention);

  ShardCore& core_;
  Quorum& quorum_;
  SnapshotSource& snapshots_;
  Progress progress_;
  TaskScope tasks_;
};

}  // namespace wintrail
