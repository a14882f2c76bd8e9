// The health score of this node as a gateway, which tells its clients when to use another. For the event loop thread.
//
// Requests queue unseen in the sockets of a gateway that is short of CPU, and clients cannot compare gateways as nodes
// compare replicas. So a gateway compares itself with the others. See journal/machine-health.md.
#pragma once

#include "flow_control/node_environment.h"

namespace wintrail {

struct GatewayHealthReply {
  // How long the event loop keeps work waiting. Absent if no client has inserted there recently.
  std::optional<Duration> mean_delay;
  // It is demoted, or has recently had no capacity for its own clients.
  bool is_overloaded = false;
};

struct GatewayHealthRequest {
  static constexpr MessageType kType = MessageType::kGatewayHealth;
  using Reply = GatewayHealthReply;
};

class GatewayHealth {
 public:
  explicit GatewayHealth(NodeEnvironment environment);

  // `is_saturated` is true while inserts wait for this node's credit, whatever their flow.
  void record_insert(bool is_saturated);
  // Fails while this node is demoted, or cut off from the cluster.
  Status check_health() const;
  // The start of the current demotion, if there is one.
  std::optional<TimePoint> get_demotion_start_time() const;

 private:
  bool has_clients() const { return environment_.runtime.get_time() < client_end_time_; }
  Task<Result<GatewayHealthReply>> serve_request() const;
  Task<> sample_delays();
  // Some nodes of other machines, gateway-only ones first.
  std::vector<NodeId> select_peers() const;
  // Demotes this node if it `is_slow` and nearly all other gateways are much faster, with capacity to spare.
  Task<> compare_with_peers(bool is_slow);

  NodeEnvironment environment_;
  HealthScore score_;
  Duration mean_delay_{};
  TimePoint demotion_start_time_;
  bool has_new_insert_ = false;
  TimePoint client_end_time_;
  TimePoint saturation_end_time_;
  // No peer has answered the last comparison, and the store has had no quorum since.
  bool is_isolated_ = false;
  TaskScope comparison_;
  TaskScope tasks_;
};

}  // namespace wintrail
