#include "ingest/piece_outbox.h"

#include <algorithm>

namespace wintrail {
namespace {

// From this many unanswered pieces on, a small piece waits up to kCoalescingDelay to share a socket write.
constexpr uint64_t kBusyPieceCount = 128;
constexpr Duration kCoalescingDelay = 20ms;
// From this many for each shard on, a flush period has more than one piece for a shard, so pieces share a call.
constexpr uint64_t kHeldPieceCountPerShard = 16;
// A larger piece outweighs the cost of its call.
constexpr size_t kMaxDelayedPieceBytes = 64 << 10;
constexpr size_t kMaxMessageBytes = 256 << 10;
// An upper bound of the encoded size of a piece or a request, without the rows.
constexpr size_t kEncodingOverheadBytes = 64;

}  // namespace

PieceOutbox::PieceOutbox(NodeEnvironment environment, LocalWriter local_writer, Duration part_interval)
    : environment_(environment),
      local_writer_(std::move(local_writer)),
      schedule_(part_interval),
      held_messages_(environment.directory.get_map()->shards.size()) {}

PieceOutbox::~PieceOutbox() {
  if (flush_timer_) environment_.runtime.cancel_timer(*flush_timer_);
}

void PieceOutbox::send_piece(const InsertPieceRequest& piece, Destination destination, PieceAttempt attempt) {
  const size_t byte_count = piece.batch.rows.size() + kEncodingOverheadBytes;
  const bool may_wait = ++active_attempt_count_ > kBusyPieceCount && byte_count <= kMaxDelayedPieceBytes;
  if (!may_wait || active_attempt_count_ < kHeldPieceCountPerShard * held_messages_.size()) {
    const bool is_coalesced = may_wait && !destination.is_resent && !piece.is_sender_waiting;
    return send_message({destination, {piece}, {std::move(attempt)}, byte_count}, is_coalesced ? kCoalescingDelay : 0s);
  }
  Message& message = held_messages_.at(piece.shard.value);
  if (!message.pieces.empty() &&
      (message.destination.node != destination.node || message.byte_count + byte_count > kMaxMessageBytes)) {
    send_message(std::exchange(message, {}));
  }
  message.destination = {destination.node, std::max(message.destination.deadline, destination.deadline),
                         message.destination.is_resent || destination.is_resent};
  message.pieces.push_back(piece);
  message.attempts.push_back(std::move(attempt));
  message.byte_count += byte_count;
  schedule_flush(destination.is_resent);
}

// An urgent flush waits only for this turn of the event loop, in which a failed writer's pieces are all resent.
void PieceOutbox::schedule_flush(bool is_urgent) {
  Runtime& runtime = environment_.runtime;
  if (flush_timer_ && (is_flush_urgent_ || !is_urgent)) return;
  if (flush_timer_) runtime.cancel_timer(*flush_timer_);
  is_flush_urgent_ = is_urgent;
  const Duration delay = is_urgent ? 0s : schedule_.get_flush_delay(runtime.get_unix_time_ns());
  flush_timer_ = runtime.schedule_timer(runtime.get_time() + delay, [this] { flush_messages(); });
}

void PieceOutbox::flush_messages() {
  flush_timer_.reset();
  for (Message& message : held_messages_) {
    if (!message.pieces.empty()) send_message(std::exchange(message, {}));
  }
}

void PieceOutbox::send_message(Message message, Duration max_delay) {
  const auto [node, deadline, is_resent] = message.destination;
  InsertPiecesRequest request{message.pieces.front().shard, std::move(message.pieces),
                              deadline - environment_.runtime.get_time(), is_resent};
  if (node == environment_.node) {
    return calls_.spawn_task(report_outcomes(local_writer_(std::move(request)), node, std::move(message.attempts)));
  }
  // Encoded here, because growing the buffer would copy the rows again.
  std::string bytes;
  bytes.reserve(message.byte_count + (8 * kEncodingOverheadBytes));
  encoding::append_value(bytes, request);
  auto call = environment_.network.send_request(node, InsertPiecesRequest::kType, SharedBytes(std::move(bytes)),
                                                {.timeout = request.timeout, .max_delay = max_delay});
  calls_.spawn_task(
      report_outcomes(decode_reply<InsertPiecesRequest::Reply>(std::move(call)), node, std::move(message.attempts)));
}

Task<> PieceOutbox::report_outcomes(Task<Result<std::vector<PieceOutcome>>> call, NodeId node,
                                    std::vector<PieceAttempt> attempts) {
  const Result<std::vector<PieceOutcome>> outcomes = co_await call;
  active_attempt_count_ -= attempts.size();
  PieceOutcome failure;
  if (!outcomes) {
    failure.error = outcomes.get_error();
  } else if (outcomes->size() != attempts.size()) {
    failure.error =
        Error{ErrorCode::kCorrupt,
              fmt::format("node {} sent {} outcomes for {} pieces", node, outcomes->size(), attempts.size()),
              /*is_outcome_unknown=*/true};
  }
  const TimePoint now = environment_.runtime.get_time();
  for (size_t index = 0; index < attempts.size(); ++index) {
    const auto& [observer, piece_index] = attempts[index];
    observer->record_outcome(piece_index, node, failure.error ? failure : (*outcomes)[index], now);
  }
}

}  // namespace wintrail
