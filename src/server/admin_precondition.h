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
#include "server/contact_survey.h"

namespace wintrail {

// A random value for each node's latest administrative command. It reveals a state that has changed and changed back.
// The cluster map cannot hold it, because nodes of earlier releases drop unknown fields.
struct NodeCommandIds {
  std::map<std::string, std::string> values_by_key;
  // Of the read. A rollback of the store brings old values back, but not the incarnation.
  StoreIncarnation incarnation;
  int64_t unix_time_ns = 0;
};

Task<Result<NodeCommandIds>> read_command_ids(NodeEnvironment environment);
Task<Status> record_command(KeyValueStore& store, NodeId node, uint32_t command_id);

struct AdminPrecondition {
  ClusterId cluster_id;
  uint64_t retention_version = 0;
  uint32_t restore_count = 0;
  std::vector<NodeState> node_states;         // Indexed by NodeId.
  std::optional<NodeCommandIds> command_ids;  // Absent if they were not read.
  Epoch epoch;
  ProcessTimes process_times;  // Empty if they were not collected.
  std::optional<Duration> retention;
  // See SettingIdentity.
  uint64_t tenant_retention_checksum = 0;
};

// As opaque text.
std::string encode_precondition(const ClusterMap& map, std::optional<NodeCommandIds> command_ids = {},
                                ProcessTimes process_times = {});
// Reads the parameter `precondition`. Throws Failure(kBadRequest) unless it is of the cluster of `map`.
std::optional<AdminPrecondition> find_precondition(const ClusterMap& map, const HttpRequest& request);
// Yields kConflict if `node` has joined, or may have been the subject of another command, since `precondition`.
Status check_node_unchanged(const AdminPrecondition& precondition, const ClusterMap& map,
                            const NodeCommandIds& command_ids, NodeId node);

}  // namespace wintrail
