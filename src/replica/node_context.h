#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "common/fair_budget.h"
#include "coordination/routing.h"
#include "replica/parts/part_file.h"
#include "replica/parts/send_budget.h"
#include "replica/replica_host.h"

namespace wintrail {

// What all of a node's replicas share.
struct NodeContext : NodeEnvironment {
  // Bounds the memory of fetches when many shards rebuild onto one node.
  static constexpr size_t kMaxChunksInFlight = 16;
  // Each holds up to 64 MiB.
  static constexpr size_t kMaxRunningUploads = 2;

  NodeContext(NodeEnvironment environment, ReplicaOptions replica_options, std::string data_path,
              RecoveryFactory create_recovery)
      : NodeEnvironment(environment),
        options(std::move(replica_options)),
        data_directory(std::move(data_path)),
        shards_directory(data_directory + "/shards"),
        recovery(create_recovery(*this)),
        send_budget(runtime, options.send_bytes_per_second),
        insert_budget(options.insert_buffer_bytes),
        insert_buffer_freed(runtime),
        chunk_permits(runtime, kMaxChunksInFlight),
        tick(runtime) {}

  TimePoint get_time() const { return runtime.get_time(); }
  const ShardPlacement& get_placement(ShardId shard) const {
    return wintrail::get_placement(*directory.get_map(), shard);
  }
  bool is_placed_here(ShardId shard) const {
    return contains_node(get_placement(shard).replicas, node) ||
           contains_node(get_placement(shard).retiring_replicas, node);
  }
  const ShardRouter& get_router() { return routers.get_router(*directory.get_map()); }
  uint64_t get_max_chunk_bytes() const {
    return std::min(options.fetch_chunk_bytes, send_budget.get_max_chunk_bytes());
  }
  // For planning only. Nothing expires until the map has a retention.
  std::set<Duration> list_expected_retentions() const {
    const ClusterMap& map = *directory.get_map();
    std::set retentions{map.retention.value_or(options.retention)};
    for (const auto& [tenant, retention] : map.tenant_retentions) retentions.insert(retention);
    return retentions;
  }
  Duration get_shortest_retention() const { return *list_expected_retentions().begin(); }

  ReplicaOptions options;
  std::string data_directory;
  std::string shards_directory;
  ReplicaStatistics statistics;
  // Its constructor may use only the members above.
  std::unique_ptr<NodeRecovery> recovery;
  RouterCache routers;
  // For missed parts, clones and backups.
  SendBudget send_budget;
  // For new merge results. It grows with the inserts, so it limits only how fast a backlog shrinks.
  SendBudget staging_budget{runtime, options.send_bytes_per_second};
  FairBudget insert_budget;
  Signal insert_buffer_freed;
  EarlySealBudget early_seals;
  // What the latest inserted part took to build and stage.
  Duration last_commit_time{};
  Semaphore chunk_permits;
  // For merge results, which must not queue behind chunks that wait for a peer's send_budget.
  Semaphore staging_chunk_permits{runtime, kMaxChunksInFlight};
  // The size of the sources of the merges that are on a worker thread.
  std::shared_ptr<std::atomic<uint64_t>> merging_byte_count = std::make_shared<std::atomic<uint64_t>>();
  // Of the pushed parts that wait for the disk.
  uint64_t pending_push_bytes = 0;
  // When a fetch from each node last timed out.
  std::map<NodeId, TimePoint> fetch_timeout_times;
  // The placements whose moves have finished here, until one update of the cluster map records them all.
  std::map<ShardId, ShardPlacement> finished_moves;
  Semaphore finished_moves_lock{runtime, 1};
  // Notified once a second. One timer for all periodic work minimizes the wake-ups of an idle node, and lets polls
  // share a request.
  Signal tick;
  std::shared_ptr<ObjectClient> objects =
      std::make_shared<ObjectClient>(options.objects, [&clock = runtime] { return clock.get_time(); });
  Semaphore upload_permits{runtime, kMaxRunningUploads};
  // When the scrub of objects has paid for the bytes that it has read.
  TimePoint object_scrub_time;
  std::shared_ptr<DeletionQueue> deletions = std::make_shared<DeletionQueue>();
};

}  // namespace wintrail
