// The network between simulated nodes. Each node gets its Network from attach_node; destroying that takes the node
// down. The SimulatedNetwork must outlive them, and the clock must not run after it is destroyed.
#pragma once

#include <map>
#include <set>

#include "rpc/network.h"
#include "support/seeded_random.h"
#include "support/simulated_runtime.h"

namespace wintrail {

// Applies to every message between two different nodes. Delays are independent, so messages are reordered.
struct NetworkConditions {
  Duration min_delay = 100us;
  Duration max_delay = 500us;
  double loss_probability = 0;
  double duplication_probability = 0;
  double stall_probability = 0;
  Duration max_stall = 5s;
  uint64_t bytes_per_second = 1'000'000'000;
};

struct NetworkMessage {
  NodeId sender;
  NodeId receiver;
  MessageType type{};
  bool is_reply = false;
  SharedBytes bytes;
  std::optional<Error> error;  // A reply has this instead of bytes.
  bool is_bulk = false;        // Only set in a request.
};

class SimulatedNetwork {
 public:
  // Sees each message when it is sent. Returns an extra delay, or std::nullopt to drop the message.
  using Interceptor = std::function<std::optional<Duration>(const NetworkMessage&)>;

  // A call fails once its destination has been cut off or frozen for between one and two of these.
  static constexpr Duration kHeartbeatTimeout = 200ms;

  explicit SimulatedNetwork(SimulatedRuntime& clock, uint64_t seed = 1) : clock_(clock), random_(seed) {}

  // `runtime` is the clock itself or the node's NodeRuntime.
  std::unique_ptr<Network> attach_node(NodeId node, Runtime& runtime);
  // Cancels the node's running handlers and drops its handlers, so that the objects which they use can be destroyed.
  void stop_serving(NodeId node);

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

  // A message that meets a blocked link is lost, or retransmitted until the link is open, at random.
  void block_link(NodeId sender, NodeId receiver) { blocked_links_.emplace(sender, receiver); }
  void unblock_links() { blocked_links_.clear(); }
  // A silent node answers no heartbeat and refuses no connection: it is frozen, or its machine has no power.
  void set_silent(NodeId node, bool is_silent);

 private:
  class Endpoint;
  struct Call;

  Endpoint* find_endpoint(NodeId node) const;
  bool has_open_path(NodeId caller, NodeId callee) const;
  void transmit_message(const NetworkMessage& message, const std::function<void()>& on_arrival);
  void schedule_arrival(NodeId sender, NodeId receiver, Duration delay, std::function<void()> on_arrival);

  SimulatedRuntime& clock_;
  SeededRandom random_;
  NetworkConditions conditions_;
  Interceptor interceptor_;
  std::map<NodeId, Endpoint*> endpoints_;
  std::set<std::pair<NodeId, NodeId>> blocked_links_;
  std::set<NodeId> silent_nodes_;
  uint64_t next_id_ = 1;
};

}  // namespace wintrail
