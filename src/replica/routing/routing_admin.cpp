#include "replica/routing/routing_admin.h"

#include <spdlog/spdlog.h>

#include "coordination/placement.h"
#include "coordination/routing.h"
#include "replica/map_exchange.h"
#include "replica/replica_status.h"
#include "replica/routing/routing_messages.h"

namespace wintrail {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kChangeTimeout = 10s;
constexpr Duration kStartTimeout = 30s;
constexpr Duration kRetryDelay = 200ms;
// Covers the coordinators' first requests after a cold start, their retry, and this node's next poll.
constexpr Duration kMinIncarnationAge = 4s;

// Succeeds once this node's map has every change that shard 0 has recorded.
Task<Status> send_change(NodeEnvironment environment, ChangeRoutingRequest request, Duration timeout) {
  const TimePoint deadline = environment.runtime.get_time() + timeout;
  const Duration call_timeout = std::min(kCallTimeout, timeout);
  while (true) {
    Result<RoutingVersion> version = Error{};
    for (const NodeId node : environment.flow_control.health.rank_replicas(request.shard, ReplicaUse::kInsert)) {
      if (version) break;
      Result<RoutingVersion> reply = co_await call_node(environment.network, node, request, {.timeout = call_timeout});
      // A refusal that asks for restore-log says more than the silence of a later replica.
      if (reply || version.get_error().code != ErrorCode::kLogDiverged) version = std::move(reply);
    }
    if (version)
      co_return co_await environment.directory.wait_for_routing(*version,
                                                                environment.runtime.get_time() + call_timeout);
    if (environment.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kNotEnoughReplicas, "shard 0, which records routing changes, is unavailable: {}",
                           version.get_error().message);
    }
    co_await sleep_for(environment.runtime, kRetryDelay);
  }
}

// Beside an absent replica, a new shard starts only in the incarnation in which it was created. After a cold start of
// the store, each coordinator begins one.
Task<> wait_for_stable_incarnation(NodeEnvironment environment) {
  const auto is_responsive = [&](NodeId node) { return environment.network.is_responsive(node); };
  if (std::ranges::all_of(list_present_nodes(*environment.directory.get_map()), is_responsive)) co_return;
  const StoreLease& lease = environment.directory.get_store_lease();
  const TimePoint deadline = environment.runtime.get_time() + kChangeTimeout;
  while (environment.runtime.get_time() < std::min(deadline, lease.get_incarnation_time() + kMinIncarnationAge)) {
    co_await sleep_for(environment.runtime, kRetryDelay);
  }
}

// Without a store incarnation, a shard starts only with all of its replicas. Until then it would fail every backup,
// deletion and usage report, and no command removes it.
Status check_new_replicas(NodeEnvironment environment, uint32_t shard_count, const std::set<NodeId>& avoided_nodes) {
  ClusterMap map = *environment.directory.get_map();
  const size_t first_index = map.shards.size();
  if (shard_count <= first_index) return Ok{};
  append_shards(map, shard_count, avoided_nodes);
  for (const ShardPlacement& placement : std::span(map.shards).subspan(first_index)) {
    for (const NodeId node : placement.replicas) {
      if (environment.network.is_responsive(node)) continue;
      return make_error(ErrorCode::kNotEnoughReplicas,
                        "the new shards need {}, which is unreachable, so none was added; repeat the command when "
                        "it has returned",
                        map.nodes[node.value].name);
    }
  }
  return Ok{};
}

Task<Status> create_shards(NodeEnvironment environment, uint32_t shard_count, StoreIncarnation incarnation,
                           std::set<NodeId> avoided_nodes) {
  for (const NodeId node : list_present_nodes(*environment.directory.get_map())) {
    if (!environment.network.is_responsive(node)) avoided_nodes.insert(node);
  }
  if (incarnation == StoreIncarnation()) {
    if (const Status status = check_new_replicas(environment, shard_count, avoided_nodes); !status) co_return status;
  }
  // The shards are planned together, because one transaction's are too few to form copysets.
  ClusterMap planned_map;
  size_t first_planned_shard = SIZE_MAX;
  const auto add_some_shards = [&](ClusterMap& map) {
    const size_t count = std::min<size_t>(shard_count, map.shards.size() + ClusterDirectory::kMaxAddedShardCount);
    if (count <= map.shards.size()) return;
    if (planned_map.nodes != map.nodes || map.shards.size() < first_planned_shard) {
      planned_map = map;
      first_planned_shard = map.shards.size();
      append_shards(planned_map, shard_count, avoided_nodes);
    }
    map.initial_shard_count = map.get_initial_shard_count();
    while (map.shards.size() < count) map.shards.push_back(planned_map.shards[map.shards.size()]);
  };
  Status status = Ok{};
  while (status && environment.directory.get_map()->shards.size() < shard_count) {
    status = co_await environment.directory.update_map(add_some_shards, incarnation);
  }
  co_return status;
}

