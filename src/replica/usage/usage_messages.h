// What a replica tells about its tenants. See docs/tenants.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "rpc/network.h"
#include "shard_state/block_ages.h"
#include "shard_state/received_totals.h"
#include "shard_state/retention_setting.h"

namespace wintrail {

// Of one copy.
struct StoredTotals {
  uint64_t line_count = 0;
  uint64_t local_byte_count = 0;
  uint64_t remote_byte_count = 0;

  bool operator==(const StoredTotals&) const = default;
  uint64_t get_byte_count() const { return local_byte_count + remote_byte_count; }
  StoredTotals& operator+=(const StoredTotals& other);
};

struct TenantUsage {
  // In an answer.
  static constexpr size_t kMaxServiceCount = 100;
  // Of each shard. A service that is small in each part or shard may still be among the largest in all of them.
  static constexpr size_t kMaxCountedServiceCount = 100'000;

  ReceivedTotals received;
  StoredTotals stored;
  std::map<std::string, StoredTotals, std::less<>> services;

  TenantUsage& operator+=(const TenantUsage& other);
  // Those with the most bytes come first.
  std::vector<std::pair<std::string, StoredTotals>> list_largest_services(size_t max_count) const;
};

// The default tenant's name is empty.
using UsageByTenant = std::map<std::string, TenantUsage, std::less<>>;

// Restricts a report to the rows that `setting` may expire; see preview_expired_parts.
struct ExpiryPreview {
  RetentionSetting setting;
  int64_t unix_time_ns = 0;
  AgeSamples block_ages;
};

struct ShardUsageRequest {
  static constexpr MessageType kType = MessageType::kShardUsage;
  using Reply = UsageByTenant;

  ShardId shard;
  // Without one, all tenants are reported.
  std::optional<std::string> tenant;
  bool lists_services = false;
  std::optional<ExpiryPreview> preview;
  // Leaves the stored figures at 0, and so reads no index.
  bool skips_parts = false;
};

// A replica's first report reads the index of each of its parts. It keeps what it has read, so a repetition gets
// further.
inline constexpr CallOptions kUsageCallOptions{.timeout = 30s, .is_bulk = true, .cancels_handler = true};

}  // namespace wintrail
