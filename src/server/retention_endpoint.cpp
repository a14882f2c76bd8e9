#include "server/retention_endpoint.h"

#include <set>

#include "common/units.h"
#include "replica/map_exchange.h"
#include "server/admin_precondition.h"
#include "server/parameters.h"
#include "server/responses.h"
#include "shard_state/retention_policy.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// Each reply lists all of a shard's parts.
constexpr size_t kMaxConcurrentShards = 16;
constexpr Duration kRecordTimeout = 8s;
constexpr Duration kRecordPollInterval = 250ms;

struct DeletionEstimate {
  PartTotals totals;
  size_t unknown_shard_count = 0;
  std::optional<Error> rollback_error;
  // A shard has logged the map's setting.
  bool is_setting_recorded = false;
};

Duration parse_retention(const HttpRequest& request) {
  const Duration retention = parse_duration(request.find_parameter("retention").value_or(""));
  if (retention < 1s) throw_failure(ErrorCode::kBadRequest, "retention must be at least 1s, such as 30d");
  return retention;
}

bool is_shortening(const ClusterMap& map, Duration retention) { return !map.retention || retention < *map.retention; }

// True if `retention` may delete lines that `map` keeps.
bool needs_confirmation(const ClusterMap& map, Duration retention) {
  return map.is_expiry_suspended || is_shortening(map, retention);
}

