#include "replica/parts/merger.h"

#include <spdlog/spdlog.h>

#include "replica/parts/part_merge.h"
#include "replica/tier/upload_policy.h"
#include "shard_state/tier_fold.h"

namespace wintrail {
namespace {

constexpr Duration kFailureBackoff = 3s;
// A replica that is not the first choice lets a merge wait this long before it asks whether it should take over.
constexpr Duration kTakeoverDelay = 2s;
// Each takes the disk space of its result.
constexpr size_t kMaxMergesPerLane = 8;
// An additional merge needs this many times its sources' bytes above the disk reserve. A lane's unlogged results then
// leave space for inserts and for the peers' results.
constexpr uint64_t kAdditionalMergeSpaceFactor = 2 * kMaxMergesPerLane;
// A lane runs another merge only if none has ended for this long. Short merges thus run one after another, and a burst
// of their entries does not use up the kInsertStagePositions of an insert.
constexpr Duration kStartInterval = 100ms;
constexpr Duration kSelectionInterval = 1s;
constexpr Duration kStageTimeout = 60s;
// With more target parts than this missing, a replica is too far behind to merge for the shard.
constexpr size_t kMaxMissingParts = 4;
constexpr int kPartsPerRetention = 8;
// Bounds the disk space that a deletion from tiered parts takes.
constexpr size_t kMaxRewritesBeforeUpload = 4;

}  // namespace

Merger::Merger(ShardCore& core, Quorum& quorum)
    : core_(core),
      quorum_(quorum),
      lanes_{LaneState(core.context.runtime), LaneState(core.context.runtime), LaneState(core.context.runtime)} {
  tasks_.spawn_task(run_lane(kSmallLane));
  tasks_.spawn_task(run_lane(kLargeLane));
  tasks_.spawn_task(run_lane(kRemoteLane));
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
    if (lane == kRemoteLane && !core_.log.get_state().deletion_log.is_pending()) {
      lanes_[lane].problem.clear();
      has_failed_download_ = false;
      continue;
    }
    if (select_sources(lane, {}).empty()) continue;
    if (core_.get_rank() > 0) co_await sleep_for(context.runtime, kTakeoverDelay);
    co_await dispatch_merges(lane);
  }
}

Task<> Merger::dispatch_merges(Lane lane) {
  LaneState& state = lanes_[lane];
  for (state.has_failed = false; !state.has_failed;) {
    size_t merge_count = 0;
    bool waits_for_core = false;
    bool waits_for_copy = false;
    for (const RunningMerge& merge : merges_) {
      if (merge.lane != lane) continue;
      ++merge_count;
      waits_for_core |= !*merge.has_started;
      waits_for_copy |= merge.is_queued;
    }
    // A second merge in the scheduler's queue would start no sooner, but a peer may have a core for its run. If the
    // copies are slower than the merges, further results of any replica would only wait too.
    state.is_full = waits_for_core && !waits_for_copy;
    const bool is_blocked =
        waits_for_core || waits_for_copy || merge_count >= (lane == kRemoteLane ? 1 : kMaxMergesPerLane);
    may_have_helpers_ |= state.is_full && lane != kRemoteLane;
    const bool may_start_more = is_blocked || co_await try_start_merge(lane);
    if (std::ranges::count(merges_, lane, &RunningMerge::lane) == 0) break;
    co_await state.merge_ended.wait_for_notification(core_.context.get_time() +
                                                     (may_start_more ? kStartInterval : kSelectionInterval));
  }
  state.is_full = false;
}

Task<bool> Merger::try_start_merge(Lane lane) {
  if (select_sources(lane, {}).empty()) co_return false;
  const std::optional<MergeShare> share = co_await check_merge_ownership(lane);
  if (!share) co_return false;
  auto sources = select_sources(lane, *share);
  if (sources.empty()) co_return false;
  const BlockRange blocks{sources.front().part.blocks.first, sources.back().part.blocks.last};
  const bool is_additional = share->is_helper || std::ranges::count(merges_, lane, &RunningMerge::lane) > 0;
  merges_.push_back({lane, blocks, sources.size() == 1, is_additional});
  tasks_.spawn_task(run_merge(std::prev(merges_.end()), std::move(sources)));
  co_return true;
}

