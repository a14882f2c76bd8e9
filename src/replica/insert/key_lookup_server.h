#pragma once

#include "replica/replica_registry.h"

namespace wintrail {

// Passes the lookups of `request` to their shards, which work concurrently and fail independently.
Task<Result<FindKeysRequest::Reply>> serve_key_lookups(Runtime& runtime, const ReplicaRegistry& registry,
                                                       FindKeysRequest request);

}  // namespace wintrail
