#include "recovery/branch_recovery.h"

#include <spdlog/spdlog.h>

#include "part/file/footer.h"
#include "part/row_batch.h"
#include "part/service_alias.h"
#include "recovery/quarantine_run.h"
#include "recovery/recovered_usage.h"
#include "recovery/row_search.h"
#include "replica/tier/object_work.h"
#include "shard_state/lost_parts.h"

namespace wintrail {
namespace {

constexpr Duration kAppendTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
// A file that an operator is copying counts as truncated once it has not grown for this long.
constexpr Duration kCopyTimeout = 5min;
// A merged part is read once for each group of blocks, which is held in memory.
constexpr uint64_t kRowsPerPass = 200'000;

// The deletions that the log may have run without the block. Their filters are not stored.
std::vector<DeletionRequest> list_later_deletions(const ShardLog& log, const AppendBlockRequest& request) {
  const Position epoch_start((log.get_epoch().value - 1) * kPositionsPerEpoch);
  const std::vector<LoggedDeletion>& logged = log.get_state().deletion_log.deletions;
  const DeletionPoint& applied = request.last_applied_deletion;
  // Otherwise this log is not the one with which the sender has compared its own.
  const bool has_applied_deletion = std::ranges::any_of(logged, [&](const LoggedDeletion& deletion) {
    return deletion.request.id == applied.request_id && deletion.position == applied.position;
  });
  std::vector<DeletionRequest> deletions;
  for (const LoggedDeletion& deletion : logged) {
    if (deletion.position >= epoch_start || !has_applied_deletion || deletion.position > applied.position)
      deletions.push_back(deletion.request);
  }
  return deletions;
}

// True if the log was restarted empty after `epoch`, and so knows none of the deletions in between.
bool has_lost_deletions(const ShardState& state, Epoch epoch) {
  return std::ranges::any_of(state.epoch_starts, [epoch](const EpochStart& start) {
    return start.has_unknown_deletions && start.position.value >= epoch.value * kPositionsPerEpoch;
  });
}

bool may_append(const ShardState& state, const AppendBlockRequest& request) {
  return !request.keys.empty() && request.fence_version == state.routing.get_fence_version() &&
         !has_lost_deletions(state, request.branch_epoch);
}

// The batch keys of a block that the kept history holds.
struct StoredKeys {
  void add_key(const BatchKey& key, BlockNumber block) {
    blocks = keys.empty() ? BlockRange{block, block}
                          : BlockRange{std::min(blocks.first, block), std::max(blocks.last, block)};
    keys.insert(key);
  }
  // Under a later fence, a key stands for fewer rows.
  bool has_whole_batches(const ShardState& state, const AppendBlockRequest& request) const {
    return find_block_version(state.routing.fences, blocks.last) <= request.fence_version;
  }

