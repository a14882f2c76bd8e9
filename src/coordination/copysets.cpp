#include "coordination/copysets.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <tuple>

#include "coordination/placement_planner.h"

namespace wintrail {
namespace {

// With fewer machines, two copysets each would still join 40% of all pairs, and would leave a repair too few targets.
constexpr size_t kMinMachineCount = 12;
// A machine rebuilds from two peers for each of its copysets. From this many machines on, a third copyset still leaves
// under a tenth of all pairs with a common shard.
constexpr size_t kMinMachineCountForThreeCopysets = 64;
// A layout with up to this many times the pairs of its copysets is kept, because regrouping moves much of the data.
constexpr double kToleratedPairRatio = 1.25;

using MachinePair = std::pair<size_t, size_t>;

struct Copyset {
  std::vector<size_t> machines;
  int shard_count = 0;
};

// The index of each node's value of `domain` among the distinct ones.
std::vector<size_t> index_domains(const ClusterMap& map, std::string NodeRecord::* domain) {
  std::map<std::string_view, size_t> indexes;
  std::vector<size_t> node_indexes;
  node_indexes.reserve(map.nodes.size());
  for (const NodeRecord& record : map.nodes)
    node_indexes.push_back(indexes.try_emplace(record.*domain, indexes.size()).first->second);
  return node_indexes;
}

template <class Visitor>
void visit_pairs(const std::vector<size_t>& machines, Visitor visit_pair) {
  for (const size_t machine : machines) {
    for (const size_t peer : machines) {
      if (machine != peer) visit_pair(MachinePair(machine, peer));
    }
  }
}

std::vector<size_t> list_machines(const std::vector<size_t>& node_machines, const ReplicaSet& replicas) {
  std::vector<size_t> machines;
  for (const NodeId node : replicas) machines.push_back(node_machines[node.value]);
  return machines;
}

// Divides each machine's replicas into equal shares, and joins three shares of one size into a copyset.
class CopysetBuilder {
 public:
  CopysetBuilder(const ClusterMap& map, const std::vector<ReplicaSet>& layout)
      : node_machines_(index_domains(map, &NodeRecord::machine)),
        machines_(map.nodes.size()),
        site_replica_counts_(map.nodes.size()),
        shard_count_(static_cast<int>(layout.size())) {
    const std::vector<size_t> node_sites = index_domains(map, &NodeRecord::site);
    size_t site_count = 1;
    for (const ReplicaSet& replicas : layout) {
      std::set<size_t> sites;
      for (const NodeId node : replicas) {
        Machine& machine = machines_[node_machines_[node.value]];
        is_applicable_ &= machine.replica_count == 0 || machine.site == node_sites[node.value];
        machine.site = node_sites[node.value];
        ++machine.replica_count;
        ++site_replica_counts_[machine.site];
        sites.insert(machine.site);
      }
      site_count = std::max(site_count, sites.size());
    }
    max_replicas_per_site_ = static_cast<int>(kReplicasPerShard + 1 - site_count);
    const size_t machine_count = std::ranges::count_if(machines_, &Machine::replica_count);
    is_applicable_ &= machine_count >= kMinMachineCount;
    for (Machine& machine : machines_) machine.share_count = machine_count < kMinMachineCountForThreeCopysets ? 2 : 3;
    for (const ShardPlacement& shard : map.shards) {
      visit_pairs(list_machines(node_machines_, shard.list_permanent_replicas()),
                  [this](MachinePair pair) { ++old_pair_counts_[pair]; });
    }
  }

  // Returns none if the layout has few machines or breaks the site rule, or a machine's nodes name different sites.
  std::vector<Copyset> build_copysets() {
    std::vector<Copyset> copysets;
    while (shard_count_ > 0 && is_applicable_) {
      Copyset copyset;
      while (copyset.machines.size() < kReplicasPerShard) {
        const std::optional<size_t> machine = select_machine(copyset.machines);
        if (!machine) return {};
        copyset.machines.push_back(*machine);
      }
      int max_count = shard_count_;
      for (const size_t machine : copyset.machines) max_count = std::min(max_count, machines_[machine].get_share());
      for (; copyset.shard_count < max_count; ++copyset.shard_count) {
        take_replicas(copyset, 1);
        if (is_feasible()) continue;
        take_replicas(copyset, -1);
        break;
      }
      if (copyset.shard_count == 0) return {};
      for (const size_t machine : copyset.machines)
        machines_[machine].share_count = std::max(machines_[machine].share_count - 1, 1);
      visit_pairs(copyset.machines, [this](MachinePair pair) { machines_[pair.first].peers.push_back(pair.second); });
      copysets.push_back(std::move(copyset));
    }
    return copysets;
  }

