#include "recovery/lost_part_replacer.h"

#include <spdlog/spdlog.h>

#include "part/empty_part.h"

namespace wintrail {
namespace {

constexpr Duration kStageTimeout = 5s;
constexpr Duration kRetryDelay = 2s;

}  // namespace

LostPartReplacer::LostPartReplacer(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator)
    : core_(core), quorum_(quorum), deduplicator_(deduplicator) {
  tasks_.spawn_task(replace_parts());
}

Task<Result<bool>> LostPartReplacer::serve_check(NodeId sender, CheckLostPartRequest request) {
  if (const Status status = co_await core_.follower.catch_up_with(sender, request.log); !status)
    co_return status.get_error();
  // The sender may have found an object lost, which this replica must see for itself.
  for (const LoggedPart& part : find_target_parts(core_.log.get_state(), request.blocks))
    core_.object_scrubber.report_suspect_object(part);
  if (consent_.is_witness(core_.context.node) && !consent_.covers_blocks(request.blocks))
    co_return make_error(ErrorCode::kForbidden, "it has restarted, or has found the part, since restore-log");
  co_return may_supply_blocks(request.blocks);
}

Task<> LostPartReplacer::replace_parts() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    if (consent_.list_parts().empty()) continue;
    co_await verify_objects();
    co_await sleep_for(core_.context.runtime, core_.get_proposal_delay());
    for (const LoggedPart& part : consent_.list_parts()) {
      if (!consent_.covers_blocks(part.blocks) || !is_lost(part)) continue;
      const Status status = co_await replace_part(part);
      if (status) continue;
      const bool is_final = status.get_error().code == ErrorCode::kForbidden;
      if (is_final) consent_.withdraw_blocks(part.blocks);
      spdlog::warn("shard {}: cannot replace the lost part {}: {}{}", core_.shard, format_part_name(part),
                   status.get_error().message,
                   is_final ? "; if it is still lost, repeat restore-log --allow-data-loss" : "");
      if (!is_final) co_await sleep_for(core_.context.runtime, kRetryDelay);
    }
  }
}

// restore-log has taken the replicas' last verdicts, which may be from before a repair.
Task<> LostPartReplacer::verify_objects() {
  const bool are_verdicts_fresh = std::exchange(verified_epoch_, core_.log.get_epoch()) == core_.log.get_epoch();
  for (const LoggedPart& part : consent_.list_parts()) {
    if (are_verdicts_fresh && core_.object_scrubber.get_lost_ids().contains(part.id)) continue;
    if (const Status status = co_await check_object_loss(part); !status) {
      consent_.withdraw_blocks(part.blocks);
      spdlog::warn("shard {}: part {} is not given up: {}", core_.shard, format_part_name(part),
                   status.get_error().message);
    }
  }
}

bool LostPartReplacer::is_lost(const LoggedPart& part) const {
  const bool has_failed = core_.parts.is_missing(part)
                              ? core_.parts.get_missing_parts().at(part.blocks.first).has_failed
                              : !core_.masks.get_problem().empty();
  return core_.check_proposal() && (has_failed || core_.object_scrubber.get_lost_ids().contains(part.id)) &&
         !may_supply_blocks(part.blocks);
}

bool LostPartReplacer::may_supply_blocks(BlockRange blocks) const {
  auto cover = core_.parts.find_cover(blocks);
  if (cover.size() == 1 && core_.object_scrubber.get_lost_ids().contains(cover[0].part.id)) return false;
  return core_.parts.may_recover_blocks(blocks) ||
         (core_.parts.holds_blocks(blocks) && core_.masks.attach_current_masks(cover));
}

Task<Status> LostPartReplacer::check_other_holders(BlockRange blocks) {
  std::set<NodeId> nodes = consent_.get_required_nodes();
  std::ranges::copy(core_.list_other_holders(), std::inserter(nodes, nodes.end()));
  nodes.erase(core_.context.node);
  for (const NodeId node : nodes) {
    const CheckLostPartRequest request{core_.shard, core_.log.make_request_exchange(node), blocks};
    const auto may_supply = co_await call_node(core_.context.network, node, request);
    if (may_supply && *may_supply) {
      consent_.record_answer(node);
      co_return make_error(ErrorCode::kConflict, "node {} may have a copy", node);
    }
    if (may_supply) continue;
    const ErrorCode code = may_supply.get_error().code;
    const bool is_silent = code == ErrorCode::kUnreachable || code == ErrorCode::kTimeout;
    if (!is_silent && code != ErrorCode::kNotReplica) consent_.record_answer(node);
    if (consent_.get_required_nodes().contains(node))
      co_return make_error(code, "node {}: {}", node, may_supply.get_error().message);
  }
  co_return Ok{};
}

// The object has a copy of the stub, and the operator may have repaired it since its last verification. Any failure
// ends the consent, because a repair during an outage would go unseen.
Task<Status> LostPartReplacer::check_object_loss(LoggedPart lost) {
  VisiblePart visible{lost};
  if (!lost.is_remote() || (!core_.masks.get_problem().empty() && !core_.masks.attach_masks({&visible, 1})))
    co_return Ok{};
  const Status status = co_await core_.object_scrubber.verify_object(lost);
  if (!status) co_return status.get_error().code == ErrorCode::kObjectLost ? Status(Ok{}) : status;
  // An operator's copy from a backup ends before the stub.
  if (core_.parts.is_missing(lost)) {
    const auto stub = co_await read_stored_stub(core_.context, lost);
    if (!stub) co_return stub.get_error().code == ErrorCode::kObjectLost ? Status(Ok{}) : stub.get_error();
  }
  co_return make_error(ErrorCode::kConflict, "its object is intact");
}

Task<Status> LostPartReplacer::replace_part(LoggedPart lost) {
  NodeContext& context = core_.context;
  const Epoch epoch = core_.log.get_epoch();
  if (const Status status = co_await check_object_loss(lost); !status)
    co_return Error{ErrorCode::kForbidden, status.get_error().message};
  if (const Status status = co_await check_other_holders(lost.blocks); !status) co_return status;
  auto loss_keys = co_await deduplicator_.read_loss_keys(lost);
  if (!loss_keys) co_return loss_keys.get_error();
  const PartId id(context.runtime.draw_random());
  const auto built = co_await run_work(context.runtime, WorkClass::kTransfer, [lost, id, keys = std::move(*loss_keys)] {
    return build_empty_part(lost.blocks.last.value + 1 - lost.blocks.first.value, keys, lost.min_insert_time_ns,
                            id.value);
  });
  if (!built) co_return built.get_error();
  Proposal proposal{describe_empty_replacement(lost, id, built->summary), built->bytes};
  if (const Status status = co_await quorum_.stage_part(proposal, context.get_time() + kStageTimeout); !status)
    co_return status;
  const auto lock = co_await core_.follower.lock_appends();
  if (!quorum_.is_staged(proposal) || core_.log.get_epoch() != epoch || !consent_.covers_blocks(lost.blocks) ||
      find_target_parts(core_.log.get_state(), lost.blocks).front() != lost || !is_lost(lost))
    co_return Ok{};
  const auto is_appended =
      co_await core_.follower.append_entry({.type = EntryType::kReplaceLostPart, .part = proposal.part});
  if (!is_appended) co_return is_appended.get_error();
  if (*is_appended) {
    spdlog::error("shard {}: queries now omit the {} lines of the lost part {}", core_.shard,
                  lost.get_visible_line_count(), format_part_name(lost));
    quorum_.announce_entries();
  }
  co_return Ok{};
}

}  // namespace wintrail
