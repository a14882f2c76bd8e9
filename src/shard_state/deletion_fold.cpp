#include "shard_state/deletion_fold.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr size_t kMaxHorizonCount = 16;

LoggedDeletion& record_request(DeletionLog& log, const DeletionRequest& request, Position position) {
  std::vector<LoggedDeletion>& deletions = log.deletions;
  auto deletion = std::ranges::find(deletions, request.id, [](const auto& other) { return other.request.id; });
  if (deletion == deletions.end()) {
    if (deletions.size() == kMaxLoggedDeletionCount) deletions.erase(deletions.begin());
    deletion = deletions.insert(deletions.end(), LoggedDeletion{request});
  }
  deletion->position = log.last_position = position;
  return *deletion;
}

// Returns the latest timestamp in the changed parts.
int64_t apply_masks(ShardState& state, const LogEntry& entry, Position position) {
  int64_t max_timestamp_ns = INT64_MIN;
  for (const MaskChange& change : entry.deletion->changes) {
    LoggedPart& part = state.parts[find_target_parts(state, change.blocks).data() - state.parts.data()];
    part.mask = LoggedMask{entry.part.id, entry.part.summary.checksum, entry.part.summary.byte_count,
                           change.new_row_count, part.mask ? part.mask->first_position : position};
    max_timestamp_ns = std::max(max_timestamp_ns, part.summary.max_timestamp_ns);
  }
  return max_timestamp_ns;
}

// The highest position up to which every mask has been applied.
Position find_applied_position(const ShardState& state) {
  Position position = state.deletion_log.last_position;
  for (const LoggedPart& part : state.parts) {
    if (part.mask) position = std::min(position, part.mask->first_position - 1);
  }
  return position;
}

}  // namespace

void add_horizon(std::vector<MaskHorizon>& horizons, MaskHorizon added) {
  while (!horizons.empty() && horizons.back().max_timestamp_ns <= added.max_timestamp_ns) horizons.pop_back();
  horizons.push_back(added);
  if (horizons.size() <= kMaxHorizonCount) return;
  horizons[0].position = horizons[1].position;
  horizons.erase(horizons.begin() + 1);
}

bool is_valid_mask_change(const ShardState& state, const MaskChange& change) {
  const auto parts = find_target_parts(state, change.blocks);
  return parts.size() == 1 && parts[0].id == change.part_id && parts[0].blocks == change.blocks &&
         parts[0].get_masked_row_count() == change.old_row_count && change.old_row_count < change.new_row_count &&
         change.new_row_count <= parts[0].summary.row_count;
}

bool is_valid_deletion_entry(const ShardState& state, const LogEntry& entry) {
  const DeletionStep& step = *entry.deletion;
  switch (entry.type) {
    case EntryType::kMaskRows:
      return !step.changes.empty() &&
             std::ranges::all_of(step.changes, std::bind_front(is_valid_mask_change, std::cref(state)));
    case EntryType::kConfirmDeletion:
      return step.position <= state.head.position;
    case EntryType::kCompleteDeletion:
      return step.position > state.deletion_log.completed_position && step.position <= find_applied_position(state);
    default:
      return false;
  }
}

void apply_deletion_entry(ShardState& state, const EncodedEntry& encoded) {
  const LogEntry& entry = encoded.entry;
  const DeletionStep& step = *entry.deletion;
  const Position position = encoded.point.position;
  DeletionLog& log = state.deletion_log;
  if (entry.type == EntryType::kCompleteDeletion) {
    log.completed_position = step.position;
    return;
  }
  // As a request, an expiry would evict the record of a deletion, and keep returning blocks in the quarantine.
  if (entry.retention) {
    log.unattributed_expiry_position = log.find_unattributed_expiry();
    log.last_position = log.expiry_position = position;
    for (const MaskChange& change : step.changes)
      log.last_expiry_block = std::max(log.last_expiry_block, change.blocks.last);
    for (const uint32_t slot : step.expired_tenant_slots)
      log.tenant_mask_positions[slot] = log.tenant_expiry_positions[slot] = position;
    add_horizon(log.horizons, {position, apply_masks(state, entry, position)});
    return;
  }
  LoggedDeletion& deletion = record_request(log, step.request, position);
  if (entry.type == EntryType::kConfirmDeletion) {
    deletion.is_confirmed = true;
    log.confirmed_position = std::max(log.confirmed_position, step.position);
    return;
  }
  const int64_t max_timestamp_ns = apply_masks(state, entry, position);
  for (const MaskChange& change : step.changes) deletion.row_count += change.new_row_count - change.old_row_count;
  log.tenant_mask_positions[get_tenant_slot(step.request.tenant)] = position;
  add_horizon(log.horizons, {position, std::min(max_timestamp_ns, step.request.max_time_ns)});
}

uint64_t count_deleted_rows(const ShardState& state, BlockRange blocks) {
  uint64_t row_count = 0;
  if (state.deletion_log.horizons.empty()) return row_count;
  for (const LoggedPart& part : find_target_parts(state, blocks)) row_count += part.get_deleted_row_count();
  return row_count;
}

bool is_outdated(const ShardState& state, const LoggedPart& part) {
  return count_deleted_rows(state, part.blocks) > part.omitted_row_count &&
         find_target_parts(state, part.blocks).front().id != part.id;
}

std::map<PartId, LoggedPart> list_mask_files(std::span<const LoggedPart> parts) {
  std::map<PartId, LoggedPart> files;
  for (const LoggedPart& part : parts) {
    if (const auto& mask = part.mask) files[mask->file_id] = {mask->file_id, {mask->checksum, mask->byte_count}};
  }
  return files;
}

std::optional<Position> find_rewritten_position(const ShardState& state) {
  const DeletionLog& log = state.deletion_log;
  if (!log.is_pending()) return std::nullopt;
  const Position position = find_applied_position(state);
  const bool completes_request = std::ranges::any_of(log.deletions, [&](const LoggedDeletion& deletion) {
    return log.completed_position < deletion.position && deletion.position <= position;
  });
  return completes_request || position == log.last_position ? std::optional(position) : std::nullopt;
}

}  // namespace wintrail
