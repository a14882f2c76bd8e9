#include "replica/replica_host.h"

#include "coordination/placement.h"
#include "replica/insert/insert_server.h"
#include "replica/insert/key_lookup_server.h"
#include "replica/map_exchange.h"
#include "replica/membership/retirement_record.h"
#include "replica/parts/part_scrubber.h"
#include "replica/read/backup_source.h"
#include "replica/read/shared_probe.h"
#include "replica/routing/spread_controller.h"
#include "replica/tier/location_probe.h"
#include "rpc/paged_reply.h"

namespace wintrail {
namespace {

// A page of a checkpoint has a longer timeout than an exchange of entries.
constexpr size_t kLogMessagesPerPage = 4;

}  // namespace

ReplicaHost::ReplicaHost(NodeEnvironment environment, ReplicaOptions options, const std::string& data_directory,
                         RecoveryFactory create_recovery)
    : context_(std::make_shared<NodeContext>(environment, options, data_directory, create_recovery)),
      registry_(std::make_unique<ReplicaRegistry>(context_)),
      spread_controller_(std::make_unique<SpreadController>(*context_)),
      reply_pager_(std::make_unique<ReplyPager>(context_->runtime, context_->network,
                                                kLogMessagesPerPage * options.log_message_bytes)) {
  serve_shard_requests<SyncLogRequest, ConfirmRequest, StagePartRequest, FetchPartRequest, ReadKeysRequest,
                       ReadCheckpointRequest, FenceLogRequest, ChangeRoutingRequest, ReadKeyFilterRequest,
                       ReplicaStatusRequest, InsertShardRequest, ReadMaskFileRequest, VerifyObjectRequest,
                       ListUnusedObjectsRequest, AnnouncementsRequest, ShardUsageRequest>();
  serve_requests<SyncLogsRequest>(context_->network, std::bind_front(&ReplicaHost::serve_sync_logs, this));
  serve_requests<ListObjectsRequest>(context_->network, [this](NodeId /*sender*/, ListObjectsRequest request) {
    return list_objects(*context_, std::move(request.directory));
  });
  serve_requests<ProbeLocationRequest>(context_->network, [this](NodeId /*sender*/, ProbeLocationRequest request) {
    return serve_location_probe(*context_, std::move(request));
  });
  context_->recovery->start_serving(*registry_);
  serve_requests<VerifyDeletionRequest>(context_->network, std::bind_front(&ReplicaHost::serve_verify_deletion, this));
  insert_server_ =
      std::make_unique<InsertServer>(*context_, [this](ShardId shard) -> Result<std::shared_ptr<Inserter>> {
        const auto replica = registry_->find_replica(shard);
        if (const Status status = replica ? (*replica)->check_open() : replica.get_error(); !status)
          return status.get_error();
        return std::shared_ptr<Inserter>(*replica, &(*replica)->get_inserter());
      });
  backup_source_ = std::make_unique<BackupSource>(*context_, *registry_);
  serve_requests<ClusterMapRequest>(context_->network, [this](NodeId /*sender*/, ClusterMapRequest request) {
    return serve_cluster_map(std::move(request));
  });
  serve_requests<FindKeysRequest>(context_->network, [this](NodeId /*sender*/, FindKeysRequest request) {
    return serve_key_lookups(context_->runtime, *registry_, std::move(request));
  });
  tasks_.spawn_task(send_ticks());
  tasks_.spawn_task(gossip_cluster_map(environment));
  tasks_.spawn_task(delete_files());
  tasks_.spawn_task(test_failed_locations(*context_));
  if (options.scrub_bytes_per_second > 0) tasks_.spawn_task(scrub_parts(*context_, *registry_));
}

ReplicaHost::~ReplicaHost() { context_->objects->cancel_requests(); }

Task<Result<std::vector<PieceOutcome>>> ReplicaHost::insert_pieces(InsertShardRequest request) {
  return serve_shard_request(context_->node, std::move(request));
}

Task<Result<std::shared_ptr<const Snapshot>>> ReplicaHost::acquire_snapshot(ShardId shard,
                                                                            ReadRequirement requirement) {
  const auto replica = registry_->find_replica(shard);
  if (!replica) co_return replica.get_error();
  if (const Status status = context_->directory.check_lineage(); !status) co_return status.get_error();
  co_return co_await (*replica)->get_snapshots().acquire_snapshot(requirement);
}

Task<std::vector<std::shared_ptr<const Snapshot>>> ReplicaHost::acquire_fresh_snapshots(std::vector<ShardId> shards) {
  return run_shared_probes(*context_, *registry_, std::move(shards));
}

void ReplicaHost::report_suspect_part(ShardId shard, PartId part) {
  if (const auto replica = registry_->find_replica(shard)) (*replica)->get_core().report_suspect_part(part);
}

Task<Result<uint64_t>> ReplicaHost::mask_rows(ShardId shard, DeletionRequest request, RowSelector select_rows,
                                              std::optional<BlockNumber> last_selected_block) {
  const auto replica = registry_->find_replica(shard);
  if (!replica) co_return replica.get_error();
  co_return co_await (*replica)->mask_rows(std::move(request), std::move(select_rows), last_selected_block);
}

Task<Result<ShardDeletions>> ReplicaHost::list_deletions(ShardId shard) {
  const auto replica = registry_->find_replica(shard);
  if (!replica) co_return replica.get_error();
  if (const auto fresh = co_await acquire_snapshot(shard, {.is_probe = true}); !fresh) co_return fresh.get_error();
  co_return ShardDeletions{(*replica)->get_core().log.get_state().deletion_log,
                           (*replica)->get_deletion_verifier().describe_pending_work()};
}

std::vector<ShardId> ReplicaHost::list_shards() const { return registry_->list_shards(); }

bool ReplicaHost::may_hold_replicas() const { return registry_->may_hold_replicas(); }

Result<ReplicaStatus> ReplicaHost::get_replica_status(ShardId shard, StatusDetail detail) const {
  const auto replica = registry_->find_replica(shard);
  if (!replica) return replica.get_error();
  return (*replica)->get_status(detail);
}

Result<std::vector<EncodedEntry>> ReplicaHost::list_log_entries(ShardId shard) const {
  const auto replica = registry_->find_replica(shard);
  if (!replica) return replica.get_error();
  const auto& entries = (*replica)->get_core().log.get_chain().get_recent_entries();
  const auto start = std::find_if(entries.rbegin(), entries.rend(),
                                  [](const EncodedEntry& encoded) { return encoded.entry.epoch_start.has_value(); });
  return std::vector<EncodedEntry>(start == entries.rend() ? entries.begin() : start.base() - 1, entries.end());
}

const ReplicaStatistics& ReplicaHost::get_statistics() const { return context_->statistics; }

const ObjectStatistics& ReplicaHost::get_object_statistics() const { return context_->objects->get_statistics(); }

Task<> ReplicaHost::drain_inserts() {
  std::vector<std::shared_ptr<Replica>> replicas;
  for (const ShardId shard : list_shards()) replicas.push_back(*registry_->find_replica(shard));
  for (const auto& replica : replicas) replica->get_inserter().start_draining();
  for (const auto& replica : replicas) co_await replica->get_inserter().wait_until_drained();
}

template <class Request>
Task<Result<typename Request::Reply>> ReplicaHost::serve_shard_request(NodeId sender, Request request) {
  const auto replica = registry_->find_open_replica(request.shard);
  if constexpr (std::is_same_v<Request, FenceLogRequest>) {
    if (!replica && replica.get_error().code == ErrorCode::kNotReplica) {
      const auto retirement = co_await read_retirement(*context_, request.shard);
      if (!retirement) co_return retirement.get_error();
      if (*retirement != EpochPosition()) co_return LogReport{.retirement = *retirement};
    }
  }
  if constexpr (std::is_same_v<Request, ListUnusedObjectsRequest>) {
    if (const Status status = check_collection(*context_, request.lineage_id); !status) co_return status.get_error();
    if (!replica && replica.get_error().code == ErrorCode::kNotReplica) co_return typename Request::Reply();
  }
  if (!replica) co_return replica.get_error();
  co_return co_await (*replica)->serve_request(sender, std::move(request));
}

template <class... Requests>
void ReplicaHost::serve_shard_requests() {
  (register_shard_handler<Requests>(), ...);
}

template <class Request>
void ReplicaHost::register_shard_handler() {
  const auto handler = [this](NodeId sender, Request request) {
    return serve_shard_request(sender, std::move(request));
  };
  if constexpr (requires { &Request::reply_id; }) {
    reply_pager_->serve_paged_requests<Request>(handler);
  } else {
    serve_requests<Request>(context_->network, handler);
  }
}

Task<Result<SyncLogsRequest::Reply>> ReplicaHost::serve_sync_logs(NodeId sender, SyncLogsRequest request) {
  SyncLogsRequest::Reply replies;
  replies.reserve(request.requests.size());
  for (SyncLogRequest& shard_request : request.requests) {
    Result<LogExchange> reply = co_await serve_shard_request(sender, std::move(shard_request));
    replies.push_back(reply ? std::optional(std::move(*reply)) : std::nullopt);
  }
  co_return replies;
}

Task<Result<ClusterMap>> ReplicaHost::serve_cluster_map(ClusterMapRequest request) {
  if (request.routing_update) {
    context_->directory.adopt_routing_update(std::move(*request.routing_update));
    co_return ClusterMap{};
  }
  if (request.map) {
    // Only restore-log waits for the save.
    if (request.save_timeout > 0s) {
      context_->directory.adopt_map(*request.map);
    } else {
      context_->directory.adopt_peer_map(*request.map);
    }
    if (request.save_timeout > 0s &&
        !co_await context_->directory.wait_for_saved_lineage(context_->get_time() + request.save_timeout))
      co_return make_error(ErrorCode::kDiskFailure, "node {} cannot save the cluster map", context_->node);
    // The sender ignores an empty map, as it would an equal one.
    if (*request.map == *context_->directory.get_map()) co_return ClusterMap{};
  }
  co_return *context_->directory.get_map();
}

Task<Status> ReplicaHost::serve_verify_deletion(NodeId sender, VerifyDeletionRequest request) {
  const bool has_replica = static_cast<bool>(registry_->find_replica(request.shard));
  if (has_replica) {
    if (const Status status = co_await serve_shard_request(sender, request); !status) co_return status;
  }
  co_return co_await verify_node_files(*context_, request.shard, has_replica);
}

Task<> ReplicaHost::send_ticks() {
  while (true) {
    co_await context_->directory.wait_for_tick();
    context_->tick.notify_all();
    reply_pager_->discard_idle_replies();
  }
}

// A deletion that is lost in a crash leaves an unlogged file, which the next start removes.
Task<> ReplicaHost::delete_files() {
  while (true) {
    co_await context_->tick.wait_for_notification(kNoDeadline);
    // Yields to the replicas, whose clean-up runs on the same tick.
    co_await sleep_for(context_->runtime, 0s);
    auto paths = context_->deletions->take_paths();
    if (paths.empty()) continue;
    (void)co_await run_work(
        context_->runtime, WorkClass::kTransfer,
        [&file_system = context_->file_system, queue = context_->deletions, paths = std::move(paths)] {
          for (const std::string& path : paths) {
            if (!capture_failure([&] { file_system.remove_path(path); })) queue->add_path(path);
          }
        });
  }
}

}  // namespace wintrail
