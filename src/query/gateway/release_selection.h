// Selects the release that answers a query while a cluster has format version 1. For the event loop thread.
#pragma once

#include <optional>
#include <set>

#include "query/shard/shard_server.h"

namespace wintrail {

// Yields the upgraded nodes, or std::nullopt if one of `shards` is reachable only on the others.
Task<std::optional<std::set<NodeId>>> select_upgraded_nodes(QueryContext& context,
                                                            std::shared_ptr<const ClusterMap> map,
                                                            std::set<ShardId> shards);

}  // namespace wintrail
