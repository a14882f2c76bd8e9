#include "shard_state/retention_setting.h"

#include <algorithm>

namespace wintrail {

Duration RetentionSetting::get_duration(std::string_view tenant) const {
  const auto found = tenant_durations.find(tenant);
  return found == tenant_durations.end() ? duration : found->second;
}

std::set<Duration> RetentionSetting::list_durations() const {
  std::set durations{duration};
  for (const auto& [tenant, tenant_duration] : tenant_durations) durations.insert(tenant_duration);
  return durations;
}

bool RetentionSetting::covers(const RetentionSetting& other) const {
  return version == other.version ? *this == other || *this == select_longer_durations(*this, other)
                                  : version > other.version;
}

bool RetentionSetting::keeps_lines_of(const RetentionSetting& other) const {
  const auto is_kept = [&](const auto& entry) { return get_duration(entry.first) >= other.get_duration(entry.first); };
  return duration >= other.duration && std::ranges::all_of(tenant_durations, is_kept) &&
         std::ranges::all_of(other.tenant_durations, is_kept);
}

RetentionSetting select_longer_durations(const RetentionSetting& left, const RetentionSetting& right) {
  RetentionSetting longer{std::max(left.version, right.version), std::max(left.duration, right.duration)};
  for (const RetentionSetting* const setting : {&left, &right}) {
    for (const auto& [tenant, own_duration] : setting->tenant_durations) {
      const Duration duration = std::max(left.get_duration(tenant), right.get_duration(tenant));
      // Otherwise the tenant has its longer retention from the default, and keeps following that.
      if (duration == own_duration || duration != longer.duration) longer.tenant_durations[tenant] = duration;
    }
  }
  return longer;
}

RetentionSetting combine_settings(const RetentionSetting& left, const RetentionSetting& right) {
  if (left.version == right.version && left != right) return select_longer_durations(left, right);
  return left.version > right.version ? left : right;
}

}  // namespace wintrail
