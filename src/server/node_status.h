// What each node reports about itself, and the cluster status that is built from those reports.
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordination/store_inspector.h"
#include "coordination/store_lease.h"
#include "flow_control/request_outcomes.h"
#include "replica/replica_host.h"
#include "server/node_probe.h"

namespace wintrail {

struct NodeStatus {
  std::string version;
  Duration uptime{};
  uint64_t free_disk_bytes = 0;
  bool has_store_quorum = false;
  bool is_store_behind = false;
  bool is_shutting_down = false;
  std::vector<ReplicaStatus> replicas;
  uint32_t max_format_version = 1;
  std::optional<Error> disk_problem;
  std::optional<NodeProbe> probe;  // Only in a reply, and not in that of a node that reads only format version 1.
  uint64_t quarantined_block_count = 0;
  std::optional<StoreIncarnation> reserved;  // Never set. Release 0.3.0 reads it.
  RecentRequests inserts;                    // Only in a reply.
  std::vector<std::string> unrepeated_deletions;
  Duration slow_write_time{};  // See DiskMonitor.
  // Why the last reload of the token file has failed. Empty if it has not.
  std::string token_problem;
};

struct NodeStatusRequest {
  static constexpr MessageType kType = MessageType::kNodeStatus;
  using Reply = NodeStatus;
};

std::string_view get_replica_state_name(ReplicaState state);

struct ClusterReport {
  // Indexed by NodeId. It has no value for a node that did not answer.
  std::vector<std::optional<NodeStatus>> nodes;
  StoreHealth store;
  // Of the node that collected the report, once the others had answered.
  RecentRequests own_inserts;
  RecentRequests own_queries;
};

// The body of /api/v1/status.
boost::json::object describe_cluster(const ClusterMap& map, const ClusterReport& report);

// Answers NodeStatusRequest, and sends it to every node on demand. For the event loop thread.
class StatusCollector {
 public:
  StatusCollector(NodeEnvironment environment, ReplicaHost& replicas, StoreInspector& store_inspector,
                  const RequestOutcomes& insert_outcomes, const RequestOutcomes& query_outcomes,
                  std::function<NodeStatus()> get_local_status);

  // Yields describe_cluster as JSON text. Concurrent callers share one round of requests.
  Task<std::string> collect_cluster_status();

 private:
  struct Round {
    ClusterReport report;
    std::optional<std::string> json_text;
  };

  Task<Result<NodeStatus>> answer_request() const;
  Task<Ok> request_node_status(NodeId node, std::shared_ptr<Round> round);
  Task<> run_round(std::shared_ptr<Round> round);

  NodeEnvironment environment_;
  ReplicaHost& replicas_;
  StoreInspector& store_inspector_;
  const RequestOutcomes& insert_outcomes_;
  const RequestOutcomes& query_outcomes_;
  std::function<NodeStatus()> get_local_status_;
  std::shared_ptr<Round> current_round_;
  Signal round_finished_;
  TaskScope tasks_;
};

}  // namespace wintrail
