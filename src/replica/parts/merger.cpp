#include "replica/parts/merger.h"

#include <spdlog/spdlog.h>

#include "replica/parts/part_merge.h"

namespace wintrail {
namespace {

constexpr Duration kFailureBackoff = 3s;
// A replica that is not the first choice lets a merge wait this long before it asks whether it should take over.
constexpr Duration kTakeoverDelay = 2s;
constexpr Duration kStageTimeout = 60s;
// With more target parts than this missing, a replica is too far behind to merge for the shard.
constexpr size_t kMaxMissingParts = 4;
constexpr int kPartsPerRetention = 8;

}  // namespace

Merger::Merger(ShardCore& core, Quorum& quorum) : core_(core), quorum_(quorum) {
  tasks_.spawn_task(run_lane(kSmallLane));
  tasks_.spawn_task(run_lane(kLargeLane));
}

bool Merger::can_merge() const {
  return core_.check_proposal() && core_.parts.get_missing_parts().size() <= kMaxMissingParts &&
         core_.context.get_time() >= retry_time_ &&
         core_.context.file_system.get_longest_read_time() < kDiskStallTimeout;
}

bool Merger::lacks_rewrite_input() const {
  const auto is_unobtainable_source = [this](const auto& entry) {
    const auto targets = find_target_parts(core_.log.get_state(), entry.second.part.blocks);
    return entry.second.has_failed && !targets.empty() && targets.front().mask.has_value();
  };
  return !core_.masks.get_problem().empty() ||
         std::ranges::any_of(core_.parts.get_missing_parts(), is_unobtainable_source);
}

Task<> Merger::run_lane(Lane lane) {
  NodeContext& context = core_.context;
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    if (select_sources(lane).empty()) continue;
    if (core_.get_rank() > 0) co_await sleep_for(context.runtime, kTakeoverDelay);
    while (!select_sources(lane).empty() && co_await check_merge_ownership()) {
      auto sources = select_sources(lane);
      if (sources.empty()) break;
      busy_ranges_[lane] = {sources.front().part.blocks.first, sources.back().part.blocks.last};
      const Status status = co_await merge_sources(std::move(sources));
      busy_ranges_[lane] = {};
      if (lane == kLargeLane) rewrite_problem_ = status ? "" : status.get_error().message;
      if (status) continue;
      if (status.get_error().code != ErrorCode::kConflict) {
        spdlog::warn("shard {}: a merge failed: {}", core_.shard, status.get_error().message);
        retry_time_ = context.get_time() + kFailureBackoff;
      }
      break;
    }
  }
}

// A part that cannot be obtained divides the shard, so that it does not hold up the merges of its neighbours.
std::vector<std::span<const LoggedPart>> Merger::list_runs() const {
  const NodeContext& context = core_.context;
  const ShardState& state = core_.log.get_state();
  const MergeLimits limits{context.get_expected_retention() / kPartsPerRetention, context.runtime.get_unix_time_ns(),
                           core_.shard, boundaries_};
  std::vector<std::span<const LoggedPart>> runs;
  const auto add_runs = [&](BlockRange blocks) {
    std::ranges::copy(select_merges(find_target_parts(state, blocks), context.options.merge_policy, limits),
                      std::back_inserter(runs));
  };
  BlockRange rest = state.blocks;
  for (const auto& [first_block, missing] : core_.parts.get_missing_parts()) {
    if (!missing.has_failed) continue;
    add_runs({rest.first, first_block - 1});
    rest.first = missing.part.blocks.last + 1;
  }
  add_runs(rest);
  if (!state.deletion_log.is_pending()) return runs;
  // Rewrites follow the merges, which apply masks too. The oldest deletion's come first.
  const auto merge_count = std::ssize(runs);
  for (const LoggedPart& part : state.parts) {
    if (part.mask) runs.emplace_back(&part, 1);
  }
  std::ranges::sort(runs.begin() + merge_count, runs.end(), {},
                    [](auto run) { return std::pair(run[0].mask->first_position, run[0].blocks.first); });
  return runs;
}

