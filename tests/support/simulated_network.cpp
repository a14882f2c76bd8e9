#include "support/simulated_network.h"

namespace wintrail {

struct SimulatedNetwork::Call {
  NetworkMessage request;
  // A message belongs to a connection, so it reaches only the process that it was sent to.
  uint64_t callee_id = 0;
  Future<Result<SharedBytes>> reply;
  bool is_caller_waiting = true;
  bool is_cancelled = false;
};

class SimulatedNetwork::Endpoint : public Network {
 public:
  Endpoint(SimulatedNetwork& network, NodeId node, Runtime& runtime)
      : network_(network), node_(node), runtime_(runtime), id_(network.next_id_++) {
    WINTRAIL_CHECK(network_.endpoints_.emplace(node, this).second, "node {} is already attached", node);
  }
  ~Endpoint() override { network_.endpoints_.erase(node_); }

  Task<Result<SharedBytes>> send_request(NodeId node, MessageType type, SharedBytes request,
                                         CallOptions options) override {
    const TimePoint deadline = runtime_.get_time() + options.timeout;
    const Endpoint* const callee = network_.find_endpoint(node);
    if (callee == nullptr || (!is_responsive(node) && network_.random_.draw_bool(0.5))) {
      const bool is_refused = network_.has_open_path(node_, node) || unresponsive_nodes_.contains(node);
      co_await sleep_for(runtime_, std::min(options.timeout, is_refused ? 200us : kHeartbeatTimeout));
      unresponsive_nodes_.insert(node);
      co_return make_error(ErrorCode::kUnreachable, "node {} is unreachable", node);
    }
    const auto call =
        std::make_shared<Call>(NetworkMessage{node_, node, type, false, std::move(request), {}, options.is_bulk},
                               callee->id_, Future<Result<SharedBytes>>(runtime_));
    const absl::Cleanup end_call = [&] {
      call->is_caller_waiting = false;
      if (options.cancels_handler) send_cancellation(network_, call);
    };
    network_.transmit_message(call->request, [&network = network_, call] {
      post_to_callee(network, call, [call](Endpoint& endpoint) { endpoint.start_handler(call); });
    });
    for (int missed_count = 0; missed_count < 2 && runtime_.get_time() < deadline;) {
      auto reply = co_await call->reply.wait_until(std::min(deadline, runtime_.get_time() + kHeartbeatTimeout));
      if (reply) co_return std::move(*reply);
      const bool is_connected = find_callee(network_, *call) != nullptr && network_.has_open_path(node_, node);
      missed_count = is_connected ? 0 : missed_count + 1;
      if (missed_count == 2) unresponsive_nodes_.insert(node);
    }
    co_return Error{ErrorCode::kTimeout, fmt::format("node {} did not answer", node), /*is_outcome_unknown=*/true};
  }

  bool is_responsive(NodeId node) override {
    if (unresponsive_nodes_.contains(node) && network_.find_endpoint(node) != nullptr &&
        network_.has_open_path(node_, node)) {
      unresponsive_nodes_.erase(node);
    }
    return !unresponsive_nodes_.contains(node);
  }

  void set_handler(MessageType type, Handler handler) override { handlers_[type] = std::move(handler); }

  void stop_serving() {
    running_handlers_.clear();
    handlers_.clear();
  }

 private:
  struct RunningHandler {
    std::shared_ptr<Call> call;
    TaskScope scope;
  };

  static Endpoint* find_callee(const SimulatedNetwork& network, const Call& call) {
    Endpoint* const callee = network.find_endpoint(call.request.receiver);
    return callee != nullptr && callee->id_ == call.callee_id ? callee : nullptr;
  }

  static void post_to_callee(SimulatedNetwork& network, const std::shared_ptr<Call>& call,
                             std::function<void(Endpoint&)> action) {
    Endpoint* const callee = find_callee(network, *call);
    if (callee == nullptr) return;
    callee->runtime_.post_callback([&network, call, action = std::move(action)] {
      if (Endpoint* const endpoint = find_callee(network, *call)) action(*endpoint);
    });
  }

  static void send_cancellation(SimulatedNetwork& network, const std::shared_ptr<Call>& call) {
    network.schedule_arrival(call->request.sender, call->request.receiver, network.conditions_.max_delay,
                             [&network, call] {
                               call->is_cancelled = true;
                               post_to_callee(network, call, [](Endpoint& callee) { callee.remove_ended_handlers(); });
                             });
  }

