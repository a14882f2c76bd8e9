// One node's replica of one shard: its components, its start, and its periodic clean-up.
#pragma once

#include <memory>

#include "replica/insert/inserter.h"
#include "replica/membership/membership_changer.h"
#include "replica/parts/merger.h"
#include "replica/parts/part_sender.h"
#include "replica/read/snapshot_source.h"
#include "replica/removal/deletion_verifier.h"
#include "replica/removal/retention_enforcer.h"
#include "replica/removal/row_selector.h"
#include "replica/removal/tenant_expiry.h"
#include "replica/tier/cluster_announcer.h"
#include "replica/tier/uploader.h"
#include "replica/usage/usage_reporter.h"

namespace wintrail {

class Replica {
 public:
  Replica(std::shared_ptr<NodeContext> context, ShardId shard);

  // Fails until the local log and the part files have been read. The serve_request methods require it.
  Status check_open() const;
  Task<Result<LogExchange>> serve_request(NodeId sender, SyncLogRequest request);
  Task<Result<LogExchange>> serve_request(NodeId sender, ConfirmRequest request);
  Task<Result<StagePartReply>> serve_request(NodeId sender, StagePartRequest request);
  Task<Result<FetchPartReply>> serve_request(NodeId sender, FetchPartRequest request);
  Task<Result<HeldKeys>> serve_request(NodeId sender, ReadKeysRequest request);
  Task<Result<Checkpoint>> serve_request(NodeId sender, ReadCheckpointRequest request);
  Task<Result<LogReport>> serve_request(NodeId sender, FenceLogRequest request);
  Task<Result<RoutingVersion>> serve_request(NodeId sender, ChangeRoutingRequest request);
  Task<Result<KeyFilter>> serve_request(NodeId sender, ReadKeyFilterRequest request);
  Task<Result<ReplicaStatus>> serve_request(NodeId sender, ReplicaStatusRequest request);
  Task<Result<std::vector<PieceOutcome>>> serve_request(NodeId sender, InsertShardRequest request);
  Task<Result<SharedBytes>> serve_request(NodeId sender, ReadMaskFileRequest request);
  Task<Status> serve_request(NodeId sender, VerifyDeletionRequest request);
  Task<Status> serve_request(NodeId sender, VerifyObjectRequest request);
  Task<Result<ListUnusedObjectsRequest::Reply>> serve_request(NodeId sender, ListUnusedObjectsRequest request);
  Task<Result<AnnouncementsRequest::Reply>> serve_request(NodeId sender, AnnouncementsRequest request);
  Task<Result<UsageByTenant>> serve_request(NodeId sender, ShardUsageRequest request);

  Task<Result<uint64_t>> mask_rows(DeletionRequest request, RowSelector select_rows,
                                   std::optional<BlockNumber> last_selected_block);
  const DeletionVerifier& get_deletion_verifier() const { return deletion_verifier_; }

  ReplicaStatus get_status(StatusDetail detail);
  ShardCore& get_core() { return core_; }
  Inserter& get_inserter() { return inserter_; }
  RoutingLog& get_routing_log() { return routing_log_; }
  SnapshotSource& get_snapshots() { return snapshots_; }
  ShardRecovery& get_recovery() { return *recovery_; }

 private:
  Task<> run_replica();
  // Yields the node's retirement from this shard; see read_retirement.
  Task<Result<EpochPosition>> open_files();
  Task<> finish_rebuilds();
  std::string describe_problem() const;
  TierStatus get_tier_status() const;

  std::shared_ptr<NodeContext> context_;
  ShardCore core_;
  PartSender sender_;
  PartFetcher fetcher_;
  Quorum quorum_;
  Deduplicator deduplicator_;
  KeyRenewer key_renewer_;
  RoutingLog routing_log_;
  Inserter inserter_;
  Merger merger_;
  Uploader uploader_{core_, quorum_, merger_};
  ObjectCollector collector_{core_, quorum_};
  ClusterAnnouncer announcer_{core_, quorum_};
  MembershipChanger membership_;
  RetentionEnforcer retention_;
  SnapshotSource snapshots_;
  TenantExpiry tenant_expiry_{core_, quorum_, snapshots_};
  UsageReporter usage_{core_, snapshots_};
  DeletionVerifier deletion_verifier_;
  std::unique_ptr<ShardRecovery> recovery_;
  Status open_status_;
  TaskScope tasks_;
};

}  // namespace wintrail