Task<> Merger::run_merge(std::list<RunningMerge>::iterator merge, std::vector<VisiblePart> sources) {
  NodeContext& context = core_.context;
  LaneState& state = lanes_[merge->lane];
  const Status status = co_await merge_sources(*merge, std::move(sources));
  state.problem = status ? "" : status.get_error().message;
  state.has_failed |= !status;
  if (!status && status.get_error().code != ErrorCode::kConflict) {
    spdlog::warn("shard {}: a merge failed: {}", core_.shard, status.get_error().message);
    if (merge->lane == kRemoteLane) {
      co_await sleep_for(context.runtime, kFailureBackoff);
    } else {
      retry_time_ = context.get_time() + kFailureBackoff;
    }
  }
  merges_.erase(merge);
  state.merge_ended.notify_all();
}

MergeStatus Merger::get_status() const {
  MergeStatus status{{}, lanes_[kSmallLane].is_full, lanes_[kLargeLane].is_full};
  for (const RunningMerge& merge : merges_) {
    if (!merge.is_rewrite) status.busy_ranges.push_back(merge.blocks);
  }
  return status;
}

// A part that cannot be obtained divides the shard, so that it does not hold up the merges of its neighbours. So does a
// tiered part.
std::vector<std::span<const LoggedPart>> Merger::list_runs(const MergeShare& share) const {
  const NodeContext& context = core_.context;
  const ShardState& state = core_.log.get_state();
  const std::set<Duration> retentions = context.list_expected_retentions();
  MergeLimits limits{*retentions.rbegin() / kPartsPerRetention, context.runtime.get_unix_time_ns(), core_.shard,
                     boundaries_};
  for (const Duration retention : retentions)
    limits.recent_spans[limits.now_ns - retention.count()] = retention / kPartsPerRetention;
  limits.busy_ranges = get_status().busy_ranges;
  std::ranges::copy(share.peer_ranges, std::back_inserter(limits.busy_ranges));
  std::vector<std::span<const LoggedPart>> runs;
  const auto add_runs = [&](BlockRange blocks) {
    for (auto parts = find_target_parts(state, blocks); !parts.empty();) {
      const auto local_end = std::ranges::find_if(parts, &LoggedPart::is_remote);
      std::ranges::copy(select_merges({parts.begin(), local_end}, context.options.merge_policy, limits),
                        std::back_inserter(runs));
      parts = {std::find_if_not(local_end, parts.end(), std::mem_fn(&LoggedPart::is_remote)), parts.end()};
    }
  };
  BlockRange rest = state.blocks;
  for (const auto& [first_block, missing] : core_.parts.get_missing_parts()) {
    if (!missing.has_failed) continue;
    add_runs({rest.first, first_block - 1});
    rest.first = missing.part.blocks.last + 1;
  }
  add_runs(rest);
  // The owner takes the oldest run, and may be selecting it at this moment.
  if (share.is_helper) std::ranges::reverse(runs);
  if (share.is_helper || !state.deletion_log.is_pending()) return runs;
  // Rewrites follow the merges, which apply masks too. The oldest deletion's come first.
  const auto merge_count = std::ssize(runs);
  for (const LoggedPart& part : state.parts) {
    if (part.mask) runs.emplace_back(&part, 1);
  }
  std::ranges::sort(runs.begin() + merge_count, runs.end(), {},
                    [](auto run) { return std::pair(run[0].mask->first_position, run[0].blocks.first); });
  return runs;
}

std::vector<VisiblePart> Merger::select_sources(Lane lane, const MergeShare& share) const {
  const NodeContext& context = core_.context;
  if (context.directory.get_map()->are_merges_paused || !can_merge()) return {};
  for (const auto run : list_runs(share)) {
    const BlockRange blocks{run.front().blocks.first, run.back().blocks.last};
    MergeSize size;
    for (const LoggedPart& part : run) size.add_source(part.summary);
    // Rewrites may take the last free space, so a lane runs one at a time.
    const auto conflicts_with_run = [&](const RunningMerge& merge) {
      return merge.blocks.overlaps(blocks) || (merge.lane == lane && merge.is_rewrite && run.size() == 1);
    };
    const Lane run_lane = run[0].is_remote() ? kRemoteLane : size.is_small() ? kSmallLane : kLargeLane;
    if (run_lane != lane || (lane == kRemoteLane && !may_rewrite_remote_part(run[0])) ||
        std::ranges::any_of(merges_, conflicts_with_run) ||
        std::ranges::any_of(run, [&](const LoggedPart& part) { return core_.parts.is_missing(part); })) {
      continue;
    }
    std::vector<VisiblePart> sources = core_.parts.find_cover(blocks);
    if (core_.masks.attach_masks(sources)) return sources;
  }
  return {};
}

