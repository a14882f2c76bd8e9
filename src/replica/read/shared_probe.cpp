#include "replica/read/shared_probe.h"

#include <map>

namespace wintrail {
namespace {

// A frozen peer costs this once: the probes of single shards that follow hedge, and then prefer the other peer.
constexpr Duration kSharedProbeTimeout = 300ms;

struct StartedProbe {
  std::shared_ptr<Replica> replica;
  SnapshotSource::SharedProbe probe;
  std::shared_ptr<const Snapshot>& result;
};

Task<> probe_peer(Network& network, NodeId peer, std::vector<StartedProbe> probes) {
  SyncLogsRequest request;
  request.requests.reserve(probes.size());
  for (const StartedProbe& started : probes) {
    const ShardLog& log = started.replica->get_core().log;
    request.requests.push_back({log.get_shard(), log.make_request_exchange(peer)});
  }
  const auto replies = co_await call_node(network, peer, request, {.timeout = kSharedProbeTimeout});
  if (!replies || replies->size() != probes.size()) co_return;
  for (size_t index = 0; index < probes.size(); ++index) {
    const auto& [replica, probe, result] = probes[index];
    if (const std::optional<LogExchange>& reply = (*replies)[index])
      result = co_await replica->get_snapshots().finish_shared_probe(probe, *reply);
  }
}

}  // namespace

Task<std::vector<std::shared_ptr<const Snapshot>>> run_shared_probes(NodeContext& context,
                                                                     const ReplicaRegistry& registry,
                                                                     std::vector<ShardId> shards) {
  std::vector<std::shared_ptr<const Snapshot>> snapshots(shards.size());
  if (!context.directory.check_lineage()) co_return snapshots;
  std::map<NodeId, std::vector<StartedProbe>> probes_by_peer;
  for (size_t index = 0; index < shards.size(); ++index) {
    const auto replica = registry.find_replica(shards[index]);
    if (const auto probe = replica ? (*replica)->get_snapshots().start_shared_probe() : std::nullopt)
      probes_by_peer[probe->peer].push_back({*replica, *probe, snapshots[index]});
  }
  TaskGroup<Ok> calls(context.runtime);
  for (auto& [peer, probes] : probes_by_peer)
    calls.spawn_task(yield_ok(probe_peer(context.network, peer, std::move(probes))));
  while (co_await calls.wait_for_result()) {
  }
  co_return snapshots;
}

}  // namespace wintrail
