// What each node reports about itself, and the cluster status that is built from those reports.
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replica/replica_host.h"

namespace wintrail {

struct NodeStatus {
  std::string version;
  Duration uptime{};
  uint64_t free_disk_bytes = 0;
  bool has_store_quorum = false;
  bool is_store_behind = false;
  bool is_shutting_down = false;
  std::vector<ReplicaStatus> replicas;
};

struct NodeStatusRequest {
  static constexpr MessageType kType = MessageType::kNodeStatus;
  using Reply = NodeStatus;
};

std::string_view get_replica_state_name(ReplicaState state);

// The body of /api/v1/status. `statuses` is indexed by NodeId, and has no value for a node that did not answer.
boost::json::object describe_cluster(const ClusterMap& map, const std::vector<std::optional<NodeStatus>>& statuses);

// Answers NodeStatusRequest, and sends it to every node on demand. For the event loop thread.
class StatusCollector {
 public:
  StatusCollector(NodeEnvironment environment, std::function<NodeStatus()> get_local_status);

  // Yields describe_cluster as JSON text. Concurrent callers share one round of requests.
  Task<std::string> collect_cluster_status();

 private:
  struct Round {
    std::vector<std::optional<NodeStatus>> statuses;
    std::optional<std::string> json_text;
  };

  Task<Result<NodeStatus>> answer_request() const;
  Task<Ok> request_node_status(NodeId node, std::shared_ptr<Round> round);
  Task<> run_round(std::shared_ptr<Round> round);

  NodeEnvironment environment_;
  std::function<NodeStatus()> get_local_status_;
  std::shared_ptr<Round> current_round_;
  Signal round_finished_;
  TaskScope tasks_;
};

}  // namespace wintrail