  void remove_ended_handlers() {
    running_handlers_.remove_if([](const RunningHandler& handler) {
      return handler.call->is_cancelled || handler.scope.get_task_count() == 0;
    });
  }

  void start_handler(const std::shared_ptr<Call>& call) {
    remove_ended_handlers();
    running_handlers_.emplace_back(call).scope.spawn_task(run_handler(call));
  }

  Task<> run_handler(std::shared_ptr<Call> call) {
    const NetworkMessage& request = call->request;
    Result<SharedBytes> reply = Error{ErrorCode::kUnsupported, "no handler for the message type"};
    try {
      const auto handler = handlers_.find(request.type);
      if (handler != handlers_.end()) reply = join_reply(co_await handler->second(request.sender, request.bytes));
    } catch (const Failure& failure) {
      reply = failure.get_error();
    }
    network_.transmit_message({node_, request.sender, request.type, true, reply ? *reply : SharedBytes(),
                               reply ? std::nullopt : std::optional(reply.get_error())},
                              [call, reply] {
                                if (call->is_caller_waiting) call->reply.set_value(reply);
                              });
  }

  SimulatedNetwork& network_;
  NodeId node_;
  Runtime& runtime_;
  uint64_t id_;
  std::map<MessageType, Handler> handlers_;
  std::set<NodeId> unresponsive_nodes_;
  std::list<RunningHandler> running_handlers_;
};

std::unique_ptr<Network> SimulatedNetwork::attach_node(NodeId node, Runtime& runtime) {
  return std::make_unique<Endpoint>(*this, node, runtime);
}

void SimulatedNetwork::stop_serving(NodeId node) { endpoints_.at(node)->stop_serving(); }

void SimulatedNetwork::set_silent(NodeId node, bool is_silent) {
  if (is_silent) {
    silent_nodes_.insert(node);
  } else {
    silent_nodes_.erase(node);
  }
}

SimulatedNetwork::Endpoint* SimulatedNetwork::find_endpoint(NodeId node) const {
  const auto found = endpoints_.find(node);
  return found == endpoints_.end() ? nullptr : found->second;
}

bool SimulatedNetwork::has_open_path(NodeId caller, NodeId callee) const {
  return caller == callee || !(silent_nodes_.contains(callee) || blocked_links_.contains({caller, callee}) ||
                               blocked_links_.contains({callee, caller}));
}

void SimulatedNetwork::transmit_message(const NetworkMessage& message, const std::function<void()>& on_arrival) {
  const std::optional<Duration> extra_delay = interceptor_ ? interceptor_(message) : 0s;
  if (!extra_delay) return;
  if (message.sender == message.receiver) {
    return schedule_arrival(message.sender, message.receiver, *extra_delay, on_arrival);
  }
  if (random_.draw_bool(conditions_.loss_probability)) return;
  const Duration transfer_time = Duration(1s) * message.bytes.size() / conditions_.bytes_per_second;
  // The transport never resends. A repeated piece would make a refusal of its other copy untrue.
  const bool may_repeat =
      message.is_reply || (message.type != MessageType::kInsertPieces && message.type != MessageType::kInsertShard);
  for (int copy_count = may_repeat && random_.draw_bool(conditions_.duplication_probability) ? 2 : 1; copy_count > 0;
       --copy_count) {
    Duration delay = *extra_delay + transfer_time + random_.draw_duration(conditions_.min_delay, conditions_.max_delay);
    if (random_.draw_bool(conditions_.stall_probability)) delay += random_.draw_duration(0s, conditions_.max_stall);
    schedule_arrival(message.sender, message.receiver, delay, on_arrival);
  }
}

void SimulatedNetwork::schedule_arrival(NodeId sender, NodeId receiver, Duration delay,
                                        std::function<void()> on_arrival) {
  clock_.schedule_timer(clock_.get_time() + delay, [this, sender, receiver, on_arrival = std::move(on_arrival)] {
    if (sender == receiver || !blocked_links_.contains({sender, receiver})) return on_arrival();
    if (random_.draw_bool(0.8)) schedule_arrival(sender, receiver, random_.draw_duration(200ms, 1s), on_arrival);
  });
}

}  // namespace wintrail