bool Merger::may_rewrite_remote_part(const LoggedPart& part) const {
  if (core_.object_scrubber.get_lost_ids().contains(part.id)) return false;
  const std::vector<LoggedPart>& parts = core_.log.get_state().parts;
  // Uploads go oldest first, so a local part before a tiered one is a rewrite.
  const UploadPolicy policy(core_);
  const auto last_remote = std::find_if(parts.rbegin(), parts.rend(), std::mem_fn(&LoggedPart::is_remote));
  return std::cmp_less(std::count_if(last_remote, parts.rend(), std::bind_front(&UploadPolicy::is_due, policy)),
                       kMaxRewritesBeforeUpload);
}

// The result has the stub's id, by which its mask is known. Its file is deleted with the last reference.
Task<Result<VisiblePart>> Merger::download_source(VisiblePart source) {
  Runtime& runtime = core_.context.runtime;
  const LoggedPart stub = std::exchange(source.part, describe_source_part(source.part));
  const PartSummary& summary = source.part.summary;
  const auto writer = core_.directory.make_writer(PartId(runtime.draw_random()));
  const ChunkConsumer append_chunk = [&](SharedBytes chunk) {
    return run_work(runtime, WorkClass::kTransfer,
                    [writer, chunk = std::move(chunk)] { writer->append_bytes(chunk.get_view()); });
  };
  Status status = co_await download_object(core_.context, stub.remote_object->address, summary.byte_count,
                                           summary.checksum, append_chunk);
  has_failed_download_ = !status && status.get_error().code == ErrorCode::kObjectUnavailable;
  if (status)
    status = co_await run_work(runtime, WorkClass::kTransfer, [writer, summary] { writer->commit_file(summary); });
  if (!status) {
    const ErrorCode code = status.get_error().code;
    if (code == ErrorCode::kObjectLost || code == ErrorCode::kCorrupt)
      core_.object_scrubber.report_suspect_object(stub);
    co_return status.get_error();
  }
  source.file = writer->get_final_file();
  co_return source;
}

// Two replicas that merge at once waste work, and nothing else: only one result is valid in the log.
Task<std::optional<Merger::MergeShare>> Merger::check_merge_ownership(Lane lane) {
  NodeContext& context = core_.context;
  const ReplicaSet replicas = context.get_placement(core_.shard).replicas;
  if (!contains_node(replicas, context.node)) co_return std::nullopt;
  MergeShare share;
  bool is_earlier = true;
  bool has_helpers = false;
  for (const NodeId node : replicas) {
    if (node == context.node) {
      is_earlier = false;
      continue;
    }
    if (!is_earlier && !(may_have_helpers_ && context.network.is_responsive(node))) continue;
    const auto status = co_await call_node(context.network, node, ReplicaStatusRequest{core_.shard});
    if (!status || !status->can_merge) continue;
    const MergeStatus& merges = status->merges;
    std::ranges::copy(merges.busy_ranges, std::back_inserter(share.peer_ranges));
    if (!is_earlier) {
      has_helpers |= !merges.busy_ranges.empty();
    } else if (lane == kRemoteLane) {
      if (!status->tier.has_failed_download) co_return std::nullopt;
    } else {
      if (!(lane == kSmallLane ? merges.is_small_lane_full : merges.is_large_lane_full)) co_return std::nullopt;
      share.is_helper = true;
    }
  }
  may_have_helpers_ = has_helpers || lanes_[kSmallLane].is_full || lanes_[kLargeLane].is_full;
  co_return share;
}

// Concurrent copies would each queue a chunk on the link, and on a slow one all would time out. So a lane copies
// several results at a time only if together they fit in one chunk. A single copy fills a fast link by its read-ahead.
Task<> Merger::wait_for_copy_slot(RunningMerge& merge, uint64_t byte_count) {
  const auto has_copy_slot = [&] {
    uint64_t other_byte_count = 0;
    bool is_earlier = true;
    for (const RunningMerge& other : merges_) {
      is_earlier &= &other != &merge;
      if (other.lane != merge.lane) continue;
      if (is_earlier && other.is_queued) return false;
      other_byte_count += other.copied_byte_count;
    }
    return other_byte_count == 0 || other_byte_count + byte_count <= core_.context.options.fetch_chunk_bytes;
  };
  merge.is_queued = true;
  while (!has_copy_slot()) co_await lanes_[merge.lane].merge_ended.wait_for_notification(kNoDeadline);
  merge.is_queued = false;
  merge.copied_byte_count = byte_count;
}