  std::set<BatchKey> keys;
  BlockRange blocks;
};

// True if a part whose loss was accepted has been neither replaced nor fetched, so that its batch keys are unknown.
bool awaits_replacement(const ShardCore& core) {
  return std::ranges::any_of(core.parts.get_missing_parts(), [&](const auto& missing) {
    return is_loss_accepted(core.log.get_state(), missing.second.part.blocks);
  });
}

bool has_row(const SharedBytes& rows) {
  bool is_found = false;
  visit_batch_rows_while(rows, [&](const Row& /*row*/) {
    is_found = true;
    return false;
  });
  return is_found;
}

bool has_covered_row(const SharedBytes& rows, const std::vector<DeletionRequest>& deletions) {
  bool is_covered = false;
  visit_batch_rows_while(rows, [&](const Row& row) {
    is_covered = std::ranges::any_of(deletions, [&](const DeletionRequest& deletion) {
      return deletion.may_cover(get_key_tenant(row.service), row.timestamp_ns);
    });
    return !is_covered;
  });
  return is_covered;
}

SearchRowsRequest make_row_search(const SharedBytes& rows) {
  RowSearchBuilder builder;
  std::string buffer;
  visit_batch_rows_while(rows, [&](const Row& row) {
    if (!is_alias_key(row.service)) builder.add_row(row.service, row.timestamp_ns, compute_row_checksum(row, buffer));
    return true;
  });
  return builder.finish();
}

// True if a routing change after `version` has given another group to a service in `rows`.
bool has_moved_row(const SharedBytes& rows, const ShardRouter& router, RoutingVersion version) {
  const auto has_moved = [&](std::string_view service) {
    return std::ranges::any_of(router.list_former_groups_of_service(compute_checksum(service)),
                               [&](const FormerGroup& former) { return former.end_version > version; });
  };
  bool is_found = false;
  visit_batch_rows_while(rows, [&](const Row& row) {
    is_found = !is_alias_key(row.service) && has_moved(row.service);
    return !is_found;
  });
  return is_found;
}

// Returns the lost part that `file` may have been merged into. A file records neither its id nor its block numbers.
std::optional<LoggedPart> find_possible_merge_result(FileSystem& file_system, const std::shared_ptr<OwnedFile>& file,
                                                     const std::vector<LoggedPart>& lost_parts) {
  if (is_mask_file(file_system, file->path)) return std::nullopt;
  const columnar::Footer footer =
      columnar::read_footer(PartInput(read_part_salt(*file_system.open_file(file->path)), file_system, file->path));
  const auto overlaps_file = [&](const TimeSegment& rows) {
    return std::ranges::any_of(footer.segments, [&](const columnar::SegmentEntry& segment) {
      return segment.rows.min_timestamp_ns <= rows.max_timestamp_ns &&
             rows.min_timestamp_ns <= segment.rows.max_timestamp_ns;
    });
  };
  for (const LoggedPart& lost : lost_parts) {
    if (lost.blocks.first + footer.block_count <= lost.blocks.last + 1 &&
        std::ranges::any_of(list_time_segments(lost.summary), overlaps_file)) {
      return lost;
    }
  }
  return std::nullopt;
}

}  // namespace

BranchRecovery::BranchRecovery(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, BlockComparison& comparison,
                               BlockQuarantine& quarantine)
    : core_(core),
      branches_(core.log.get_branches()),
      quorum_(quorum),
      deduplicator_(deduplicator),
      comparison_(comparison),
      quarantine_(quarantine) {
  tasks_.spawn_task(recover_parts());
}

Task<> BranchRecovery::recover_parts() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    co_await abandon_returned_files();
    for (const PartId id : core_.parts.list_uninspected_files()) {
      if (co_await inspect_file(id)) core_.parts.record_inspection(id);
    }
    while (!branches_.get_abandoned_parts().empty()) {
      const LoggedPart part = branches_.get_abandoned_parts().front().part;
      if (!co_await recover_part(branches_.get_abandoned_parts().front())) {
        co_await sleep_for(core_.context.runtime, kRetryDelay);
        if (!branches_.has_readable_abandoned_part()) break;
      } else if (is_inside_lost_part(core_.log.get_state(), part.blocks) && !is_abandoned(part.id)) {
        core_.parts.discard_unlogged_part(part.id);
      }
    }
  }
}

bool BranchRecovery::is_abandoned(PartId id) const {
  return std::ranges::any_of(branches_.get_abandoned_parts(),
                             [id](const AbandonedPart& abandoned) { return abandoned.part.id == id; });
}

Task<> BranchRecovery::abandon_returned_files() {
  std::erase_if(file_sizes_, [this](const auto& entry) { return !core_.parts.find_file(entry.first); });
  const std::vector<LoggedPart>& lost_parts = core_.log.get_state().lost_parts;
  for (const LoggedPart& lost : std::vector(lost_parts)) {
    if (!core_.parts.find_file(lost.id) || co_await may_be_growing(lost.id, lost.summary.byte_count) ||
        is_abandoned(lost.id) || std::ranges::count(lost_parts, lost) == 0) {
      continue;
    }
    branches_.abandon_lost_copy(lost, lost);
    core_.parts.get_mask_signal().notify_all();
  }
}

Task<bool> BranchRecovery::may_be_growing(PartId id, uint64_t final_byte_count) {
  const auto file = core_.parts.find_file(id);
  if (!file) co_return false;
  const auto byte_count = co_await run_work(
      core_.context.runtime, WorkClass::kTransfer,
      [&file_system = core_.context.file_system, file] { return file_system.open_file(file->path)->get_size(); });
  if (!byte_count) co_return byte_count.get_error().code != ErrorCode::kNotFound;
  const FileSize current{*byte_count, core_.context.get_time()};
  FileSize& known = file_sizes_.try_emplace(id, current).first->second;
  if (known.byte_count != current.byte_count) known = current;
  co_return current.byte_count < final_byte_count&& current.change_time < known.change_time + kCopyTimeout;
}

