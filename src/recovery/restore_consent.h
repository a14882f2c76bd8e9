#pragma once

#include <set>

#include "shard_state/lineage.h"

namespace wintrail {

// The acknowledged lines that the operator accepts to do without.
struct RestoreConsent {
  // Those that only these nodes hold.
  std::set<NodeId> given_up_nodes;
  // All that the answering replicas lack.
  bool allows_data_loss = false;
  // Those of the histories that are incomparable with one of these.
  std::set<GiveUpId> kept_lineages;

  bool excuses_node(NodeId node) const { return allows_data_loss || given_up_nodes.contains(node); }
  bool empty() const { return given_up_nodes.empty() && !allows_data_loss && kept_lineages.empty(); }
};

}  // namespace wintrail
