// How entries record what tenants have sent. An entry names a tenant only the first time, and by its index from then
// on.
#pragma once

#include "shard_state/shard_state.h"

namespace wintrail {

// By the checksums of the tenants' names, for a reader that takes the names from rows.
using HashedTotals = std::map<uint64_t, ReceivedTotals>;

HashedTotals hash_tenants(const ReceivedByTenant& totals);

// Makes `entry`, a CreatePart that will follow `state`, count `totals`. `has_tenant_indexes` needs format version 5.
void set_received(LogEntry& entry, const ShardState& state, const ReceivedByTenant& totals, bool has_tenant_indexes);
// If the new names of `entry` exceed `max_byte_count`, returns an AddTenants entry with the first of them, to append
// instead.
std::optional<LogEntry> split_new_tenants(const LogEntry& entry, size_t max_byte_count);
// Returns what `entry` counts. `state` must have applied it.
ReceivedByTenant get_received(const ShardState& state, const LogEntry& entry);
// Returns the sum over all entries. Neither expiry nor deletion lowers it.
ReceivedByTenant sum_received(const ShardState& state);
ReceivedTotals sum_all_tenants(const ShardState& state);

bool is_valid_received_change(const ShardState& state, const ReceivedChange& change);
void apply_received(ShardState& state, const LogEntry& entry);

}  // namespace wintrail
