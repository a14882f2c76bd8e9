// Makes replicas keep the snapshots of one answer, so that neither expiry nor a deletion changes it while a client
// reads it. All replicas of a shard take part, since any of them may serve a later round. For the event loop thread.
#pragma once

#include <set>

#include "query/gateway/shard_client.h"

namespace wintrail {

class SnapshotLease {
 public:
  // `context` and `client` must outlive this.
  SnapshotLease(QueryContext& context, ShardClient& client) : context_(context), client_(client) {}
  SnapshotLease(const SnapshotLease&) = delete;
  SnapshotLease& operator=(const SnapshotLease&) = delete;
  ~SnapshotLease() { end_lease(); }

  // Returns ShardQueryRequest::lease_id for a request to `shard`.
  uint64_t add_shard(ShardId shard);
  // Extends the lease to every replica, and starts to renew it. Yields true if one has already removed lines.
  Task<bool> keep_snapshots(const std::string& tenant, const std::map<ShardId, SnapshotState>& states);

 private:
  Task<bool> send_requests(Duration timeout);
  Task<> renew_lease();
  void end_lease();

  QueryContext& context_;
  ShardClient& client_;
  uint64_t id_ = context_.runtime.draw_random();  // 0 after the end.
  std::set<NodeId> nodes_;
  std::map<NodeId, SnapshotLeaseRequest> requests_;
  TaskScope tasks_;
};

}  // namespace wintrail
