// What each tenant has sent to a shard. The log counts it, so a batch counts once and no restart loses it.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

struct ReceivedTotals {
  // Of the request bodies, after decompression.
  uint64_t byte_count = 0;
  uint64_t line_count = 0;

  bool operator==(const ReceivedTotals&) const = default;
  ReceivedTotals& operator+=(const ReceivedTotals& other) {
    byte_count += other.byte_count;
    line_count += other.line_count;
    return *this;
  }
};

// The default tenant's name is empty.
using ReceivedByTenant = std::map<std::string, ReceivedTotals, std::less<>>;

// In the order in which the log has named them.
using IndexedTenants = std::vector<std::pair<std::string, ReceivedTotals>>;

// See received_fold.h.
struct ReceivedChange {
  // They take the next indexes.
  std::vector<std::string> new_tenants;
  // Three varints for each tenant: its index minus the previous one's, its bytes and its lines.
  std::string increments;
};

// Clients choose the names, so this bounds a log entry and a shard's state.
inline constexpr size_t kMaxTenantsPerShard = 10'000;
// Stands for the tenants beyond that limit. No tenant's name has a space.
inline constexpr std::string_view kOtherTenants = "other tenants";

inline ReceivedTotals& select_totals(ReceivedByTenant& totals, std::string_view tenant, size_t max_tenant_count) {
  if (const auto found = totals.find(tenant); found != totals.end()) return found->second;
  return totals[std::string(totals.size() < max_tenant_count ? tenant : kOtherTenants)];
}

}  // namespace wintrail