// Without its block numbers, the routing version and the deletions of a source are unknown, so it cannot be appended.
Task<Status> BranchRecovery::inspect_file(PartId id) {
  const auto file = core_.parts.find_file(id);
  if (!file) co_return Ok{};
  const auto lost = co_await run_work(core_.context.runtime, WorkClass::kTransfer,
                                      std::bind_front(find_possible_merge_result, std::ref(core_.context.file_system),
                                                      file, core_.log.get_state().lost_parts));
  if (!lost && lost.get_error().code != ErrorCode::kCorrupt && lost.get_error().code != ErrorCode::kNotFound)
    co_return lost.get_error();
  if (!lost && co_await may_be_growing(id, UINT64_MAX)) co_return lost.get_error();
  if (!lost || !*lost) co_return Ok{};
  co_return co_await quarantine_file(file, fmt::format("unlogged-{:016x}", id), (*lost)->max_insert_time_ns);
}

Task<Status> BranchRecovery::quarantine_file(std::shared_ptr<const PartFile> file, std::string name,
                                             int64_t insert_time_ns) {
  const auto bytes =
      co_await run_work(core_.context.runtime, WorkClass::kTransfer, [&file_system = core_.context.file_system, file] {
        return SharedBytes(read_whole_file(file_system, file->path));
      });
  if (!bytes) co_return bytes.get_error();
  co_return co_await quarantine_.add_block(fmt::format("{}-{}", core_.shard, name), insert_time_ns, *bytes);
}

Task<Status> BranchRecovery::recover_part(AbandonedPart abandoned) {
  NodeContext& context = core_.context;
  const LoggedPart& part = abandoned.part;
  BranchPoint& point = abandoned.branch_point;
  if (part.blocks.last < core_.log.get_state().blocks.first && core_.log.knows_peer_clock() &&
      has_passed_retention(part.max_insert_time_ns, core_.log.get_latest_retention())) {
    branches_.record_recovery(part.blocks.last);
    co_return Ok{};
  }
  VisiblePart held{part, core_.parts.find_file(part.id)};
  // A read error may have been transient, and a damaged file may still be the only copy.
  for (const HeldPart& unreadable : core_.parts.list_quarantined_parts(part.blocks)) {
    if (!held.file && unreadable.part.id == part.id) held.file = unreadable.file;
  }
  if (!held.file) co_return co_await handle_read_error(held, make_error(ErrorCode::kNotFound, "its file is missing"));
  const Status has_mask = core_.masks.attach_masks({&held, 1});
  if (!has_mask && core_.parts.find_file(part.mask->file_id)) {
    const Error error = co_await core_.masks.explain_missing_mask(part, has_mask.get_error());
    if (error.code == ErrorCode::kDiskFailure) branches_.defer_recovery(error);
    co_return error;
  }
  abandoned.lacks_deletions |= !has_mask;

  BlockRange blocks{abandoned.next_block, part.blocks.last};
  Result<BlockMatches> matches = BlockMatches{};
  if (point.is_lower_bound) matches = co_await comparison_.compare_blocks(held, blocks);
  if (!matches) co_return co_await handle_read_error(held, matches.get_error());
  branches_.advance_branch_point(matches->last_shared_block);
  point = branches_.get_abandoned_parts().front().branch_point;

  const uint64_t rows_per_block = (part.summary.row_count / (part.blocks.last.value + 1 - part.blocks.first.value)) + 1;
  for (; blocks.first <= part.blocks.last; blocks.first = blocks.last + 1) {
    while (matches->common_blocks.contains(blocks.first)) blocks.first = blocks.first + 1;
    blocks.last = std::min(part.blocks.last, blocks.first + (kRowsPerPass / rows_per_block));
    auto requests =
        co_await run_part_reads(context.runtime, WorkClass::kTransfer,
                                std::bind_front(extract_blocks, std::ref(context.file_system), held, blocks));
    if (!requests) co_return co_await handle_read_error(held, requests.get_error());
    branches_.clear_deferral();
    KeySearch search;
    for (const AppendBlockRequest& request : *requests) search.keys.insert(request.keys.begin(), request.keys.end());
    for (size_t index = 0; index < requests->size(); ++index) {
      const BlockNumber block = blocks.first + index;
      if (matches->common_blocks.contains(block)) continue;
      AppendBlockRequest& request = (*requests)[index];
      describe_block(request, block, abandoned);
      if (request.keys.empty() && !has_row(request.rows)) continue;
      const Status status = co_await recover_block(std::move(request), block, part.id, search);
      if (!status) co_return status;
    }
    branches_.record_recovery(blocks.last);
  }
  co_return Ok{};
}

