#include "replica/quorum.h"

#include <ranges>

#include "shard_state/lost_parts.h"
#include "shard_state/retention_policy.h"

namespace wintrail {
namespace {

constexpr size_t kQuorumSize = 2;
// How long a replica holds a request open while it works on it.
constexpr Duration kServeTime = 1s;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
// A peer that is slower than the shard's ingest is left to catch up by fetching, which bounds the pushes in memory.
constexpr size_t kMaxPushesPerPeer = 4;

uint64_t get_stage_positions(const Proposal& proposal) {
  return proposal.bytes.empty() ? kMergeStagePositions : kInsertStagePositions;
}

// An upper bound on how often merges rewrite the rows of a part of `byte_count`, which is not 0.
uint64_t count_merge_levels(uint64_t byte_count, const MergePolicy& policy) {
  uint64_t level_count = 0;
  for (uint64_t ratio = policy.max_part_bytes / byte_count; ratio > 1; ratio /= std::max(policy.fan_in, 2U))
    ++level_count;
  return level_count;
}

}  // namespace

Task<Status> Quorum::stage_part(Proposal& proposal, TimePoint deadline) {
  if (const Status status = core_.check_proposal(); !status) co_return status;
  proposal.last_position = core_.log.get_position() + get_stage_positions(proposal);
  proposal.replicas = core_.log.get_state().replicas;
  proposal.generation = core_.log.get_generation();
  const size_t merge_count = proposal.bytes.empty() ? 1 : 0;
  staging_merge_count_ += merge_count;
  const absl::Cleanup end_staging = [&] { staging_merge_count_ -= merge_count; };
  record_merge_demand(proposal.bytes.size());
  const auto round = std::make_shared<Round>(core_.context.runtime);
  for (const NodeId node : proposal.replicas) {
    tasks_.spawn_task(record_answer(
        round, node,
        node == core_.context.node ? stage_locally(proposal) : stage_on_peer(round, node, proposal, deadline)));
  }
  const Status status = co_await wait_for_two_answers(round, deadline, "stage a part");
  proposal.obtained_byte_count = std::max(proposal.obtained_byte_count, round->obtained_byte_count);
  if (status) proposal.clock_offset_ns = co_await select_clock_offset(round->clock_offsets_ns);
  if (status && proposal.is_bulk) co_await renew_bulk_stage(proposal, round->last_positions);
  co_return status;
}

// Each peer copies an inserted part's bytes again at each level of merges. One more level lets a backlog shrink. Only a
// replica that waits for such copies counts them, because the others merge nothing, or keep up.
void Quorum::record_merge_demand(uint64_t inserted_byte_count) {
  if (staging_merge_count_ == 0 || inserted_byte_count == 0) return;
  const uint64_t level_count = count_merge_levels(inserted_byte_count, core_.context.options.merge_policy) + 1;
  core_.context.staging_budget.add_demand(inserted_byte_count * level_count * core_.log.list_peers().size());
}

// Inserts go on during a bulk push, so its positions count from its end. `last_positions` are the peers'.
Task<> Quorum::renew_bulk_stage(Proposal& proposal, std::vector<Position> last_positions) {
  const Position own_position = core_.log.get_position() + kMergeStagePositions;
  if (co_await fetcher_.store_pushed_part(proposal.part, proposal.bytes, own_position))
    last_positions.push_back(own_position);
  std::ranges::sort(last_positions, std::greater());
  if (last_positions.size() >= kQuorumSize)
    proposal.last_position = std::max(proposal.last_position, last_positions[kQuorumSize - 1]);
}

// The later of this machine's clock and the earliest peer's. If the first peer to answer decided, a fast clock would
// make the insert times alternate, and such parts cannot be merged.
Task<int64_t> Quorum::select_clock_offset(std::map<NodeId, int64_t> peer_offsets_ns) {
  NodeContext& context = core_.context;
  const int64_t own_offset_ns = context.runtime.get_unix_time_ns() - context.get_time().time_since_epoch().count();
  const Duration tolerance = std::max(kMaxClockDifference, context.get_shortest_retention() / kRetentionPrecision);
  int64_t offset_ns = std::ranges::min(peer_offsets_ns | std::views::values);
  for (const NodeId peer : core_.log.list_peers()) {
    if (offset_ns - own_offset_ns <= tolerance.count() || peer_offsets_ns.contains(peer) ||
        !context.network.is_responsive(peer)) {
      continue;
    }
    const TimePoint send_time = context.get_time();
    const auto reply = co_await core_.follower.sync_with_peer(peer);
    if (reply) offset_ns = std::min(offset_ns, reply->unix_time_ns - send_time.time_since_epoch().count());
  }
  co_return std::max(own_offset_ns, offset_ns);
}

bool Quorum::is_staged(const Proposal& proposal) const {
  return core_.log.get_position() < proposal.last_position && proposal.generation == core_.log.get_generation() &&
         have_same_nodes(proposal.replicas, core_.log.get_state().replicas);
}

Task<Status> Quorum::confirm_blocks(BlockRange blocks, TimePoint deadline) {
  const ShardLog& log = core_.log;
  const uint64_t generation = log.get_generation();
  while (true) {
    // Until two of the old replicas know of a change, two of them could answer a read without the new one.
    co_await core_.changed.wait_until(deadline, [&] { return log.get_state().previous_replicas.empty(); });
    const ReplicaSet replicas = log.get_state().replicas;
    const Epoch epoch = log.get_epoch();
    const auto round = std::make_shared<Round>(core_.context.runtime);
    if (log.get_state().previous_replicas.empty()) {
      for (const NodeId node : replicas) {
        tasks_.spawn_task(record_answer(round, node,
                                        node == core_.context.node
                                            ? confirm_locally(log.get_state().head, blocks, deadline)
                                            : confirm_on_peer(round, node, blocks, deadline)));
      }
    }
    const Status status = co_await wait_for_two_answers(round, deadline, "confirm a part");
    if (log.get_generation() != generation) {
      co_return make_error(ErrorCode::kReplicaLost, "shard {} lost its log during a confirmation", core_.shard);
    }
    if (!status || (have_same_nodes(replicas, log.get_state().replicas) && epoch == log.get_epoch())) co_return status;
  }
}

Task<bool> Quorum::propose_entry(ChainPoint head, LogEntry entry) {
  // These entries stage nothing, so without this a lagging replica alone could fork a rolled-back store's log.
  if (!co_await find_agreeing_voter()) co_return false;
  const auto lock = co_await core_.follower.lock_appends();
  // restore-log cannot append another branch's block after a fence. So a fence must not follow a block that no peer has
  // seen, where a rollback could leave it beside an acknowledged branch.
  if (entry.type == EntryType::kFenceRouting && core_.log.get_state().head != head && !co_await find_agreeing_voter())
    co_return false;
  // An insert may be appended while the lock is awaited. append_entry validates `entry` against the new head.
  if (core_.log.get_chain().relate_point(head) != ChainRelation::kContained ||
      (entry.key_change && core_.log.get_state().deletion_log.last_position > head.position) ||
      (entry.type == EntryType::kChangeReplicas && entry.map_version == 0 && core_.log.get_state().head != head)) {
    co_return false;
  }
  const auto is_appended = co_await core_.follower.append_entry(std::move(entry));
  if (!is_appended || !*is_appended) co_return false;
  announce_entries();
  co_return true;
}

Task<bool> Quorum::find_agreeing_voter() {
  for (const NodeId node : core_.order_by_responsiveness(get_voters(core_.log.get_state()))) {
    if (node == core_.context.node) continue;
    const auto reply = co_await core_.follower.sync_with_peer(node);
    if (reply && reply->is_current) co_return true;
  }
  co_return false;
}

void Quorum::announce_entries() {
  for (const NodeId peer : core_.log.list_peers()) tasks_.spawn_task(announce_to_peer(peer));
}

Task<Result<StagePartReply>> Quorum::serve_stage(NodeId sender, StagePartRequest request) {
  NodeContext& context = core_.context;
  if (const Status status = co_await admit_request(sender, request.log); !status) co_return status.get_error();
  // A writer that is behind may not know that the store was rolled back.
  if (const Status status = core_.follower.check_store(); !status && status.get_error().code != ErrorCode::kNoQuorum) {
    co_return status.get_error();
  }
  const PartId id = request.part.id;
  if (!request.bytes.empty()) {
    if (request.log.head.position < core_.min_stage_position) {
      co_return make_error(ErrorCode::kReplicaBehind, "the push precedes the deletion at position {}",
                           core_.min_stage_position);
    }
    context.statistics.received_bytes[static_cast<size_t>(TransferPurpose::kStage)] += request.bytes.size();
    record_merge_demand(request.bytes.size());
    const Status status = co_await fetcher_.store_pushed_part(request.part, request.bytes, request.last_position);
    if (!status) co_return status.get_error();
  } else if (!core_.parts.find_file(id)) {
    fetcher_.pull_merged_part(request.part, sender, request.last_position);
    co_await core_.changed.wait_until(context.get_time() + kServeTime,
                                      [&] { return core_.parts.find_file(id) != nullptr; });
  }
  if (request.is_bulk)
    request.last_position = std::max(request.last_position, core_.log.get_position() + kMergeStagePositions);
  co_return StagePartReply{core_.log.make_reply_exchange(request.log),
                           core_.parts.extend_stage(id, request.last_position), request.last_position,
                           request.part.summary.byte_count - fetcher_.get_remaining_byte_count(request.part)};
}

Task<Result<LogExchange>> Quorum::serve_confirm(NodeId sender, ConfirmRequest request) {
  Status status = co_await admit_request(sender, request.log);
  if (status)
    status = co_await confirm_locally(request.log.head, request.blocks, core_.context.get_time() + kServeTime);
  if (!status) co_return status.get_error();
  co_return core_.log.make_reply_exchange(request.log);
}

Task<> Quorum::record_answer(std::shared_ptr<Round> round, NodeId node, Task<Status> answer) {
  ++round->pending_count;
  if (const Status status = co_await answer) {
    round->successful_nodes.push_back(node);
  } else {
    round->errors += fmt::format("; node {}: {}", node, status.get_error().message);
    if (is_disk_error(status.get_error())) round->error_code = status.get_error().code;
  }
  --round->pending_count;
  round->answered.notify_all();
}

Task<Status> Quorum::wait_for_two_answers(std::shared_ptr<Round> round, TimePoint deadline, std::string_view action) {
  const absl::Cleanup finish_round = [&] { round->is_finished = true; };
  co_await round->answered.wait_until(deadline, [&] {
    const size_t success_count = round->successful_nodes.size();
    return success_count >= kQuorumSize || success_count + round->pending_count < kQuorumSize;
  });
  if (round->successful_nodes.size() >= kQuorumSize) co_return Ok{};
  co_return make_error(round->error_code, "shard {} needs {} replicas to {}, and {} did{}", core_.shard, kQuorumSize,
                       action, round->successful_nodes.size(), round->errors);
}

Task<Status> Quorum::stage_on_peer(std::shared_ptr<Round> round, NodeId peer, Proposal proposal, TimePoint deadline) {
  NodeContext& context = core_.context;
  const size_t push_count = proposal.bytes.empty() ? 0 : 1;
  if (push_count > 0 && push_counts_[peer] >= kMaxPushesPerPeer) {
    co_return make_error(ErrorCode::kOverloaded, "{} earlier pushes are unanswered", kMaxPushesPerPeer);
  }
  push_counts_[peer] += push_count;
  const absl::Cleanup end_push = [&] { push_counts_[peer] -= push_count; };
  do {
    if (context.network.is_responsive(peer)) {
      context.statistics.sent_bytes[static_cast<size_t>(TransferPurpose::kStage)] += proposal.bytes.size();
    }
    // A long transfer of a merge result outlasts the proposal's positions; later ones keep the bytes for the next
    // round.
    const Position last_position =
        std::max(proposal.last_position, core_.log.get_position() + get_stage_positions(proposal));
    const StagePartRequest request{core_.shard,    core_.log.make_request_exchange(peer),
                                   proposal.part,  last_position,
                                   proposal.bytes, proposal.is_bulk};
    const Duration timeout = push_count > 0 ? std::max(kCallTimeout, deadline - context.get_time()) : kCallTimeout;
    const TimePoint send_time = context.get_time();
    const auto reply =
        co_await call_node(context.network, peer, request, {.timeout = timeout, .is_bulk = proposal.is_bulk});
    if (!reply) co_return reply.get_error();
    if (core_.log.apply_peer_log_state(peer, reply->log).value_or(ChainRelation::kForked) == ChainRelation::kForked) {
      co_return make_error(ErrorCode::kLogDiverged, "its log disagrees");
    }
    if (reply->is_staged) {
      round->last_positions.push_back(reply->last_position);
      round->clock_offsets_ns[peer] = reply->log.unix_time_ns - send_time.time_since_epoch().count();
      co_return Ok{};
    }
    round->obtained_byte_count = std::max(round->obtained_byte_count, reply->obtained_byte_count);
    if (!core_.parts.extend_stage(proposal.part.id, last_position)) break;
    // A merge result that a deletion or an expiry has overtaken will never be fetched.
  } while (!round->is_finished && push_count == 0 && is_valid_merge(core_.log.get_state(), proposal.part));
  co_return make_error(ErrorCode::kTimeout, "it has not obtained the part");
}

Task<Status> Quorum::stage_locally(Proposal proposal) {
  if (!proposal.bytes.empty()) {
    co_return co_await fetcher_.store_pushed_part(proposal.part, proposal.bytes, proposal.last_position);
  }
  if (core_.parts.extend_stage(proposal.part.id, proposal.last_position)) co_return Ok{};
  co_return make_error(ErrorCode::kNotFound, "the merge result was deleted");
}

Task<Status> Quorum::confirm_on_peer(std::shared_ptr<Round> round, NodeId peer, BlockRange blocks, TimePoint deadline) {
  NodeContext& context = core_.context;
  while (true) {
    const ConfirmRequest request{core_.shard, core_.log.make_request_exchange(peer), blocks};
    const auto reply = co_await call_node(context.network, peer, request, {.timeout = kCallTimeout});
    if (reply) {
      core_.log.apply_peer_log_state(peer, *reply);
      co_return core_.log.check_own_address(*reply);
    }
    co_await sleep_for(context.runtime, kRetryDelay);
    if (round->is_finished || context.get_time() >= deadline) co_return reply.get_error();
  }
}

Task<Status> Quorum::confirm_locally(ChainPoint point, BlockRange blocks, TimePoint deadline) {
  const ShardLog& log = core_.log;
  if (!blocks.empty()) fetcher_.expedite_block(blocks.first);
  const auto history = std::pair(log.get_epoch(), log.get_generation());
  const bool is_durable = co_await core_.changed.wait_until(
      deadline, [&] { return log.get_durable_position() >= point.position && core_.parts.holds_blocks(blocks); });
  if (is_durable && !log.is_stored(point.position)) {
    if (const Status status = co_await core_.follower.confirm_stored(point.position); !status) co_return status;
  }
  if (!core_.context.directory.has_map_lease()) {
    if (const Status status = co_await core_.follower.verify_addresses(); !status) co_return status;
  }
  if (const Status status = log.check_participation(); !status) co_return status;
  if (!blocks.empty() && (find_lost_part(log.get_state(), blocks.first) != nullptr ||
                          find_lost_part(log.get_state(), blocks.last) != nullptr))
    co_return make_error(ErrorCode::kDataUnavailable, "blocks {} to {} have lost their rows", blocks.first,
                         blocks.last);
  if (is_durable && history == std::pair(log.get_epoch(), log.get_generation())) co_return Ok{};
  co_return make_error(ErrorCode::kReplicaBehind, "position {} or blocks {} to {} are not on its disk", point.position,
                       blocks.first, blocks.last);
}

Task<Status> Quorum::admit_request(NodeId sender, LogExchange exchange) {
  const Status status = co_await core_.follower.catch_up_with(sender, std::move(exchange));
  co_return status ? core_.log.check_participation() : status;
}

Task<> Quorum::announce_to_peer(NodeId peer) { (void)co_await core_.follower.sync_with_peer(peer); }

}  // namespace wintrail
