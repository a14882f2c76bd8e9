// Sends a deletion to every shard, and serves other nodes' deletions on this node's replicas. For the event loop
// thread.
#pragma once

#include "deletion/deletion_report.h"
#include "deletion/messages.h"

namespace wintrail {

class DeletionService {
 public:
  // `replicas` must outlive the service, and the service every request to it.
  DeletionService(NodeEnvironment environment, ReplicaHost& replicas);

  // Describes a new request.
  DeletionRequest make_request(std::string tenant, TimeRange time_range) const;
  // Ignores request.shard. Yields the number of lines once every shard hides them. After a failure some may be hidden.
  Task<Result<uint64_t>> delete_lines(DeleteLinesRequest request);
  // Fails unless every shard answers.
  Task<Result<std::vector<DeletionReport>>> list_deletions(std::string tenant);

 private:
  Task<Result<uint64_t>> serve_deletion(DeleteLinesRequest request);

  NodeEnvironment environment_;
  ReplicaHost& replicas_;
};

}  // namespace wintrail