Task<Status> BranchRecovery::handle_read_error(VisiblePart held, Error error) {
  const LoggedPart& part = held.part;
  // The kept log may have collected the object of blocks that both histories share.
  if (error.code == ErrorCode::kObjectLost) error.code = ErrorCode::kCorrupt;
  if (error.code == ErrorCode::kDiskFailure || error.code == ErrorCode::kObjectUnavailable)
    branches_.defer_recovery(error);
  if (error.code == ErrorCode::kNotEnoughReplicas) branches_.clear_deferral();
  if (error.code != ErrorCode::kCorrupt && error.code != ErrorCode::kNotFound) co_return error;
  // Unless it is a prefix of the log, no replica may have a better copy.
  if (error.code == ErrorCode::kCorrupt && (find_lost_part(core_.log.get_state(), part.blocks.first) != nullptr ||
                                            !branches_.is_probable_prefix(branches_.get_abandoned_parts().front()))) {
    const Status status =
        co_await quarantine_file(held.file, fmt::format("damaged-{:016x}", part.id), part.max_insert_time_ns);
    if (!status && status.get_error().code == ErrorCode::kDiskFailure) branches_.defer_recovery(status.get_error());
    if (!status) co_return status;
  }
  spdlog::error("shard {}: cannot recover part {} of an abandoned branch: {}", core_.shard, format_part_name(part),
                error.message);
  branches_.record_recovery(part.blocks.last);
  co_return Ok{};
}

// A later and longer `branch_retention` is about to apply again; see RetentionEnforcer::restore_longer_setting.
Duration BranchRecovery::get_block_retention(const RetentionSetting& branch_retention) const {
  const RetentionSetting setting = core_.get_retention();
  return std::max(setting.get_longest_duration(), combine_settings(setting, branch_retention).get_longest_duration());
}

bool BranchRecovery::has_passed_retention(int64_t insert_time_ns, const RetentionSetting& branch_retention) const {
  return core_.get_retention().duration > 0s && !core_.context.directory.get_map()->is_expiry_suspended &&
         core_.log.get_time_bounds().min_time_ns - insert_time_ns > get_block_retention(branch_retention).count();
}

// No monotonic clock ran while the block's holder was down. But the block is older than the restore that abandoned it,
// which the kept log has timed.
bool BranchRecovery::has_expired(const AppendBlockRequest& request) const {
  const AgeSample aged = core_.log.find_aged_sample(get_block_retention(request.retention));
  return aged.position.value >= std::max<uint64_t>(request.branch_epoch.value, 1) * kPositionsPerEpoch &&
         has_passed_retention(request.insert_time_ns, request.retention);
}

void BranchRecovery::describe_block(AppendBlockRequest& request, BlockNumber block,
                                    const AbandonedPart& abandoned) const {
  const BranchPoint& point = abandoned.branch_point;
  request.shard = core_.shard;
  request.epoch = core_.log.get_epoch();
  request.retention = core_.log.get_latest_retention();
  request.branch_epoch = abandoned.branch_end.epoch;
  request.branch_totals = select_branch_totals(abandoned, block, core_.log.get_state());
  request.branch_point = {point.last_block};
  request.last_applied_deletion = abandoned.last_applied_deletion;
  // A lost part holds no retry, but any later block may, even a common one.
  const LoggedPart* const lost = find_lost_part(core_.log.get_state(), block);
  if (lost != nullptr && lost->blocks.first <= point.last_block + 1) request.branch_point = {lost->blocks.last};
  request.fence_version = find_block_version(point.fences, block);
  // Without keys the block is quarantined, so that no deleted line is appended.
  if (abandoned.lacks_deletions) request.keys.clear();
  // The kept log may have given the version of a fence that only this branch has to another change.
  if (request.fence_version > std::max(find_block_version(point.fences, point.last_block), point.common_fence_version))
    request.keys.clear();
}

