// Links with a rate, a delay and a queue, and a Network whose messages cost CPU time at both ends.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <set>

#include "load_simulation/modeled_runtime.h"
#include "rpc/network.h"

namespace wintrail {

// One direction of a TCP connection. It keeps one segment in the queues of the two links, so busy connections share a
// link equally and delay everything else on it.
class ModeledConnection {
 public:
  ModeledConnection(SimulatedRuntime& clock, ModeledMachine& source, ModeledMachine& destination, Duration delay)
      : clock_(clock), source_(source), destination_(destination), delay_(delay), send_turn_(clock, 1) {}

  // Returns when the last byte has arrived.
  Task<> transmit_bytes(uint64_t byte_count);

 private:
  SimulatedRuntime& clock_;
  ModeledMachine& source_;
  ModeledMachine& destination_;
  Duration delay_;
  Semaphore send_turn_;
};

class ModeledNetwork : public Network {
 public:
  // Appends itself to `endpoints`, in which its index is its node id.
  ModeledNetwork(SimulatedRuntime& clock, ModeledRuntime& runtime, const CostModel& costs,
                 std::vector<ModeledNetwork*>& endpoints);

  Task<Result<SharedBytes>> send_request(NodeId node, MessageType type, SharedBytes request,
                                         CallOptions options) override;
  bool is_responsive(NodeId node) override;
  void set_handler(MessageType type, Handler handler) override { handlers_[type] = std::move(handler); }

  uint64_t get_call_count() const { return call_count_; }

 private:
  using Reply = Future<Result<SharedBytes>>;

  // True if this node's heartbeats are late.
  bool is_silent(const ModeledNetwork& caller) const;
  // Continues on the event loop of `receiver`.
  Task<> deliver_message(ModeledNetwork& receiver, uint64_t byte_count, bool is_reply, bool is_bulk);
  Task<> run_call(ModeledNetwork& callee, MessageType type, SharedBytes request, bool is_bulk, Reply reply);

  SimulatedRuntime& clock_;
  ModeledRuntime& runtime_;
  const CostModel& costs_;
  std::vector<ModeledNetwork*>& endpoints_;
  NodeId node_;
  std::map<MessageType, Handler> handlers_;
  absl::node_hash_map<std::tuple<NodeId, bool, bool>, ModeledConnection> connections_;
  std::set<NodeId> unresponsive_nodes_;
  uint64_t call_count_ = 0;
  TaskScope calls_;
};

}  // namespace wintrail
