#pragma once

#include "replica/replica_registry.h"

namespace wintrail {

// Verifies all of a node's part files in a loop, at ReplicaOptions::scrub_bytes_per_second, which must not be 0.
Task<> scrub_parts(NodeContext& context, const ReplicaRegistry& registry);

}  // namespace wintrail
