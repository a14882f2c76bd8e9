#include "recovery/deletion_replay.h"

#include <spdlog/spdlog.h>

#include "recovery/row_checksums.h"
#include "replica/removal/row_masker.h"
#include "replica/tier/object_work.h"

namespace wintrail {
namespace {

constexpr Duration kRetryDelay = 1s;
// The receiver may read every row of a part of the largest size.
constexpr Duration kReplayTimeout = 30min;
// About 10 MB of checksums.
constexpr uint64_t kRowsPerRequest = 1'000'000;

RowScope make_scope(const DeletionRequest& deletion, BlockRange blocks) {
  return {blocks, deletion.min_time_ns, deletion.max_time_ns, deletion.tenant};
}

// Returns the runs of consecutive `blocks`, each ended by the block that reaches kRowsPerRequest.
std::vector<BlockRange> split_blocks(FileSystem& file_system, const VisiblePart& held, const DeletionRequest& deletion,
                                     const std::set<BlockNumber>& blocks) {
  std::map<BlockNumber, uint64_t> row_counts;
  visit_row_checksums(file_system, held, make_scope(deletion, held.part.blocks),
                      [&](const RowChecksum& row) { ++row_counts[row.block]; });
  std::vector<BlockRange> ranges;
  uint64_t row_count = 0;
  for (const BlockNumber block : blocks) {
    if (ranges.empty() || ranges.back().last + 1 != block || row_count >= kRowsPerRequest) {
      ranges.push_back({block});
      row_count = 0;
    }
    ranges.back().last = block;
    row_count += row_counts[block];
  }
  return ranges;
}

ReplayDeletionRequest make_request(FileSystem& file_system, const VisiblePart& held, const DeletionRequest& deletion,
                                   BlockRange blocks) {
  ReplayDeletionRequest request{
      .deletion = deletion, .blocks = blocks, .max_row_count = held.part.get_deleted_row_count()};
  visit_row_checksums(file_system, held, make_scope(deletion, blocks),
                      [&](const RowChecksum& row) { request.remaining_rows[row.block].push_back(row.value); });
  for (auto& [block, checksums] : request.remaining_rows) std::ranges::sort(checksums);
  return request;
}

// Returns the mask of `visible` with the rows added that the sender of `request` lacks, or std::nullopt if those
// are more than it has deleted.
std::optional<RowMask> select_deleted_rows(FileSystem& file_system,
                                           const std::shared_ptr<const ReplayDeletionRequest>& request,
                                           const VisiblePart& visible) {
  std::map<uint32_t, std::vector<uint32_t>> granule_rows;
  uint64_t row_count = 0;
  visit_row_checksums(
      file_system, visible, make_scope(request->deletion, request->blocks), [&](const RowChecksum& row) {
        const auto remaining = request->remaining_rows.find(row.block);
        if (remaining != request->remaining_rows.end() && std::ranges::binary_search(remaining->second, row.value))
          return;
        granule_rows[row.granule_index].push_back(row.row_index);
        ++row_count;
      });
  if (row_count > request->max_row_count) return std::nullopt;
  RowMask mask = visible.mask ? *visible.mask : RowMask();
  for (const auto& [granule_index, rows] : granule_rows) mask.add_rows(granule_index, rows);
  return mask;
}

}  // namespace

DeletionReplay::DeletionReplay(ShardCore& core, Quorum& quorum, SnapshotSource& snapshots, BlockComparison& comparison,
                               BlockQuarantine& quarantine)
    : core_(core),
      branches_(core.log.get_branches()),
      quorum_(quorum),
      snapshots_(snapshots),
      comparison_(comparison),
      quarantine_(quarantine) {
  tasks_.spawn_task(replay_deletions());
}

Task<Status> DeletionReplay::serve_replay(NodeId sender, ReplayDeletionRequest request) {
  const auto shared_request = std::make_shared<const ReplayDeletionRequest>(std::move(request));
  const LogExchange& log = shared_request->log;
  // An exchange with itself would count this machine's clock as a peer's.
  if (sender != core_.context.node) {
    if (const Status status = co_await core_.follower.catch_up_with(sender, log); !status) co_return status;
  } else if (log.epoch != core_.log.get_epoch()) {
    co_return make_error(ErrorCode::kReplicaBehind, "shard {} has left epoch {}", core_.shard, log.epoch);
  }
  const auto select_rows = [&](const auto& /*snapshot*/, const VisiblePart& visible, BlockRange /*blocks*/) {
    return extend_mask(shared_request, visible);
  };
  co_return co_await RowMasker(core_, quorum_, snapshots_, shared_request->deletion, select_rows)
      .mask_without_confirmation(shared_request->blocks);
}

Task<Result<RowMask>> DeletionReplay::extend_mask(std::shared_ptr<const ReplayDeletionRequest> request,
                                                  VisiblePart visible) {
  auto mask = co_await run_part_reads(
      core_.context.runtime, WorkClass::kTransfer,
      std::bind_front(select_deleted_rows, std::ref(core_.context.file_system), request, visible));
  if (!mask) co_return mask.get_error();
  if (*mask) co_return std::move(**mask);
  if (const Status status = co_await report_deletions(std::vector(1, request->deletion)); !status)
    co_return status.get_error();
  co_return visible.mask ? *visible.mask : RowMask();
}

Task<Status> DeletionReplay::report_deletions(std::vector<DeletionRequest> deletions) {
  for (const DeletionRequest& deletion : deletions) {
    if (const Status status = co_await quarantine_.report_unrepeated_deletion(core_.shard, deletion); !status)
      co_return status;
  }
  co_return Ok{};
}

Task<> DeletionReplay::replay_deletions() {
  const ShardLog& log = core_.log;
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    while (!branches_.get_abandoned_deletions().empty() && branches_.may_replay_deletions()) {
      const LoggedPart part = branches_.get_abandoned_deletions().front().parts.back();
      if (const Status status = co_await replay_part(branches_.get_abandoned_deletions().front()); !status) {
        const Error& error = status.get_error();
        const bool is_damaged = error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kNotFound ||
                                error.code == ErrorCode::kObjectLost;
        // The peers have an intact copy of a part that the log still names, but not of its mask.
        const bool awaits_fetch = is_damaged && error.code != ErrorCode::kObjectLost && part.mask &&
                                  core_.parts.find_file(part.mask->file_id) &&
                                  std::ranges::count(log.get_state().parts, part.id, &LoggedPart::id) > 0;
        if (awaits_fetch) core_.verifier.report_suspect_part(part.id);
        if (awaits_fetch || error.code == ErrorCode::kDiskFailure || error.code == ErrorCode::kObjectUnavailable)
          branches_.defer_deletion_replay(error);
        if (awaits_fetch || !is_damaged ||
            !co_await report_deletions(branches_.get_abandoned_deletions().front().requests)) {
          co_await sleep_for(core_.context.runtime, kRetryDelay);
          continue;
        }
        spdlog::error("shard {}: cannot repeat the deletions in part {} of an abandoned branch: {}", core_.shard,
                      format_part_name(part), error.message);
      }
      branches_.record_deletion_replay();
    }
  }
}

