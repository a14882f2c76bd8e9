#include "replica/removal/row_masker.h"

#include "replica/removal/retention_enforcer.h"
#include "shard_state/deletion_fold.h"

namespace wintrail {
namespace {

constexpr Duration kStepTimeout = 20s;
constexpr uint64_t kMinPushBytesPerSecond = 1'000'000;
constexpr Duration kRetryDelay = 200ms;
constexpr int kMaxAttemptCount = 50;
// A batch ends at any of these. The longer its scan takes, the likelier a merge replaces one of its parts.
constexpr Duration kMaxBatchTime = 1s;
constexpr size_t kMaxBatchPartCount = 64;
constexpr uint64_t kMaxBatchRowCount = 1'000'000;

uint64_t count_mask_bytes(const ShardState& state) {
  uint64_t byte_count = 0;
  for (const auto& [id, file] : list_mask_files(state.parts)) byte_count += file.summary.byte_count;
  return byte_count;
}

// Returns `old_mask` with the first granules of `mask`, which is a superset: as many as first exceed `max_bound_count`.
// A bound takes at least one byte.
RowMask truncate_mask(const std::shared_ptr<const RowMask>& old_mask, const RowMask& mask, uint64_t max_bound_count) {
  RowMask truncated = old_mask ? *old_mask : RowMask();
  const uint64_t old_row_count = truncated.row_count;
  uint64_t bound_count = 0;
  for (const auto& [granule_index, bounds] : mask.run_bounds) {
    if (bound_count > max_bound_count && truncated.row_count > old_row_count) break;
    truncated.add_rows(granule_index, mask.list_rows(granule_index));
    bound_count += bounds.size();
  }
  return truncated;
}

uint64_t count_bounds(const RowMask& mask) {
  uint64_t bound_count = 0;
  for (const auto& [granule_index, bounds] : mask.run_bounds) bound_count += bounds.size();
  return bound_count;
}

}  // namespace

Task<Status> RowMasker::prepare_scan() {
  if (const Status status = core_.check_proposal(); !status) co_return status;
  if (const auto fresh = co_await snapshots_.acquire_snapshot({.is_probe = true}); !fresh) co_return fresh.get_error();
  co_return Ok{};
}

Task<Status> RowMasker::mask_without_confirmation(BlockRange blocks) {
  Status status = co_await prepare_scan();
  if (status) status = co_await mask_blocks(blocks);
  const TimePoint deadline = core_.context.get_time() + kStepTimeout;
  if (status) status = co_await wait_until_appendable(deadline);
  if (status) status = co_await quorum_.confirm_blocks({}, deadline);
  co_return status;
}

Task<Status> RowMasker::mask_expired_rows(BlockRange blocks, RetentionSetting retention, Duration duration,
                                          const std::set<uint32_t>& tenant_slots) {
  retention_ = std::move(retention);
  expired_duration_ = duration;
  expired_tenant_slots_ = &tenant_slots;
  Status status = co_await prepare_scan();
  if (status) status = co_await mask_blocks(blocks);
  co_return status;
}

Task<Result<uint64_t>> RowMasker::mask_rows() {
  Status status = co_await prepare_scan();
  if (status) status = co_await mask_blocks(core_.log.get_state().blocks);
  if (status) status = co_await confirm_deletion();
  if (!status) co_return status.get_error();
  // The third replica then also hides the rows from reads that skip the freshness check.
  for (const NodeId peer : core_.log.list_peers()) (void)co_await core_.follower.sync_with_peer(peer);
  uint64_t row_count = 0;
  for (const LoggedDeletion& deletion : core_.log.get_state().deletion_log.deletions) {
    if (deletion.request.id == request_.id) row_count = deletion.row_count;
  }
  co_return row_count;
}

Task<Status> RowMasker::mask_blocks(BlockRange blocks) {
  for (int attempt_count = 0; !blocks.empty();) {
    if (const Status status = co_await wait_for_rewrites(); !status) co_return status;
    auto batch = co_await scan_parts(blocks);
    if (!batch) co_return batch.get_error();
    const bool is_truncated = batch->is_truncated;
    const Position mask_position = core_.log.get_state().deletion_log.last_position;
    const Result<BlockNumber> next_block = co_await commit_batch(std::move(*batch));
    if (!next_block) co_return next_block.get_error();
    if (*next_block > blocks.first) {
      blocks.first = *next_block;
      attempt_count = 0;
    } else if (is_truncated && core_.log.get_state().deletion_log.last_position > mask_position) {
      attempt_count = 0;
    } else if (++attempt_count < kMaxAttemptCount) {
      co_await sleep_for(core_.context.runtime, kRetryDelay);
    } else {
      co_return make_error(ErrorCode::kReplicaBehind, "node {} lacks the current part for block {} of shard {}",
                           core_.context.node, blocks.first, core_.shard);
    }
  }
  co_return Ok{};
}

Task<Status> RowMasker::wait_for_rewrites() {
  // The rewrites after a shortened retention can take days, and a deletion must still find room for its masks.
  const uint64_t max_byte_count = core_.context.options.max_mask_bytes / (retention_ ? 2 : 1);
  while (count_mask_bytes(core_.log.get_state()) > max_byte_count) {
    if (const Status status = core_.check_proposal(); !status) co_return status;
    if (const Status status = check_retention(); !status) co_return status;
    if (core_.context.directory.get_map()->are_merges_paused) {
      co_return make_error(ErrorCode::kOverloaded, "shard {} has over {} bytes of masks, and merges are paused",
                           core_.shard, max_byte_count);
    }
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
  }
  co_return Ok{};
}

Task<Result<RowMasker::MaskBatch>> RowMasker::scan_parts(BlockRange blocks) {
  const auto snapshot = co_await snapshots_.acquire_snapshot(
      {.min_position = core_.log.get_position(), .timeout = kStepTimeout, .is_probe = true});
  if (!snapshot) co_return snapshot.get_error();
  const TimePoint deadline = core_.context.get_time() + kMaxBatchTime;
  MaskBatch batch{.next_block = blocks.last + 1};
  uint64_t row_count = 0;
  std::map<PartId, Result<RowMask>> scanned_masks;
  for (size_t index = 0; index < (*snapshot)->parts.size(); ++index) {
    const VisiblePart& visible = (*snapshot)->parts[index];
    const LoggedPart& part = visible.part;
    if (!part.blocks.overlaps(blocks)) continue;
    if (scanned_masks.empty())
      scanned_masks = co_await select_group_rows(core_.context.runtime, select_rows_, *snapshot, index, blocks);
    Result<RowMask> mask = std::move(scanned_masks.extract(part.id).mapped());
    if (!mask) {
      if (indicates_damage(mask.get_error().code)) core_.report_suspect_part(part.id);
      co_return mask.get_error();
    }
    // A mask file is one message.
    if (const uint64_t max_count = core_.context.options.max_mask_bytes; count_bounds(*mask) > max_count) {
      const uint64_t selected_count = mask->row_count;
      mask = co_await run_work(core_.context.runtime, WorkClass::kTransfer,
                               std::bind_front(truncate_mask, visible.mask, std::move(*mask), max_count));
      if (!mask) co_return mask.get_error();
      batch.is_truncated = mask->row_count < selected_count;
    }
    if (mask->row_count > part.get_masked_row_count()) {
      batch.changes.push_back({part.id, part.blocks, part.get_masked_row_count(), mask->row_count});
      row_count += mask->row_count;
      batch.masks.emplace(part.id, std::move(*mask));
    }
    const bool is_late = scanned_masks.empty() && core_.context.get_time() >= deadline;
    if (batch.is_truncated || is_late || batch.changes.size() == kMaxBatchPartCount || row_count >= kMaxBatchRowCount) {
      batch.next_block = batch.is_truncated ? part.blocks.first : part.blocks.last + 1;
      break;
    }
  }
  co_return batch;
}

Task<Result<BlockNumber>> RowMasker::commit_batch(MaskBatch batch) {
  NodeContext& context = core_.context;
  const auto remove_invalid_changes = [&] {
    std::erase_if(batch.changes, [&](const MaskChange& change) {
      if (is_valid_mask_change(core_.log.get_state(), change)) return false;
      batch.next_block = std::min(batch.next_block, change.blocks.first);
      return true;
    });
  };
  remove_invalid_changes();
  if (batch.changes.empty()) co_return batch.next_block;
  auto proposal = co_await run_work(context.runtime, WorkClass::kTransfer,
                                    [id = PartId(context.runtime.draw_random()), masks = std::move(batch.masks)] {
                                      const SharedBytes bytes(encode_mask_file(masks));
                                      return Proposal{{id, {compute_checksum(bytes.get_view()), bytes.size()}}, bytes};
                                    });
  if (!proposal) co_return proposal.get_error();
  proposal->is_bulk = proposal->bytes.size() > context.options.fetch_chunk_bytes;
  const Duration timeout = kStepTimeout + std::chrono::seconds(proposal->bytes.size() / kMinPushBytesPerSecond);
  for (const TimePoint deadline = context.get_time() + timeout; !batch.changes.empty();) {
    Status status = co_await wait_until_appendable(deadline);
    if (status && !quorum_.is_staged(*proposal)) status = co_await quorum_.stage_part(*proposal, deadline);
    if (!status) co_return status.get_error();
    // A peer of an earlier release does not extend the stage, so the next push must hold the inserts back.
    proposal->is_bulk &= quorum_.is_staged(*proposal);
    const auto lock = co_await core_.follower.lock_appends();
    remove_invalid_changes();
    if (batch.changes.empty() || !quorum_.is_staged(*proposal) || generation_ != core_.log.get_generation() ||
        !core_.log.get_state().previous_replicas.empty() || !check_recovered_blocks() || !check_retention()) {
      continue;
    }
    if (retention_) status = check_expiry(core_, *retention_, expired_duration_, batch.changes.back().blocks.last);
    if (!status) co_return status.get_error();
    LogEntry entry{.type = EntryType::kMaskRows,
                   .part = proposal->part,
                   .deletion = {{request_, batch.changes}},
                   .retention = retention_};
    if (retention_) entry.deletion->expired_tenant_slots = *expired_tenant_slots_;
    const auto is_appended = co_await core_.follower.append_entry(std::move(entry));
    if (!is_appended) co_return is_appended.get_error();
    if (!*is_appended) continue;
    uint64_t& row_count = retention_ ? context.statistics.expired.row_count : context.statistics.masked_row_count;
    for (const MaskChange& change : batch.changes) row_count += change.new_row_count - change.old_row_count;
    quorum_.announce_entries();
    break;
  }
  co_return batch.next_block;
}

// restore-log can append the blocks of a branch that it does not keep, but not its masks. So the acknowledgement waits
// for a second entry, which proves to restore-log that two replicas had recorded the masks.
Task<Status> RowMasker::confirm_deletion() {
  const TimePoint deadline = core_.context.get_time() + kStepTimeout;
  for (bool is_appended = false;;) {
    Status status = co_await wait_until_appendable(deadline);
    const ChainPoint head = core_.log.get_state().head;
    if (status) status = co_await quorum_.confirm_blocks({}, deadline);
    if (!status || is_appended) co_return status;
    is_appended = co_await quorum_.propose_entry(
        head, {.type = EntryType::kConfirmDeletion, .deletion = {{.request = request_, .position = head.position}}});
    if (!is_appended) co_await sleep_for(core_.context.runtime, kRetryDelay);
  }
}

Task<Status> RowMasker::wait_until_appendable(TimePoint deadline) {
  co_await core_.changed.wait_until(deadline, [this] { return core_.log.get_state().previous_replicas.empty(); });
  if (generation_ != core_.log.get_generation()) {
    co_return make_error(ErrorCode::kReplicaLost, "shard {} lost its log during a deletion", core_.shard);
  }
  if (const Status status = check_recovered_blocks(); !status) co_return status;
  if (const Status status = check_retention(); !status) co_return status;
  if (core_.context.get_time() < deadline) co_return core_.check_proposal();
  co_return make_error(ErrorCode::kNotEnoughReplicas, "shard {} could not append in time", core_.shard);
}

Status RowMasker::check_retention() const {
  if (!retention_ || (retention_ == core_.get_retention() && !core_.context.directory.get_map()->is_expiry_suspended))
    return Ok{};
  return make_error(ErrorCode::kConflict, "the retention of shard {} changed during an expiry", core_.shard);
}

// From the deletion's first entry on, BranchRecovery appends no block that it may cover.
Status RowMasker::check_recovered_blocks() const {
  const ShardState& state = core_.log.get_state();
  if (!last_selected_block_ || state.last_recovered_block <= *last_selected_block_ ||
      std::ranges::any_of(state.deletion_log.deletions,
                          [this](const LoggedDeletion& deletion) { return deletion.request.id == request_.id; })) {
    return Ok{};
  }
  return make_error(ErrorCode::kConflict,
                    "shard {} has recovered earlier lines of a returning machine, which the deletion's scope omits; "
                    "start with a new dry run",
                    core_.shard);
}

}  // namespace wintrail
