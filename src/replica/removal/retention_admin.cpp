#include "replica/removal/retention_admin.h"

#include <set>

#include "common/checksum.h"
#include "common/units.h"
#include "coordination/map_ancestry.h"
#include "coordination/placement.h"
#include "replica/map_exchange.h"
#include "replica/replica_status.h"
#include "replica/usage/usage_messages.h"

namespace wintrail {
namespace {

// A reply lists all of a shard's parts.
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

using ReplicaStatuses = std::map<NodeId, ReplicaStatus>;

// Yields the statuses of the replicas that answer.
Task<Result<ReplicaStatuses>> read_statuses(NodeEnvironment environment, ReplicaStatusRequest request) {
  TaskGroup<std::pair<NodeId, Result<ReplicaStatus>>> calls(environment.runtime);
  for (const NodeId node : get_placement(*environment.directory.get_map(), request.shard).replicas)
    calls.spawn_task(call_identified_node(environment.network, node, request, {}));
  ReplicaStatuses statuses;
  while (auto reply = co_await calls.wait_for_result()) {
    if (reply->second) statuses.emplace(reply->first, std::move(*reply->second));
  }
  const RetentionSetting setting = environment.directory.get_map()->get_retention_setting();
  for (const auto& [node, status] : statuses) {
    // Its log may hold a longer retention than the map, against which a shortening would pass for a lengthening.
    if (status.needs_restore || !setting.covers(status.confirmed_retention) ||
        (status.is_current && status.retention_version > setting.version)) {
      co_return make_error(
          ErrorCode::kLogDiverged,
          "shard {} may have a later retention than the store; if this persists, run wintrail admin restore-log",
          request.shard);
    }
  }
  co_return statuses;
}

// Any replica may drop a part, with any peer's wall clock, so one slow clock must not lower the preview.
ExpiryPreview make_preview(RetentionSetting setting, const ReplicaStatuses& statuses) {
  std::vector<int64_t> times_ns;
  BlockAges ages;
  for (const auto& [node, status] : statuses) {
    times_ns.push_back(status.unix_time_ns);
    ages.merge_samples(status.block_ages, {});
  }
  std::ranges::sort(times_ns);
  // The median of three clocks, or the latest of fewer.
  return {std::move(setting), times_ns.at(times_ns.size() / 2), ages.make_samples({})};
}

// Only the indexes of the parts tell whose lines they hold.
Task<Result<PartTotals>> sum_expired_rows(NodeEnvironment environment, NodeId node, ShardId shard,
                                          ExpiryPreview preview) {
  const ShardUsageRequest request{.shard = shard, .preview = std::move(preview)};
  const auto tenants = co_await call_node(environment.network, node, request, kUsageCallOptions);
  if (!tenants) co_return tenants.get_error();
  PartTotals totals;
  for (const auto& [tenant, usage] : *tenants)
    totals += {.row_count = usage.stored.line_count, .byte_count = usage.stored.get_byte_count()};
  co_return totals;
}

bool is_complete(const ReplicaStatus& status) {
  // Its visible parts end before the first one that it has yet to fetch.
  return status.state == ReplicaState::kActive && !status.lacks_store_quorum &&
         (status.pending_part_count == 0 || status.position >= status.log_position);
}

Task<Result<PartTotals>> sum_expired_parts(NodeEnvironment environment, Semaphore& permits, ShardId shard,
                                           RetentionSetting setting) {
  const Semaphore::Permit permit = co_await permits.acquire_permit();
  const auto statuses = co_await read_statuses(environment, {.shard = shard, .reads_block_ages = true});
  if (!statuses) co_return statuses.get_error();
  std::vector<NodeId> nodes;
  for (const auto& [node, status] : *statuses) {
    if (is_complete(status)) nodes.push_back(node);
  }
  // A lagging replica would omit parts.
  std::ranges::sort(nodes, std::greater(), [&](NodeId node) { return std::pair(statuses->at(node).position, node); });
  for (const NodeId node : nodes) {
    ExpiryPreview preview = make_preview(setting, *statuses);
    if (!setting.tenant_durations.empty()) {
      if (const auto totals = co_await sum_expired_rows(environment, node, shard, std::move(preview))) co_return totals;
    } else if (const auto status =
                   co_await call_node(environment.network, node, ReplicaStatusRequest{shard, StatusDetail::kParts});
               status && is_complete(*status)) {
      co_return sum_parts(
          preview_expired_parts(status->parts, setting.duration, preview.unix_time_ns, preview.block_ages));
    }
  }
  co_return make_error(ErrorCode::kDataUnavailable, "shard {} has no complete replica", shard);
}

// Throws Failure(kLogDiverged).
Task<DeletionEstimate> estimate_deletion(NodeEnvironment environment, RetentionSetting setting) {
  DeletionEstimate estimate;
  Semaphore permits(environment.runtime, kMaxConcurrentShards);
  TaskGroup<Result<PartTotals>> shards(environment.runtime);
  for (ShardId shard; shard.value < environment.directory.get_map()->shards.size(); shard = shard + 1)
    shards.spawn_task(sum_expired_parts(environment, permits, shard, setting));
  while (const auto totals = co_await shards.wait_for_result()) {
    if (*totals) {
      estimate.totals += **totals;
    } else if (totals->get_error().code == ErrorCode::kLogDiverged) {
      throw Failure(totals->get_error());
    } else {
      ++estimate.unknown_shard_count;
    }
  }
  co_return estimate;
}

// What the shards' logs hold of one setting.
struct RecordSurvey {
  // A shard has logged the setting's version, or it is 0, which is not logged.
  bool is_version_recorded = false;
  // The shards of which fewer than two current replicas have answered, so that they may have logged a later version.
  std::set<ShardId> unknown_shards;
  // The shards that have not confirmed the setting, or a later one.
  std::set<ShardId> lagging_shards;
};

Task<Status> survey_shard(NodeEnvironment environment, ShardId shard, const RetentionSetting& setting,
                          RecordSurvey& survey) {
  const auto statuses = co_await read_statuses(environment, {shard});
  if (!statuses) co_return statuses.get_error();
  size_t current_count = 0;
  bool is_confirmed = false;
  for (const auto& [node, status] : *statuses) {
    current_count += status.is_current && contains_node(status.voters, node) ? 1 : 0;
    is_confirmed |= status.confirmed_retention.covers(setting);
    survey.is_version_recorded |= status.confirmed_retention.version >= setting.version;
  }
  if (current_count < 2) survey.unknown_shards.insert(shard);
  if (!is_confirmed) survey.lagging_shards.insert(shard);
  co_return Ok{};
}

// Throws Failure(kLogDiverged).
Task<RecordSurvey> survey_records(NodeEnvironment environment, RetentionSetting setting) {
  RecordSurvey survey{.is_version_recorded = setting.version == 0};
  TaskGroup<Status> shards(environment.runtime);
  for (ShardId shard; shard.value < environment.directory.get_map()->shards.size(); shard = shard + 1)
    shards.spawn_task(survey_shard(environment, shard, setting, survey));
  while (const auto status = co_await shards.wait_for_result()) status->throw_if_error();
  co_return survey;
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

// Throws Failure unless `command` may be applied to `map`.
void check_consent(const ClusterMap& map, const RetentionCommand& command,
                   const std::optional<SettingIdentity>& expected_setting, const DeletionEstimate& estimate) {
  const RetentionChange& change = command.change;
  const RetentionSetting setting = change.apply_to(map);
  if (expected_setting && *expected_setting != identify_setting(map) && !change.is_applied(map))
    throw_superseded(map, change);
  if (!change.needs_confirmation(map)) return;
  if (!command.is_confirmed) {
    throw_failure(
        ErrorCode::kConflict,
        "{} {} deletes {}{} lines now; repeat the request with confirm=true and the precondition of a dry run",
        change.is_shortening(map) ? "shortening the retention to" : "resuming the expiry after",
        format_duration(change.get_duration(setting)), estimate.unknown_shard_count > 0 ? "at least " : "",
        estimate.totals.row_count);
  }
  // A request that a proxy has delayed would otherwise override a later one.
  if (!expected_setting) {
    throw_failure(ErrorCode::kBadRequest,
                  "the parameter precondition is missing: send the request with dry_run=true, and pass the "
                  "precondition of its response");
  }
}

// Yields the resulting map. It fails if another command has set another value since `previous_map`. Within a version,
// the longer retentions apply, so only a lengthening may keep it.
Task<std::shared_ptr<const ClusterMap>> write_setting(NodeEnvironment environment,
                                                      std::shared_ptr<const ClusterMap> previous_map,
                                                      RetentionChange change, bool raises_version) {
  std::shared_ptr<const ClusterMap> written_map;
  const auto edit_map = [&](ClusterMap& map) {
    RetentionSetting setting = change.apply_to(map);
    if (identify_setting(map) == identify_setting(*previous_map) && get_lineage(map) == get_lineage(*previous_map)) {
      setting.version = get_next_retention_version(map) - (raises_version ? 0 : 1);
      map.assign_retention_setting(std::move(setting));
      if (change.is_resuming(map)) map.is_expiry_suspended = false;
    } else if (!change.is_applied(map)) {
      throw_superseded(map, change);
    }
    written_map = std::make_shared<const ClusterMap>(map);
  };
  (co_await environment.directory.update_map(edit_map)).throw_if_error();
  co_await collect_cluster_maps(environment);
  co_return written_map;
}

// A rollback of the store can hide earlier changes in the map or the logs of an absent node, and this one must outrank
// them all. A version is raised only once a shard has logged it, so a hidden one is at most one above the highest in
// any log. Once every shard has shown that the map has that version, one raise therefore ties with any hidden change,
// and a second outranks it. Every attempt does so by itself, even for an unchanged value, so it does not matter where
// an earlier one has failed. The new version also cancels every delayed request.
Task<> commit_change(NodeEnvironment environment, std::shared_ptr<const ClusterMap> map, RetentionChange change,
                     bool has_absent_node) {
  const bool is_shortening = change.is_shortening(*map);
  bool is_written = false;
  TimePoint deadline = environment.runtime.get_time() + kRecordTimeout;
  for (int raise_count = has_absent_node ? 2 : 1;;) {
    const RecordSurvey survey = co_await survey_records(environment, map->get_retention_setting());
    if (raise_count == 0 && survey.lagging_shards.empty()) co_return;
    const bool is_raise_counted = raise_count > 0 && survey.is_version_recorded && survey.unknown_shards.empty();
    // The value applies at once, even if the command cannot complete.
    if (is_raise_counted || (!is_written && (survey.is_version_recorded || !is_shortening))) {
      const uint64_t surveyed_version = map->retention_version;
      map = co_await write_setting(environment, map, change, survey.is_version_recorded);
      is_written = true;
      if (is_raise_counted && map->retention_version > surveyed_version) --raise_count;
      deadline = environment.runtime.get_time() + kRecordTimeout;
    } else if (environment.runtime.get_time() < deadline) {
      co_await sleep_for(environment.runtime, kRecordPollInterval);
    } else if (!is_written) {
      throw_failure(ErrorCode::kNotEnoughReplicas,
                    "no shard has recorded the present retention yet; repeat the command once a shard accepts inserts");
    } else if (is_shortening && !has_absent_node && raise_count == 0) {
      // No node hides a change, and full disks may be the reason for this one.
      co_return;
    } else {
      throw_failure(ErrorCode::kNotEnoughReplicas,
                    "the retention is set, but shard {} has not recorded it, and could return to a shorter one "
                    "if the store were rolled back; repeat the command once that shard accepts inserts",
                    *(survey.unknown_shards.empty() ? survey.lagging_shards : survey.unknown_shards).begin());
    }
  }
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
    PeerMaps peer_maps;
    if (!command.is_dry_run) peer_maps = co_await collect_cluster_maps(environment);
    const std::shared_ptr<const ClusterMap> old_map = environment.directory.get_map();
    check_change(*old_map, command.change);
    const std::optional<SettingIdentity> expected_setting = command.select_expected_setting(*old_map);
    const DeletionEstimate estimate = co_await estimate_deletion(environment, command.change.apply_to(*old_map));
    if (!command.is_dry_run) {
      check_consent(*old_map, command, expected_setting, estimate);
      const bool has_absent_node = peer_maps.size() < list_present_nodes(*old_map).size();
      co_await commit_change(environment, old_map, command.change, has_absent_node);
    }
    co_return RetentionOutcome{old_map, estimate};
  } catch (const Failure& failure) {
    co_return failure.get_error();
  }
}

}  // namespace wintrail
