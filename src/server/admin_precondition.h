// The state in which an operator confirmed a command. A request that carries it is refused once that state has changed,
// so that a late or repeated request destroys no more than was confirmed.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordination/cluster_map.h"
#include "coordination/key_value_store.h"
#include "http/http.h"

namespace wintrail {

// A random value for each node's latest administrative command, by its key in the store. It reveals a state that has
// changed and changed back. The cluster map cannot hold it, because nodes of earlier releases drop unknown fields.
using NodeCommandIds = std::map<std::string, std::string>;

Task<Result<NodeCommandIds>> read_command_ids(KeyValueStore& store);
Task<Status> record_command(KeyValueStore& store, NodeId node, uint32_t command_id);

struct AdminPrecondition {
  ClusterId cluster_id;
  uint64_t retention_version = 0;
  uint32_t restore_count = 0;
  std::vector<NodeState> node_states;         // Indexed by NodeId.
  std::optional<NodeCommandIds> command_ids;  // Absent if they were not read.
};

// As opaque text.
std::string encode_precondition(const ClusterMap& map, std::optional<NodeCommandIds> command_ids = {});
// Reads the parameter `precondition`. Throws Failure(kBadRequest) unless it is of the cluster of `map`.
std::optional<AdminPrecondition> find_precondition(const ClusterMap& map, const HttpRequest& request);
// Yields kConflict if `node` has joined, or has been the subject of another command, since `precondition`.
Status check_node_unchanged(const AdminPrecondition& precondition, const ClusterMap& map,
                            const NodeCommandIds& command_ids, NodeId node);

}  // namespace wintrail