Task<Status> BranchRecovery::recover_block(AppendBlockRequest request, BlockNumber block, PartId part,
                                           KeySearch& search) {
  NodeContext& context = core_.context;
  if (!request.keys.empty() && request.fence_version < core_.log.get_state().routing.get_fence_version()) {
    const auto version = co_await select_fence_version(request.rows, request.fence_version);
    if (!version) co_return version.get_error();
    request.fence_version = *version;
  }
  if (const Status status = co_await search_recovered_rows(request); !status) co_return status;
  Result<bool> is_stored = co_await send_block(request);
  // A refusal is final only if the receiver's index still reached back to the end of the search.
  for (BlockNumber searched_block = request.branch_point.last_block;
       is_stored && !*is_stored && may_append(core_.log.get_state(), request);) {
    if (const Status status = co_await core_.follower.sync_with_store(); !status) co_return status;
    const BlockNumber last_block = core_.log.get_state().blocks.last;
    if (last_block <= std::exchange(searched_block, last_block) + context.options.deduplication_blocks) break;
    is_stored = co_await resend_block(request, search);
  }
  if (is_stored && !*is_stored &&
      context.directory.get_map()->nodes.at(context.node.value).state == NodeState::kRemoved) {
    request.quarantine_id = {block, part};
    is_stored = co_await send_block(request);
  }
  if (!is_stored) co_return is_stored.get_error();
  if (*is_stored) co_return Ok{};
  co_return co_await quarantine_block(std::move(request), block, part);
}

// An operator may have inserted the block's rows from another holder's quarantine, under other batch keys.
Task<Status> BranchRecovery::search_recovered_rows(AppendBlockRequest& request) {
  NodeContext& context = core_.context;
  request.quarantine_run_count = core_.get_quarantine_run_count();
  request.has_recovered_row = is_run_in_progress(request.quarantine_run_count);
  if (request.quarantine_run_count == 0 || request.has_recovered_row || request.keys.empty()) co_return Ok{};
  auto search =
      co_await run_work(context.runtime, WorkClass::kTransfer, std::bind_front(make_row_search, request.rows));
  if (!search) co_return search.get_error();
  const auto result = co_await search_cluster_rows(context, std::move(*search));
  if (!result) co_return result.get_error();
  request.has_recovered_row = std::ranges::any_of(result->row_counts, [](uint64_t count) { return count > 0; });
  co_return Ok{};
}

// If no service of a block has moved, a retry of its batches has the same pieces, keys and shard under the last fence.
Task<Result<RoutingVersion>> BranchRecovery::select_fence_version(SharedBytes rows, RoutingVersion block_version) {
  NodeContext& context = core_.context;
  // The saved map may have a change that restore-log has given up.
  if (const Status status = co_await context.directory.refresh_map(); !status) co_return status.get_error();
  const RoutingVersion last_version = core_.log.get_state().routing.get_fence_version();
  if (context.directory.is_store_behind() || context.get_router().get_fence_version(core_.shard) != last_version)
    co_return block_version;
  const auto has_moved = co_await run_work(context.runtime, WorkClass::kTransfer,
                                           std::bind_front(has_moved_row, rows, context.get_router(), block_version));
  if (!has_moved) co_return has_moved.get_error();
  co_return *has_moved ? block_version : last_version;
}

Task<Result<bool>> BranchRecovery::send_block(AppendBlockRequest request) {
  const ReplicaSet replicas = core_.context.get_placement(core_.shard).replicas;
  // A give-up has removed the shard from the map.
  if (replicas.empty()) co_return false;
  Result<bool> is_stored = Error{};
  for (const NodeId node : replicas) {
    if (!is_stored) is_stored = co_await call_node(core_.context.network, node, request, {.timeout = kAppendTimeout});
  }
  co_return is_stored;
}

