#include "replica/replica.h"

#include <spdlog/spdlog.h>

#include "coordination/placement.h"
#include "replica/membership/retirement_record.h"
#include "replica/parts/disk_repair.h"
#include "replica/removal/row_masker.h"
#include "replica/tier/upload_policy.h"

namespace wintrail {
namespace {

constexpr Duration kOpenRetryDelay = 1s;
constexpr Duration kFenceSaveTimeout = 3s;

}  // namespace

Replica::Replica(std::shared_ptr<NodeContext> context, ShardId shard)
    : context_(std::move(context)),
      core_(*context_, shard),
      sender_(core_),
      fetcher_(core_),
      quorum_(core_, fetcher_),
      deduplicator_(core_),
      key_renewer_(core_, quorum_, deduplicator_),
      routing_log_(core_, quorum_, deduplicator_, key_renewer_),
      inserter_(core_, quorum_, deduplicator_, key_renewer_, routing_log_),
      merger_(core_, quorum_),
      membership_(core_, quorum_),
      retention_(core_, quorum_, deduplicator_),
      snapshots_(core_),
      deletion_verifier_(core_, quorum_, merger_, collector_),
      recovery_(context_->recovery->create_shard_recovery(core_, quorum_, deduplicator_, snapshots_)),
      open_status_(make_error(ErrorCode::kReplicaStarting, "node {} is opening shard {}", context_->node, shard)) {
  tasks_.spawn_task(run_replica());
}

Status Replica::check_open() const { return open_status_; }

Task<Result<LogExchange>> Replica::serve_request(NodeId sender, SyncLogRequest request) {
  core_.log.apply_peer_log_state(sender, request.log);
  LogExchange reply = core_.log.make_reply_exchange(request.log);
  reply.retirement = core_.start_verifier.get_retirement();
  co_return reply;
}

Task<Result<LogExchange>> Replica::serve_request(NodeId sender, ConfirmRequest request) {
  auto reply = co_await quorum_.serve_confirm(sender, std::move(request));
  if (reply) inserter_.follow_writer(sender);
  co_return reply;
}

Task<Result<StagePartReply>> Replica::serve_request(NodeId sender, StagePartRequest request) {
  if (!request.bytes.empty()) inserter_.record_competitor(sender);
  return quorum_.serve_stage(sender, std::move(request));
}

Task<Result<FetchPartReply>> Replica::serve_request(NodeId sender, FetchPartRequest request) {
  return sender_.serve_fetch(sender, std::move(request));
}

Task<Result<HeldKeys>> Replica::serve_request(NodeId sender, ReadKeysRequest request) {
  return deduplicator_.serve_keys(sender, std::move(request));
}

Task<Result<Checkpoint>> Replica::serve_request(NodeId /*sender*/, ReadCheckpointRequest /*request*/) {
  co_return core_.log.get_chain().make_checkpoint();
}

Task<Result<LogReport>> Replica::serve_request(NodeId /*sender*/, FenceLogRequest request) {
  // restore-log drops a branch whose part no report has, and only a current replica reads such a file again by itself.
  if (const Status status = co_await core_.verifier.recheck_unreadable_parts(); !status) co_return status.get_error();
  if (request.epoch > core_.log.get_epoch()) core_.witnessed_epoch = std::max(core_.witnessed_epoch, request.epoch);
  core_.log.fence_epoch(request.epoch);
  if (request.may_give_up) core_.log.hold_routing();
  if (request.epoch != Epoch(0) && !co_await core_.log.wait_for_save(context_->get_time() + kFenceSaveTimeout)) {
    co_return make_error(ErrorCode::kDiskFailure, "cannot write the local log: {}", core_.log.get_disk_problem());
  }
  LogReport report{core_.log.get_chain().make_checkpoint(), core_.log.get_fenced_epoch(), core_.log.get_provenance(),
                   core_.log.get_quorum_durable_position(), core_.start_verifier.get_run_id()};
  report.lacks_evidence = core_.start_verifier.lacks_evidence();
  report.retirement = core_.start_verifier.get_retirement();
  report.predecessors =
      core_.log.may_have_retired() ? list_storage_nodes(*context_->directory.get_map()) : core_.log.list_predecessors();
  for (const PartFileStatus& file : core_.parts.list_files()) report.held_parts.insert(file.id);
  report.lost_objects = core_.object_scrubber.get_lost_ids();
  for (const LoggedPart& part : request.key_parts) {
    const VisiblePart held{part, core_.parts.find_file(part.id)};
    if (!held.file) continue;
    auto blocks = co_await run_work(context_->runtime, WorkClass::kDisk, [held, &file_system = context_->file_system] {
      return read_batch_keys(*held.make_input(file_system), 0, 0);
    });
    if (blocks && blocks->size() == 1) report.batch_keys[part.id] = std::move(blocks->front().keys);
    if (!blocks &&
        (blocks.get_error().code == ErrorCode::kDiskFailure || blocks.get_error().code == ErrorCode::kOverloaded))
      co_return blocks.get_error();
  }
  report.unix_time_ns = context_->runtime.get_unix_time_ns();
  report.map_lineage = get_lineage(*context_->directory.get_map());
  co_return report;
}

Task<Result<RoutingVersion>> Replica::serve_request(NodeId /*sender*/, ChangeRoutingRequest request) {
  return routing_log_.serve_change(std::move(request));
}

Task<Result<KeyFilter>> Replica::serve_request(NodeId /*sender*/, ReadKeyFilterRequest request) {
  return routing_log_.read_key_filter(request.fence_version);
}

Task<Result<ReplicaStatus>> Replica::serve_request(NodeId /*sender*/, ReplicaStatusRequest request) {
  ReplicaStatus status = get_status(request.detail);
  if (request.reads_block_ages) status.block_ages = core_.log.get_block_ages();
  co_return status;
}

Task<Result<std::vector<PieceOutcome>>> Replica::serve_request(NodeId /*sender*/, InsertShardRequest request) {
  return inserter_.insert_pieces(std::move(request));
}

Task<Result<SharedBytes>> Replica::serve_request(NodeId /*sender*/, ReadMaskFileRequest request) {
  return core_.masks.serve_read(request.id);
}

Task<Status> Replica::serve_request(NodeId sender, VerifyDeletionRequest request) {
  return deletion_verifier_.serve_verify(sender, std::move(request));
}

Task<Status> Replica::serve_request(NodeId /*sender*/, VerifyObjectRequest request) {
  return uploader_.serve_verify(std::move(request));
}

Task<Result<ListUnusedObjectsRequest::Reply>> Replica::serve_request(NodeId sender, ListUnusedObjectsRequest request) {
  return collector_.serve_list(sender, std::move(request));
}

Task<Result<AnnouncementsRequest::Reply>> Replica::serve_request(NodeId /*sender*/, AnnouncementsRequest request) {
  return announcer_.serve_request(std::move(request));
}

Task<Result<UsageByTenant>> Replica::serve_request(NodeId /*sender*/, ShardUsageRequest request) {
  return usage_.report_usage(std::move(request));
}

Task<Result<uint64_t>> Replica::mask_rows(DeletionRequest request, RowSelector select_rows,
                                          std::optional<BlockNumber> last_selected_block) {
  if (!open_status_) co_return open_status_.get_error();
  co_return co_await RowMasker(core_, quorum_, snapshots_, std::move(request), std::move(select_rows),
                               last_selected_block)
      .mask_rows();
}

ReplicaStatus Replica::get_status(StatusDetail detail) {
  const ShardLog& log = core_.log;
  const ShardState& state = log.get_state();
  const Status store = core_.follower.check_store();
  ReplicaStatus status{
      .shard = core_.shard,
      .epoch = log.get_epoch(),
      .log_position = log.get_position(),
      .replicas = state.replicas,
      .target_part_count = state.parts.size(),
      .pending_part_count = core_.parts.get_missing_parts().size(),
      .accepts_inserts = static_cast<bool>(inserter_.check_acceptance()),
      .can_merge = merger_.can_merge() && !merger_.lacks_rewrite_input(),
      .needs_restore = log.is_fenced() || (!store && store.get_error().code == ErrorCode::kLogDiverged),
      .problem = describe_problem(),
      .unix_time_ns = context_->runtime.get_unix_time_ns()};
  status.routing = state.routing.get_progress();
  status.confirmed_routing = state.routing.confirmed;
  status.confirmed_retention = retention_.get_confirmed_setting();
  status.head = state.head;
  status.retention_version = state.retention.version;
  status.branch_problem = log.get_branches().describe_unreadable_part();
  status.awaited_nodes = core_.start_verifier.get_awaited_nodes();
  for (const LoggedPart& part : state.parts) {
    status.target_byte_count += part.summary.byte_count;
    status.target_row_count += part.get_visible_line_count();
    status.masked_row_count += part.get_masked_row_count();
  }
  status.tier = get_tier_status();
  status.merges = merger_.get_status();
  status.lacks_store_quorum = !context_->directory.has_quorum();
  status.has_pending_deletion = state.deletion_log.has_pending_request();
  status.is_voting = log.check_participation() && contains_node(get_voters(state), context_->node);
  status.voters = get_voters(state);
  status.is_current = log.is_current();
  status.is_incomplete_for_space = core_.parts.is_incomplete_for_space();
  status.is_log_unwritable = !log.get_disk_problem().empty();
  status.disk_error = status.is_log_unwritable ? ErrorCode::kDiskFailure : fetcher_.get_recent_push_error();
  for (const auto& [block, missing] : core_.parts.get_missing_parts()) {
    const uint64_t byte_count = fetcher_.get_remaining_byte_count(missing.part);
    status.pending_byte_count += byte_count;
    if (fetcher_.is_postponed(missing.part)) status.postponed_byte_count += byte_count;
  }
  if (detail == StatusDetail::kFiles) status.files = core_.parts.list_files();
  const bool is_loading_masks =
      log.get_phase() == ReplicaPhase::kActive && state.deletion_log.is_pending() && core_.masks.is_loading_briefly();
  if (const auto snapshot = log.get_phase() == ReplicaPhase::kActive ? snapshots_.get_snapshot() : Error{}) {
    status.state = ReplicaState::kActive;
    status.position = (*snapshot)->position;
    status.blocks = (*snapshot)->blocks;
    status.visible_part_count = (*snapshot)->parts.size();
    if (detail != StatusDetail::kSummary) {
      for (const VisiblePart& visible : (*snapshot)->parts) status.parts.push_back(visible.part);
    }
  } else if (const auto point = is_loading_masks ? snapshots_.find_visible_point() : Error{}) {
    // Reads wait for the load. As a lost replica, it would make a temporary one copy the history at each expiry.
    status.state = ReplicaState::kActive;
    status.position = point->position;
    status.blocks = point->blocks;
    const std::vector<VisiblePart> parts = core_.parts.find_cover(point->blocks);
    status.visible_part_count = parts.size();
    if (detail != StatusDetail::kSummary)
      std::ranges::transform(parts, std::back_inserter(status.parts), &VisiblePart::part);
  } else if (log.is_current() || (log.is_lost() && open_status_)) {
    // A current replica without a complete cover at any position is rebuilding part of its data.
    status.state = ReplicaState::kLost;
  }
  return status;
}

TierStatus Replica::get_tier_status() const {
  const ShardState& state = core_.log.get_state();
  TierStatus status{.obsolete_object_count = state.tier.obsolete_objects.size(),
                    .lost_object_count = core_.object_scrubber.get_lost_ids().size(),
                    .can_upload = uploader_.can_upload(),
                    .is_uploading = uploader_.is_uploading(),
                    .problem = core_.object_scrubber.describe_loss(),
                    .has_failed_download = merger_.has_failed_download()};
  if (status.problem.empty()) status.problem = uploader_.get_problem();
  if (status.problem.empty()) status.problem = collector_.get_problem();
  if (status.problem.empty()) status.problem = announcer_.get_problem();
  const UploadPolicy policy(core_);
  for (const LoggedPart& part : state.parts) {
    if (policy.is_due(part)) status.backlog_byte_count += part.summary.byte_count;
    if (!part.remote_object) continue;
    ++status.remote_part_count;
    status.remote_byte_count += part.remote_object->byte_count;
  }
  // A read failure makes queries fail, so no problem of uploads or deletions may hide it.
  if (status.lost_object_count == 0 && status.remote_part_count > 0) {
    if (const std::string failure = context_->objects->describe_read_failure(); !failure.empty())
      status.problem = "cannot read an object: " + failure + (status.problem.empty() ? "" : "; " + status.problem);
  }
  return status;
}

Task<> Replica::run_replica() {
  auto retirement = co_await open_files();
  while (!retirement) {
    spdlog::error("cannot open shard {}: {}", core_.shard, retirement.get_error().message);
    open_status_ = Error{ErrorCode::kReplicaStarting, retirement.get_error().message};
    co_await sleep_for(context_->runtime, kOpenRetryDelay);
    retirement = co_await open_files();
  }
  open_status_ = Ok{};
  core_.follower.start_following();
  core_.start_verifier.start_verifying(*retirement, *recovery_);
  tasks_.spawn_task(finish_rebuilds());
  tasks_.spawn_task(repair_disk(core_));
  while (true) {
    co_await context_->tick.wait_for_notification(kNoDeadline);
    core_.parts.remove_obsolete_files(core_.follower.get_store_relation() == StoreRelation::kMatching);
    fetcher_.remove_abandoned_transfers();
    sender_.release_idle_pins();
    snapshots_.release_stale_snapshot();
    deletion_verifier_.start_if_due();
  }
}

Task<Result<EpochPosition>> Replica::open_files() {
  const auto retirement = co_await read_retirement(*context_, core_.shard);
  if (!retirement) co_return retirement;
  const auto is_unknown = co_await has_unknown_retirement(*context_, core_.shard);
  if (!is_unknown) co_return is_unknown.get_error();
  auto found = co_await core_.directory.scan_files();
  if (!found) co_return found.get_error();
  for (auto& [id, file] : found->complete) core_.parts.add_unlogged_part(id, std::move(file), std::nullopt);
  const Status status = co_await core_.log.open_log(core_.parts, *retirement != EpochPosition() || !*is_unknown);
  if (!status) co_return status.get_error();
  fetcher_.start_fetching(std::move(found->partial));
  co_return retirement;
}

Task<> Replica::finish_rebuilds() {
  while (true) {
    co_await core_.changed.wait_until(kNoDeadline, [this] {
      return core_.log.get_phase() == ReplicaPhase::kRebuilding &&
             core_.parts.holds_blocks(core_.log.get_state().blocks);
    });
    if (core_.log.get_position() > Position(0)) spdlog::info("shard {}: rebuild complete", core_.shard);
    core_.log.finish_rebuild();
  }
}

std::string Replica::describe_problem() const {
  if (!open_status_) return open_status_.get_error().message;
  const std::string& start_problem = core_.start_verifier.get_problem();
  // Without a local log, the last comparison with the store may be from before the bootstrap.
  if (core_.log.get_epoch() == Epoch(0) && !start_problem.empty()) return start_problem;
  if (const Status store = core_.follower.check_store(); !store) return store.get_error().message;
  if (!start_problem.empty()) return start_problem;
  // A replica that was fenced without a log cannot become current until the restore is repeated.
  if (core_.log.is_fenced()) return make_fence_error(core_.shard, core_.log.get_fenced_epoch()).message;
  if (!core_.masks.get_problem().empty()) return core_.masks.get_problem();
  if (!core_.log.get_disk_problem().empty()) return core_.log.get_disk_problem();
  if (std::string problem = core_.log.get_branches().describe_unreadable_part(); !problem.empty()) return problem;
  return fetcher_.get_problem();
}

}  // namespace wintrail
