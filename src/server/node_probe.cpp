#include "server/node_probe.h"

#include "coordination/settings_negotiator.h"

namespace wintrail {
namespace {

Task<Ok> probe_read(ReplicaHost& replicas, ShardId shard, NodeProbe& probe) {
  const auto snapshot = co_await replicas.acquire_snapshot(shard, {.timeout = kNodeProbeTimeout / 2, .is_probe = true});
  if (snapshot) {
    probe.read_errors.erase(shard);
  } else {
    probe.read_errors[shard] = snapshot.get_error();
  }
  co_return Ok{};
}

// Any answer will do, also a refusal.
Task<Ok> probe_peer(Network& network, NodeId peer, NodeProbe& probe) {
  const auto reply = co_await call_node(network, peer, NodeSettingsRequest{});
  if (reply || (reply.get_error().code != ErrorCode::kUnreachable && reply.get_error().code != ErrorCode::kTimeout)) {
    probe.unreachable_peers.erase(peer);
  }
  co_return Ok{};
}

Task<Ok> probe_lag(ReplicaHost& replicas, const ReplicaStatus& status, std::set<ShardId>& lagging_shards) {
  const auto snapshot = co_await replicas.acquire_snapshot(status.shard, {.min_position = status.log_position,
                                                                          .allows_stale = true,
                                                                          .timeout = kNodeProbeTimeout / 2,
                                                                          .purpose = ReadPurpose::kNotification,
                                                                          .is_probe = true});
  if (snapshot) lagging_shards.erase(status.shard);
  co_return Ok{};
}

void spawn_lag_probes(TaskGroup<Ok>& attempts, ReplicaHost& replicas, const std::vector<ReplicaStatus>& statuses,
                      std::set<ShardId>& lagging_shards) {
  for (const ReplicaStatus& status : statuses) {
    if (status.state != ReplicaState::kActive || status.position >= status.log_position) continue;
    lagging_shards.insert(status.shard);
    attempts.spawn_task(probe_lag(replicas, status, lagging_shards));
  }
}

}  // namespace

Task<std::set<ShardId>> find_lagging_shards(Runtime& runtime, ReplicaHost& replicas,
                                            const std::vector<ReplicaStatus>& statuses) {
  const TimePoint deadline = runtime.get_time() + kNodeProbeTimeout;
  std::set<ShardId> shards;
  TaskGroup<Ok> attempts(runtime);
  spawn_lag_probes(attempts, replicas, statuses, shards);
  while (co_await attempts.wait_for_result(deadline)) {
  }
  co_return shards;
}

// Each attempt counts as failed until it has succeeded.
Task<NodeProbe> probe_node(NodeEnvironment environment, ReplicaHost& replicas,
                           const std::vector<ReplicaStatus>& statuses) {
  const TimePoint deadline = environment.runtime.get_time() + kNodeProbeTimeout;
  NodeProbe probe;
  std::set<NodeId> peers;
  TaskGroup<Ok> attempts(environment.runtime);
  for (const ReplicaStatus& status : statuses) {
    peers.insert(status.replicas.begin(), status.replicas.end());
    probe.read_errors[status.shard] = {ErrorCode::kTimeout, "neither a peer nor the store answered in time"};
    attempts.spawn_task(probe_read(replicas, status.shard, probe));
  }
  spawn_lag_probes(attempts, replicas, statuses, probe.lagging_shards);
  // A node without replicas still sends requests to them. A spare one probes only one shard, since there can be
  // hundreds.
  if (const std::shared_ptr<const ClusterMap> map = environment.directory.get_map(); statuses.empty()) {
    for (size_t index = 0; index < map->shards.size(); ++index) {
      if (map->nodes[environment.node.value].is_gateway_only || index == environment.node.value % map->shards.size())
        peers.insert(map->shards[index].replicas.begin(), map->shards[index].replicas.end());
    }
  }
  peers.erase(environment.node);
  probe.unreachable_peers = peers;
  for (const NodeId peer : peers) attempts.spawn_task(probe_peer(environment.network, peer, probe));
  while (co_await attempts.wait_for_result(deadline)) {
  }
  co_return probe;
}

}  // namespace wintrail
