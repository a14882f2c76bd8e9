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
// A larger piece would hold up the other messages of its connection.
constexpr size_t kMaxInteractivePieceBytes = 2 << 20;
constexpr size_t kInitialPieceCapacity = 16;
// Flush times are converted from the wall clock, so those of one flush differ slightly.
constexpr Duration kFlushTimeTolerance = 1ms;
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
  const bool may_wait =
      ++active_attempt_count_ > kBusyPieceCount && byte_count <= kMaxDelayedPieceBytes && !piece.needs_grant;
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
  if (message.pieces.empty() || destination.is_resent) {
    message.flush_time = environment_.runtime.get_time() + select_flush_delay(piece, destination);
    schedule_flush(message.flush_time);
    message.pieces.reserve(kInitialPieceCapacity);
    message.attempts.reserve(kInitialPieceCapacity);
  }
  message.pieces.push_back(piece);
  message.attempts.push_back(std::move(attempt));
  message.byte_count += byte_count;
}

// A resent piece waits only for this turn of the event loop, in which all pieces of a failed writer are resent.
Duration PieceOutbox::select_flush_delay(const InsertPieceRequest& piece, const Destination& destination) const {
  if (destination.is_resent) return 0s;
  const int64_t unix_time_ns = environment_.runtime.get_unix_time_ns();
  return piece.is_sender_waiting ? schedule_.get_flush_delay(unix_time_ns)
                                 : schedule_.get_sparse_flush_delay(unix_time_ns, destination.node);
}

void PieceOutbox::schedule_flush(TimePoint time) {
  if (time >= flush_time_) return;
  if (flush_timer_) environment_.runtime.cancel_timer(*flush_timer_);
  flush_time_ = time;
  flush_timer_ = environment_.runtime.schedule_timer(time, [this] { flush_messages(); });
}

void PieceOutbox::flush_messages() {
  flush_timer_.reset();
  flush_time_ = kNoDeadline;
  const TimePoint due_time = environment_.runtime.get_time() + kFlushTimeTolerance;
  for (Message& message : held_messages_) {
    if (message.flush_time <= due_time) send_message(std::exchange(message, {}));
    schedule_flush(message.flush_time);
  }
}

void PieceOutbox::send_message(Message message, Duration max_delay) {
  const NodeId node = message.destination.node;
  const bool needs_grant = message.pieces.front().needs_grant && node != environment_.node;
  auto call = needs_grant ? call_writer_when_granted(message.destination, std::move(message.pieces))
                          : call_writer(message.destination, std::move(message.pieces), max_delay);
  calls_.spawn_task(report_outcomes(std::move(call), node, std::move(message.attempts)));
}

PieceOutbox::Call PieceOutbox::call_writer(const Destination& destination, std::vector<InsertPieceRequest> pieces,
                                           Duration max_delay, GrantId grant) {
  const auto [node, deadline, is_resent] = destination;
  InsertPiecesRequest request{pieces.front().shard, std::move(pieces), deadline - environment_.runtime.get_time(),
                              is_resent, grant};
  if (node == environment_.node) return local_writer_(std::move(request));
  // Heartbeats until the seal would be a third of a large cluster's packets. See journal/large-clusters.md.
  const bool may_seal_early = is_resent || std::ranges::any_of(request.pieces, &InsertPieceRequest::is_sender_waiting);
  const Duration reply_delay =
      may_seal_early ? 0s : schedule_.get_seal_delay(environment_.runtime.get_unix_time_ns(), node);
  const bool is_bulk = request.pieces.front().batch.rows.size() > kMaxInteractivePieceBytes;
  return call_node(
      environment_.network, node, request,
      {.timeout = request.timeout, .max_delay = max_delay, .is_bulk = is_bulk, .reply_delay = reply_delay});
}

PieceOutbox::Call PieceOutbox::call_writer_when_granted(Destination destination,
                                                        std::vector<InsertPieceRequest> pieces) {
  const InsertPieceRequest& piece = pieces.front();
  const TransferGrantRequest request{piece.shard, piece.service_hash, static_cast<uint32_t>(piece.batch.rows.size())};
  const CallOptions options{.timeout = destination.deadline - environment_.runtime.get_time()};
  const Result<GrantId> grant = co_await call_node(environment_.network, destination.node, request, options);
  // The rows have not been sent, so even a timeout is a refusal.
  if (!grant) co_return Error{grant.get_error().code, grant.get_error().message};
  co_return co_await call_writer(destination, std::move(pieces), 0s, *grant);
}

Task<> PieceOutbox::report_outcomes(Call call, NodeId node, std::vector<PieceAttempt> attempts) {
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
