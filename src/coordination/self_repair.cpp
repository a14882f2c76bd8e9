// One node at a time, the observer, probes all the others and starts moves. It is the first node in the map that is
// reachable and has a store quorum, and every other node probes only its predecessor to learn that it is not. So the
// cluster sends two messages per node and interval. Two observers at once are harmless, because each plans from the
// map that it swaps.
#include "coordination/self_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "coordination/placement.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

constexpr Duration kMinIdleInterval = 200ms;
constexpr Duration kMaxIdleInterval = 30s;
constexpr int kRoundsPerRepairDelay = 10;
constexpr int kRoundsPerTemporaryDelay = 5;
// While moves wait for others to finish, or a node is about to count as absent or as returned.
constexpr Duration kBusyInterval = 1s;
constexpr Duration kProbeTimeout = 2s;
// With more of the nodes unreachable than one in this many, on several machines, rebuilding would do more harm than
// good: it is a site, a network or the observer that has failed.
constexpr size_t kMassOutageDivisor = 4;
constexpr size_t kWitnessCount = 2;
// A slow or full peer may never catch up, and a drain must end even if self-repair is off.
constexpr Duration kPeerWaitTimeout = 30min;
// Longer than a machine's restart.
constexpr Duration kSourceWaitTimeout = 5min;

// Returns the `keys` that every call of the last `timeout` has named. `start_times` holds the state between calls.
template <class Key>
std::set<Key> select_overdue_keys(std::map<Key, TimePoint>& start_times, std::set<Key> keys, TimePoint time,
                                  Duration timeout) {
  std::erase_if(start_times, [&](const auto& entry) { return !keys.contains(entry.first); });
  std::erase_if(keys,
                [&](const Key& key) { return time - start_times.try_emplace(key, time).first->second < timeout; });
  return keys;
}

struct ProbeReply {
  // It reaches the store, and as an observer also another machine.
  bool can_observe = false;
  std::set<NodeId> unreachable_nodes;
  // Earlier releases do not report them.
  std::optional<std::set<ShardId>> active_shards;
  bool has_disk_problem = false;
  std::set<ShardId> lagging_shards;
  std::set<ShardId> unwritable_shards;
  std::set<ShardId> unwritable_log_shards;
  std::set<ShardId> current_shards;
};

// The receiver answers for itself, and probes `nodes` in turn.
struct ProbeRequest {
  static constexpr MessageType kType = MessageType::kProbeNodes;
  using Reply = ProbeReply;

  std::vector<NodeId> nodes;
  // Without it, the reply has only its first two fields.
  bool reads_health = true;
};

Duration select_idle_interval(const SelfRepairOptions& options) {
  Duration interval = kMaxIdleInterval;
  if (options.repair_after != 0s) interval = std::min(interval, options.repair_after / kRoundsPerRepairDelay);
  if (options.temporary_replica_after != 0s)
    interval = std::min(interval, options.temporary_replica_after / kRoundsPerTemporaryDelay);
  return std::max(interval, kMinIdleInterval);
}

// An absent replica counts. Otherwise the temporary moves would end a mass outage, and every rebuild would follow.
std::set<NodeId> list_replica_holders(const ClusterMap& map) {
  std::set<NodeId> nodes;
  for (const ShardPlacement& shard : map.shards) {
    for (const NodeId node : shard.list_permanent_replicas()) nodes.insert(node);
  }
  return nodes;
}

bool has_temporary_replicas(const ClusterMap& map) {
  return std::ranges::any_of(map.shards, [](const ShardPlacement& shard) { return shard.absent_replica.has_value(); });
}

std::string describe_move(const ClusterMap& map, const MovePolicy& policy, const ReplicaMove& move) {
  const std::string& source = map.nodes[move.source.value].name;
  const std::string& target = map.nodes[move.target.value].name;
  if (move.source == move.target)
    return fmt::format("making the temporary replica of shard {} on {} permanent", move.shard, target);
  return fmt::format("moving shard {} from {}{} {}to {}", move.shard, source,
                     policy.unreachable_nodes.contains(move.source) ? " (unreachable)" : "",
                     move.is_temporary                                             ? "temporarily "
                     : map.shards[move.shard.value].is_absent_replica(move.target) ? "back "
                                                                                   : "",
                     target);
}