Task<Result<PartTotals>> sum_expired_parts(NodeEnvironment environment, Semaphore& permits, ShardId shard,
                                           Duration retention, bool& is_setting_recorded) {
  const Semaphore::Permit permit = co_await permits.acquire_permit();
  const ReplicaSet replicas = get_placement(*environment.directory.get_map(), shard).replicas;
  for (const NodeId node : replicas) {
    const auto status =
        co_await call_node(environment.network, node, ReplicaStatusRequest{shard, StatusDetail::kParts});
    // Its log may hold a longer retention than the map, against which a shortening would pass for a lengthening.
    if (status && (status->needs_restore ||
                   status->confirmed_retention > environment.directory.get_map()->get_retention_setting())) {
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
    co_return sum_parts(
        select_expired_parts(status->parts, retention, {environment.runtime.get_unix_time_ns(), status->unix_time_ns}));
  }
  co_return make_error(ErrorCode::kDataUnavailable, "shard {} has no complete replica", shard);
}

Task<DeletionEstimate> estimate_deletion(NodeEnvironment environment, Duration retention) {
  DeletionEstimate estimate;
  Semaphore permits(environment.runtime, kMaxConcurrentShards);
  TaskGroup<Result<PartTotals>> shards(environment.runtime);
  for (ShardId shard; shard.value < environment.directory.get_map()->shards.size(); shard = shard + 1) {
    shards.spawn_task(sum_expired_parts(environment, permits, shard, retention, estimate.is_setting_recorded));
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

// Yields `shard` unless it has logged and confirmed `setting`, or a later one, by `deadline`.
Task<std::optional<ShardId>> wait_for_record(NodeEnvironment environment, ShardId shard, RetentionSetting setting,
                                             TimePoint deadline) {
  while (environment.runtime.get_time() < deadline) {
    for (const NodeId node : environment.flow_control.health.rank_replicas(shard, ReplicaUse::kInsert)) {
      const auto status = co_await call_node(environment.network, node, ReplicaStatusRequest{shard});
      if (status && status->confirmed_retention >= setting) co_return std::nullopt;
    }
    co_await sleep_for(environment.runtime, kRecordPollInterval);
  }
  co_return shard;
}

// Yields the shards that have not recorded the map's setting in time. With `needs_all` false, one record suffices.
Task<std::set<ShardId>> wait_for_records(NodeEnvironment environment, bool needs_all) {
  const std::shared_ptr<const ClusterMap> map = environment.directory.get_map();
  const TimePoint deadline = environment.runtime.get_time() + kRecordTimeout;
  TaskGroup<std::optional<ShardId>> waits(environment.runtime);
  for (ShardId shard; shard.value < map->shards.size(); shard = shard + 1) {
    waits.spawn_task(wait_for_record(environment, shard, map->get_retention_setting(), deadline));
  }
  std::set<ShardId> shards;
  while (const auto shard = co_await waits.wait_for_result()) {
    if (!*shard && !needs_all) co_return std::set<ShardId>();
    if (*shard) shards.insert(**shard);
  }
  co_return shards;
}

}  // namespace

Task<HttpResponse> set_retention(NodeEnvironment environment, HttpRequest request) {
  const Duration retention = parse_retention(request);
  const bool is_dry_run = get_boolean_parameter(request, "dry_run");
  const bool is_confirmed = get_boolean_parameter(request, "confirm");
  (co_await environment.directory.refresh_map()).throw_if_error();
  // A node with a new disk has its map from the store, so only its peers can tell that the store was rolled back.
  if (!is_dry_run) co_await collect_cluster_maps(environment);
  const std::shared_ptr<const ClusterMap> old_map = environment.directory.get_map();
  if (old_map->format_version < 2) {
    throw_failure(ErrorCode::kConflict, "the retention can be set once every node is upgraded; see `wintrail status`");
  }
  // By default the request applies only to the setting that it found, since the estimate can take long.
  const std::optional<AdminPrecondition> precondition = find_precondition(*old_map, request);
  const RetentionSetting expected_setting =
      precondition ? RetentionSetting{precondition->retention_version,
                                      precondition->retention.value_or(old_map->get_retention_setting().duration)}
                   : old_map->get_retention_setting();
  if (precondition && old_map->is_expiry_suspended && precondition->restore_count != old_map->restore_count)
    throw_failure(ErrorCode::kConflict, "a restore has run since this command began; repeat the command");
  const DeletionEstimate estimate = co_await estimate_deletion(environment, retention);
  if (estimate.rollback_error) throw Failure(*estimate.rollback_error);
  if (!is_dry_run) {
    // The version stays at most one above a logged one, so that a change which a rollback hides cannot outrank the
    // next.
    bool is_recorded = old_map->retention_version == 0 || estimate.is_setting_recorded;
    if (!is_recorded && is_shortening(*old_map, retention)) {
      is_recorded = (co_await wait_for_records(environment, /*needs_all=*/false)).empty();
      if (!is_recorded) {
        throw_failure(
            ErrorCode::kNotEnoughReplicas,
            "no shard has recorded the present retention yet; repeat the command once a shard accepts inserts");
      }
    }
    const auto edit_map = [&](ClusterMap& map) {
      if (map.get_retention_setting() != expected_setting) {
        if (map.retention == retention) return;
        throw_failure(
            ErrorCode::kConflict,
            "the retention was set to {} after this command began; repeat the command if {} is still intended",
            format_duration(map.retention.value_or(0s)), format_duration(retention));
      }
      if (needs_confirmation(map, retention) && !is_confirmed) {
        throw_failure(ErrorCode::kConflict, "{} {} deletes {}{} lines now; repeat the request with confirm=true",
                      is_shortening(map, retention) ? "shortening the retention to" : "resuming the expiry after",
                      format_duration(retention), estimate.unknown_shard_count > 0 ? "at least " : "",
                      estimate.totals.row_count);
      }
      map.retention = retention;
      map.is_expiry_suspended = false;
      // An unchanged value gets a new version too, which cancels every delayed request. Within a version, the longer
      // value applies.
      map.retention_version = get_next_retention_version(map) - (is_recorded ? 0 : 1);
    };
    (co_await environment.directory.update_map(edit_map)).throw_if_error();
    co_await collect_cluster_maps(environment);
    // Only the records make the setting survive a rollback of the store.
    std::set<ShardId> shards;
    if (!is_shortening(*old_map, retention)) shards = co_await wait_for_records(environment, /*needs_all=*/true);
    if (!shards.empty()) {
      throw_failure(ErrorCode::kNotEnoughReplicas,
                    "the retention is set, but shard {} has not recorded it, and would return to the shorter one "
                    "if the store were rolled back; repeat the command once that shard accepts inserts",
                    *shards.begin());
    }
  }
  json::object body = {{"applied", !is_dry_run},
                       {"retention_seconds", retention / 1s},
                       {"previous_retention_seconds", nullptr},
                       {"needs_confirmation", needs_confirmation(*old_map, retention)},
                       {"expired_lines", estimate.totals.row_count},
                       {"expired_bytes", estimate.totals.byte_count},
                       {"unknown_shards", estimate.unknown_shard_count}};
  if (is_dry_run) body["precondition"] = encode_precondition(*old_map);
  if (old_map->retention) body["previous_retention_seconds"] = *old_map->retention / 1s;
  co_return make_json_response(std::move(body));
}

}  // namespace wintrail
