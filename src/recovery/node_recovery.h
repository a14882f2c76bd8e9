// Connects the components of this directory to a node's replicas.
#pragma once

#include "replica/recovery_interface.h"

namespace wintrail {

// The RecoveryFactory for ReplicaHost.
std::unique_ptr<NodeRecovery> create_node_recovery(NodeContext& context);

}  // namespace wintrail