std::set<std::pair<NodeId, ShardId>> list_inactive_replicas(const ClusterMap& map, const MovePolicy& policy) {
  auto replicas = policy.incomplete_replicas;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    for (const NodeId node : map.shards[shard.value].replicas) {
      if (policy.unreachable_nodes.contains(node)) replicas.emplace(node, shard);
    }
  }
  return replicas;
}

bool has_requested_moves(const ClusterMap& map) {
  const auto is_draining = [&](NodeId node) { return map.nodes[node.value].state == NodeState::kDraining; };
  return map.is_rebalancing || std::ranges::any_of(map.shards, [&](const ShardPlacement& shard) {
           return std::ranges::any_of(shard.replicas, is_draining) ||
                  (shard.absent_replica && is_draining(shard.absent_replica->node));
         });
}

// Nodes without replicas do not count, so that machines which were repaired long ago do not block the next repair.
bool is_mass_outage(const ClusterMap& map, const std::set<NodeId>& unreachable_nodes) {
  const std::set<NodeId> holders = list_replica_holders(map);
  std::set<std::string_view> machines;
  size_t node_count = 0;
  for (const NodeId node : unreachable_nodes) {
    if (!holders.contains(node)) continue;
    machines.insert(map.nodes[node.value].machine);
    ++node_count;
  }
  return machines.size() > 1 && node_count * kMassOutageDivisor > holders.size();
}

}  // namespace

class SelfRepair::Implementation {
 public:
  Implementation(NodeId local_node, Runtime& runtime, Network& network, ClusterDirectory& directory,
                 SelfRepairOptions options, HealthReader read_health)
      : local_node_(local_node),
        runtime_(runtime),
        network_(network),
        directory_(directory),
        read_health_(std::move(read_health)),
        repair_after_(options.repair_after),
        temporary_replica_after_(options.temporary_replica_after),
        idle_interval_(select_idle_interval(options)) {
    serve_requests<ProbeRequest>(network,
                                 [this](NodeId, ProbeRequest request) { return answer_probe(std::move(request)); });
    tasks_.spawn_task(run_rounds());
  }

  // A node's isolation can be an interval old, so it delays only moves that are planned again, not a command.
  Task<MovePolicy> survey_nodes(bool avoids_isolated_nodes) {
    const std::shared_ptr<const ClusterMap> map = directory_.get_map();
    const ProbeResults replies = co_await probe_nodes(list_present_nodes(*map), {});
    MovePolicy policy;
    for (const auto& [node, reply] : replies) {
      if (!reply) policy.unreachable_nodes.insert(node);
      if (reply && reply->has_disk_problem) policy.disk_problem_nodes.insert(node);
      if (reply && (reply->has_disk_problem || (avoids_isolated_nodes && !reply->can_observe)))
        policy.unwritable_nodes.insert(node);
    }
    for (ShardId shard; shard.value < map->shards.size(); shard = shard + 1) {
      const ShardPlacement& placement = map->shards[shard.value];
      ReplicaSet nodes = placement.replicas;
      if (placement.absent_replica) nodes.push_back(placement.absent_replica->node);
      for (const NodeId node : nodes) {
        const auto reply = replies.find(node);
        if (reply == replies.end() || !reply->second || !reply->second->active_shards) continue;
        if (reply->second->current_shards.contains(shard)) policy.current_replicas.emplace(node, shard);
        if (!reply->second->active_shards->contains(shard)) policy.incomplete_replicas.emplace(node, shard);
        if (reply->second->lagging_shards.contains(shard)) policy.lagging_replicas.emplace(node, shard);
        if (reply->second->unwritable_shards.contains(shard)) policy.unwritable_replicas.emplace(node, shard);
        if (reply->second->unwritable_log_shards.contains(shard)) policy.unwritable_logs.emplace(node, shard);
      }
    }
    // Only the observer knows which of them have been away for long.
    policy.interrupted_replicas = list_inactive_replicas(*map, policy);
    co_return policy;
  }

 private:
  using ProbeResults = std::map<NodeId, Result<ProbeReply>>;

  Task<std::pair<NodeId, Result<ProbeReply>>> probe_node(NodeId node, ProbeRequest request) {
    const Duration timeout = request.nodes.empty() ? kProbeTimeout : 2 * kProbeTimeout;
    co_return std::pair(node, co_await call_node(network_, node, request, {.timeout = timeout}));
  }