// The receiver's index may not reach back to the fork, but the parts often still have those keys.
Task<Result<bool>> BranchRecovery::resend_block(AppendBlockRequest request, KeySearch& search) {
  const ShardLog& log = core_.log;
  const BlockRange range{request.branch_point.last_block + 1, log.get_state().blocks.last};
  if (failed_search_ == std::pair(log.get_generation(), range.first)) co_return false;
  if (search.generation != log.get_generation() || range.first < search.range.first) {
    search.generation = log.get_generation();
    search.range = {range.first, range.first - 1};
    search.blocks.clear();
  }
  const auto found = co_await deduplicator_.search_stored_keys({search.range.last + 1, range.last}, search.keys);
  if (!found) {
    if (found.get_error().code != ErrorCode::kNotFound) co_return found.get_error();
    failed_search_ = {*search.generation, search.range.first};
    co_return false;
  }
  search.range.last = range.last;
  for (const auto& [key, block] : *found) search.blocks[key] = block;
  StoredKeys stored;
  for (const BatchKey& key : request.keys) {
    if (search.blocks.contains(key)) stored.add_key(key, search.blocks.at(key));
  }
  if (!stored.keys.empty()) {
    if (!stored.has_whole_batches(log.get_state(), request) ||
        stored.blocks.last > log.get_chain().find_last_block(log.get_quorum_durable_position())) {
      co_return false;
    }
    auto reduced = co_await reduce_block(std::move(request), std::move(stored.keys));
    if (!reduced) co_return reduced.get_error();
    if (!*reduced || (*reduced)->keys.empty()) co_return reduced->has_value();
    request = std::move(**reduced);
  }
  request.branch_point = {search.range.last};
  co_return co_await send_block(std::move(request));
}

Task<Status> BranchRecovery::quarantine_block(AppendBlockRequest request, BlockNumber block, PartId part) {
  const auto proposal = co_await build_proposal(request, core_.log.get_time_bounds());
  if (!proposal) co_return proposal.get_error();
  co_return co_await quarantine_.add_block(fmt::format("{}-{}-{:016x}", core_.shard, block, part),
                                           request.insert_time_ns, proposal->bytes);
}

Task<Result<bool>> BranchRecovery::serve_append(AppendBlockRequest request) {
  const auto is_stored = co_await append_block(request);
  if (!is_stored || *is_stored || !request.quarantine_id) co_return is_stored;
  const Status status = co_await quarantine_block(request, request.quarantine_id->first, request.quarantine_id->second);
  co_return status ? Result<bool>(true) : status.get_error();
}

Task<Result<bool>> BranchRecovery::append_block(AppendBlockRequest request) {
  const TimePoint deadline = core_.context.get_time() + kAppendTimeout;
  std::optional<Proposal> proposal;
  std::vector<DeletionRequest> checked_deletions;
  ArchivedKeys archived;
  while (core_.context.get_time() < deadline && core_.log.get_epoch() >= request.epoch) {
    Status status = core_.check_proposal();
    if (status) status = co_await deduplicator_.complete_index();
    if (status && !deduplicator_.has_searched(archived)) {
      status = co_await deduplicator_.search_archive(request.keys, archived);
      if (status) continue;
    }
    if (!status) co_return status.get_error();
    if (has_expired(request)) co_return true;
    if (awaits_replacement(core_)) break;

    StoredKeys stored;
    for (const BatchKey& key : request.keys) {
      if (const auto block = deduplicator_.find_block(key, archived)) stored.add_key(key, *block);
    }
    if (!stored.keys.empty()) {
      if (!stored.has_whole_batches(core_.log.get_state(), request)) co_return false;
      status = co_await quorum_.confirm_blocks(stored.blocks, deadline);
      if (!status) co_return status.get_error();
      auto reduced = co_await reduce_block(std::move(request), std::move(stored.keys));
      if (!reduced) co_return reduced.get_error();
      if (!*reduced || (*reduced)->keys.empty()) co_return reduced->has_value();
      request = std::move(**reduced);
      proposal.reset();
      continue;
    }
    if (!may_append(core_.log.get_state(), request) || request.has_recovered_row ||
        !deduplicator_.covers_blocks_after(request.branch_point.last_block))
      co_return false;
    if (auto deletions = list_later_deletions(core_.log, request); deletions != checked_deletions) {
      // The log may have forgotten further ones.
      if (deletions.size() == kMaxLoggedDeletionCount) co_return false;
      checked_deletions = std::move(deletions);
      const auto is_covered = co_await run_work(core_.context.runtime, WorkClass::kTransfer,
                                                std::bind_front(has_covered_row, request.rows, checked_deletions));
      if (!is_covered) co_return is_covered.get_error();
      // The quarantine keeps the block, where no query returns a deleted line.
      if (*is_covered) co_return false;
    } else if (proposal) {
      status = co_await append_proposal(*proposal, request.quarantine_run_count, deadline);
      if (!status) co_return status.get_error();
    } else {
      auto built = co_await build_proposal(request, core_.log.get_time_bounds());
      if (!built) co_return built.get_error();
      proposal = std::move(*built);
    }
  }
  co_return make_error(ErrorCode::kReplicaBehind, "shard {} could not append the block in epoch {}", core_.shard,
                       request.epoch);
}

