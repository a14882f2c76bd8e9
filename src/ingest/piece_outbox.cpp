#include "ingest/piece_outbox.h"

namespace wintrail {
namespace {

// The piece of a waiting sender is sent at once only while its writer has fewer calls open.
constexpr size_t kMaxImmediateCallCount = 3;
// A writer reserves its buffer for a whole offer.
constexpr uint64_t kFullOfferBytes = 512 << 10;
// While writers are congested or late, a piece is held for this many flush periods after the next flush time.
constexpr int kBusyHoldPeriods = 3;
// A writer of many shards gets larger messages, or their batches would have few rows each. A message also costs about
// 0.1 ms in calls and wake-ups. See journal/cost-of-an-incident-line.md.
constexpr uint64_t kPushedBytesPerBatch = 192 << 10;
constexpr uint64_t kMinFullMessageBytes = 448 << 10;  // With its last piece, it is still compressed on the event loop.
constexpr uint64_t kMaxMultiShardMessageBytes = 1 << 20;
// A larger piece gains nothing from sharing a batch, and needs no copy if it has all rows of its client's batch.
constexpr uint64_t kMaxSharingPieceBytes = 64 << 10;

bool is_message_full(const PieceMessage& message, uint64_t row_bytes) {
  if (message.offer_flow) return message.charged_bytes >= kFullOfferBytes;
  return row_bytes >=
         std::clamp(kPushedBytesPerBatch * message.batches.size(), kMinFullMessageBytes, kMaxMultiShardMessageBytes);
}

}  // namespace

PieceOutbox::PieceOutbox(NodeEnvironment environment, Duration part_interval, Duration deduplication_time,
                         RequestOutcomes& outcomes)
    : environment_(environment),
      part_interval_(part_interval),
      max_sharing_age_(get_assumed_retry_age(deduplication_time) + get_retry_age_margin(deduplication_time)),
      client_(environment, part_interval, deduplication_time, outcomes) {}

PieceOutbox::~PieceOutbox() {
  for (const auto& [key, held] : held_messages_) environment_.runtime.cancel_timer(*held.flush_timer);
}

void PieceOutbox::send_piece(const OutgoingBatch& batch, const Destination& destination, PieceAttempt attempt,
                             TimePoint now) {
  Runtime& runtime = environment_.runtime;
  const OutgoingPiece& piece = batch.pieces[attempt.piece_index];
  const auto [writer, deadline, is_resent, tenant_hash] = destination;
  std::optional<Flow> offer_flow;
  MessageKey key(writer, TransferMode::kPush, 0, 0);
  const TransferMode mode = client_.select_transfer_mode(writer, piece, now);
  if (mode == TransferMode::kPush) {
    attempt.observer->record_transfer(attempt.piece_index, 0s);
  } else {
    offer_flow = {tenant_hash, piece.piece_class == PieceClass::kOrdinary ? 0 : piece.service_hash};
    key = {writer, mode, offer_flow->tenant_hash, offer_flow->service_hash};
  }

  if (piece.shard.value >= shard_traffic_.size()) shard_traffic_.resize(piece.shard.value + 1);
  ShardTraffic& traffic = shard_traffic_[piece.shard.value];
  HeldMessage& held =
      traffic.message != nullptr && traffic.message->key == key ? *traffic.message : held_messages_[key];
  PieceMessage& message = held.message;
  const bool is_first_piece = message.batches.empty();
  if (is_first_piece) {
    held.key = key;
    message = {.writer = writer,
               .start_time = now,
               .offer_flow = offer_flow,
               .is_guaranteed = mode == TransferMode::kGuaranteedOffer};
  }
  message.deadline = std::max(message.deadline, deadline);
  message.is_resent |= is_resent;
  PendingBatch& pending = select_batch(held, traffic, batch, piece, now);
  pending.origin_time = std::min(pending.origin_time, batch.origin_time);
  pending.batch.is_sender_waiting &= batch.is_sender_waiting;
  pending.entries.push_back({piece.key, piece.rows.get_row_count(), static_cast<uint32_t>(piece.rows.size()),
                             static_cast<uint32_t>(piece.service_hash), piece.usage});
  pending.selections.push_back(piece.rows);
  pending.attempts.push_back(std::move(attempt));
  pending.charged_bytes += get_charged_bytes(piece.rows.size());
  traffic.next_addresses = {&pending.batch.shard,
                            &pending.batch.lineage_id,
                            &pending.attempts,
                            std::to_address(pending.entries.end()),
                            std::to_address(pending.selections.end()),
                            std::to_address(pending.attempts.end())};
  message.charged_bytes += get_charged_bytes(piece.rows.size());
  held.row_bytes += piece.rows.size();
  const bool is_awaited = is_piece_awaited(traffic, batch.is_sender_waiting, now);
  if (piece.piece_class == PieceClass::kLarge || is_message_full(message, held.row_bytes)) return flush_message(key);
  if (!is_first_piece && !is_resent && !is_awaited) return;
  const TimePoint flush_time = runtime.get_time() + select_flush_delay(message, is_awaited);
  // Flush times are converted from the wall clock, so those of one flush differ slightly.
  if (flush_time + 1ms >= held.flush_time) return;
  if (held.flush_timer) runtime.cancel_timer(*held.flush_timer);
  held.flush_time = flush_time;
  held.flush_timer = runtime.schedule_timer(flush_time, [this, key] { flush_message(key); });
}

PendingBatch& PieceOutbox::select_batch(HeldMessage& held, ShardTraffic& traffic, const OutgoingBatch& batch,
                                        const OutgoingPiece& piece, TimePoint now) {
  std::vector<PendingBatch>& batches = held.message.batches;
  const auto may_join = [&](const PendingBatch& pending) {
    const ShardBatch& other = pending.batch;
    return other.shard == piece.shard && pending.is_shared && other.fence_version == piece.fence_version &&
           other.piece_class == piece.piece_class && other.restore_count == batch.restore_count &&
           other.lineage_id == batch.lineage_id;
  };
  const bool is_shared = now - batch.origin_time <= max_sharing_age_ && batch.quarantine_run_id == 0 &&
                         piece.omission_keys.empty() && piece.rows.size() <= kMaxSharingPieceBytes;
  if (is_shared && traffic.message == &held && may_join(batches[traffic.batch_index]))
    return batches[traffic.batch_index];
  traffic.message = &held;
  traffic.batch_index = (is_shared ? std::ranges::find_if(batches, may_join) : batches.end()) - batches.begin();
  if (traffic.batch_index < batches.size()) return batches[traffic.batch_index];
  PendingBatch& pending = batches.emplace_back();
  pending.is_shared = is_shared;
  pending.batch = {.shard = piece.shard,
                   .batch = {.key = piece.key, .omission_keys = piece.omission_keys},
                   .service_hash = piece.service_hash,
                   .is_sender_waiting = true,
                   .piece_class = piece.piece_class,
                   .fence_version = piece.fence_version,
                   .restore_count = batch.restore_count,
                   .lineage_id = batch.lineage_id,
                   .usage = piece.usage,
                   .quarantine_run_id = batch.quarantine_run_id};
  const size_t expected_count = is_shared ? traffic.flushed_piece_count + (traffic.flushed_piece_count / 2) : 1;
  pending.entries.reserve(expected_count);
  pending.selections.reserve(expected_count);
  pending.attempts.reserve(expected_count);
  return pending;
}

// Beside open-loop senders a shard seals on its schedule, and some of those send soon after a response by chance.
bool PieceOutbox::is_piece_awaited(ShardTraffic& traffic, bool is_sender_waiting, TimePoint now) {
  const bool was_idle = now >= std::exchange(traffic.last_piece_time, now) + part_interval_;
  if (!is_sender_waiting && !was_idle) traffic.open_loop_end_time = now + part_interval_;
  return is_sender_waiting && now >= traffic.open_loop_end_time;
}

// A delay of 0 still collects this turn of the event loop, in which all pieces of a failed writer are resent.
Duration PieceOutbox::select_flush_delay(const PieceMessage& message, bool is_sender_waiting) {
  const bool was_idle = message.start_time >= last_flush_times_[message.writer] + part_interval_;
  const bool may_seal_early =
      (is_sender_waiting || was_idle) && client_.count_open_calls(message.writer) < kMaxImmediateCallCount;
  if (message.is_resent || may_seal_early) return 0s;
  const SealSchedule schedule = client_.get_seal_schedule();
  // An offer holds its clients' credit until it is read.
  if (message.offer_flow) return schedule.get_flush_delay(environment_.runtime.get_unix_time_ns());
  const Duration delay =
      schedule.get_sparse_flush_delay(client_.predict_arrival_time(message.writer), environment_.node, message.writer);
  if (!client_.is_cluster_busy(message.start_time)) return delay;
  // On busy links a large flush is a burst, and may miss the seal after its pieces have waited for most of an interval.
  return std::min(delay, schedule.get_flush_delay(environment_.runtime.get_unix_time_ns()) +
                             (kBusyHoldPeriods * schedule.get_flush_period()));
}

void PieceOutbox::flush_message(MessageKey key) {
  HeldMessage held = std::move(held_messages_.extract(key).mapped());
  if (held.flush_timer) environment_.runtime.cancel_timer(*held.flush_timer);
  last_flush_times_[held.message.writer] = environment_.runtime.get_time();
  for (const PendingBatch& pending : held.message.batches) {
    ShardTraffic& traffic = shard_traffic_[pending.batch.shard.value];
    traffic.message = nullptr;
    traffic.flushed_piece_count = pending.attempts.size();
  }
  client_.send_message(std::move(held.message));
}

}  // namespace wintrail
