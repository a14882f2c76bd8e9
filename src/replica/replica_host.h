// All of one node's replicas, behind the only interface that queries and endpoints use. It dispatches the peer messages
// of this directory, InsertPiecesRequest included.
// For the event loop thread. A method that names a shard fails with kNotReplica if the node does not hold it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "flow_control/node_environment.h"
#include "replica/insert/insert_messages.h"
#include "replica/options.h"
#include "replica/read/snapshot.h"
#include "replica/recovery_interface.h"
#include "replica/removal/row_selector.h"
#include "replica/replica_status.h"
#include "shard_state/log_entry.h"

namespace wintrail {

class BackupSource;
class InsertServer;
class ReplicaRegistry;
class ReplyPager;
class SpreadController;
struct ClusterMapRequest;
struct LogExchange;
struct NodeContext;
struct SyncLogsRequest;
struct VerifyDeletionRequest;

struct ShardDeletions {
  DeletionLog log;
  // What its pending deletions wait for. Only the shard's first replica knows about other nodes.
  std::string pending_work;
};

class ReplicaHost {
 public:
  // environment.directory must have a map. Replicas live in `data_directory`/shards/<shard>.
  ReplicaHost(NodeEnvironment environment, ReplicaOptions options, const std::string& data_directory,
              RecoveryFactory create_recovery);
  ~ReplicaHost();

  // The same as sending `request` to this node, without encoding it.
  Task<Result<std::vector<PieceOutcome>>> insert_pieces(InsertShardRequest request);

  // Yields kReplicaBehind, kReplicaStarting, kReplicaLost, kLogDiverged or kDataUnavailable rather than a snapshot
  // that does not meet `requirement`. To follow a shard, ask for the position after the last one, with a long timeout.
  Task<Result<std::shared_ptr<const Snapshot>>> acquire_snapshot(ShardId shard, ReadRequirement requirement);
  // The same with the default requirement, at the cost of one round trip to each peer. An element is null where that
  // does not suffice, which acquire_snapshot then has to resolve.
  Task<std::vector<std::shared_ptr<const Snapshot>>> acquire_fresh_snapshots(std::vector<ShardId> shards);

  // Call this when reading a part fails with an error that indicates_damage. The replica verifies the file, and
  // fetches it again if it is damaged.
  void report_suspect_part(ShardId shard, PartId part);

  // Deletes rows; see RowMasker::mask_rows.
  Task<Result<uint64_t>> mask_rows(ShardId shard, DeletionRequest request, RowSelector select_rows,
                                   std::optional<BlockNumber> last_selected_block = std::nullopt);
  // Reflects every deletion that was acknowledged before the call.
  Task<Result<ShardDeletions>> list_deletions(ShardId shard);

  std::vector<ShardId> list_shards() const;
  // False once every replica has been deleted, which follows the recovery of its abandoned blocks.
  bool may_hold_replicas() const;
  Result<ReplicaStatus> get_replica_status(ShardId shard, StatusDetail detail) const;
  // The entries of the current epoch that the local log still holds. Their positions are consecutive.
  Result<std::vector<EncodedEntry>> list_log_entries(ShardId shard) const;
  const ReplicaStatistics& get_statistics() const;
  const ObjectStatistics& get_object_statistics() const;
  BackupSource& get_backup_source() { return *backup_source_; }

  // For a graceful shutdown: refuses new pieces, seals the buffered ones, and returns when all are answered.
  Task<> drain_inserts();

 private:
  template <class Request>
  Task<Result<typename Request::Reply>> serve_shard_request(NodeId sender, Request request);
  template <class... Requests>
  void serve_shard_requests();
  template <class Request>
  void register_shard_handler();
  Task<Result<std::vector<std::optional<LogExchange>>>> serve_sync_logs(NodeId sender, SyncLogsRequest request);
  Task<Result<ClusterMap>> serve_cluster_map(ClusterMapRequest request);
  Task<Status> serve_verify_deletion(NodeId sender, VerifyDeletionRequest request);
  Task<> send_ticks();
  Task<> delete_files();

  std::shared_ptr<NodeContext> context_;
  std::unique_ptr<ReplicaRegistry> registry_;
  std::unique_ptr<SpreadController> spread_controller_;
  std::unique_ptr<ReplyPager> reply_pager_;
  std::unique_ptr<InsertServer> insert_server_;
  std::unique_ptr<BackupSource> backup_source_;
  TaskScope tasks_;
};

}  // namespace wintrail
