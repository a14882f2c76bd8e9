#include "recovery/lost_part_replacer.h"

#include <spdlog/spdlog.h>

#include "part/empty_part.h"
#include "shard_state/lost_parts.h"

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
  co_return may_supply_blocks(request.blocks);
}

Task<> LostPartReplacer::replace_parts() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    if (!select_part()) continue;
    co_await sleep_for(core_.context.runtime, core_.get_proposal_delay());
    while (const auto lost = select_part()) {
      const Status status = co_await replace_part(*lost);
      if (status) continue;
      spdlog::warn("shard {}: cannot replace the lost part {}: {}", core_.shard, format_part_name(*lost),
                   status.get_error().message);
      co_await sleep_for(core_.context.runtime, kRetryDelay);
    }
  }
}

std::optional<LoggedPart> LostPartReplacer::select_part() const {
  const ShardState& state = core_.log.get_state();
  const auto& missing_parts = core_.parts.get_missing_parts();
  const bool lacks_mask = !core_.masks.get_problem().empty();
  const std::set<PartId>& lost_objects = core_.object_scrubber.get_lost_ids();
  if (state.epoch_starts.empty() || (missing_parts.empty() && !lacks_mask && lost_objects.empty()) ||
      !core_.check_proposal())
    return std::nullopt;
  for (const LoggedPart& part : state.parts) {
    const bool has_failed = core_.parts.is_missing(part) ? missing_parts.at(part.blocks.first).has_failed : lacks_mask;
    if ((has_failed || lost_objects.contains(part.id)) && is_loss_accepted(state, part.blocks) &&
        !may_supply_blocks(part.blocks))
      return part;
  }
  return std::nullopt;
}

bool LostPartReplacer::may_supply_blocks(BlockRange blocks) const {
  auto cover = core_.parts.find_cover(blocks);
  if (cover.size() == 1 && core_.object_scrubber.get_lost_ids().contains(cover[0].part.id)) return false;
  return core_.parts.may_recover_blocks(blocks) ||
         (core_.parts.holds_blocks(blocks) && core_.masks.attach_current_masks(cover));
}

Task<Status> LostPartReplacer::check_other_holders(BlockRange blocks) {
  for (const NodeId node : core_.list_other_holders()) {
    const CheckLostPartRequest request{core_.shard, core_.log.make_request_exchange(node), blocks};
    const auto may_supply = co_await call_node(core_.context.network, node, request);
    if (may_supply && *may_supply) co_return make_error(ErrorCode::kConflict, "node {} may have a copy", node);
    if (may_supply) continue;
    const ErrorCode code = may_supply.get_error().code;
    if (code != ErrorCode::kUnreachable && code != ErrorCode::kTimeout && code != ErrorCode::kNotReplica)
      co_return make_error(code, "node {}: {}", node, may_supply.get_error().message);
  }
  co_return Ok{};
}

// The object has a copy of the stub, and the operator may have repaired it since its last verification.
Task<Status> LostPartReplacer::check_object_loss(LoggedPart lost) {
  if (!lost.is_remote() || (lost.mask && !core_.masks.get_problem().empty())) co_return Ok{};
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
  if (const Status status = co_await check_object_loss(lost); !status) co_return status;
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
  if (!quorum_.is_staged(proposal) || select_part() != lost) co_return Ok{};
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
