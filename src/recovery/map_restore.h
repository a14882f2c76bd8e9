// Writes the cluster map back into a wiped or rolled-back coordination store, and records give-ups in it.
#pragma once

#include <set>

#include "flow_control/node_environment.h"
#include "recovery/restore_consent.h"

namespace wintrail {

struct MapRestoreResult {
  // The cluster's epoch before the restore, or 0 if this node had no map.
  Epoch previous_epoch;
  // The nodes whose maps were merged.
  std::set<NodeId> source_nodes;
};

// The first step of restore-log. If the maps are of incomparable lineages, it records the operator's choice as the
// give-up `give_up_id`, or refuses.
Task<Result<MapRestoreResult>> restore_cluster_map(NodeEnvironment environment, RestoreConsent consent,
                                                   GiveUpId give_up_id);

// Writes `lineage`, which descends from the map's, into the store's map. That also raises the format version.
Task<Status> record_lineage(NodeEnvironment environment, RestoreConsent consent, Lineage lineage);

// Succeeds once every node that answers has fsynced the map's lineage, and the map lease of every other has expired.
// Only then may a shard start a history of that lineage.
Task<Status> publish_lineage(NodeEnvironment environment, RestoreConsent consent);

// True if a run has restored every shard since the map had `earlier_count`. The record of a give-up alone does not
// count.
bool has_completed_restore(const ClusterMap& map, uint32_t earlier_count);

// The last step, if any shard was restored. `is_complete` means that no shard failed.
Task<Status> record_restore(NodeEnvironment environment, Epoch min_epoch, bool is_complete);

}  // namespace wintrail
