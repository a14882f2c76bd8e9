// A later round of a log query reads the blocks of the first, whose position the answer reports. Without a lease, it
// reads them from a newer snapshot. This detects the lines that expiry or a deletion has removed in between.
#pragma once

#include <map>

#include "query/messages.h"

namespace wintrail {

Position find_tenant_mask_position(const Snapshot& snapshot, std::string_view tenant);
// Sets the fields of `reply` that RemovedLines reads.
void describe_removable_lines(const Snapshot& snapshot, std::string_view tenant, ShardQueryReply& reply);

class RemovedLines {
 public:
  // The request that `reply` answers needs no line before `min_unread_ns`.
  void add_reply(ShardId shard, int64_t min_unread_ns, const ShardQueryReply& reply);

  // The latest timestamp of a line that may have expired before it was read.
  std::optional<int64_t> find_expired_timestamp() const { return expired_timestamp_ns_; }
  bool has_deletion() const { return has_deletion_; }
  // Of the first reply of `shard`, unless that has none.
  std::optional<SnapshotState> find_first_state(ShardId shard) const;

 private:
  struct Shard {
    SnapshotState state;
    std::vector<TimestampBound> timestamp_bounds;
  };

  std::map<ShardId, Shard> shards_;
  std::optional<int64_t> expired_timestamp_ns_;
  bool has_deletion_ = false;
};

}  // namespace wintrail
