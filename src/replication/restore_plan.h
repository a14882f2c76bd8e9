// Chooses the history that restore-log writes into the store.
#pragma once

#include <map>

#include "replication/log_chain.h"

namespace wintrail {

// `chains` holds the log of each node that answered and was fenced; a node without a log has epoch 0. Returns the node
// whose log contains every entry that can have been acknowledged, or an error if that cannot be known.
Result<NodeId> select_restored_chain(const std::map<NodeId, LogChain>& chains, bool allows_data_loss);

}  // namespace wintrail
