#include "recovery/restore_decision.h"

#include <ranges>

#include "coordination/map_ancestry.h"
#include "coordination/placement.h"
#include "coordination/routing.h"
#include "recovery/history_selection.h"
#include "replica/log/give_up.h"
#include "replica/log/initial_log.h"

namespace wintrail {
namespace {

void add_nodes(ReplicaSet& nodes, const ReplicaSet& other_nodes) {
  for (const NodeId node : other_nodes) {
    if (!contains_node(nodes, node)) nodes.push_back(node);
  }
}

ReplicaSet list_silent_nodes(const ShardSurvey& survey, ReplicaSet nodes) {
  std::erase_if(nodes, [&](NodeId node) { return survey.reports.contains(node); });
  return nodes;
}

// If not, add-shards was interrupted, and the shard has never held a line.
bool is_routed(const ShardSurvey& survey) { return survey.shard.value < ShardRouter(*survey.map).get_shard_count(); }

std::optional<RestorePlan> make_plan(const ShardSurvey& survey, const std::set<NodeId>& rejected_nodes) {
  const bool has_log = std::ranges::any_of(survey.reports, [&](const auto& pair) {
    return pair.second.checkpoint.epoch != Epoch(0) && !rejected_nodes.contains(pair.first);
  });
  return has_log ? std::optional(RestorePlan(survey.reports, rejected_nodes)) : std::nullopt;
}

// The kept log's nodes that have not answered, and those that must answer for one of its nodes and have not.
ReplicaSet list_missing_nodes(const ShardSurvey& survey, const RestorePlan& plan) {
  ReplicaSet nodes = plan.list_missing_nodes();
  for (const NodeId node : list_logged_nodes(plan.get_kept_chain().get_state())) {
    if (survey.reports.contains(node))
      add_nodes(nodes, list_silent_nodes(survey, survey.reports.at(node).predecessors));
  }
  return nodes;
}

bool has_current_quorum(const ShardSurvey& survey, const RestorePlan& plan) {
  return std::ranges::count_if(get_voters(plan.get_kept_chain().get_state()), [&](NodeId node) {
           const auto report = survey.reports.find(node);
           return report != survey.reports.end() && report->second.checkpoint.epoch != Epoch(0) &&
                  !report->second.provenance.last_current_position;
         }) >= 2;
}

// A given-up voter and one whose disk is old may have moved the shard. Any node may then hold a later log and map.
bool may_give_up_move(const ShardSurvey& survey, const RestoreConsent& consent, const RestorePlan& plan) {
  return !consent.given_up_nodes.empty() && !list_missing_nodes(survey, plan).empty() &&
         !has_current_quorum(survey, plan);
}

// True if the store matches every report, and has no entry since the bootstrap.
bool is_store_log_initial(const ShardSurvey& survey, const RestorePlan& plan) {
  const std::optional<StoreHead>& head = survey.store_head.head;
  return survey.is_store_matching && head && head->point == plan.get_kept_chain().get_state().head &&
         is_initial_log(plan.get_kept_chain(), *survey.map);
}

bool is_waiting_for_evidence(const ShardSurvey& survey, const RestorePlan& plan) {
  // The shard will start by itself, once its nodes have opened their replicas.
  const bool is_first_start_pending =
      is_store_log_initial(survey, plan) && !plan.find_later_retirement() &&
      have_same_nodes(plan.get_kept_chain().get_state().replicas, survey.list_placed_nodes());
  const bool lacks_evidence = std::ranges::any_of(survey.reports | std::views::values, &LogReport::lacks_evidence);
  return !has_current_quorum(survey, plan) &&
         (!list_missing_nodes(survey, plan).empty() || (lacks_evidence && !is_first_start_pending));
}

// The store's log matches every report that it has trimmed, so it may yet be of a rejected history.
bool holds_kept_history(const ShardSurvey& survey, const RestoreConsent& consent, const LogSelection& selection,
                        const RestorePlan& plan) {
  const std::optional<StoreHead>& head = survey.store_head.head;
  if (!survey.is_store_matching || !head || selection.is_chosen || selection.is_abandoned) return false;
  // The map of a rejected history had these changes. Only a rewrite copies them to this map.
  if (!list_restorable_changes(*survey.map, plan.get_kept_chain().get_state().routing).empty()) return false;
  if (head->point == plan.get_kept_chain().get_state().head) return true;
  const auto has_store_epoch = [&](NodeId node) { return survey.reports.at(node).checkpoint.epoch == head->epoch; };
  if (selection.has_rejected_history && std::ranges::any_of(selection.rejected_nodes, has_store_epoch)) return false;
  return consent.kept_lineages.empty() || (selection.rejected_nodes.empty() && has_current_quorum(survey, plan));
}

Status check_missing_nodes(const ShardSurvey& survey, const RestoreConsent& consent, const ReplicaSet& nodes) {
  if (std::ranges::all_of(nodes, [&](NodeId node) { return consent.excuses_node(node); })) return Ok{};
  for (const auto& [node, error] : survey.node_errors) {
    if (!contains_node(nodes, node) || consent.excuses_node(node)) continue;
    return make_error(ErrorCode::kNotEnoughReplicas,
                      "{0} is running, but cannot report its log: {1}. It may hold the only copy of acknowledged "
                      "lines, so remove the cause and repeat the command; add --give-up {0} only if its disk is "
                      "permanently lost",
                      get_node_name(*survey.map, node), error);
  }
  return make_error(ErrorCode::kNotEnoughReplicas, "{}", describe_missing_nodes(*survey.map, nodes));
}

Error make_unusable_log_error(const ShardSurvey& survey, NodeId node) {
  return make_error(ErrorCode::kNotEnoughReplicas,
                    "the log of {} has a routing change that a give-up has lost; --allow-data-loss continues without "
                    "that log, and quarantines the lines that only it has",
                    get_node_name(*survey.map, node));
}

// The node whose log would be kept if the map had its routing.
std::optional<NodeId> find_lost_source(const ShardSurvey& survey, const LogSelection& selection,
                                       const RestorePlan& plan) {
  for (const NodeId node : selection.unusable_nodes) {
    const std::vector<EpochStart>& starts = survey.reports.at(node).checkpoint.state.epoch_starts;
    if (descends_from(starts, plan.get_kept_chain().get_state().epoch_starts)) return node;
  }
  return std::nullopt;
}

Status check_consent(const ShardSurvey& survey, const RestoreConsent& consent, const LogSelection& selection,
                     const RestorePlan& plan) {
  if (consent.allows_data_loss) return Ok{};
  const ClusterMap& map = *survey.map;
  ReplicaSet nodes = list_missing_nodes(survey, plan);
  if (may_give_up_move(survey, consent, plan)) add_nodes(nodes, list_silent_nodes(survey, list_storage_nodes(map)));
  if (const Status status = check_missing_nodes(survey, consent, nodes); !status) return status;
  if (selection.is_abandoned) {
    return make_error(
        ErrorCode::kNotEnoughReplicas,
        "every log that answered is of an abandoned lineage; start the replicas of lineage {:016x}, or pass "
        "--allow-data-loss to keep the log of {}",
        get_lineage(map).get_id(), get_node_name(map, plan.get_source()));
  }
  if (const auto node = find_lost_source(survey, selection, plan); node && !consent.excuses_node(*node))
    return make_unusable_log_error(survey, *node);
  if (const auto node = plan.find_later_retirement(); node && is_routed(survey)) {
    return make_error(
        ErrorCode::kNotEnoughReplicas,
        "{} retired from shard {} after the end of every log that answered; start the nodes that took the "
        "shard over, or pass --allow-data-loss",
        get_node_name(map, *node), survey.shard);
  }
  // The logs of a new shard stay incomplete until all three replicas have met.
  if (is_routed(survey) && (!is_store_log_initial(survey, plan) || nodes.empty())) {
    if (const Status status = plan.check_log_count(); !status) return status;
  }
  if (const Status status = nodes.empty() ? Ok{} : plan.check_kept_parts(); !status) return status;
  // Even a node that answers may lack its saved map. A give-up could then reject every copy of the rewritten log.
  const RoutingState& routing = plan.get_kept_chain().get_state().routing;
  if (!contradicts_routing(map, routing)) return Ok{};
  return make_error(
      ErrorCode::kNotEnoughReplicas,
      "the log has routing version {}, which the cluster map lacks; start every node that still exists and "
      "repeat the command, or pass --allow-data-loss",
      std::max(routing.get_fence_version(), routing.get_progress().change_version));
}

Result<RestoreDecision> decide_without_log(const ShardSurvey& survey, const RestoreConsent& consent,
                                           const LogSelection& selection, bool is_fenced) {
  const ReplicaSet& replicas = get_placement(*survey.map, survey.shard).replicas;
  if (replicas.empty()) return make_error(ErrorCode::kConflict, "the cluster map changed during the restore");
  const ReplicaSet missing_nodes = list_silent_nodes(survey, replicas);
  const bool routed = is_routed(survey);
  // With fewer than two replicas running, an empty log would serve nothing.
  if (routed && (!consent.allows_data_loss || missing_nodes.size() > 1)) {
    if (!selection.rejected_nodes.empty()) return make_unusable_log_error(survey, *selection.rejected_nodes.begin());
    return make_error(ErrorCode::kNotEnoughReplicas,
                      "no replica that answered has a local log; check that the disks are mounted, or with two of the "
                      "nodes running, pass --allow-data-loss to restart the shard empty");
  }
  const std::optional<StoreHead>& head = survey.store_head.head;
  RestoreDecision decision{.needs_start = !routed && missing_nodes.size() == 1 &&
                                          (consent.allows_data_loss || !consent.given_up_nodes.empty())};
  decision.is_give_up = decision.needs_start;
  if (!is_fenced && head && head->epoch >= survey.get_highest_epoch() && head->point.position == Position(0)) {
    decision.epoch = head->epoch;
    return decision;
  }
  if (const Status status = check_missing_nodes(survey, consent, missing_nodes); !status) return status.get_error();
  decision.action = RestoreAction::kCreateEmptyLog;
  decision.is_give_up |= routed;
  // An earlier restore may have fenced the replicas, and its source may have lost its log since. An older snapshot of
  // the store may have an unrouted shard's first log, which must not outrank this one.
  const Epoch next_epoch = head ? head->epoch + 1 : Epoch(1);
  decision.epoch = routed || !selection.rejected_nodes.empty()
                       ? std::max({survey.map->epoch + 1, survey.get_highest_epoch() + 1, next_epoch})
                       : std::max({get_added_shard_epoch(*survey.map), survey.get_highest_epoch(), next_epoch});
  return decision;
}

// These hold by construction. A rewrite cannot be undone, so a defect must stop the process instead.
void check_invariants(const ShardSurvey& survey, const RestoreConsent& consent, const LogSelection& selection,
                      const RestoreDecision& decision) {
  const std::vector<EpochStart>& kept_starts = decision.plan->get_kept_chain().get_state().epoch_starts;
  for (const auto& [node, report] : survey.reports) {
    const ShardState& state = report.checkpoint.state;
    WINTRAIL_CHECK(decision.epoch > report.checkpoint.epoch, "node {} has used epoch {} of shard {}", node,
                   decision.epoch, survey.shard);
    WINTRAIL_CHECK(!selection.rejected_nodes.contains(node) || descends_from(kept_starts, state.epoch_starts) ||
                       selection.is_chosen ||
                       get_lineage(*survey.map).has_abandoned(find_log_lineage(state.epoch_starts)) ||
                       selection.unusable_nodes.contains(node),
                   "the kept log of shard {} does not descend from that of node {}", survey.shard, node);
  }
  for (const NodeId node : decision.plan->list_missing_nodes()) {
    WINTRAIL_CHECK(consent.excuses_node(node) && decision.is_give_up, "shard {} is restored without node {}",
                   survey.shard, node);
  }
}

}  // namespace

ReplicaSet ShardSurvey::list_placed_nodes() const {
  ReplicaSet nodes = get_placement(*map, shard).replicas;
  add_nodes(nodes, get_placement(*map, shard).retiring_replicas);
  return nodes;
}

Epoch ShardSurvey::get_highest_epoch() const {
  Epoch epoch;
  for (const auto& [node, report] : reports)
    epoch = std::max({epoch, report.checkpoint.epoch, report.fenced_epoch, report.retirement.epoch});
  return epoch;
}

ReplicaSet list_required_nodes(const ShardSurvey& survey, const RestoreConsent& consent, bool has_all_answers) {
  ReplicaSet nodes = survey.list_placed_nodes();
  // A log may name replicas that the map no longer lists.
  for (const auto& [node, report] : survey.reports) add_nodes(nodes, list_logged_nodes(report.checkpoint.state));
  if (!has_all_answers) return nodes;
  const Result<LogSelection> selection = select_logs(survey.reports, *survey.map, consent);
  const std::optional<RestorePlan> plan = make_plan(survey, selection ? selection->rejected_nodes : std::set<NodeId>());
  // A fork of the map may not name the replicas that a node has retired for.
  if (plan) add_nodes(nodes, list_missing_nodes(survey, *plan));
  const bool may_have_moved = plan ? plan->find_later_retirement() || may_give_up_move(survey, consent, *plan)
                                   : std::ranges::any_of(survey.reports, [](const auto& pair) {
                                       return pair.second.retirement != EpochPosition();
                                     });
  // Each history may have placed the shard elsewhere.
  if (may_have_moved || !consent.kept_lineages.empty()) add_nodes(nodes, list_storage_nodes(*survey.map));
  return nodes;
}

Result<RestoreDecision> decide_restore(const ShardSurvey& survey, const RestoreConsent& consent, bool is_fenced) {
  const Result<LogSelection> selection = select_logs(survey.reports, *survey.map, consent);
  if (!selection) return selection.get_error();
  RestoreDecision decision{.plan = make_plan(survey, selection->rejected_nodes)};
  if (!decision.plan) return decide_without_log(survey, consent, *selection, is_fenced);
  const RestorePlan& plan = *decision.plan;
  const std::optional<StoreHead>& head = survey.store_head.head;
  // Only a StartEpoch can record the consent to the loss of a part.
  const bool accepts_lost_part = consent.allows_data_loss && !plan.check_kept_parts();
  if (!is_fenced && holds_kept_history(survey, consent, *selection, plan) && !accepts_lost_part &&
      !is_waiting_for_evidence(survey, plan)) {
    decision.epoch = head->epoch;
    return decision;
  }
  if (const Status status = check_consent(survey, consent, *selection, plan); !status) return status.get_error();
  decision.action = RestoreAction::kRewriteLog;
  decision.epoch = std::max(survey.get_highest_epoch(), head ? head->epoch : Epoch(0)) + 1;
  decision.is_give_up = !consent.empty() &&
                        (plan.may_have_unseen_log() || !list_missing_nodes(survey, plan).empty() ||
                         selection->is_chosen || selection->is_abandoned || find_lost_source(survey, *selection, plan));
  // The unseen log may be from an earlier give-up. Its holder rebuilds by itself only if its epoch is the lower one.
  if (decision.is_give_up && get_lineage(*survey.map).kept_ids.size() > 1)
    decision.epoch = std::max(decision.epoch, survey.map->epoch + 1);
  decision.may_lose_entries = may_give_up_move(survey, consent, plan);
  decision.has_rejected_history = selection->has_rejected_history;
  check_invariants(survey, consent, *selection, decision);
  return decision;
}

}  // namespace wintrail
