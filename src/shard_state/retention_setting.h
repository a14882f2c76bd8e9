#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// The default tenant's name is empty.
using TenantRetentions = std::map<std::string, Duration, std::less<>>;

// Each entry that expires lines repeats the setting.
inline constexpr size_t kMaxTenantRetentionCount = 256;

// The cluster map has one, and so has each shard's log, because a rollback of the store must not revive a shorter
// retention. Their combination applies.
struct RetentionSetting {
  // 0 for the cluster's first retention, which is not logged.
  uint64_t version = 0;
  // Of the tenants that have none of their own.
  Duration duration{};
  TenantRetentions tenant_durations;

  bool operator==(const RetentionSetting&) const = default;
  Duration get_duration(std::string_view tenant) const;
  // Never empty.
  std::set<Duration> list_durations() const;
  // Tenants share parts, so a part is dropped only after this long.
  Duration get_longest_duration() const { return *list_durations().rbegin(); }
  // True if combining it with `other` leaves it unchanged. Two settings of one version may not cover each other.
  bool covers(const RetentionSetting& other) const;
  // True if no tenant has a longer retention in `other`, whatever the versions are.
  bool keeps_lines_of(const RetentionSetting& other) const;
};

// Returns the later version, with each tenant's longer retention.
RetentionSetting select_longer_durations(const RetentionSetting& left, const RetentionSetting& right);
// Returns the setting with the later version. Within a version, the longer retentions apply.
RetentionSetting combine_settings(const RetentionSetting& left, const RetentionSetting& right);

}  // namespace wintrail
