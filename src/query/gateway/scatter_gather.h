// The requests of one client query to the shards: which shards it asks, and what their replies cover and cost.
// For the event loop thread. A cancelled coroutine stops its shards' work.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "query/gateway/shard_client.h"
#include "query/gateway/snapshot_lease.h"
#include "query/removed_lines.h"

namespace wintrail {

size_t count_result_bytes(const ShardReplies& replies);

class ScatterGather {
 public:
  // `context` and `client` must outlive this.
  ScatterGather(QueryContext& context, ShardClient& client, ClusterMapSource get_map, ReadOptions options);

  // Compiles the queries of `request`, which checks them, and selects the shards that can hold their lines.
  Task<Status> route_request(ShardQueryRequest request, bool is_tail = false);
  // Also selects `shard`, unless the options name one shard.
  Task<Status> add_shard(ShardId shard);
  // Returns a copy of the request for each selected shard that has had none. Replies may select more shards.
  std::vector<ShardQueryRequest> take_first_requests();
  // A shard has no reply only if the options allow a partial answer.
  Task<Result<ShardReplies>> gather_replies(std::vector<ShardQueryRequest> requests);
  // Routes `request`, and sends it once to each shard.
  Task<Result<ShardReplies>> scatter_request(ShardQueryRequest request);

  // From now on, a replica that answers a request keeps its snapshot for the later ones.
  void start_lease();
  bool has_lease() const { return lease_ != nullptr; }
  // Forgets all replies, so that take_first_requests repeats the requests under a new lease.
  void restart_with_lease();
  // Makes all replicas keep their snapshots. Yields true if one already lacks lines of a first reply.
  Task<bool> keep_snapshots();

  // The time limit does not count the time that a client takes to read a page.
  void restart_time_limit();

  logql::LabelRules get_label_rules() const { return request_.label_rules; }
  Runtime& get_runtime() const { return context_.runtime; }
  const std::shared_ptr<QueryMemory>& get_memory() const { return memory_; }
  // Of each shard's first reply, except for the statistics.
  const Coverage& get_coverage() const { return coverage_; }
  const RemovedLines& get_removed_lines() const { return removed_lines_; }
  // Where a tail continues after the snapshot of each first reply.
  const std::map<ShardId, TailCursor::Shard>& get_snapshot_ends() const { return snapshot_ends_; }

 private:
  Task<Status> select_first_shards(const std::optional<std::vector<std::string>>& services);
  void select_shard(ShardId shard);
  void add_services(const std::vector<std::string>& services);
  void select_service_shards();
  void select_all_shards();
  // Selects the shards that `fence_version` adds.
  Task<Status> follow_fence(RoutingVersion fence_version);
  // The same for the routing of a map with `restore_count` that knows the give-up `lineage_id`.
  Task<Status> follow_restore(uint32_t restore_count, GiveUpId lineage_id);
  void follow_map();
  bool may_omit_shard(ShardId shard, const Error& error) const;

  QueryContext& context_;
  ShardClient& client_;
  ClusterMapSource get_map_;
  ReadOptions options_;
  TimePoint deadline_;
  uint64_t rank_ = 0;
  std::shared_ptr<QueryMemory> memory_;
  ShardQueryRequest request_;
  // std::nullopt stands for all services.
  std::optional<std::set<uint64_t>> service_hashes_;
  int64_t min_timestamp_ns_ = INT64_MIN;
  // Changes only for a fence, so that no shard joins a log query after its first page.
  ShardRouter router_;
  std::shared_ptr<ServiceLocator> locator_ = context_.locators.get_locator(*get_map_());
  std::set<ShardId> selected_shards_;
  std::vector<ShardId> new_shards_;
  Coverage coverage_;
  RemovedLines removed_lines_;
  std::map<ShardId, TailCursor::Shard> snapshot_ends_;
  std::unique_ptr<SnapshotLease> lease_;
};

}  // namespace wintrail
