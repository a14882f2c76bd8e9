// Changes the retention of the cluster or of one tenant, so that no rollback of the store revives a shorter one.
#pragma once

#include <functional>
#include <tuple>

#include "flow_control/node_environment.h"
#include "shard_state/retention_policy.h"

namespace wintrail {

struct RetentionChange {
  // Without one, it is the cluster's retention.
  std::optional<std::string> tenant;
  // Without one, the tenant follows the cluster's again.
  std::optional<Duration> duration;

  // The result keeps the version.
  RetentionSetting apply_to(const ClusterMap& map) const;
  Duration get_duration(const RetentionSetting& setting) const {
    return tenant ? setting.get_duration(*tenant) : setting.duration;
  }
  bool is_shortening(const ClusterMap& map) const {
    return !map.retention || !apply_to(map).keeps_lines_of(map.get_retention_setting());
  }
  // Any tenant's retention may have been lost, so one tenant's command does not resume the expiry.
  bool is_resuming(const ClusterMap& map) const { return map.is_expiry_suspended && !tenant; }
  bool is_applied(const ClusterMap& map) const {
    return apply_to(map) == map.get_retention_setting() && !is_resuming(map);
  }
  // True if it may delete lines that `map` keeps.
  bool needs_confirmation(const ClusterMap& map) const { return is_resuming(map) || is_shortening(map); }
};

// The version, the cluster's retention, and a checksum of the tenants', which is 0 without any.
using SettingIdentity = std::tuple<uint64_t, Duration, uint64_t>;

SettingIdentity identify_setting(const ClusterMap& map);

struct RetentionCommand {
  RetentionChange change;
  bool is_dry_run = false;
  bool is_confirmed = false;
  // The command fails with kConflict once the cluster has another setting. A change that needs a confirmation needs
  // this too. May throw Failure.
  std::function<std::optional<SettingIdentity>(const ClusterMap&)> select_expected_setting = identify_setting;
};

struct DeletionEstimate {
  PartTotals totals;
  size_t unknown_shard_count = 0;
};

struct RetentionOutcome {
  std::shared_ptr<const ClusterMap> old_map;
  // What the new setting expires at once, of all tenants.
  DeletionEstimate estimate;
};

// Succeeds only once every shard has logged the setting, unless it shortens a retention while every node answers.
Task<Result<RetentionOutcome>> change_retention(NodeEnvironment environment, RetentionCommand command);

}  // namespace wintrail