Task<Status> DeletionReplay::replay_part(AbandonedDeletions abandoned) {
  NodeContext& context = core_.context;
  // A give-up has removed the shard from the map, so its blocks are quarantined without their deleted rows.
  if (context.get_placement(core_.shard).replicas.empty()) co_return Ok{};
  const uint64_t generation = core_.log.get_generation();
  VisiblePart held{abandoned.parts.back(), core_.parts.find_file(abandoned.parts.back().id)};
  if (!held.file || (held.part.mask && !core_.parts.find_file(held.part.mask->file_id)))
    co_return make_error(ErrorCode::kNotFound, "its file or its mask file is missing");
  if (const Status status = core_.masks.attach_masks({&held, 1}); !status)
    co_return co_await core_.masks.explain_missing_mask(held.part, status.get_error());
  auto blocks = co_await comparison_.list_shared_blocks(held, abandoned.last_common_block);
  if (!blocks) co_return blocks.get_error();
  for (const BlockRange lost : abandoned.lost_ranges)
    std::erase_if(*blocks, [&](BlockNumber block) { return lost.contains({block, block}); });
  // A retry may have stored a batch of another block anew, with the rows that were deleted here.
  if (blocks->size() < held.part.blocks.last.value + 1 - held.part.blocks.first.value) {
    if (const Status status = co_await report_deletions(abandoned.requests); !status) co_return status;
  }
  if (blocks->empty()) co_return Ok{};

  for (const DeletionRequest& deletion : abandoned.requests) {
    const auto ranges =
        co_await run_part_reads(context.runtime, WorkClass::kTransfer,
                                std::bind_front(split_blocks, std::ref(context.file_system), held, deletion, *blocks));
    if (!ranges) co_return ranges.get_error();
    for (const BlockRange range : *ranges) {
      auto request =
          co_await run_part_reads(context.runtime, WorkClass::kTransfer,
                                  std::bind_front(make_request, std::ref(context.file_system), held, deletion, range));
      if (!request) co_return request.get_error();
      if (const Status status = co_await send_request(std::move(*request), generation); !status) co_return status;
    }
  }
  co_return Ok{};
}

Task<Status> DeletionReplay::send_request(ReplayDeletionRequest request, uint64_t generation) {
  const CallOptions options{.timeout = kReplayTimeout, .is_bulk = true, .cancels_handler = true};
  request.shard = core_.shard;
  for (const NodeId node : ReplicaSet(core_.context.get_placement(core_.shard).replicas)) {
    if (generation != core_.log.get_generation()) break;
    request.log = core_.log.make_request_exchange(node);
    if (co_await call_node(core_.context.network, node, request, options)) co_return Ok{};
  }
  co_return make_error(ErrorCode::kNotEnoughReplicas, "no replica of shard {} repeated deletion {:016x}", core_.shard,
                       request.deletion.id);
}

}  // namespace wintrail
