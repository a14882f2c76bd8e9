// Sends a deletion to every shard, and serves other nodes' deletions on this node's replicas. For the event loop
// thread.
#pragma once

#include "deletion/deletion_report.h"
#include "deletion/messages.h"

namespace wintrail {

struct DeletionResult {
  uint64_t line_count = 0;
  DeletionScope scope;
};

class DeletionService {
 public:
  using DiskCheck = std::function<std::optional<Error>()>;

  // `replicas` must outlive the service, and the service every request to it.
  DeletionService(
      NodeEnvironment environment, ReplicaHost& replicas, DiskCheck find_disk_problem = [] { return std::nullopt; });

  // Describes a new request.
  DeletionRequest make_request(std::string tenant, TimeRange time_range) const;
  // Ignores request.shard and request.bound. Ends once every shard hides the lines. After a failure some may be hidden.
  // `scope` is that of an earlier dry run. By default it covers every insert that was acknowledged before the call.
  Task<Result<DeletionResult>> delete_lines(DeleteLinesRequest request, std::optional<DeletionScope> scope);
  // Fails unless every shard answers.
  Task<Result<std::vector<DeletionReport>>> list_deletions(std::string tenant);

 private:
  Task<Result<DeletionScope>> read_scope(std::shared_ptr<const ClusterMap> map);
  Task<Result<DeletionBound>> read_bound(ShardId shard);
  Task<Status> check_bound(ShardId shard, DeletionBound bound);
  Task<Result<uint64_t>> serve_deletion(DeleteLinesRequest request);
  Task<Result<uint64_t>> run_deletion(DeleteLinesRequest request);

  NodeEnvironment environment_;
  ReplicaHost& replicas_;
  DiskCheck find_disk_problem_;
};

}  // namespace wintrail
