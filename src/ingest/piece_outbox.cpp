#include "ingest/piece_outbox.h"

namespace wintrail {
namespace {

// The piece of a waiting sender is sent at once only while its writer has fewer calls open.
constexpr size_t kMaxImmediateCallCount = 3;
// A writer reserves its buffer for a whole offer.
constexpr uint64_t kFullOfferBytes = 512 << 10;
// While writers are congested or late, a piece is held for this many flush periods after the next flush time.
constexpr int kBusyHoldPeriods = 3;

}  // namespace

PieceOutbox::PieceOutbox(NodeEnvironment environment, Duration part_interval)
    : environment_(environment),
      part_interval_(part_interval),
      schedule_(part_interval),
      client_(environment, part_interval) {}

PieceOutbox::~PieceOutbox() {
  for (const auto& [key, held] : held_messages_) environment_.runtime.cancel_timer(*held.flush_timer);
}

void PieceOutbox::send_piece(const InsertPieceRequest& piece, Destination destination, PieceAttempt attempt,
                             TimePoint now) {
  Runtime& runtime = environment_.runtime;
  const auto [writer, deadline, is_resent, tenant_hash] = destination;
  const uint64_t byte_count = get_charged_bytes(piece.batch.rows.size());
  const bool is_large = piece.piece_class == PieceClass::kLarge;
  std::optional<Flow> offer_flow;
  MessageKey key(writer, TransferMode::kPush, 0, 0);
  const TransferMode mode = client_.select_transfer_mode(writer, piece, now);
  if (mode == TransferMode::kPush) {
    attempt.observer->record_transfer(attempt.piece_index, 0s);
  } else {
    offer_flow = {tenant_hash, piece.piece_class == PieceClass::kOrdinary ? 0 : piece.service_hash};
    key = {writer, mode, offer_flow->tenant_hash, offer_flow->service_hash};
  }

  HeldMessage& held = held_messages_[key];
  PieceMessage& message = held.message;
  const bool is_first_piece = message.pieces.empty();
  if (is_first_piece) {
    message = {.writer = writer, .start_time = now, .offer_flow = offer_flow};
    message.pieces.reserve(flushed_piece_count_);
    message.attempts.reserve(flushed_piece_count_);
  }
  message.deadline = std::max(message.deadline, deadline);
  message.is_resent |= is_resent;
  message.is_guaranteed = mode == TransferMode::kGuaranteedOffer;
  message.pieces.push_back(piece);
  message.attempts.push_back(std::move(attempt));
  message.charged_bytes += byte_count;
  const bool is_awaited = is_piece_awaited(piece, now);
  held.row_bytes += piece.batch.rows.size();
  const bool is_full =
      offer_flow ? message.charged_bytes >= kFullOfferBytes : held.row_bytes >= WriterClient::kMaxPushedMessageBytes;
  if (is_large || is_full) return flush_message(key);
  if (!is_first_piece && !is_resent && !is_awaited) return;
  const TimePoint flush_time = runtime.get_time() + select_flush_delay(message, is_awaited);
  // Flush times are converted from the wall clock, so those of one flush differ slightly.
  if (flush_time + 1ms >= held.flush_time) return;
  if (held.flush_timer) runtime.cancel_timer(*held.flush_timer);
  held.flush_time = flush_time;
  held.flush_timer = runtime.schedule_timer(flush_time, [this, key] { flush_message(key); });
}

// Beside open-loop senders a shard seals on its schedule, and some of those send soon after a response by chance.
bool PieceOutbox::is_piece_awaited(const InsertPieceRequest& piece, TimePoint now) {
  if (piece.shard.value >= shard_traffic_.size()) shard_traffic_.resize(piece.shard.value + 1);
  ShardTraffic& traffic = shard_traffic_[piece.shard.value];
  const bool was_idle = now >= std::exchange(traffic.last_piece_time, now) + part_interval_;
  if (!piece.is_sender_waiting && !was_idle) traffic.open_loop_end_time = now + part_interval_;
  return piece.is_sender_waiting && now >= traffic.open_loop_end_time;
}

// A delay of 0 still collects this turn of the event loop, in which all pieces of a failed writer are resent.
Duration PieceOutbox::select_flush_delay(const PieceMessage& message, bool is_sender_waiting) {
  const bool was_idle = message.start_time >= last_flush_times_[message.writer] + part_interval_;
  const bool may_seal_early =
      (is_sender_waiting || was_idle) && client_.count_open_calls(message.writer) < kMaxImmediateCallCount;
  if (message.is_resent || may_seal_early) return 0s;
  // An offer holds its clients' credit until it is read.
  if (message.offer_flow) return schedule_.get_flush_delay(environment_.runtime.get_unix_time_ns());
  const Duration delay =
      schedule_.get_sparse_flush_delay(client_.predict_arrival_time(message.writer), environment_.node, message.writer);
  if (!client_.is_cluster_busy(message.start_time)) return delay;
  // On busy links a large flush is a burst, and may miss the seal after its pieces have waited for most of an interval.
  return std::min(delay, schedule_.get_flush_delay(environment_.runtime.get_unix_time_ns()) +
                             (kBusyHoldPeriods * schedule_.get_flush_period()));
}

void PieceOutbox::flush_message(MessageKey key) {
  HeldMessage held = std::move(held_messages_.extract(key).mapped());
  if (held.flush_timer) environment_.runtime.cancel_timer(*held.flush_timer);
  last_flush_times_[held.message.writer] = environment_.runtime.get_time();
  flushed_piece_count_ = held.message.pieces.size();
  client_.send_message(std::move(held.message));
}

}  // namespace wintrail
