#include "load_simulation/modeled_network.h"

namespace wintrail {
namespace {

constexpr uint64_t kSegmentBytes = 64 << 10;
constexpr uint64_t kHeaderBytes = 100;
// A longer queue drops large segments, and TCP sends them again after its timeout.
constexpr Duration kMaxQueueDelay = 100ms;
constexpr uint64_t kMaxUndroppedBytes = 1500;
constexpr Duration kRetransmissionTimeout = 200ms;
// As in TcpNetwork.
constexpr Duration kSilenceTimeout = 500ms;
constexpr Duration kTickPeriod = 125ms;

}  // namespace

Task<> ModeledConnection::transmit_bytes(uint64_t byte_count) {
  if (&source_ == &destination_) co_return;
  Semaphore::Permit turn = co_await send_turn_.acquire_permit();
  TimePoint end_time;
  for (byte_count += kHeaderBytes; byte_count > 0;) {
    const uint64_t segment_bytes = std::min(byte_count, kSegmentBytes);
    const bool is_queue_full = destination_.ingress_end_time > clock_.get_time() + kMaxQueueDelay;
    if (source_.stalled_peer == &destination_ || (segment_bytes > kMaxUndroppedBytes && is_queue_full)) {
      co_await sleep_for(clock_, kRetransmissionTimeout);
      continue;
    }
    const auto enqueue_segment = [&](TimePoint& queue_end_time, double ns_per_byte) {
      queue_end_time =
          std::max(queue_end_time, clock_.get_time()) + CostModel::get_byte_cost(ns_per_byte, segment_bytes);
      end_time = std::max(end_time, queue_end_time);
    };
    enqueue_segment(source_.egress_end_time, source_.link_ns_per_byte);
    enqueue_segment(destination_.ingress_end_time, destination_.link_ns_per_byte);
    source_.enqueued_bytes.sent_bytes += segment_bytes;
    destination_.enqueued_bytes.received_bytes += segment_bytes;
    byte_count -= segment_bytes;
    if (byte_count > 0) co_await sleep_until(clock_, end_time);
  }
  turn.reset();
  co_await sleep_until(clock_, end_time + delay_ + source_.added_link_delay);
}

ModeledNetwork::ModeledNetwork(SimulatedRuntime& clock, ModeledRuntime& runtime, const CostModel& costs,
                               std::vector<ModeledNetwork*>& endpoints)
    : clock_(clock), runtime_(runtime), costs_(costs), endpoints_(endpoints), node_(endpoints.size()) {
  endpoints.push_back(this);
}

Task<Result<SharedBytes>> ModeledNetwork::send_request(NodeId node, MessageType type, SharedBytes request,
                                                       CallOptions options) {
  if (!is_responsive(node)) co_return make_error(ErrorCode::kUnreachable, "node {} is unresponsive", node);
  ++call_count_;
  ModeledNetwork& callee = *endpoints_[node.value];
  const Reply reply(runtime_);
  TaskScope cancellable_call;
  (options.cancels_handler ? cancellable_call : calls_)
      .spawn_task(run_call(callee, type, std::move(request), options.is_bulk, reply));
  const TimePoint deadline = runtime_.get_time() + options.timeout;
  TimePoint tick_time = runtime_.get_time() + std::min(options.reply_delay, kMaxReplyDelay) + kSilenceTimeout;
  for (; runtime_.get_time() < deadline; tick_time = runtime_.get_time() + kTickPeriod) {
    if (auto result = co_await reply.wait_until(std::min(deadline, tick_time))) co_return std::move(*result);
    if (callee.is_silent(*this)) {
      unresponsive_nodes_.insert(node);
      break;
    }
  }
  co_return Error{ErrorCode::kTimeout, fmt::format("node {} did not answer", node), /*is_outcome_unknown=*/true};
}

bool ModeledNetwork::is_responsive(NodeId node) {
  if (!unresponsive_nodes_.contains(node)) return true;
  if (endpoints_[node.value]->is_silent(*this)) return false;
  unresponsive_nodes_.erase(node);
  return true;
}

bool ModeledNetwork::is_silent(const ModeledNetwork& caller) const {
  return runtime_.get_queue_delay() >= kSilenceTimeout ||
         runtime_.get_machine().stalled_peer == &caller.runtime_.get_machine();
}

Task<> ModeledNetwork::deliver_message(ModeledNetwork& receiver, uint64_t byte_count, bool is_reply, bool is_bulk) {
  const Duration cost =
      &receiver == this ? 0s : costs_.message_cost + CostModel::get_byte_cost(costs_.socket_ns_per_byte, byte_count);
  runtime_.post_callback([this, cost] { runtime_.charge_cpu_time(cost); });
  const auto connection = connections_.try_emplace({receiver.node_, is_reply, is_bulk}, clock_, runtime_.get_machine(),
                                                   receiver.runtime_.get_machine(), costs_.link_delay);
  co_await connection.first->second.transmit_bytes(byte_count);
  co_await sleep_until(receiver.runtime_, clock_.get_time());
  receiver.runtime_.charge_cpu_time(cost);
}

Task<> ModeledNetwork::run_call(ModeledNetwork& callee, MessageType type, SharedBytes request, bool is_bulk,
                                Reply reply) {
  const uint64_t part_bytes =
      type == MessageType::kStagePart ? runtime_.get_last_seal_bytes() / costs_.compression_ratio : 0;
  co_await deliver_message(callee, std::max(request.size(), part_bytes), /*is_reply=*/false, is_bulk);
  if (type == MessageType::kInsertPieces) callee.runtime_.record_received_rows(request.size());
  Result<SharedBytes> result = Error{ErrorCode::kUnsupported, "no handler for the message type"};
  try {
    const auto handler = callee.handlers_.find(type);
    if (handler != callee.handlers_.end()) result = join_reply(co_await handler->second(node_, std::move(request)));
  } catch (const Failure& failure) {
    result = failure.get_error();
  }
  const uint64_t reply_bytes = result ? result->size() : 0;
  co_await callee.deliver_message(*this, reply_bytes, /*is_reply=*/true, is_bulk);
  if (type == MessageType::kReadRows) runtime_.record_received_rows(reply_bytes);
  reply.set_value(std::move(result));
}

}  // namespace wintrail