 private:
  struct Machine {
    size_t site = 0;
    // Those that are in no copyset yet.
    int replica_count = 0;
    int share_count = 0;
    std::vector<size_t> peers;

    int get_share() const { return (replica_count + share_count - 1) / share_count; }
  };

  void take_replicas(const Copyset& copyset, int count) {
    shard_count_ -= count;
    for (const size_t machine : copyset.machines) {
      machines_[machine].replica_count -= count;
      site_replica_counts_[machines_[machine].site] -= count;
    }
  }

  // The remaining replicas can form shards exactly if no machine and no site has too many of them.
  bool is_feasible() const {
    return std::ranges::max(machines_, {}, &Machine::replica_count).replica_count <= shard_count_ &&
           std::ranges::max(site_replica_counts_) <= max_replicas_per_site_ * shard_count_;
  }

  std::optional<size_t> select_machine(const std::vector<size_t>& members) const {
    std::optional<size_t> best_machine;
    std::tuple<bool, bool, int, int, bool, int, int, ptrdiff_t> best_rank;
    for (size_t index = 0; index < machines_.size(); ++index) {
      const Machine& machine = machines_[index];
      const auto shares_site = [&](size_t member) { return machines_[member].site == machine.site; };
      if (machine.replica_count == 0 || std::ranges::count(members, index) > 0 ||
          std::ranges::count_if(members, shares_site) == max_replicas_per_site_) {
        continue;
      }
      bool is_new_peer = true;
      int old_shard_count = 0;
      for (const size_t member : members) {
        is_new_peer &= std::ranges::count(machine.peers, member) == 0;
        if (const auto pair = old_pair_counts_.find({index, member}); pair != old_pair_counts_.end())
          old_shard_count += pair->second;
      }
      // Unequal shares leave remainders, and each of those needs another copyset.
      const int mismatch = members.empty() ? 0 : std::abs(machine.get_share() - machines_[members[0]].get_share());
      // Machines that are peers already must not be the last ones left.
      const ptrdiff_t waiting_peer_count = std::ranges::count_if(
          machine.peers, [&](size_t peer) { return machines_[peer].replica_count >= machine.replica_count; });
      // The first two elements select what every remaining shard must have.
      const std::tuple rank(site_replica_counts_[machine.site] == max_replicas_per_site_ * shard_count_,
                            machine.replica_count == shard_count_, machine.share_count, -mismatch, is_new_peer,
                            old_shard_count, machine.replica_count, waiting_peer_count);
      if (!best_machine || rank > best_rank) std::tie(best_machine, best_rank) = std::tuple(index, rank);
    }
    return best_machine;
  }

