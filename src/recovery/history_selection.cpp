#include "recovery/history_selection.h"

#include <algorithm>
#include <ranges>

#include "coordination/map_ancestry.h"
#include "replica/log/give_up.h"

namespace wintrail {
namespace {

constexpr size_t kMaxListedHolderCount = 8;

// The holders of each history from which no other descends.
using Choices = std::map<GiveUpId, std::set<std::string>>;

Result<GiveUpId> choose_history(const Choices& choices, const RestoreConsent& consent) {
  if (choices.size() == 1) return choices.begin()->first;
  std::vector<GiveUpId> chosen_ids;
  std::vector<std::string> descriptions;
  for (const auto& [id, holders] : choices) {
    if (consent.kept_lineages.contains(id)) chosen_ids.push_back(id);
    descriptions.push_back(fmt::format(
        "lineage {:016x} is on {}{}", id, fmt::join(holders | std::views::take(kMaxListedHolderCount), ", "),
        holders.size() > kMaxListedHolderCount ? fmt::format(" and {} more", holders.size() - kMaxListedHolderCount)
                                               : ""));
  }
  if (chosen_ids.size() == 1) return chosen_ids.front();
  return make_error(
      ErrorCode::kConflict,
      "give-ups have left {} histories, and none includes the others: {}. Choose one with: wintrail admin "
      "restore-log --keep-lineage ID. Lines that only another has are then appended or quarantined",
      choices.size(), fmt::join(descriptions, "; "));
}

// The fence of the run that keeps its history does not count.
bool is_unfenced_voter(NodeId node, const LogReport& report, const RestoreConsent& consent) {
  const ShardState& state = report.checkpoint.state;
  const bool is_fenced = report.fenced_epoch > report.checkpoint.epoch &&
                         !consent.kept_lineages.contains(find_history_id(state.epoch_starts));
  return !is_fenced && state.previous_replicas.empty() && contains_node(state.replicas, node);
}

// True if two of `voters` may have gone on after the give-ups of `descendants`, on a store that was rolled back: they
// are still running, or have blocks that no descendant has.
bool may_have_continued(const ReplicaSet& voters, const ReplicaSet& descendants,
                        const std::map<NodeId, LogReport>& reports) {
  const auto is_running = [&](NodeId node) { return !reports.at(node).provenance.last_current_position; };
  const auto has_own_block = [&](NodeId node) {
    return std::ranges::all_of(descendants, [&](NodeId other) {
      return find_branch_point(LogChain(reports.at(node).checkpoint), LogChain(reports.at(other).checkpoint))
          .has_value();
    });
  };
  return std::ranges::count_if(voters, is_running) >= 2 || std::ranges::count_if(voters, has_own_block) >= 2;
}

}  // namespace

Result<Lineage> select_lineage(const std::vector<HeldLineage>& held, const RestoreConsent& consent, GiveUpId new_id) {
  std::map<GiveUpId, Lineage> lineages;
  for (const HeldLineage& entry : held) lineages.emplace(entry.lineage.get_id(), entry.lineage);
  const auto list_descendants = [&](const Lineage& lineage) {
    return lineages | std::views::values | std::views::filter([&lineage](const Lineage& other) {
             return other != lineage && other.descends_from(lineage);
           });
  };
  // Lineages from before format version 4 know only their last ancestors, so a descendant counts only if it is a
  // choice.
  const auto is_latest = [&](const Lineage& lineage) { return list_descendants(lineage).empty(); };
  Choices choices;
  for (const HeldLineage& entry : held) {
    if (entry.has_own_routing || std::ranges::none_of(list_descendants(entry.lineage), is_latest))
      choices[entry.lineage.get_id()].insert(entry.holder);
  }
  const Result<GiveUpId> kept_id = choose_history(choices, consent);
  if (!kept_id) return kept_id.get_error();
  Lineage kept = lineages.at(*kept_id);
  if (choices.size() > 1) {
    for (const Lineage& other : lineages | std::views::values) {
      kept.abandoned_ids.insert(other.kept_ids.begin(), other.kept_ids.end());
      kept.abandoned_ids.insert(other.abandoned_ids.begin(), other.abandoned_ids.end());
    }
    for (const GiveUpId id : kept.kept_ids) kept.abandoned_ids.erase(id);
    kept.kept_ids.push_back(new_id);
  }
  for (const GiveUpId id : consent.kept_lineages) {
    if (kept.abandoned_ids.contains(id))
      return make_error(ErrorCode::kConflict, "lineage {:016x} cannot be kept, because lineage {:016x} has replaced it",
                        id, *kept_id);
  }
  for (const auto& [id, other] : lineages)
    WINTRAIL_CHECK(kept.descends_from(other), "lineage {:016x} does not descend from {:016x}", kept.get_id(), id);
  return kept;
}

Result<LogSelection> select_logs(const std::map<NodeId, LogReport>& reports, const ClusterMap& map,
                                 const RestoreConsent& consent) {
  const Lineage lineage = get_lineage(map);
  const auto get_starts = [&](NodeId node) -> const auto& { return reports.at(node).checkpoint.state.epoch_starts; };
  LogSelection selection;
  std::set<NodeId> candidates;
  for (const auto& [node, report] : reports) {
    const Lineage log_lineage = find_log_lineage(get_starts(node));
    if (!lineage.descends_from(log_lineage) || !lineage.descends_from(report.map_lineage)) {
      return make_error(ErrorCode::kConflict,
                        "{} knows a give-up that this run of restore-log has not seen; repeat the command",
                        get_node_name(map, node));
    }
    if (report.checkpoint.epoch == Epoch(0)) continue;
    if (log_lineage != lineage && contradicts_routing(map, report.checkpoint.state.routing)) {
      selection.rejected_nodes.insert(node);
      if (!lineage.has_abandoned(log_lineage)) selection.unusable_nodes.insert(node);
    } else if (lineage.has_abandoned(log_lineage)) {
      selection.rejected_nodes.insert(node);
      selection.is_abandoned = true;
    } else {
      candidates.insert(node);
    }
  }
  selection.has_rejected_history = !selection.rejected_nodes.empty();
  if (candidates.empty()) {
    std::erase_if(selection.rejected_nodes,
                  [&](NodeId node) { return !contradicts_routing(map, reports.at(node).checkpoint.state.routing); });
    return selection;
  }
  selection.is_abandoned = false;

  Choices choices;
  for (const NodeId node : candidates) {
    const GiveUpId id = find_history_id(get_starts(node));
    ReplicaSet descendants;
    std::ranges::copy_if(candidates, std::back_inserter(descendants), [&](NodeId other) {
      return descends_from(get_starts(other), get_starts(node)) && !descends_from(get_starts(node), get_starts(other));
    });
    ReplicaSet voters;
    std::ranges::copy_if(candidates, std::back_inserter(voters), [&](NodeId other) {
      return find_history_id(get_starts(other)) == id && is_unfenced_voter(other, reports.at(other), consent);
    });
    if (descendants.empty() || may_have_continued(voters, descendants, reports))
      choices[id].insert(get_node_name(map, node));
  }
  const Result<GiveUpId> kept_id = choose_history(choices, consent);
  if (!kept_id) return kept_id.get_error();
  for (const GiveUpId id : choices | std::views::keys) {
    if (const Status status = check_rejected_collection(map, id, consent); !status && id != *kept_id)
      return status.get_error();
  }
  selection.is_chosen = choices.size() > 1;
  selection.has_rejected_history |= selection.is_chosen;
  for (const NodeId node : candidates) {
    if (find_history_id(get_starts(node)) != *kept_id) selection.rejected_nodes.insert(node);
  }
  return selection;
}

Status check_rejected_collection(const ClusterMap& map, GiveUpId rejected_id, const RestoreConsent& consent) {
  if (consent.allows_data_loss || !has_resumed_collection(map, rejected_id)) return Ok{};
  return make_error(ErrorCode::kConflict,
                    "lineage {:016x} has been deleting objects since resume-collection, and the chosen history may "
                    "name them; keep that lineage, or add --allow-data-loss",
                    rejected_id);
}

std::string get_node_name(const ClusterMap& map, NodeId node) {
  return node.value < map.nodes.size() ? map.nodes[node.value].name : fmt::format("node {}", node);
}

}  // namespace wintrail