Task<Result<std::optional<ReducedPart>>> BranchRecovery::serve_reduction(ReducePartRequest request) {
  NodeContext& context = core_.context;
  const VisiblePart held{request.part, core_.parts.find_file(request.part.id)};
  if (!held.file) co_return make_error(ErrorCode::kNotFound, "part {} is gone", format_part_name(held.part));
  auto blocks =
      co_await run_work(context.runtime, WorkClass::kTransfer,
                        std::bind_front(extract_blocks, std::ref(context.file_system), held, held.part.blocks));
  if (!blocks && blocks.get_error().code == ErrorCode::kCorrupt) co_return std::optional<ReducedPart>();
  if (!blocks) co_return blocks.get_error();
  blocks->at(0).branch_totals = std::move(request.branch_totals);
  const auto reduced = co_await reduce_block(std::move(blocks->at(0)), std::move(request.stored_keys));
  if (!reduced) co_return reduced.get_error();
  if (!*reduced) co_return std::optional<ReducedPart>();
  // The file must not depend on this node's clock.
  auto proposal =
      co_await build_proposal(**reduced, {.min_time_ns = 0, .max_time_ns = request.part.max_insert_time_ns});
  if (!proposal) co_return proposal.get_error();
  request.part.id = proposal->part.id = request.new_id;
  proposal->last_position = core_.log.get_position() + kMergeStagePositions;
  if (const Status status = co_await quorum_.stage_locally(*proposal); !status) co_return status.get_error();
  request.part.summary = proposal->part.summary;
  co_return std::optional(ReducedPart{request.part, (*reduced)->keys, std::move(proposal->received)});
}

Task<Result<std::optional<AppendBlockRequest>>> BranchRecovery::reduce_block(AppendBlockRequest request,
                                                                             std::set<BatchKey> stored_keys) {
  return run_work(core_.context.runtime, WorkClass::kTransfer,
                  std::bind_front(remove_stored_batches, std::move(request), std::move(stored_keys)));
}

Task<Result<Proposal>> BranchRecovery::build_proposal(AppendBlockRequest request, TimeBounds time) {
  Runtime& runtime = core_.context.runtime;
  auto proposal = co_await run_work(runtime, WorkClass::kTransfer, [request = std::move(request), time] {
    BuiltPart built = build_block(request, time);
    return Proposal{.part = {.summary = built.summary},
                    .bytes = std::move(built.bytes),
                    .received = count_recovered_rows(request.rows, request.branch_totals)};
  });
  if (proposal) proposal->part.id = PartId(runtime.draw_random());
  co_return proposal;
}

// Appends only if the log has not moved since the call, when the keys were checked. The caller checks them again.
Task<Status> BranchRecovery::append_proposal(Proposal& proposal, uint64_t quarantine_run_count, TimePoint deadline) {
  if (!quorum_.is_staged(proposal)) co_return co_await quorum_.stage_part(proposal, deadline);
  const ShardState& state = core_.log.get_state();
  const ChainPoint checked_head = state.head;
  const auto lock = co_await core_.follower.lock_appends();
  if (core_.get_quarantine_run_count() > quarantine_run_count)
    co_return make_error(ErrorCode::kReplicaBehind,
                         "recover-quarantine has begun since the block's rows were searched");
  if (state.head != checked_head || !quorum_.is_staged(proposal)) co_return Ok{};
  LoggedPart part = proposal.part;
  part.blocks = {state.blocks.last + 1, state.blocks.last + 1};
  part.min_insert_time_ns = part.max_insert_time_ns = proposal.get_insert_time_ns(core_.context.get_time());
  const auto is_appended = co_await core_.follower.append_block(
      {.type = EntryType::kCreatePart, .part = part, .is_recovered = true}, proposal.received);
  if (!is_appended) co_return is_appended.get_error();
  if (*is_appended) {
    spdlog::info("shard {}: recovered {} lines of an abandoned branch as block {}", core_.shard,
                 part.summary.get_line_count(), part.blocks.first);
  }
  co_return Ok{};
}

}  // namespace wintrail
