#include "replica/removal/retention_admin.h"

#include <set>

#include "common/checksum.h"
#include "common/units.h"
#include "coordination/map_ancestry.h"
#include "replica/map_exchange.h"
#include "replica/replica_status.h"
#include "replica/usage/usage_messages.h"

namespace wintrail {
namespace {

// Each reply lists all of a shard's parts.
constexpr size_t kMaxConcurrentShards = 16;
constexpr Duration kRecordTimeout = 8s;
constexpr Duration kRecordPollInterval = 250ms;

void check_change(const ClusterMap& map, const RetentionChange& change) {
  if (change.tenant ? !map.has_supported_format() || !map.retention : map.format_version < 2)
    throw_failure(ErrorCode::kConflict, "the retention can be set once every node is upgraded; see `wintrail status`");
  if (change.tenant && change.duration && !map.tenant_retentions.contains(*change.tenant) &&
      map.tenant_retentions.size() >= kMaxTenantRetentionCount) {
    throw_failure(ErrorCode::kLimitExceeded, "at most {} tenants can have a retention of their own",
                  kMaxTenantRetentionCount);
  }
}

// Only the indexes of the parts tell whose lines they hold.
Task<Result<PartTotals>> sum_expired_rows(NodeEnvironment environment, NodeId node, ShardId shard,
                                          RetentionSetting setting) {
  const ShardUsageRequest request{.shard = shard,
                                  .preview = {{std::move(setting), environment.runtime.get_unix_time_ns()}}};
  const auto tenants = co_await call_node(environment.network, node, request, kUsageCallOptions);
  if (!tenants) co_return tenants.get_error();
  PartTotals totals;
  for (const auto& [tenant, usage] : *tenants)
    totals += {.row_count = usage.stored.line_count, .byte_count = usage.stored.get_byte_count()};
  co_return totals;
}

Task<Result<PartTotals>> sum_expired_parts(NodeEnvironment environment, Semaphore& permits, ShardId shard,
                                           RetentionSetting setting, bool& is_setting_recorded) {
  const Semaphore::Permit permit = co_await permits.acquire_permit();
  const ReplicaSet replicas = get_placement(*environment.directory.get_map(), shard).replicas;
  for (const NodeId node : replicas) {
    const auto status =
        co_await call_node(environment.network, node, ReplicaStatusRequest{shard, StatusDetail::kParts});
    // Its log may hold a longer retention than the map, against which a shortening would pass for a lengthening.
    if (status && (status->needs_restore ||
                   !environment.directory.get_map()->get_retention_setting().covers(status->confirmed_retention))) {
      co_return make_error(
          ErrorCode::kLogDiverged,
          "shard {} may have a later retention than the store; if this persists, run wintrail admin restore-log",
          shard);
    }
    is_setting_recorded |=
        status && status->confirmed_retention.version == environment.directory.get_map()->retention_version;
    if (!status || status->state != ReplicaState::kActive || status->lacks_store_quorum) continue;
    // Its visible parts end before the first one that it has yet to fetch.
    if (status->pending_part_count > 0 && status->position < status->log_position) continue;
    if (setting.tenant_durations.empty()) {
      co_return sum_parts(select_expired_parts(status->parts, setting.duration,
                                               {environment.runtime.get_unix_time_ns(), status->unix_time_ns}));
    }
    if (const auto totals = co_await sum_expired_rows(environment, node, shard, setting)) co_return totals;
  }
  co_return make_error(ErrorCode::kDataUnavailable, "shard {} has no complete replica", shard);
}

Task<DeletionEstimate> estimate_deletion(NodeEnvironment environment, RetentionSetting setting) {
  DeletionEstimate estimate;
  Semaphore permits(environment.runtime, kMaxConcurrentShards);
  TaskGroup<Result<PartTotals>> shards(environment.runtime);
  for (ShardId shard; shard.value < environment.directory.get_map()->shards.size(); shard = shard + 1) {
    shards.spawn_task(sum_expired_parts(environment, permits, shard, setting, estimate.is_setting_recorded));
  }
  while (const auto totals = co_await shards.wait_for_result()) {
    if (*totals) {
      estimate.totals += **totals;
    } else {
      ++estimate.unknown_shard_count;
      if (totals->get_error().code == ErrorCode::kLogDiverged) estimate.rollback_error = totals->get_error();
    }
  }
  co_return estimate;
}

using RecordPredicate = std::function<bool(const RetentionSetting& confirmed_setting)>;

// Yields `shard` unless it has logged and confirmed a setting that `is_sufficient` by `deadline`.
Task<std::optional<ShardId>> wait_for_record(NodeEnvironment environment, ShardId shard, RecordPredicate is_sufficient,
                                             TimePoint deadline) {
  while (environment.runtime.get_time() < deadline) {
    for (const NodeId node : environment.flow_control.health.rank_replicas(shard, ReplicaUse::kInsert)) {
      const auto status = co_await call_node(environment.network, node, ReplicaStatusRequest{shard});
      if (status && is_sufficient(status->confirmed_retention)) co_return std::nullopt;
    }
    co_await sleep_for(environment.runtime, kRecordPollInterval);
  }
  co_return shard;
}

// Yields the shards that have not recorded the map's setting, or a later one, in time. With `needs_all` false, one
// record suffices. With `may_be_outranked`, a higher version may be an earlier change that a rollback hides, so it must
// keep as many lines.
Task<std::set<ShardId>> wait_for_records(NodeEnvironment environment, bool needs_all, bool may_be_outranked) {
  const std::shared_ptr<const ClusterMap> map = environment.directory.get_map();
  const TimePoint deadline = environment.runtime.get_time() + kRecordTimeout;
  const auto is_sufficient = [setting = map->get_retention_setting(),
                              may_be_outranked](const RetentionSetting& confirmed) {
    return confirmed.covers(setting) && (!may_be_outranked || confirmed.keeps_lines_of(setting));
  };
  TaskGroup<std::optional<ShardId>> waits(environment.runtime);
  for (ShardId shard; shard.value < map->shards.size(); shard = shard + 1) {
    waits.spawn_task(wait_for_record(environment, shard, is_sufficient, deadline));
  }
  std::set<ShardId> shards;
  while (const auto shard = co_await waits.wait_for_result()) {
    if (!*shard && !needs_all) co_return std::set<ShardId>();
    if (*shard) shards.insert(**shard);
  }
  co_return shards;
}

[[noreturn]] void throw_superseded(const ClusterMap& map, const RetentionChange& change) {
  const std::string requested = format_duration(change.get_duration(change.apply_to(map)));
  if (change.tenant || !map.tenant_retentions.empty()) {
    throw_failure(ErrorCode::kConflict,
                  "a retention was set after this command began; repeat the command if {} is still intended",
                  requested);
  }
  throw_failure(ErrorCode::kConflict,
                "the retention was set to {} after this command began; repeat the command if {} is still intended",
                format_duration(map.retention.value_or(0s)), requested);
}

Task<> commit_change(NodeEnvironment environment, std::shared_ptr<const ClusterMap> old_map, RetentionChange change,
                     SettingIdentity expected_setting, DeletionEstimate estimate, bool is_confirmed) {
  // The version stays at most one above a logged one, so that a change which a rollback hides cannot outrank the next.
  bool is_recorded = old_map->retention_version == 0 || estimate.is_setting_recorded;
  if (!is_recorded && !change.apply_to(*old_map).covers(old_map->get_retention_setting())) {
    is_recorded = (co_await wait_for_records(environment, /*needs_all=*/false, /*may_be_outranked=*/true)).empty();
    if (!is_recorded) {
      throw_failure(ErrorCode::kNotEnoughReplicas,
                    "no shard has recorded the present retention yet; repeat the command once a shard accepts inserts");
    }
  }
  SettingIdentity committed_setting;
  const auto edit_map = [&](ClusterMap& map) {
    committed_setting = identify_setting(map);
    RetentionSetting setting = change.apply_to(map);
    if (identify_setting(map) != expected_setting) {
      if (setting == map.get_retention_setting()) return;
      throw_superseded(map, change);
    }
    if (change.needs_confirmation(map) && !is_confirmed) {
      throw_failure(ErrorCode::kConflict, "{} {} deletes {}{} lines now; repeat the request with confirm=true",
                    change.is_shortening(map) ? "shortening the retention to" : "resuming the expiry after",
                    format_duration(change.get_duration(setting)), estimate.unknown_shard_count > 0 ? "at least " : "",
                    estimate.totals.row_count);
    }
    // An unchanged value gets a new version too, which cancels every delayed request. Within a version, the longer
    // value applies.
    setting.version = get_next_retention_version(map) - (is_recorded ? 0 : 1);
    map.assign_retention_setting(std::move(setting));
    if (change.is_resuming(map)) map.is_expiry_suspended = false;
    committed_setting = identify_setting(map);
  };
  (co_await environment.directory.update_map(edit_map)).throw_if_error();
  co_await collect_cluster_maps(environment);
  if (change.is_shortening(*old_map)) co_return;
  // Only the records make the setting survive a rollback of the store.
  const std::set<ShardId> shards =
      co_await wait_for_records(environment, /*needs_all=*/true, /*may_be_outranked=*/!is_recorded);
  if (!shards.empty()) {
    throw_failure(ErrorCode::kNotEnoughReplicas,
                  "the retention is set, but shard {} has not recorded it, and would return to the shorter one "
                  "if the store were rolled back; repeat the command once that shard accepts inserts",
                  *shards.begin());
  }
  if (is_recorded) co_return;
  // The kept version may have been logged unseen, and then a change that a rollback hides has the next one.
  estimate.is_setting_recorded = true;
  co_await commit_change(environment, environment.directory.get_map(), change, committed_setting, estimate,
                         /*is_confirmed=*/false);
}

}  // namespace

RetentionSetting RetentionChange::apply_to(const ClusterMap& map) const {
  RetentionSetting setting = map.get_retention_setting();
  if (!tenant) {
    setting.duration = *duration;
  } else if (duration) {
    setting.tenant_durations[*tenant] = *duration;
  } else {
    setting.tenant_durations.erase(*tenant);
  }
  return setting;
}

SettingIdentity identify_setting(const ClusterMap& map) {
  return {map.retention_version, map.retention.value_or(0s),
          map.tenant_retentions.empty() ? 0 : compute_checksum(encode_value(map.tenant_retentions))};
}

Task<Result<RetentionOutcome>> change_retention(NodeEnvironment environment, RetentionCommand command) {
  try {
    (co_await environment.directory.refresh_map()).throw_if_error();
    // A node with a new disk has its map from the store, so only its peers can tell that the store was rolled back.
    if (!command.is_dry_run) co_await collect_cluster_maps(environment);
    const std::shared_ptr<const ClusterMap> old_map = environment.directory.get_map();
    check_change(*old_map, command.change);
    const SettingIdentity expected_setting = command.select_expected_setting(*old_map);
    const DeletionEstimate estimate = co_await estimate_deletion(environment, command.change.apply_to(*old_map));
    if (estimate.rollback_error) co_return *estimate.rollback_error;
    if (!command.is_dry_run)
      co_await commit_change(environment, old_map, command.change, expected_setting, estimate, command.is_confirmed);
    co_return RetentionOutcome{old_map, estimate};
  } catch (const Failure& failure) {
    co_return failure.get_error();
  }
}

}  // namespace wintrail