  Task<ProbeResults> probe_nodes(std::vector<NodeId> nodes, ProbeRequest request = {.reads_health = false}) {
    TaskGroup<std::pair<NodeId, Result<ProbeReply>>> probes(runtime_);
    for (const NodeId node : nodes) probes.spawn_task(probe_node(node, request));
    ProbeResults results;
    while (auto result = co_await probes.wait_for_result()) results.insert(std::move(*result));
    co_return results;
  }

  Task<std::set<NodeId>> find_unreachable_nodes(std::vector<NodeId> nodes) {
    std::set<NodeId> unreachable_nodes;
    for (const auto& [node, reply] : co_await probe_nodes(std::move(nodes))) {
      if (!reply) unreachable_nodes.insert(node);
    }
    co_return unreachable_nodes;
  }

  Task<Result<ProbeReply>> answer_probe(ProbeRequest request) {
    std::set<NodeId> unreachable_nodes = co_await find_unreachable_nodes(std::move(request.nodes));
    LocalHealth health;
    if (request.reads_health) health = co_await read_health_();
    co_return ProbeReply{directory_.has_quorum() && !is_isolated_, std::move(unreachable_nodes),
                         std::move(health.active_shards),          health.has_disk_problem,
                         std::move(health.lagging_shards),         std::move(health.unwritable_shards),
                         std::move(health.unwritable_log_shards),  std::move(health.current_shards)};
  }

  // Probes the earlier nodes from the nearest, in batches that double.
  Task<bool> is_observer() {
    if (!directory_.has_quorum() || directory_.is_store_behind()) co_return false;
    std::vector<NodeId> nodes = list_present_nodes(*directory_.get_map());
    std::erase_if(nodes, [this](NodeId node) { return node >= local_node_; });
    for (size_t batch_size = 1; !nodes.empty(); batch_size *= 2) {
      const auto batch_begin = nodes.end() - static_cast<ptrdiff_t>(std::min(batch_size, nodes.size()));
      for (const auto& [node, reply] : co_await probe_nodes({batch_begin, nodes.end()})) {
        if (reply && reply->can_observe) co_return false;
      }
      nodes.erase(batch_begin, nodes.end());
    }
    co_return true;
  }

  // Yields those of `suspects` that nodes on two other machines cannot reach either.
  Task<std::set<NodeId>> confirm_failures(std::set<NodeId> suspects, std::set<NodeId> unreachable_nodes) {
    const std::shared_ptr<const ClusterMap> map = directory_.get_map();
    std::vector<NodeId> candidates = list_present_nodes(*map);
    std::rotate(candidates.begin(),
                candidates.begin() + static_cast<ptrdiff_t>(runtime_.draw_random() % candidates.size()),
                candidates.end());
    std::set<std::string_view> machines{map->nodes[local_node_.value].machine};
    std::vector<NodeId> witnesses;
    for (const NodeId node : candidates) {
      if (witnesses.size() == kWitnessCount) break;
      if (!unreachable_nodes.contains(node) && machines.insert(map->nodes[node.value].machine).second)
        witnesses.push_back(node);
    }
    if (witnesses.empty()) suspects.clear();
    const ProbeRequest request{{suspects.begin(), suspects.end()}, /*reads_health=*/false};
    for (const auto& [witness, reply] : co_await probe_nodes(witnesses, request)) {
      for (const NodeId suspect : std::set(suspects)) {
        if (reply && reply->unreachable_nodes.contains(suspect)) continue;
        suspects.erase(suspect);
        if (!reply) continue;
        absence_start_times_.erase(suspect);
        silence_start_times_.erase(suspect);
        std::erase_if(interruption_start_times_, [&](const auto& entry) { return entry.first.first == suspect; });
      }
    }
    co_return suspects;
  }

  Task<std::set<NodeId>> find_failed_nodes(std::set<NodeId> unreachable_nodes) {
    const std::shared_ptr<const ClusterMap> map = directory_.get_map();
    const TimePoint time = runtime_.get_time();
    // After a pause of this process, nothing is known about the time in between.
    const bool was_paused = time - std::exchange(last_survey_time_, time) > (2 * idle_interval_) + (10 * kProbeTimeout);
    std::erase_if(absence_start_times_,
                  [&](const auto& entry) { return was_paused || !unreachable_nodes.contains(entry.first); });
    if (repair_after_ == 0s || is_mass_outage(*map, unreachable_nodes)) {
      absence_start_times_.clear();
      co_return std::set<NodeId>();
    }
    // Those without replicas too: a dead site, or a dead successor of a draining node, would block every later move.
    std::set<NodeId> suspects;
    for (const NodeId node : unreachable_nodes) {
      const TimePoint start_time = absence_start_times_.try_emplace(node, time).first->second;
      if (time - start_time >= repair_after_) suspects.insert(node);
    }
    if (suspects.empty()) co_return suspects;
    co_return co_await confirm_failures(std::move(suspects), std::move(unreachable_nodes));
  }

