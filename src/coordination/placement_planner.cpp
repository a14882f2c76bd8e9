#include "coordination/placement_planner.h"

#include <algorithm>
#include <deque>
#include <map>
#include <span>
#include <tuple>

#include "common/result.h"

namespace wintrail {
namespace {

ReplicaSet list_peers(const ShardPlacement& shard, NodeId node) {
  ReplicaSet peers = shard.is_absent_replica(node) ? shard.list_permanent_replicas() : shard.replicas;
  std::erase(peers, node);
  return peers;
}

template <class Counts>
int get_count(const Counts& counts, const typename Counts::key_type& key) {
  const auto entry = counts.find(key);
  return entry == counts.end() ? 0 : entry->second;
}

}  // namespace

PlacementPlanner::PlacementPlanner(ClusterMap map, MovePolicy policy)
    : map_(std::move(map)), policy_(std::move(policy)) {
  std::map<std::string_view, size_t> machine_indexes;
  std::map<std::string_view, size_t> site_indexes;
  std::set<size_t> usable_sites;
  for (const NodeRecord& record : map_.nodes) {
    const NodeId id(nodes_.size());
    const bool has_failed = policy_.failed_nodes.contains(id);
    const NodeLoad& node = nodes_.emplace_back(
        NodeLoad{.machine = machine_indexes.try_emplace(record.machine, machine_indexes.size()).first->second,
                 .site = site_indexes.try_emplace(record.site, site_indexes.size()).first->second,
                 .is_usable = record.state == NodeState::kActive && !record.is_gateway_only && !has_failed,
                 .is_reachable = !has_failed && !policy_.unreachable_nodes.contains(id),
                 .is_writable = !policy_.unwritable_nodes.contains(id)});
    machines_.resize(machine_indexes.size());
    if (!node.is_usable) continue;
    ++machines_[node.machine].usable_node_count;
    usable_sites.insert(node.site);
  }
  required_site_count_ = std::min(kReplicasPerShard, usable_sites.size());
  for (const ShardPlacement& shard : map_.shards) count_placement(shard, 1);
}

size_t PlacementPlanner::count_usable_machines() const {
  return std::ranges::count_if(machines_, [](const MachineLoad& machine) { return machine.usable_node_count > 0; });
}

void PlacementPlanner::count_replicas(const ReplicaSet& replicas, int increment) {
  nodes_[replicas.front().value].writer_count += increment;
  machines_[nodes_[replicas.front().value].machine].writer_count += increment;
  for (const NodeId node : replicas) {
    const size_t machine = nodes_[node.value].machine;
    nodes_[node.value].replica_count += increment;
    machines_[machine].replica_count += increment;
    for (const NodeId peer : replicas) {
      node_pair_counts_[{node, peer}] += increment;
      machine_pair_counts_[{machine, nodes_[peer.value].machine}] += increment;
    }
  }
}

// A temporary move copies no history, so it delays no other move.
void PlacementPlanner::count_placement(const ShardPlacement& shard, int increment) {
  count_replicas(shard.list_permanent_replicas(), increment);
  if (shard.absent_replica) {
    nodes_[shard.incoming_replica.value].temporary_count += increment;
  } else if (shard.is_moving()) {
    machines_[nodes_[shard.incoming_replica.value].machine].incoming_count += increment;
  }
}

size_t PlacementPlanner::count_sites(const ReplicaSet& replicas, NodeId additional_node) const {
  size_t site_count = 1;
  for (auto node = replicas.begin(); node != replicas.end(); ++node) {
    const auto is_in_same_site = [&](NodeId other) { return nodes_[other.value].site == nodes_[node->value].site; };
    site_count += !is_in_same_site(additional_node) && std::none_of(replicas.begin(), node, is_in_same_site);
  }
  return site_count;
}

// `peers` may be fewer than two. A node in a new site is always welcome, even if the peers share theirs.
bool PlacementPlanner::can_join(const ReplicaSet& peers, NodeId node) const {
  const NodeLoad& load = nodes_[node.value];
  const auto shares_machine = [&](NodeId peer) { return nodes_[peer.value].machine == load.machine; };
  const auto shares_site = [&](NodeId peer) { return nodes_[peer.value].site == load.site; };
  return load.is_usable && std::ranges::none_of(peers, shares_machine) &&
         (std::ranges::none_of(peers, shares_site) || count_sites(peers, node) >= required_site_count_);
}

bool PlacementPlanner::can_take(const ShardPlacement& shard, const ReplicaSet& peers, NodeId node) const {
  return can_join(peers, node) && !contains_node(shard.replicas, node);
}

bool PlacementPlanner::is_current(ShardId shard, NodeId node) const {
  return nodes_[node.value].is_reachable && policy_.current_replicas.contains({node, shard}) &&
         !policy_.unwritable_logs.contains({node, shard});
}

bool PlacementPlanner::is_active(ShardId shard, NodeId node) const {
  return nodes_[node.value].is_reachable && !policy_.incomplete_replicas.contains({node, shard});
}

bool PlacementPlanner::is_complete(ShardId shard, NodeId node) const {
  return is_active(shard, node) && !policy_.lagging_replicas.contains({node, shard});
}

bool PlacementPlanner::has_complete_replica(ShardId shard, const ReplicaSet& nodes) const {
  return std::ranges::any_of(nodes, [&](NodeId node) { return is_complete(shard, node); });
}

bool PlacementPlanner::can_start_move(ShardId id, NodeId source) const {
  const ShardPlacement& shard = map_.shards[id.value];
  if (!contains_node(shard.replicas, source) || shard.absent_replica) return false;
  if (shard.is_moving() && shard.incoming_replica != source) return false;
  const auto is_reachable = [&](NodeId node) { return nodes_[node.value].is_reachable; };
  // A change of replicas completes only once it is in the local logs of two of the old ones.
  const auto can_write_log = [&](NodeId node) { return !policy_.unwritable_logs.contains({node, id}); };
  const bool can_record_change = std::ranges::count_if(shard.replicas, can_write_log) >= 2;
  const auto has_disk_problem = [&](NodeId node) {
    return policy_.disk_problem_nodes.contains(node) ||
           (can_record_change && policy_.unwritable_replicas.contains({node, id}));
  };
  const ReplicaSet peers = list_peers(shard, source);
  if (!std::ranges::all_of(peers, is_reachable)) return false;
  // A retiring replica serves no queries, so an active one waits for its peers' fetches, unless they cannot finish.
  // Two bad disks stop the shard's inserts, so neither waits for the other.
  const auto is_fetching = [&](NodeId node) {
    // A node that only lags in other shards still finishes its rebuild of this one.
    const bool is_overdue =
        policy_.overdue_nodes.contains(node) && (is_active(id, node) || policy_.unwritable_nodes.contains(node));
    return !is_complete(id, node) && !policy_.abandoned_targets.contains(node) && !is_overdue &&
           !(has_disk_problem(node) && has_disk_problem(source));
  };
  const bool has_complete_peer = has_complete_replica(id, peers);
  if (is_active(id, source)) return has_complete_peer && std::ranges::none_of(peers, is_fetching);
  // The shard may take no insert until this move, so it waits only if the source may return as the last complete one.
  const bool may_return = policy_.interrupted_replicas.contains({source, id}) &&
                          !policy_.failed_nodes.contains(source) && shard.retiring_replicas.empty();
  return has_complete_peer || !may_return;
}

bool PlacementPlanner::is_throttled(NodeId node) const {
  return machines_[nodes_[node.value].machine].incoming_count >= policy_.max_moves_per_machine;
}

// Returns the least loaded of the eligible nodes; among equals, the one that shares the fewest shards with `peers`.
template <class Predicate>
std::optional<NodeId> PlacementPlanner::select_node(const ReplicaSet& peers, bool is_writer,
                                                    Predicate is_eligible) const {
  std::optional<NodeId> best_node;
  std::tuple<int, bool, int, int, int, int> best_cost;
  for (NodeId node; node.value < nodes_.size(); node = node + 1) {
    const NodeLoad& load = nodes_[node.value];
    if ((best_node && load.replica_count > std::get<0>(best_cost)) || !is_eligible(node)) continue;
    int shared_by_nodes = 0;
    int shared_by_machines = 0;
    for (const NodeId peer : peers) {
      shared_by_nodes += get_count(node_pair_counts_, {node, peer});
      shared_by_machines += get_count(machine_pair_counts_, {load.machine, nodes_[peer.value].machine});
    }
    const MachineLoad& machine = machines_[load.machine];
    const std::tuple cost(load.replica_count, is_throttled(node), is_writer ? load.writer_count : 0, shared_by_nodes,
                          machine.replica_count * 1024 / machine.usable_node_count, shared_by_machines);
    if (!best_node || cost < best_cost) std::tie(best_node, best_cost) = std::tuple(node, cost);
  }
  return best_node;
}

std::vector<ShardPlacement> PlacementPlanner::append_shards(uint32_t shard_count) {
  while (map_.shards.size() < shard_count) {
    ReplicaSet replicas;
    while (replicas.size() < kReplicasPerShard) {
      const auto is_eligible = [&](NodeId candidate) { return can_join(replicas, candidate); };
      auto node = select_node(replicas, false, [&](NodeId candidate) {
        return nodes_[candidate.value].is_reachable && is_eligible(candidate);
      });
      if (!node) node = select_node(replicas, false, is_eligible);
      if (!node) throw_failure(ErrorCode::kBadRequest, "the nodes of one machine must all name the same site");
      replicas.push_back(*node);
    }
    add_shard(std::move(replicas));
  }
  return map_.shards;
}

// Shards with adjacent numbers form a group, so writers alternate between machines from the start.
void PlacementPlanner::add_shard(ReplicaSet replicas) {
  const auto count_writers = [&](NodeId node) {
    const MachineLoad& machine = machines_[nodes_[node.value].machine];
    return std::pair(nodes_[node.value].writer_count,
                     machine.writer_count * 1024 / std::max(machine.usable_node_count, 1));
  };
  std::ranges::rotate(replicas, std::ranges::min_element(replicas, {}, count_writers));
  count_replicas(replicas, 1);
  map_.shards.push_back({std::move(replicas)});
}

std::vector<ShardPlacement> PlacementPlanner::add_layout(const std::vector<ReplicaSet>& layout) {
  const size_t first_shard = map_.shards.size();
  for (const ReplicaSet& replicas : layout) add_shard(replicas);
  if (first_shard == 0) spread_writers();
  // The standbys take a failed machine's inserts and queries, and a copyset offers only two.
  absl::flat_hash_map<std::pair<size_t, size_t>, int> standby_counts;
  for (ShardPlacement& shard : std::span(map_.shards).subspan(first_shard)) {
    ReplicaSet& replicas = shard.replicas;
    const auto get_pair = [&](size_t index) {
      return std::pair(nodes_[replicas[0].value].machine, nodes_[replicas[index].value].machine);
    };
    if (get_count(standby_counts, get_pair(2)) < get_count(standby_counts, get_pair(1)))
      std::swap(replicas[1], replicas[2]);
    ++standby_counts[get_pair(1)];
  }
  return map_.shards;
}

std::vector<ShardPlacement> PlacementPlanner::place_shards(uint32_t shard_count) {
  append_shards(shard_count);
  // The last shards may have found only loaded nodes eligible.
  do {
    moves_.clear();
    plan_rebalance();
    for (ShardPlacement& shard : map_.shards) shard = {shard.replicas};
    for (MachineLoad& machine : machines_) machine.incoming_count = 0;
  } while (!moves_.empty());
  spread_writers();
  return map_.shards;
}

void PlacementPlanner::spread_writers() {
  for (bool is_improved = true; is_improved;) {
    is_improved = false;
    for (NodeId node; node.value < nodes_.size(); node = node + 1) is_improved |= shift_writer(node);
  }
}

// Searches breadth-first for a chain of shards along which one writer can pass to a node that has two fewer.
bool PlacementPlanner::shift_writer(NodeId source) {
  const int source_count = nodes_[source.value].writer_count;
  if (std::ranges::none_of(nodes_, [&](const NodeLoad& node) { return node.writer_count + 2 <= source_count; })) {
    return false;
  }
  std::multimap<NodeId, ReplicaSet*> shards_by_writer;
  for (ShardPlacement& shard : map_.shards) shards_by_writer.emplace(shard.replicas.front(), &shard.replicas);
  std::map<NodeId, ReplicaSet*> reached_through{{source, nullptr}};
  for (std::deque queue{source}; !queue.empty(); queue.pop_front()) {
    if (NodeId node = queue.front(); nodes_[node.value].writer_count + 2 <= source_count) {
      while (ReplicaSet* replicas = reached_through[node]) {
        const NodeId previous_writer = replicas->front();
        std::ranges::rotate(*replicas, std::ranges::find(*replicas, node));
        ++nodes_[node.value].writer_count;
        --nodes_[previous_writer.value].writer_count;
        node = previous_writer;
      }
      return true;
    }
    for (auto [entry, end] = shards_by_writer.equal_range(queue.front()); entry != end; ++entry) {
      for (const NodeId peer : *entry->second) {
        if (reached_through.emplace(peer, entry->second).second) queue.push_back(peer);
      }
    }
  }
  return false;
}

bool PlacementPlanner::has_possible_target(ShardId shard, NodeId source) const {
  const ReplicaSet peers = list_peers(map_.shards[shard.value], source);
  return select_node(peers, false, [&](NodeId node) { return node != source && can_join(peers, node); }).has_value();
}

std::optional<NodeId> PlacementPlanner::select_evacuation_target(const ShardPlacement& shard, NodeId source) const {
  const ReplicaSet peers = list_peers(shard, source);
  const auto is_ready = [&](NodeId node) {
    return nodes_[node.value].is_reachable && nodes_[node.value].is_writable && !is_throttled(node);
  };
  if (const auto successor = map_.nodes[source.value].successor; successor && can_take(shard, peers, *successor)) {
    return is_ready(*successor) ? successor : std::nullopt;
  }
  return select_node(peers, shard.list_permanent_replicas().front() == source,
                     [&](NodeId node) { return is_ready(node) && can_take(shard, peers, node); });
}

void PlacementPlanner::evacuate_replica(ShardId shard, NodeId source) {
  if (map_.shards[shard.value].is_absent_replica(source)) return replace_absent_replica(shard);
  if (!can_start_move(shard, source)) return;
  if (const auto target = select_evacuation_target(map_.shards[shard.value], source)) {
    plan_move({shard, source, *target});
  }
}

void PlacementPlanner::plan_evacuation(NodeId source) {
  for (ShardId shard; shard.value < map_.shards.size(); shard = shard + 1) evacuate_replica(shard, source);
}

void PlacementPlanner::plan_redirections() {
  for (ShardId id; id.value < map_.shards.size(); id = id + 1) {
    const std::optional<AbsentReplica>& absent = map_.shards[id.value].absent_replica;
    if (absent && policy_.abandoned_targets.contains(absent->node)) replace_absent_replica(id);
  }
  for (const auto& [node, id] : policy_.incomplete_replicas) {
    if (!policy_.abandoned_targets.contains(node) || id.value >= map_.shards.size()) continue;
    const ShardPlacement& shard = map_.shards[id.value];
    if (!shard.retiring_replicas.empty() && shard.incoming_replica == node) evacuate_replica(id, node);
  }
}

bool PlacementPlanner::is_returning(ShardId id) const {
  const std::optional<AbsentReplica>& absent = map_.shards[id.value].absent_replica;
  return absent && is_current(id, absent->node) && nodes_[absent->node.value].is_writable;
}

// The temporary replica stays if it may. That needs no entry in the log, and so works while a second voter is down.
void PlacementPlanner::replace_absent_replica(ShardId id) {
  // It has the history, so it returns first, and then moves like any other.
  if (is_returning(id)) return;
  const ShardPlacement& shard = map_.shards[id.value];
  const NodeId absent_node = shard.absent_replica->node;
  const NodeId temporary_node = shard.incoming_replica;
  // It may yet return as the last complete replica.
  if (!has_complete_replica(id, shard.replicas) && !policy_.failed_nodes.contains(absent_node) &&
      !policy_.abandoned_targets.contains(absent_node)) {
    return;
  }
  const NodeLoad& load = nodes_[temporary_node.value];
  const ReplicaSet peers = list_peers(shard, temporary_node);
  const bool can_redirect = std::ranges::all_of(peers, [&](NodeId node) { return nodes_[node.value].is_reachable; });
  const std::optional<NodeId> successor = map_.nodes[absent_node.value].successor;
  const bool is_preferred = can_join(peers, temporary_node) && !(successor && can_take(shard, peers, *successor));
  if (load.is_usable && load.is_reachable && load.is_writable && (is_preferred || !can_redirect)) {
    if (!is_throttled(temporary_node)) plan_move({id, temporary_node, temporary_node});
  } else if (const auto target = can_redirect ? select_evacuation_target(shard, absent_node) : std::nullopt) {
    plan_move({id, temporary_node, *target});
  }
}

// The site rule is only a preference, because a whole site may be down.
std::optional<NodeId> PlacementPlanner::select_temporary_target(const ShardPlacement& shard, NodeId source) const {
  const ReplicaSet peers = list_peers(shard, source);
  std::optional<NodeId> best_node;
  std::tuple<bool, bool, int, int> best_cost;
  for (NodeId node; node.value < nodes_.size(); node = node + 1) {
    const NodeLoad& load = nodes_[node.value];
    const auto shares_machine = [&](NodeId peer) { return nodes_[peer.value].machine == load.machine; };
    if (!load.is_usable || !load.is_reachable || !load.is_writable || node == source || shard.is_absent_replica(node) ||
        std::ranges::any_of(peers, shares_machine)) {
      continue;
    }
    // A retiring node has the log already, and reusing it keeps the list of those short.
    const std::tuple cost(!can_join(peers, node), !contains_node(shard.retiring_replicas, node),
                          load.replica_count + load.temporary_count, load.temporary_count);
    if (!best_node || cost < best_cost) std::tie(best_node, best_cost) = std::tuple(node, cost);
  }
  return best_node;
}

void PlacementPlanner::plan_temporary_moves() {
  for (ShardId id; id.value < map_.shards.size(); id = id + 1) {
    const ShardPlacement& shard = map_.shards[id.value];
    const auto source = std::ranges::find_if(shard.replicas, [&](NodeId node) {
      if (shard.is_moving() && node != shard.incoming_replica) return false;
      return policy_.absent_nodes.contains(node) ||
             (shard.absent_replica && (!nodes_[node.value].is_usable || policy_.abandoned_targets.contains(node)));
    });
    if (source == shard.replicas.end()) continue;
    // Both must log the change. A retiring replica serves no queries, so one must be able to.
    const ReplicaSet peers = list_peers(shard, *source);
    if (!std::ranges::all_of(peers, [&](NodeId node) { return is_current(id, node); }) ||
        std::ranges::none_of(peers, [&](NodeId node) { return is_active(id, node); })) {
      continue;
    }
    if (const auto target = select_temporary_target(shard, *source))
      plan_move({id, *source, *target, /*is_temporary=*/true});
  }
}

// A node that has only just returned may crash again, so the shard waits unless it gains from the return.
void PlacementPlanner::plan_returns() {
  for (ShardId id; id.value < map_.shards.size(); id = id + 1) {
    if (!is_returning(id)) continue;
    const ShardPlacement& shard = map_.shards[id.value];
    const NodeId absent_node = shard.absent_replica->node;
    const NodeId temporary_node = shard.incoming_replica;
    const ReplicaSet peers = list_peers(shard, temporary_node);
    // A retiring replica serves no queries, so one that has fetched the history stays until the other has it too.
    if (is_complete(id, temporary_node) && !is_active(id, absent_node)) continue;
    const bool gains_voter = !is_current(id, temporary_node);
    const bool gains_queries = !has_complete_replica(id, shard.replicas);
    const bool gains_site = count_sites(peers, absent_node) > count_sites(peers, temporary_node) &&
                            std::ranges::all_of(peers, [&](NodeId node) { return is_current(id, node); });
    if (policy_.returned_nodes.contains(absent_node) || gains_voter || gains_queries || gains_site)
      plan_move({id, temporary_node, absent_node});
  }
}

// Each move adds a site to its shard, or lowers the sum of the squared replica counts, so a rebalance ends.
bool PlacementPlanner::plan_rebalancing_move(NodeId source) {
  const NodeLoad& source_load = nodes_[source.value];
  std::optional<ReplicaMove> best_move;
  std::pair<int, int> best_cost;
  for (ShardId id; id.value < map_.shards.size(); id = id + 1) {
    const ShardPlacement& shard = map_.shards[id.value];
    if (!shard.retiring_replicas.empty() || !can_start_move(id, source)) continue;
    const ReplicaSet peers = list_peers(shard, source);
    const size_t site_count = count_sites(peers, source);
    const bool is_writer = shard.replicas.front() == source;
    const auto target = select_node(peers, is_writer, [&](NodeId node) {
      const NodeLoad& load = nodes_[node.value];
      const bool is_lighter = load.replica_count + 2 <= source_load.replica_count;
      if ((!is_lighter && site_count >= required_site_count_) || !load.is_reachable || !load.is_writable) return false;
      return can_take(shard, peers, node) && count_sites(peers, node) >= site_count + (is_lighter ? 0 : 1);
    });
    // Waiting for the best target is cheaper than moving the replica twice.
    if (!target || is_throttled(*target)) continue;
    const NodeLoad& target_load = nodes_[target->value];
    const std::pair cost(target_load.replica_count,
                         is_writer ? target_load.writer_count + 1 - source_load.writer_count : 0);
    if (!best_move || cost < best_cost)
      std::tie(best_move, best_cost) = std::pair(ReplicaMove{id, source, *target}, cost);
  }
  if (best_move) plan_move(*best_move);
  return best_move.has_value();
}

void PlacementPlanner::plan_rebalance() {
  std::vector<NodeId> sources;
  for (NodeId node; node.value < nodes_.size(); node = node + 1) {
    if (nodes_[node.value].is_usable && nodes_[node.value].is_reachable) sources.push_back(node);
  }
  while (!sources.empty()) {
    const auto source =
        std::ranges::max_element(sources, {}, [&](NodeId node) { return nodes_[node.value].replica_count; });
    if (!plan_rebalancing_move(*source)) sources.erase(source);
  }
}

bool PlacementPlanner::is_plan_valid(const ShardPlacement& shard) const {
  return std::ranges::all_of(shard.planned_replicas, [&](NodeId node) {
    ReplicaSet peers = shard.planned_replicas;
    std::erase(peers, node);
    return can_join(peers, node) && !policy_.abandoned_targets.contains(node);
  });
}

void PlacementPlanner::plan_regrouping() {
  std::vector<int> planned_counts(nodes_.size());
  for (const ShardPlacement& shard : map_.shards) {
    for (const NodeId node : shard.planned_replicas.empty() ? shard.list_permanent_replicas() : shard.planned_replicas)
      ++planned_counts[node.value];
  }
  // A node gives replicas away as it receives others, so that its disk needs no room for both.
  const auto plan_next_move = [&](ShardId id, bool may_overfill) {
    const ShardPlacement& shard = map_.shards[id.value];
    if (shard.is_moving()) return;
    for (const NodeId target : shard.planned_replicas) {
      const NodeLoad& load = nodes_[target.value];
      if (!load.is_reachable || !load.is_writable || is_throttled(target) ||
          (load.replica_count > planned_counts[target.value] && !may_overfill)) {
        continue;
      }
      for (const NodeId source : shard.replicas) {
        const ReplicaSet peers = list_peers(shard, source);
        if (!contains_node(shard.planned_replicas, source) && can_take(shard, peers, target) &&
            count_sites(peers, target) >= count_sites(peers, source) && can_start_move(id, source)) {
          return plan_move({id, source, target});
        }
      }
    }
  };
  for (ShardId id; id.value < map_.shards.size(); id = id + 1) plan_next_move(id, /*may_overfill=*/false);
  // One move breaks a cycle of full nodes. An outage must not pass for one.
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (planned_counts[index] > 0 && (!nodes_[index].is_reachable || !nodes_[index].is_writable)) return;
  }
  if (std::ranges::any_of(map_.shards, &ShardPlacement::is_moving)) return;
  for (ShardId id; id.value < map_.shards.size() && moves_.empty(); id = id + 1)
    plan_next_move(id, /*may_overfill=*/true);
}

void PlacementPlanner::plan_move(const ReplicaMove& move) {
  const ShardPlacement& shard = map_.shards[move.shard.value];
  count_placement(shard, -1);
  start_move(map_, move);
  count_placement(shard, 1);
  moves_.push_back(move);
}

}  // namespace wintrail