Task<Status> wait_for_shard_start(NodeEnvironment environment, ShardId shard, TimePoint deadline) {
  while (true) {
    TaskGroup<Result<ReplicaStatus>> calls(environment.runtime);
    for (const NodeId node : get_placement(*environment.directory.get_map(), shard).replicas) {
      calls.spawn_task(call_node(environment.network, node, ReplicaStatusRequest{shard}));
    }
    size_t ready_count = 0;
    while (const auto status = co_await calls.wait_for_result()) {
      if (*status && (*status)->accepts_inserts && (*status)->state == ReplicaState::kActive && ++ready_count == 2) {
        co_return Ok{};
      }
    }
    if (environment.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kNotEnoughReplicas,
                           "new shard {} has {} of the 2 active replicas that it needs, so the routing is unchanged; "
                           "see `wintrail status`, and repeat the command",
                           shard, ready_count);
    }
    co_await sleep_for(environment.runtime, kRetryDelay);
  }
}

Task<Status> wait_for_shard_starts(NodeEnvironment environment, ShardId first_shard, uint32_t shard_count) {
  const TimePoint deadline = environment.runtime.get_time() + kStartTimeout;
  TaskGroup<Status> starts(environment.runtime);
  for (ShardId shard = first_shard; shard.value < shard_count; shard = shard + 1) {
    starts.spawn_task(wait_for_shard_start(environment, shard, deadline));
  }
  while (const auto status = co_await starts.wait_for_result()) {
    if (!*status) co_return *status;
  }
  co_return Ok{};
}

Status check_growth(const ClusterMap& map, uint32_t shard_count, uint32_t shards_per_group) {
  if (map.format_version < 2) {
    return make_error(ErrorCode::kConflict, "shards can be added once every node is upgraded; see `wintrail status`");
  }
  if (shard_count < map.shards.size() || shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kBadRequest, "the total must be from {}, the present shard count, to {}; it is {}",
                      map.shards.size(), kMaxShardCount, shard_count);
  }
  if (shards_per_group == 0) return make_error(ErrorCode::kBadRequest, "shards_per_group must be at least 1");
  return Ok{};
}

}  // namespace

Task<Status> confirm_routing(NodeEnvironment environment, Duration timeout) {
  return send_change(environment, {}, timeout);
}

Task<Status> change_routing(NodeEnvironment environment, RoutingVersion base_version, RoutingChange change) {
  const Status status = co_await send_change(environment, {ShardId(0), base_version + 1, change}, kChangeTimeout);
  if (!status) co_return status;
  const std::shared_ptr<const ClusterMap> map = environment.directory.get_map();
  if (map->get_routing_version() <= base_version || map->routing_changes[base_version.value] != change) {
    co_return make_error(ErrorCode::kConflict, "another change has become routing version {}", base_version + 1);
  }
  // A node that the update does not fit reads the map at its next poll.
  co_await collect_cluster_maps(environment, /*sends_only_routing_update=*/!change.spreads.empty());
  co_return Ok{};
}

Task<Status> add_shards(NodeEnvironment environment, uint32_t shard_count, std::optional<uint32_t> shards_per_group,
                        std::set<NodeId> avoided_nodes) {
  ClusterDirectory& directory = environment.directory;
  Status status = co_await directory.refresh_map();
  if (status) status = check_growth(*directory.get_map(), shard_count, shards_per_group.value_or(1));
  if (!status) co_return status;
  if (shard_count > directory.get_map()->shards.size()) co_await wait_for_stable_incarnation(environment);
  // Shard 0 shows that the new shards have never held a line, which a rolled-back map cannot. A later rollback ends
  // this incarnation.
  const StoreIncarnation incarnation = directory.get_store_lease().get_incarnation().value_or(StoreIncarnation());
  co_await collect_cluster_maps(environment);
  const ChangeRoutingRequest confirmation{.prepares_growth = shard_count > directory.get_map()->shards.size()};
  status = co_await send_change(environment, confirmation, kChangeTimeout);
  if (status) status = co_await create_shards(environment, shard_count, incarnation, std::move(avoided_nodes));
  if (status) co_await collect_cluster_maps(environment);
  while (status) {
    const ShardRouter router(*directory.get_map());
    const RoutingChange change{shard_count, shards_per_group.value_or(router.get_shards_per_group())};
    if (router.get_shard_count() == shard_count && router.get_shards_per_group() == change.shards_per_group) break;
    status = check_growth(*directory.get_map(), shard_count, change.shards_per_group);
    if (status) status = co_await wait_for_shard_starts(environment, ShardId(router.get_shard_count()), shard_count);
    if (status) status = co_await change_routing(environment, router.get_version(), change);
    if (status) spdlog::info("new lines go to {} shards, in groups of {}", shard_count, change.shards_per_group);
    // Another change came first, so this one is made again.
    if (!status && directory.get_map()->get_routing_version() > router.get_version()) status = Ok{};
  }
  co_return status;
}

}  // namespace wintrail
