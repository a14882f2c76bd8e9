// Selects the history that restore-log keeps: the one that descends from all others, or else the operator's choice.
// These functions are pure.
#pragma once

#include <map>
#include <string>

#include "coordination/cluster_map.h"
#include "recovery/restore_consent.h"
#include "shard_state/log_report.h"

namespace wintrail {

struct HeldLineage {
  Lineage lineage;
  // A node's name, or "the store".
  std::string holder;
  // Its map has a routing change that every descendant drops, so it is a choice too.
  bool has_own_routing = false;
};

// Returns the lineage that descends from all of `held`. If there is none, returns the one that `consent` names with the
// give-up `new_id` appended, which abandons the others. The refusal lists the choices.
Result<Lineage> select_lineage(const std::vector<HeldLineage>& held, const RestoreConsent& consent, GiveUpId new_id);

struct LogSelection {
  // Their logs are of other histories than the kept one.
  std::set<NodeId> rejected_nodes;
  // Those of them whose routing the map has lost in a give-up, so that no request could use their logs.
  std::set<NodeId> unusable_nodes;
  // The kept history does not descend from a rejected one.
  bool has_rejected_history = false;
  // `consent` has decided between incomparable logs.
  bool is_chosen = false;
  // Every usable log is of an abandoned lineage.
  bool is_abandoned = false;
};

// Selects the logs of one shard that compete in its RestorePlan. `map` must descend from all of them.
Result<LogSelection> select_logs(const std::map<NodeId, LogReport>& reports, const ClusterMap& map,
                                 const RestoreConsent& consent);

// A rolled-back map may not know the node.
// Fails without the consent to a loss if a history of `map` that has the give-up `rejected_id` may have deleted objects
// that the kept history names.
Status check_rejected_collection(const ClusterMap& map, GiveUpId rejected_id, const RestoreConsent& consent);

std::string get_node_name(const ClusterMap& map, NodeId node);

}  // namespace wintrail
