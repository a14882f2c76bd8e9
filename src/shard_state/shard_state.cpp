#include "shard_state/shard_state.h"

#include <algorithm>

#include "common/checksum.h"
#include "shard_state/deletion_fold.h"
#include "shard_state/lost_parts.h"
#include "shard_state/received_fold.h"
#include "shard_state/tier_fold.h"

namespace wintrail {
namespace {

bool is_tiled_exactly(std::span<const LoggedPart> parts, BlockRange range) {
  return !parts.empty() && parts.front().blocks.first == range.first && parts.back().blocks.last == range.last;
}

bool is_valid_change(const ShardState& state, const LogEntry& entry) {
  if (!state.previous_replicas.empty()) return have_same_nodes(entry.replicas, state.replicas);
  const auto kept_count =
      std::ranges::count_if(state.replicas, [&](NodeId node) { return contains_node(entry.replicas, node); });
  return entry.replicas.size() == state.replicas.size() && kept_count + 1 == std::ssize(state.replicas) &&
         entry.map_version > state.map_version;
}

bool is_valid_routing(const RoutingState& routing, const LogEntry& entry) {
  if (!entry.routing) return false;
  const RoutingProgress progress = entry.routing->progress;
  if (entry.type == EntryType::kFenceRouting) return progress.fence_version > routing.get_fence_version();
  if (entry.type == EntryType::kRecordRouting) return progress.change_version.value == routing.changes.size() + 1;
  return routing.get_progress().covers(progress) && progress.covers(routing.confirmed) && progress != routing.confirmed;
}

bool is_valid_replacement(const ShardState& state, const LoggedPart& part) {
  const auto targets = find_target_parts(state, part.blocks);
  return targets.size() == 1 && part.summary.row_count == 0 &&
         part == describe_empty_replacement(targets.front(), part.id, part.summary);
}

bool is_valid_entry(const ShardState& state, const LogEntry& entry) {
  if (entry.previous != state.head || entry.epoch_start.has_value() != (entry.type == EntryType::kStartEpoch)) {
    return false;
  }
  if (entry.epoch_start) return entry.epoch_start->position > state.head.position;
  if (entry.type == EntryType::kChangeReplicas) return is_valid_change(state, entry);
  if (!state.previous_replicas.empty()) return false;
  // Once the log has a longer retention, nothing expires under an earlier one.
  if (entry.retention && !entry.retention->covers(state.retention)) return false;
  if (entry.deletion) return is_valid_deletion_entry(state, entry);
  const BlockRange blocks = entry.part.blocks;
  switch (entry.type) {
    case EntryType::kCreatePart:
      return blocks.first == state.blocks.last + 1 && blocks.last == blocks.first && !entry.part.remote_object &&
             is_valid_received_change(state, entry.received_change);
    case EntryType::kAddTenants:
      return !entry.received_change.new_tenants.empty() && entry.received_change.increments.empty();
    case EntryType::kMergeParts:
      return !entry.part.remote_object && is_valid_merge(state, entry.part);
    case EntryType::kBeginUpload:
      return entry.tier && entry.tier->upload && is_valid_upload(state, *entry.tier->upload) &&
             entry.tier->upload != state.tier.pending_upload;
    case EntryType::kCommitUpload:
      return is_valid_stub(state, entry.part);
    case EntryType::kConfirmObjectDeletion:
    case EntryType::kAnnounceCluster:
      return entry.tier.has_value();
    case EntryType::kDropRange:
      return blocks.first == state.blocks.first &&
             (blocks.last + 1 == blocks.first || is_tiled_exactly(find_target_parts(state, blocks), blocks));
    case EntryType::kFenceRouting:
    case EntryType::kRecordRouting:
    case EntryType::kConfirmRouting:
      return is_valid_routing(state.routing, entry);
    case EntryType::kSetRetention:
      return entry.retention && entry.retention != state.retention;
    case EntryType::kReplaceLostPart:
      return is_valid_replacement(state, entry.part);
    case EntryType::kFenceRecovery:
      return entry.quarantine_run_id > state.quarantine_run_id;
    case EntryType::kRenewKeys:
      return entry.key_renewal.has_value();
    default:
      return false;
  }
}

void apply_fence(RoutingState& routing, const RoutingEntry& entry, BlockNumber last_block) {
  routing.fence_restore_count = std::max(routing.fence_restore_count, entry.restore_count);
  const RoutingVersion version = entry.progress.fence_version;
  std::vector<RoutingChange>& changes = routing.earlier_changes;
  // The entry may repeat changes if another fence was appended after its proposal.
  const size_t skipped_count = version.value - routing.get_fence_version().value - 1;
  if (routing.last_fence_change && skipped_count <= entry.earlier_changes.size()) {
    changes.push_back(*routing.last_fence_change);
  } else {
    changes.clear();
  }
  std::ranges::copy(std::span(entry.earlier_changes).last(std::min(skipped_count, entry.earlier_changes.size())),
                    std::back_inserter(changes));
  if (changes.size() > RoutingEntry::kMaxEarlierChangeCount)
    changes.erase(changes.begin(), changes.end() - RoutingEntry::kMaxEarlierChangeCount);
  routing.fences.push_back({version, last_block});
  routing.last_fence_change = entry.change == RoutingChange() ? std::nullopt : std::optional(entry.change);
}

auto erase_target_parts(ShardState& state, BlockRange range) {
  const auto parts = find_target_parts(state, range);
  const auto begin = state.parts.begin() + (parts.data() - state.parts.data());
  return state.parts.erase(begin, begin + std::ssize(parts));
}

// Call this before the parts of `range` are dropped.
void mark_deletion_guards(ShardState& state, BlockRange range) {
  for (auto& [key, renewed] : state.renewed_keys) {
    const BlockRange block{renewed.block, renewed.block};
    const LoggedPart* const lost = find_lost_part(state, renewed.block);
    if (!range.contains(block) || (lost != nullptr && !may_have_deleted_lines(state, *lost))) continue;
    renewed.guards_deletion = std::ranges::any_of(find_target_parts(state, block), &LoggedPart::get_deleted_row_count);
  }
}

}  // namespace

ReplicaSet list_logged_nodes(const ShardState& state) {
  ReplicaSet nodes = state.replicas;
  for (const NodeId node : state.previous_replicas) {
    if (!contains_node(nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

const EpochStart* find_invalidating_restore(const ShardState& state, Position position) {
  const auto start = std::ranges::find_if(state.epoch_starts, [position](const EpochStart& candidate) {
    return candidate.last_valid_position < position && position < candidate.position;
  });
  return start == state.epoch_starts.end() ? nullptr : &*start;
}

ChainPoint make_genesis_point(ClusterId cluster, ShardId shard, const ReplicaSet& replicas) {
  std::string text = fmt::format("{}/{}", cluster, shard);
  for (const NodeId node : replicas) text += fmt::format("/{}", node);
  return {Position(0), ChainHash(compute_checksum(text))};
}

std::span<const LoggedPart> find_target_parts(const ShardState& state, BlockRange range) {
  if (range.empty()) return {};
  const auto begin = std::partition_point(state.parts.begin(), state.parts.end(),
                                          [&](const LoggedPart& part) { return part.blocks.last < range.first; });
  const auto end = std::partition_point(begin, state.parts.end(),
                                        [&](const LoggedPart& part) { return part.blocks.first <= range.last; });
  return {begin, end};
}

LoggedPart describe_empty_replacement(const LoggedPart& lost, PartId id, const PartSummary& summary) {
  LoggedPart part = describe_merged_part({&lost, 1}, id, summary);
  part.omitted_row_count += lost.get_visible_row_count();
  return part;
}

LoggedPart describe_merged_part(std::span<const LoggedPart> sources, PartId id, const PartSummary& summary) {
  LoggedPart merged = sources.front();
  merged.id = id;
  merged.summary = summary;
  merged.summary.may_have_id_after_escape =
      std::ranges::any_of(sources, [](const LoggedPart& source) { return source.summary.may_have_id_after_escape; });
  merged.blocks.last = sources.back().blocks.last;
  merged.omitted_row_count = 0;
  merged.mask.reset();
  merged.remote_object.reset();
  for (const LoggedPart& source : sources) {
    merged.omitted_row_count += source.get_deleted_row_count();
    if (sources.size() > 1) merged.level = std::max(merged.level, source.level + 1);
    merged.min_insert_time_ns = std::min(merged.min_insert_time_ns, source.min_insert_time_ns);
    merged.max_insert_time_ns = std::max(merged.max_insert_time_ns, source.max_insert_time_ns);
  }
  return merged;
}

bool is_valid_merge(const ShardState& state, const LoggedPart& merged) {
  if (merged.remote_object) return is_valid_stub(state, merged);
  const auto sources = find_target_parts(state, merged.blocks);
  if (sources.size() > 1 && std::ranges::any_of(sources, &LoggedPart::is_remote)) return false;
  uint64_t row_count = 0;
  for (const LoggedPart& source : sources) row_count += source.get_visible_row_count();
  // A merge that began before a deletion has too many rows.
  return is_tiled_exactly(sources, merged.blocks) && (sources.size() >= 2 || sources[0].mask) &&
         row_count == merged.summary.row_count;
}

Status validate_entry(const ShardState& state, const LogEntry& entry) {
  if (is_valid_entry(state, entry)) return Ok{};
  return make_error(ErrorCode::kConflict, "{} of blocks {} to {} is not valid after position {}",
                    get_entry_type_name(entry.type), entry.part.blocks.first, entry.part.blocks.last,
                    state.head.position);
}

void apply_entry(ShardState& state, const EncodedEntry& encoded) {
  const LogEntry& entry = encoded.entry;
  release_removed_objects(state, encoded);
  switch (entry.type) {
    case EntryType::kCreatePart:
      state.parts.push_back(entry.part);
      state.blocks.last = entry.part.blocks.last;
      apply_received(state, entry);
      if (entry.is_recovered) state.last_recovered_block = state.blocks.last;
      record_session(state.writer_sessions, {entry.session_id.value_or(encoded.point.hash), state.blocks.last},
                     state.blocks.first);
      break;
    case EntryType::kMergeParts:
    case EntryType::kCommitUpload:
      state.parts.insert(erase_target_parts(state, entry.part.blocks), entry.part);
      break;
    case EntryType::kDropRange:
      // Release 0.3.0 would trust outdated records in a checkpoint, but tolerates their absence.
      state.reserved_alias_records.clear();
      mark_deletion_guards(state, entry.part.blocks);
      for (const LoggedPart& part : find_target_parts(state, entry.part.blocks))
        state.dropped_insert_time_ns = std::max(state.dropped_insert_time_ns, part.max_insert_time_ns);
      if (!entry.part.blocks.empty()) erase_target_parts(state, entry.part.blocks);
      state.blocks.first = entry.part.blocks.last + 1;
      if (entry.key_change) apply_key_change(state.expired_keys, *entry.key_change);
      std::erase_if(state.lost_parts, [&](const LoggedPart& lost) { return lost.blocks.last < state.blocks.first; });
      break;
    case EntryType::kReplaceLostPart:
      state.lost_parts.push_back(find_target_parts(state, entry.part.blocks).front());
      state.parts.insert(erase_target_parts(state, entry.part.blocks), entry.part);
      add_horizon(state.deletion_log.horizons,
                  {encoded.point.position, state.lost_parts.back().summary.max_timestamp_ns});
      break;
    case EntryType::kChangeReplicas:
      state.previous_replicas = state.previous_replicas.empty() ? state.replicas : ReplicaSet{};
      state.replicas = entry.replicas;
      state.map_version = std::max(state.map_version, entry.map_version);
      break;
    case EntryType::kStartEpoch:
      state.epoch_starts.push_back(*entry.epoch_start);
      break;
    case EntryType::kFenceRouting:
      apply_fence(state.routing, *entry.routing, state.blocks.last);
      break;
    case EntryType::kRecordRouting:
      state.routing.changes.push_back(entry.routing->change);
      break;
    case EntryType::kConfirmRouting:
      state.routing.confirmed = entry.routing->progress;
      break;
    case EntryType::kMaskRows:
    case EntryType::kConfirmDeletion:
    case EntryType::kCompleteDeletion:
      apply_deletion_entry(state, encoded);
      break;
    case EntryType::kSetRetention:
      state.retention = *entry.retention;
      break;
    case EntryType::kRenewKeys:
      apply_renewal(state.renewed_keys, *entry.key_renewal, state.blocks.last, state.expired_keys);
      break;
    case EntryType::kFenceRecovery:
      state.quarantine_run_id = entry.quarantine_run_id;
      break;
    case EntryType::kAnnounceCluster:
      apply_announcement(state.tier, encoded);
      break;
    case EntryType::kAddTenants:
      apply_received(state, entry);
      break;
    case EntryType::kBeginUpload:
    case EntryType::kConfirmObjectDeletion:
      break;
  }
  update_pending_upload(state, encoded);
  state.head = encoded.point;
}

}  // namespace wintrail
