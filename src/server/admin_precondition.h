// The state in which an operator confirmed a command. A request that carries it is refused once that state has changed,
// so that a late or repeated request destroys no more than was confirmed.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordination/cluster_map.h"
#include "http/http.h"

namespace wintrail {

struct AdminPrecondition {
  ClusterId cluster_id;
  uint64_t retention_version = 0;
  uint32_t restore_count = 0;
  std::vector<NodeState> node_states;  // Indexed by NodeId.
};

// As opaque text.
std::string encode_precondition(const ClusterMap& map);
// Reads the parameter `precondition`. Throws Failure(kBadRequest) unless it is of the cluster of `map`.
std::optional<AdminPrecondition> find_precondition(const ClusterMap& map, const HttpRequest& request);
// Throws Failure(kConflict) if `node` has joined or changed its state since `precondition`.
void check_node_unchanged(const AdminPrecondition& precondition, const ClusterMap& map, NodeId node);

}  // namespace wintrail