  // Unlike a repair, this goes on in a mass outage: it copies no history, and a site's outage is its main use.
  Task<std::set<NodeId>> find_absent_nodes(std::set<NodeId> unreachable_nodes) {
    std::set<NodeId> suspects;
    const std::shared_ptr<const ClusterMap> map = directory_.get_map();
    if (temporary_replica_after_ == 0s || !map->has_supported_format()) co_return suspects;
    for (const ShardPlacement& shard : map->shards) {
      for (const NodeId node : shard.replicas) {
        if (unreachable_nodes.contains(node)) suspects.insert(node);
      }
    }
    suspects =
        select_overdue_keys(silence_start_times_, std::move(suspects), runtime_.get_time(), temporary_replica_after_);
    if (suspects.empty()) co_return suspects;
    co_return co_await confirm_failures(std::move(suspects), std::move(unreachable_nodes));
  }

  std::set<NodeId> find_returned_nodes(const std::set<NodeId>& unreachable_nodes) {
    std::set<NodeId> nodes;
    for (const ShardPlacement& shard : directory_.get_map()->shards) {
      if (shard.absent_replica && !unreachable_nodes.contains(shard.absent_replica->node))
        nodes.insert(shard.absent_replica->node);
    }
    return select_overdue_keys(return_start_times_, std::move(nodes), runtime_.get_time(), temporary_replica_after_);
  }

  std::set<NodeId> find_abandoned_targets(const std::set<NodeId>& unwritable_nodes) {
    std::erase_if(disk_problem_start_times_,
                  [&](const auto& entry) { return !unwritable_nodes.contains(entry.first); });
    const TimePoint time = runtime_.get_time();
    std::set<NodeId> nodes;
    for (const NodeId node : unwritable_nodes) {
      const TimePoint start_time = disk_problem_start_times_.try_emplace(node, time).first->second;
      if (repair_after_ != 0s && time - start_time >= repair_after_) nodes.insert(node);
    }
    return nodes;
  }

  std::set<NodeId> find_overdue_nodes(const MovePolicy& policy) {
    std::set<NodeId> nodes = policy.unwritable_nodes;
    for (const auto& [node, shard] : policy.lagging_replicas) nodes.insert(node);
    // A slow node also misses probes.
    for (const NodeId node : policy.unreachable_nodes) {
      if (lag_start_times_.contains(node)) nodes.insert(node);
    }
    return select_overdue_keys(lag_start_times_, std::move(nodes), runtime_.get_time(), kPeerWaitTimeout);
  }

  // An absence counts only if witnesses confirm it, because this node's link may be the cause.
  Task<std::set<std::pair<NodeId, ShardId>>> find_interrupted_replicas(MovePolicy policy) {
    const std::shared_ptr<const ClusterMap> map = directory_.get_map();
    auto replicas = list_inactive_replicas(*map, policy);
    const auto overdue_replicas =
        select_overdue_keys(interruption_start_times_, replicas, runtime_.get_time(), kSourceWaitTimeout);
    std::set<NodeId> absent_nodes;
    for (const auto& [node, shard] : overdue_replicas) {
      if (policy.unreachable_nodes.contains(node) && !policy.failed_nodes.contains(node) &&
          map->nodes[node.value].state == NodeState::kDraining)
        absent_nodes.insert(node);
    }
    if (!absent_nodes.empty()) absent_nodes = co_await confirm_failures(absent_nodes, policy.unreachable_nodes);
    for (const auto& [node, shard] : overdue_replicas) {
      if (!policy.unreachable_nodes.contains(node) || absent_nodes.contains(node)) replicas.erase({node, shard});
    }
    co_return replicas;
  }