Task<Status> Merger::merge_sources(RunningMerge& merge, std::vector<VisiblePart> sources) {
  NodeContext& context = core_.context;
  if (std::ranges::none_of(core_.log.list_peers(), [&](NodeId peer) { return context.network.is_responsive(peer); })) {
    co_return make_error(ErrorCode::kNotEnoughReplicas, "no peer is reachable to stage the result");
  }
  const uint64_t generation = core_.log.get_generation();
  std::vector<LoggedPart> source_parts(sources.size());
  std::ranges::transform(sources, source_parts.begin(), &VisiblePart::part);
  if (sources[0].part.is_remote()) {
    auto local = co_await download_source(sources[0]);
    if (!local) co_return local.get_error();
    sources[0] = std::move(*local);
  }
  const PartId id(context.runtime.draw_random());
  const uint64_t space_factor = merge.is_additional && !merge.is_rewrite ? kAdditionalMergeSpaceFactor : 0;
  const auto merged =
      co_await write_merged_file(core_, id, std::move(sources), std::nullopt, merge.has_started, space_factor);
  // The merges that hold the disk space will end, so this is no reason for a takeover.
  if (!merged && merged.get_error().code == ErrorCode::kOverloaded)
    co_return Error{ErrorCode::kConflict, merged.get_error().message};
  if (!merged) co_return merged.get_error();
  co_await wait_for_copy_slot(merge, merged->summary.byte_count);
  if (generation != core_.log.get_generation()) co_return make_error(ErrorCode::kConflict, "the log was replaced");
  // Interleaved rows can take more bytes than their sources. A rewrite is exempt, because a deletion waits for it.
  if (source_parts.size() > 1 && merged->summary.byte_count > context.options.merge_policy.max_part_bytes) {
    boundaries_.erase(boundaries_.begin(), boundaries_.upper_bound(core_.log.get_state().blocks.first));
    boundaries_.insert(source_parts[source_parts.size() / 2].blocks.first);
    co_return make_error(ErrorCode::kConflict, "the result exceeds --max-part-size");
  }
  const Status status =
      co_await commit_result(describe_merged_part(source_parts, id, merged->summary), merged->file, generation);
  if (status) {
    ++context.statistics.merge_count;
    context.statistics.merged_byte_count += merged->summary.byte_count;
  }
  co_return status;
}

Task<Status> Merger::commit_result(LoggedPart part, std::shared_ptr<OwnedFile> file, uint64_t generation) {
  core_.parts.add_unlogged_part(part.id, {std::move(file), part.summary.byte_count},
                                core_.log.get_position() + kMergeStagePositions, part.blocks);
  const Status status = co_await commit_merge({.part = part, .generation = generation});
  if (!status && !status.get_error().is_outcome_unknown) core_.parts.discard_unlogged_part(part.id);
  co_return status;
}

Task<Status> Merger::commit_merge(Proposal proposal) {
  NodeContext& context = core_.context;
  const Duration timeout = kStageTimeout + 8 * std::chrono::seconds(proposal.part.summary.byte_count /
                                                                    context.options.send_bytes_per_second);
  TimePoint deadline = context.get_time() + timeout;
  const uint64_t generation = proposal.generation;
  while (true) {
    const LogEntry entry{core_.log.get_state().head, 0,
                         proposal.part.is_remote() ? EntryType::kCommitUpload : EntryType::kMergeParts, proposal.part};
    if (generation != core_.log.get_generation() || context.directory.get_map()->are_merges_paused) {
      co_return make_error(ErrorCode::kConflict, "the log was replaced or merges were paused");
    }
    if (const Status valid = validate_entry(core_.log.get_state(), entry); !valid) co_return valid;
    if (!quorum_.is_staged(proposal)) {
      const uint64_t earlier_byte_count = proposal.obtained_byte_count;
      const Status staged = co_await quorum_.stage_part(proposal, deadline);
      // Many results may share the link, and then none would arrive within a fixed time.
      if (!staged && context.get_time() >= deadline && proposal.obtained_byte_count > earlier_byte_count) {
        // stage_part sets this even if it fails, and is_staged would then hold.
        proposal.last_position = {};
        deadline = context.get_time() + timeout;
        continue;
      }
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