  std::vector<size_t> node_machines_;
  std::vector<Machine> machines_;
  std::vector<int> site_replica_counts_;
  int shard_count_;
  int max_replicas_per_site_ = 1;
  bool is_applicable_ = true;
  absl::flat_hash_map<MachinePair, int> old_pair_counts_;
};

// Returns each shard's machines. The shards that keep the most choose first.
std::vector<std::vector<size_t>> assign_copysets(std::vector<Copyset> copysets,
                                                 const std::vector<std::vector<size_t>>& old_machines) {
  std::vector<std::vector<size_t>> machines(old_machines.size());
  // Adjacent shards form a group, which takes one service's load, so they get different copysets.
  size_t next_index = 0;
  for (ptrdiff_t kept_count = kReplicasPerShard; kept_count >= 0; --kept_count) {
    for (size_t shard = 0; shard < machines.size(); ++shard) {
      const auto is_kept = [&](size_t machine) { return std::ranges::count(old_machines[shard], machine) > 0; };
      if (std::ssize(old_machines[shard]) < kept_count) continue;
      for (size_t offset = 0; offset < copysets.size() && machines[shard].empty(); ++offset) {
        Copyset& copyset = copysets[(next_index + offset) % copysets.size()];
        if (copyset.shard_count == 0 || std::ranges::count_if(copyset.machines, is_kept) < kept_count) continue;
        --copyset.shard_count;
        machines[shard] = copyset.machines;
        next_index += offset + 1;
      }
    }
  }
  return machines;
}

// Gives each node as many replicas as `layout` does, and first those that it has in `old_layout`.
std::vector<ReplicaSet> assign_nodes(const std::vector<size_t>& node_machines, const std::vector<ReplicaSet>& layout,
                                     const std::vector<ReplicaSet>& old_layout,
                                     std::vector<std::vector<size_t>> shard_machines) {
  std::map<size_t, std::map<NodeId, int>> free_counts;
  for (const ReplicaSet& replicas : layout) {
    for (const NodeId node : replicas) ++free_counts[node_machines[node.value]][node];
  }
  std::vector<ReplicaSet> result(layout.size());
  for (size_t shard = 0; shard < layout.size(); ++shard) {
    for (const NodeId node : old_layout[shard]) {
      int& free_count = free_counts[node_machines[node.value]][node];
      if (free_count == 0 || std::erase(shard_machines[shard], node_machines[node.value]) == 0) continue;
      --free_count;
      result[shard].push_back(node);
    }
  }
  for (size_t shard = 0; shard < layout.size(); ++shard) {
    for (const size_t machine : shard_machines[shard]) {
      auto& [node, free_count] =
          *std::ranges::max_element(free_counts[machine], {}, &std::pair<const NodeId, int>::second);
      --free_count;
      result[shard].push_back(node);
    }
  }
  return result;
}

}  // namespace

std::vector<ReplicaSet> list_layout(std::span<const ShardPlacement> shards) {
  std::vector<ReplicaSet> layout;
  for (const ShardPlacement& shard : shards) layout.push_back(shard.list_permanent_replicas());
  return layout;
}

size_t count_machine_pairs(const ClusterMap& map, const std::vector<ReplicaSet>& layout) {
  const std::vector<size_t> node_machines = index_domains(map, &NodeRecord::machine);
  absl::flat_hash_set<MachinePair> pairs;
  for (const ReplicaSet& replicas : layout)
    visit_pairs(list_machines(node_machines, replicas), [&](MachinePair pair) { pairs.insert(pair); });
  return pairs.size() / 2;
}

std::optional<std::vector<ReplicaSet>> group_into_copysets(const ClusterMap& map, const std::vector<ReplicaSet>& layout,
                                                           size_t first_shard) {
  std::vector<Copyset> copysets = CopysetBuilder(map, layout).build_copysets();
  if (copysets.empty()) return std::nullopt;
  const std::vector<size_t> node_machines = index_domains(map, &NodeRecord::machine);
  std::vector<ReplicaSet> old_layout;
  std::vector<std::vector<size_t>> old_machines;
  for (size_t index = 0; index < layout.size(); ++index) {
    old_layout.push_back(get_placement(map, ShardId(first_shard + index)).list_permanent_replicas());
    old_machines.push_back(list_machines(node_machines, old_layout.back()));
  }
  std::vector<ReplicaSet> grouped_layout =
      assign_nodes(node_machines, layout, old_layout, assign_copysets(std::move(copysets), old_machines));
  const auto count_added_pairs = [&](std::vector<ReplicaSet> sets) {
    const std::vector<ReplicaSet> earlier_sets = list_layout(std::span(map.shards).first(first_shard));
    sets.insert(sets.end(), earlier_sets.begin(), earlier_sets.end());
    return static_cast<double>(count_machine_pairs(map, sets) - count_machine_pairs(map, earlier_sets));
  };
  if (count_added_pairs(layout) <= kToleratedPairRatio * count_added_pairs(grouped_layout)) return std::nullopt;
  return grouped_layout;
}

}  // namespace wintrail