std::vector<VisiblePart> Merger::select_sources(Lane lane) const {
  const NodeContext& context = core_.context;
  if (context.directory.get_map()->are_merges_paused || !can_merge()) return {};
  for (const auto run : list_runs()) {
    const BlockRange blocks{run.front().blocks.first, run.back().blocks.last};
    uint64_t byte_count = 0;
    for (const LoggedPart& part : run) byte_count += part.summary.byte_count;
    if (is_small_merge(run.size(), byte_count) != (lane == kSmallLane) ||
        std::ranges::any_of(busy_ranges_, [&](BlockRange busy) { return busy.overlaps(blocks); }) ||
        std::ranges::any_of(run, [&](const LoggedPart& part) { return core_.parts.is_missing(part); })) {
      continue;
    }
    std::vector<VisiblePart> sources = core_.parts.find_cover(blocks);
    if (core_.masks.attach_masks(sources)) return sources;
  }
  return {};
}

// Two replicas that merge at once waste work, and nothing else: only one result is valid in the log.
Task<bool> Merger::check_merge_ownership() {
  const ReplicaSet replicas = core_.context.get_placement(core_.shard).replicas;
  for (const NodeId node : replicas) {
    if (node == core_.context.node) co_return true;
    const auto status = co_await call_node(core_.context.network, node, ReplicaStatusRequest{core_.shard});
    if (status && status->can_merge) co_return false;
  }
  co_return false;
}

Task<Status> Merger::merge_sources(std::vector<VisiblePart> sources) {
  NodeContext& context = core_.context;
  if (std::ranges::none_of(core_.log.list_peers(), [&](NodeId peer) { return context.network.is_responsive(peer); })) {
    co_return make_error(ErrorCode::kNotEnoughReplicas, "no peer is reachable to stage the result");
  }
  const uint64_t generation = core_.log.get_generation();
  std::vector<LoggedPart> source_parts(sources.size());
  std::ranges::transform(sources, source_parts.begin(), &VisiblePart::part);
  const PartId id(context.runtime.draw_random());
  const auto merged = co_await write_merged_file(core_, id, std::move(sources));
  if (!merged) co_return merged.get_error();
  if (generation != core_.log.get_generation()) co_return make_error(ErrorCode::kConflict, "the log was replaced");
  // Interleaved rows can take more bytes than their sources. A rewrite is exempt, because a deletion waits for it.
  if (source_parts.size() > 1 && merged->summary.byte_count > context.options.merge_policy.max_part_bytes) {
    boundaries_.erase(boundaries_.begin(), boundaries_.upper_bound(core_.log.get_state().blocks.first));
    boundaries_.insert(source_parts[source_parts.size() / 2].blocks.first);
    co_return make_error(ErrorCode::kConflict, "the result exceeds --max-part-size");
  }
  core_.parts.add_unlogged_part(id, {merged->file, merged->summary.byte_count},
                                core_.log.get_position() + kMergeStagePositions,
                                BlockRange{source_parts.front().blocks.first, source_parts.back().blocks.last});
  const Status status = co_await commit_merge(
      {.part = describe_merged_part(source_parts, id, merged->summary), .generation = generation});
  if (status) {
    ++context.statistics.merge_count;
    context.statistics.merged_byte_count += merged->summary.byte_count;
  } else if (!status.get_error().is_outcome_unknown) {
    core_.parts.discard_unlogged_part(id);
  }
  co_return status;
}

Task<Status> Merger::commit_merge(Proposal proposal) {
  NodeContext& context = core_.context;
  const TimePoint deadline =
      context.get_time() + kStageTimeout +
      8 * std::chrono::seconds(proposal.part.summary.byte_count / context.options.send_bytes_per_second);
  const uint64_t generation = proposal.generation;
  while (true) {
    const LogEntry entry{core_.log.get_state().head, 0, EntryType::kMergeParts, proposal.part};
    if (generation != core_.log.get_generation() || context.directory.get_map()->are_merges_paused) {
      co_return make_error(ErrorCode::kConflict, "the log was replaced or merges were paused");
    }
    if (const Status valid = validate_entry(core_.log.get_state(), entry); !valid) co_return valid;
    if (!quorum_.is_staged(proposal)) {
      const Status staged = co_await quorum_.stage_part(proposal, deadline);
      if (!staged && is_valid_merge(core_.log.get_state(), proposal.part)) co_return staged;
      continue;
    }
    const auto lock = co_await core_.follower.lock_appends();
    if (!quorum_.is_staged(proposal)) continue;
    const auto is_appended = co_await core_.follower.append_entry(entry);
    if (!is_appended) co_return is_appended.get_error();
    if (*is_appended) break;
  }
  quorum_.announce_entries();
  co_return Ok{};
}

}  // namespace wintrail
