#include "shard_state/received_fold.h"

#include <absl/container/flat_hash_map.h>

#include "common/checksum.h"
#include "common/encoding.h"

namespace wintrail {
namespace {

// Bounds an entry of format version 4, which has every name.
constexpr size_t kMaxNamedTenantCount = 1024;

// Calls visit(index, totals) for each tenant of `change`. Throws Failure(kCorrupt).
template <class Visitor>
void visit_increments(const ReceivedChange& change, Visitor visit) {
  const SharedBytes no_buffer;
  encoding::Decoder decoder(no_buffer, change.increments, 0);
  for (uint64_t index = 0; !decoder.empty();) {
    index += decoder.read<uint64_t>();
    visit(index, ReceivedTotals{decoder.read<uint64_t>(), decoder.read<uint64_t>()});
  }
}

ReceivedChange encode_change(const IndexedTenants& tenants, const ReceivedByTenant& totals) {
  absl::flat_hash_map<std::string_view, ReceivedTotals> unindexed(totals.begin(), totals.end());
  std::map<size_t, ReceivedTotals> increments;
  std::optional<size_t> other_index;
  for (size_t index = 0; index < tenants.size() && !unindexed.empty(); ++index) {
    if (tenants[index].first == kOtherTenants) other_index = index;
    if (const auto found = unindexed.extract(std::string_view(tenants[index].first)))
      increments[index] = found.mapped();
  }
  ReceivedChange change;
  for (const auto& [tenant, increment] : totals) {
    if (!unindexed.contains(tenant)) continue;
    const size_t index = tenants.size() + change.new_tenants.size();
    if (index < kMaxTenantsPerShard && tenant != kOtherTenants) {
      change.new_tenants.push_back(tenant);
      increments[index] = increment;
      continue;
    }
    if (!other_index) {
      other_index = index;
      change.new_tenants.emplace_back(kOtherTenants);
    }
    increments[*other_index] += increment;
  }
  for (size_t last_index = 0; const auto& [index, increment] : increments) {
    for (const uint64_t value : {index - std::exchange(last_index, index), increment.byte_count, increment.line_count})
      encoding::append_varint(change.increments, value);
  }
  return change;
}

}  // namespace

HashedTotals hash_tenants(const ReceivedByTenant& totals) {
  HashedTotals hashed;
  for (const auto& [tenant, tenant_totals] : totals) hashed[compute_checksum(tenant)] += tenant_totals;
  return hashed;
}

void set_received(LogEntry& entry, const ShardState& state, const ReceivedByTenant& totals, bool has_tenant_indexes) {
  if (has_tenant_indexes) {
    entry.received_change = encode_change(state.indexed_tenants, totals);
    return;
  }
  for (const auto& [tenant, increment] : totals)
    select_totals(entry.received, tenant, kMaxNamedTenantCount) += increment;
}

std::optional<LogEntry> split_new_tenants(const LogEntry& entry, size_t max_byte_count) {
  ReceivedChange change;
  size_t byte_count = 0;
  for (const std::string& tenant : entry.received_change.new_tenants) {
    byte_count += tenant.size();
    if (byte_count > max_byte_count && !change.new_tenants.empty())
      return LogEntry{.type = EntryType::kAddTenants, .received_change = std::move(change)};
    change.new_tenants.push_back(tenant);
  }
  return std::nullopt;
}

ReceivedByTenant get_received(const ShardState& state, const LogEntry& entry) {
  ReceivedByTenant totals = entry.received;
  visit_increments(entry.received_change, [&](uint64_t index, ReceivedTotals increment) {
    totals[state.indexed_tenants.at(index).first] += increment;
  });
  return totals;
}

ReceivedByTenant sum_received(const ShardState& state) {
  ReceivedByTenant totals = state.received;
  for (const auto& [tenant, tenant_totals] : state.indexed_tenants) {
    if (tenant_totals.line_count > 0) totals[tenant] += tenant_totals;
  }
  return totals;
}

ReceivedTotals sum_all_tenants(const ShardState& state) {
  ReceivedTotals sum;
  for (const auto& [tenant, totals] : state.received) sum += totals;
  for (const auto& [tenant, totals] : state.indexed_tenants) sum += totals;
  return sum;
}

bool is_valid_received_change(const ShardState& state, const ReceivedChange& change) {
  const size_t tenant_count = state.indexed_tenants.size() + change.new_tenants.size();
  bool is_in_range = true;
  const Status decoded = capture_failure([&] {
    visit_increments(change,
                     [&](uint64_t index, ReceivedTotals /*increment*/) { is_in_range &= index < tenant_count; });
  });
  return decoded && is_in_range;
}

void apply_received(ShardState& state, const LogEntry& entry) {
  for (const auto& [tenant, totals] : entry.received)
    select_totals(state.received, tenant, kMaxTenantsPerShard) += totals;
  for (const std::string& tenant : entry.received_change.new_tenants)
    state.indexed_tenants.emplace_back(tenant, ReceivedTotals());
  visit_increments(entry.received_change,
                   [&](uint64_t index, ReceivedTotals increment) { state.indexed_tenants[index].second += increment; });
}

}  // namespace wintrail
