// How deletion entries change a ShardState, and what the state says about deleted rows.
#pragma once

#include <map>
#include <optional>

#include "shard_state/shard_state.h"

namespace wintrail {

// Invalidates the cached results that may hold rows up to `added.max_timestamp_ns`.
void add_horizon(std::vector<MaskHorizon>& horizons, MaskHorizon added);

bool is_valid_mask_change(const ShardState& state, const MaskChange& change);
// For an entry with a DeletionStep.
bool is_valid_deletion_entry(const ShardState& state, const LogEntry& entry);
void apply_deletion_entry(ShardState& state, const EncodedEntry& encoded);

// The rows that have been deleted from the target parts that overlap `blocks`. Deletions only add rows, so other parts
// with those blocks reflect every deletion if and only if their counts have the same sum.
uint64_t count_deleted_rows(const ShardState& state, BlockRange blocks);
// True if `part` is not a target part, and its file may hold a deleted row.
bool is_outdated(const ShardState& state, const LoggedPart& part);

// The mask files of `parts`, each described as a part without blocks.
std::map<PartId, LoggedPart> list_mask_files(std::span<const LoggedPart> parts);

// Returns the position for the next CompleteDeletion entry: the rows masked up to it have left the target parts.
std::optional<Position> find_rewritten_position(const ShardState& state);

}  // namespace wintrail