  // Yields true if it started a move.
  Task<bool> observe_cluster() {
    MovePolicy policy = co_await survey_nodes(/*avoids_isolated_nodes=*/true);
    policy.failed_nodes = co_await find_failed_nodes(policy.unreachable_nodes);
    policy.absent_nodes = co_await find_absent_nodes(policy.unreachable_nodes);
    policy.returned_nodes = find_returned_nodes(policy.unreachable_nodes);
    policy.abandoned_targets = find_abandoned_targets(policy.unwritable_nodes);
    policy.overdue_nodes = find_overdue_nodes(policy);
    policy.interrupted_replicas = co_await find_interrupted_replicas(policy);
    const std::shared_ptr<const ClusterMap> map = directory_.get_map();
    is_isolated_ = std::ranges::all_of(list_present_nodes(*map), [&](NodeId node) {
      return policy.unreachable_nodes.contains(node) ||
             map->nodes[node.value].machine == map->nodes.at(local_node_.value).machine;
    });
    if (policy.failed_nodes.empty() && policy.absent_nodes.empty() && policy.abandoned_targets.empty() &&
        !has_requested_moves(*map) && !has_temporary_replicas(*map)) {
      co_return false;
    }
    ClusterMap planned_map = *map;
    advance_moves(planned_map, policy);
    if (planned_map == *map) co_return false;

    for (const ReplicaMove& move : plan_moves(*map, policy)) spdlog::info("{}", describe_move(*map, policy, move));
    const Status status =
        co_await directory_.update_map([&policy](ClusterMap& stored_map) { advance_moves(stored_map, policy); });
    if (!status) spdlog::warn("cannot start moves: {}", status.get_error().message);
    co_return true;
  }

  Task<> run_rounds() {
    // Spreads the nodes' rounds over the interval.
    TimePoint round_time = runtime_.get_time() + Duration(runtime_.draw_random() % idle_interval_.count());
    while (true) {
      const std::shared_ptr<const ClusterMap> map = directory_.get_map();
      co_await directory_.get_change_signal().wait_until(round_time, [&] {
        return directory_.get_map() != map &&
               (!absence_start_times_.empty() || has_requested_moves(*directory_.get_map()));
      });
      const bool has_work = repair_after_ != 0s || temporary_replica_after_ != 0s ||
                            has_requested_moves(*directory_.get_map()) || has_temporary_replicas(*directory_.get_map());
      const bool is_active = has_work && co_await is_observer();
      if (!is_active) {
        absence_start_times_.clear();
        silence_start_times_.clear();
        return_start_times_.clear();
        disk_problem_start_times_.clear();
        lag_start_times_.clear();
        interruption_start_times_.clear();
        is_isolated_ = false;
      }
      const bool has_moved = is_active && co_await observe_cluster();
      const bool is_busy = has_moved || !silence_start_times_.empty() || !return_start_times_.empty() ||
                           (is_active && has_requested_moves(*directory_.get_map()));
      round_time = is_busy ? runtime_.get_time() + std::min(kBusyInterval, idle_interval_)
                           : get_next_multiple(runtime_.get_time(), idle_interval_, directory_.get_tick_phase());
    }
  }

  NodeId local_node_;
  Runtime& runtime_;
  Network& network_;
  ClusterDirectory& directory_;
  HealthReader read_health_;
  Duration repair_after_;
  Duration temporary_replica_after_;
  Duration idle_interval_;
  // On the observer only.
  std::map<NodeId, TimePoint> absence_start_times_;
  // Unlike those, they run in a mass outage.
  std::map<NodeId, TimePoint> silence_start_times_;
  std::map<NodeId, TimePoint> return_start_times_;
  std::map<NodeId, TimePoint> disk_problem_start_times_;
  std::map<NodeId, TimePoint> lag_start_times_;
  std::map<std::pair<NodeId, ShardId>, TimePoint> interruption_start_times_;
  TimePoint last_survey_time_;
  bool is_isolated_ = false;
  TaskScope tasks_;
};

SelfRepair::SelfRepair(NodeId local_node, Runtime& runtime, Network& network, ClusterDirectory& directory,
                       SelfRepairOptions options, HealthReader read_health)
    : implementation_(
          std::make_unique<Implementation>(local_node, runtime, network, directory, options, std::move(read_health))) {}

Task<MovePolicy> SelfRepair::survey_nodes() { return implementation_->survey_nodes(/*avoids_isolated_nodes=*/false); }

SelfRepair::~SelfRepair() = default;

}  // namespace wintrail
