#include "recovery/block_comparison.h"

#include "common/checksum.h"
#include "recovery/row_checksums.h"
#include "replica/shard_core.h"
#include "replica/tier/object_work.h"
#include "shard_state/lost_parts.h"

namespace wintrail {
namespace {

constexpr Duration kProbeTimeout = 5s;
// The receiver may read every row of a part of the largest size.
constexpr Duration kComparisonTimeout = 30min;
constexpr uint64_t kPageKeyCount = 1 << 16;

void add_key_digests(FileSystem& file_system, const VisiblePart& held, BlockRange blocks, BlockDigests& digests) {
  const auto file = held.make_input(file_system);
  const BlockNumber first_block = held.part.blocks.first;
  for (BlockNumber next_block = std::max(blocks.first, first_block); next_block <= blocks.last;) {
    const auto page = read_batch_keys(*file, 0, INT64_MAX, {next_block.value - first_block.value, kPageKeyCount});
    if (page.empty()) break;
    for (const BlockKeys& keys : page) {
      const BlockNumber block = first_block + keys.block_index;
      if (block <= blocks.last)
        digests.values[block] = compute_checksum(encode_value(std::pair(keys.insert_time_ns, keys.keys)));
      next_block = block + 1;
    }
  }
}

void add_row_digests(FileSystem& file_system, const VisiblePart& held, const CompareBlockRequest& request,
                     BlockDigests& digests) {
  const auto [min_time_ns, max_time_ns] = *request.row_time_range_ns;
  // A sum, because a merge may reorder a block's rows.
  visit_row_checksums(file_system, held, {request.blocks, min_time_ns, max_time_ns},
                      [&](const RowChecksum& row) { digests.values[row.block] += row.value; });
}

BlockNumber find_last_proven_block(const ShardState& own, const ShardState& kept) {
  BlockNumber block = find_last_shared_block(own.writer_sessions, kept.writer_sessions);
  // Both logs extend that of the merger. An inserted part proves nothing, since restore-log copies it between branches.
  for (const LoggedPart& part : own.parts) {
    const auto targets = find_target_parts(kept, part.blocks);
    if (part.level > 0 && !targets.empty() && targets.front().id == part.id) block = std::max(block, part.blocks.last);
  }
  return block;
}

}  // namespace

Task<std::optional<BranchPoint>> BlockComparison::locate_branch(const LogChain& kept) {
  const std::optional<BranchPoint> logged_point = find_branch_point(core_.log.get_chain(), kept);
  if (core_.log.get_chain().find_shared_point(kept)) co_return logged_point;
  const ShardState& state = core_.log.get_state();
  BranchPoint point{find_last_proven_block(state, kept.get_state()), state.routing.fences};
  point.is_lower_bound = true;
  // A writer that is restored with its memory continues its session on a fork.
  if (const auto cover = core_.parts.find_cover({kept.get_state().blocks.first, point.last_block}); !cover.empty()) {
    const BlockNumber block = std::min(cover.back().part.blocks.last, point.last_block);
    Comparison probe{cover.back(),
                     {core_.shard, kept.get_epoch(), kept.get_state().head, {block, block}},
                     kept.get_state().replicas,
                     kProbeTimeout};
    std::erase(probe.nodes, core_.context.node);
    const auto matches = co_await run_comparison(std::move(probe));
    if (matches && matches->is_forked) point.last_block = BlockNumber(0);
  }
  if (logged_point && logged_point->last_block <= point.last_block)
    point.common_fence_version = logged_point->common_fence_version;
  co_return point.last_block == state.blocks.last ? std::nullopt : std::optional(point);
}

Task<Result<BlockMatches>> BlockComparison::compare_blocks(VisiblePart held, BlockRange blocks) {
  const ShardState& state = core_.log.get_state();
  BlockMatches expired;
  for (; blocks.first < state.blocks.first && !blocks.empty(); blocks.first = blocks.first + 1) {
    if (core_.log.is_in_first_epoch()) expired.common_blocks.insert(blocks.first);
  }
  blocks.last = std::min(blocks.last, state.blocks.last);
  if (blocks.empty()) co_return expired;
  auto matches = co_await run_comparison(make_comparison(std::move(held), blocks));
  if (!matches) co_return matches;
  std::erase_if(matches->common_blocks, [&](BlockNumber block) { return find_lost_part(state, block) != nullptr; });
  matches->common_blocks.merge(expired.common_blocks);
  co_return matches;
}

Task<Result<std::set<BlockNumber>>> BlockComparison::list_shared_blocks(VisiblePart held,
                                                                        BlockNumber last_common_block) {
  const BlockRange kept = core_.log.get_state().blocks;
  const BlockRange range{std::max(held.part.blocks.first, kept.first), std::min(held.part.blocks.last, kept.last)};
  std::set<BlockNumber> blocks;
  if (range.empty()) co_return blocks;
  const auto digests = co_await read_digests(make_comparison(std::move(held), range));
  if (!digests) co_return digests.get_error();
  const auto& [own_keys, kept_keys] = *digests;
  for (BlockNumber block = range.first; block <= range.last; block = block + 1) {
    const bool has_keys = own_keys.values.contains(block) && kept_keys.values.contains(block);
    if (has_keys ? own_keys.values.at(block) == kept_keys.values.at(block) : block <= last_common_block)
      blocks.insert(block);
  }
  co_return blocks;
}

BlockComparison::Comparison BlockComparison::make_comparison(VisiblePart held, BlockRange blocks) const {
  ReplicaSet nodes = core_.list_other_holders();
  nodes.insert(nodes.begin(), core_.context.node);
  return {std::move(held),
          {core_.shard, core_.log.get_epoch(), core_.log.get_state().head, blocks},
          std::move(nodes),
          kComparisonTimeout};
}

// Batch keys come first, because they are cheap to read and no deletion changes them.
Task<Result<BlockMatches>> BlockComparison::run_comparison(Comparison comparison) {
  const auto key_digests = co_await read_digests(comparison);
  if (!key_digests) co_return key_digests.get_error();
  const auto& [own_keys, kept_keys] = *key_digests;
  BlockMatches matches;
  std::set<BlockNumber> undecided_blocks;
  const BlockRange blocks = comparison.request.blocks;
  for (BlockNumber block = blocks.last; block >= blocks.first; block = block - 1) {
    if (own_keys.values.contains(block) && kept_keys.values.contains(block)) {
      const bool is_equal = own_keys.values.at(block) == kept_keys.values.at(block);
      matches.last_shared_block = is_equal ? std::max(matches.last_shared_block, block) : BlockNumber(0);
      matches.is_forked |= !is_equal;
    } else if (block > matches.last_shared_block) {
      undecided_blocks.insert(block);
    }
    if (block <= matches.last_shared_block) matches.common_blocks.insert(block);
  }
  if (undecided_blocks.empty()) co_return matches;

  const PartSummary& summary = comparison.held.part.summary;
  comparison.request.row_time_range_ns = {summary.min_timestamp_ns, summary.max_timestamp_ns};
  comparison.request.blocks = {*undecided_blocks.begin(), *undecided_blocks.rbegin()};
  const auto row_digests = co_await read_digests(comparison);
  if (!row_digests) co_return row_digests.get_error();
  const auto& [own_rows, kept_rows] = *row_digests;
  for (const BlockNumber block : undecided_blocks) {
    if (!own_rows.values.contains(block) ||
        (kept_rows.values.contains(block) && own_rows.values.at(block) == kept_rows.values.at(block))) {
      matches.common_blocks.insert(block);
    } else {
      matches.is_forked |= !own_rows.has_deleted_rows && !kept_rows.has_deleted_rows;
    }
  }
  if (!matches.is_forked && core_.log.is_in_first_epoch()) matches.common_blocks.merge(undecided_blocks);
  co_return matches;
}

Task<Result<std::pair<BlockDigests, BlockDigests>>> BlockComparison::read_digests(Comparison comparison) {
  const CompareBlockRequest& request = comparison.request;
  const CallOptions options{.timeout = comparison.timeout, .is_bulk = true, .cancels_handler = true};
  for (const NodeId node : comparison.nodes) {
    auto kept = co_await call_node(core_.context.network, node, request, options);
    if (!kept) continue;
    auto own = co_await compute_digests(std::vector(1, comparison.held), request);
    if (!own) co_return own.get_error();
    co_return std::pair(std::move(*own), std::move(*kept));
  }
  co_return make_error(ErrorCode::kNotEnoughReplicas, "no replica of shard {} compared blocks {} to {}", core_.shard,
                       request.blocks.first, request.blocks.last);
}

Task<Result<BlockDigests>> BlockComparison::serve_comparison(CompareBlockRequest request) {
  const ChainRelation relation = core_.log.get_chain().relate_point(request.head);
  if (core_.log.get_epoch() != request.epoch || relation == ChainRelation::kForked ||
      relation == ChainRelation::kAhead || !core_.parts.holds_blocks(request.blocks)) {
    co_return make_error(ErrorCode::kNotFound, "node {} does not hold blocks {} to {} of epoch {} of shard {}",
                         core_.context.node, request.blocks.first, request.blocks.last, request.epoch, request.shard);
  }
  auto cover = core_.parts.find_cover(request.blocks);
  if (request.row_time_range_ns) {
    if (const Status status = core_.masks.attach_masks(cover); !status) co_return status.get_error();
  }
  co_return co_await compute_digests(std::move(cover), request);
}

Task<Result<BlockDigests>> BlockComparison::compute_digests(std::vector<VisiblePart> parts,
                                                            CompareBlockRequest request) {
  return run_part_reads(core_.context.runtime, WorkClass::kTransfer,
                        [&file_system = core_.context.file_system, parts = std::move(parts), request] {
                          BlockDigests digests;
                          for (const VisiblePart& held : parts) {
                            digests.has_deleted_rows |= held.part.get_deleted_row_count() > 0;
                            if (request.row_time_range_ns) {
                              add_row_digests(file_system, held, request, digests);
                            } else {
                              add_key_digests(file_system, held, request.blocks, digests);
                            }
                          }
                          return digests;
                        });
}

}  // namespace wintrail
