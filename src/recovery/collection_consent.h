// The operator's statement that no given-up disk can return with another history. See is_collection_suspended.
#pragma once

#include "flow_control/node_environment.h"

namespace wintrail {

// Fails unless every storage node answers with this node's lineage, because the statement would be false or premature.
Task<Status> check_common_lineage(NodeEnvironment environment);

// Fails with kConflict unless `lineage_id` is the cluster's, so a late request covers no later give-up. Likewise, it
// covers only the other histories with `announcement_ids`; see ClusterAnnouncer.
Task<Status> resume_collection(NodeEnvironment environment, GiveUpId lineage_id,
                               std::vector<uint64_t> announcement_ids = {});

}  // namespace wintrail
