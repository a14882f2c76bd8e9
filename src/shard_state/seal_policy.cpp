#include "shard_state/seal_policy.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr Duration kMinSealSpacing = 100ms;
// A piece that would wait this much longer than an interval gets an early seal, well before its writer is overdue.
constexpr Duration kMaxSealLateness = 250ms;
// Senders that were answered together come back together; this much silence means that all of them have.
constexpr Duration kQuietTime = 4ms;
// With more senders than this, a full interval already gives high throughput.
constexpr uint64_t kMaxEarlyPieceCount = 32;
// The cluster's budget is 15 early seals a second, a quarter of the regular ones at 60 shards, and a burst of 600.
constexpr Duration kEarlySealPeriod = 66ms;
constexpr Duration kMaxEarlySealDebt = 40s;
// A failover brings resent pieces for about a second. Later ones come from an overload, which more parts would feed.
constexpr int kResendSealBurstCount = 10;
constexpr int kIntervalsPerResendSeal = 2;

// More periods make more calls; fewer add latency when clocks disagree or a flush is late.
constexpr int kFlushesPerInterval = 20;
// A batch waits for the last of its shards, so the phases are adjacent. Fewer would send all last flushes, parts and
// appends at once. Coprime with the usual three nodes of a machine, whose writers thus use every phase.
constexpr int kSealPhaseCount = 4;
// Release 0.4.0 spreads its phases over the whole interval.
constexpr int kFlushesBetweenStaggeredPhases = 3;
// How long before the last flush most pieces are sent. Taking turns spreads the bursts at both ends.
constexpr int kMinEarlyFlushPeriods = 2;
constexpr int kEarlyFlushPhaseCount = 3;

Duration get_time_to_next_multiple(Duration time, Duration period) {
  return period - (((time % period) + period) % period);
}

}  // namespace

Duration SealSchedule::get_flush_period() const {
  return std::max<Duration>(part_interval_ / kFlushesPerInterval, 1ns);
}

Duration SealSchedule::get_cycle_time() const { return get_flush_period() * kFlushesPerInterval; }

Duration SealSchedule::get_flush_delay(int64_t unix_time_ns) const {
  return get_time_to_next_multiple(Duration(unix_time_ns), get_flush_period());
}

Duration SealSchedule::get_sparse_flush_delay(int64_t unix_time_ns, NodeId gateway, NodeId writer) const {
  const Duration period = get_flush_period();
  const Duration delay = get_flush_delay(unix_time_ns);
  const int64_t remaining_count = get_seal_delay(unix_time_ns + delay.count(), writer) / period;
  const uint32_t turn = gateway.value + (writer.value / kSealPhaseCount);
  const int64_t early_count = kMinEarlyFlushPeriods + (turn % kEarlyFlushPhaseCount);
  return delay + (period * (remaining_count - (remaining_count >= early_count ? early_count : 0)));
}

Duration SealSchedule::get_seal_delay(int64_t unix_time_ns, NodeId writer) const {
  const Duration period = get_flush_period();
  const int64_t period_count = phases_ == SealPhases::kAdjacent
                                   ? writer.value % kSealPhaseCount
                                   : (writer.value % kFlushesPerInterval) * kFlushesBetweenStaggeredPhases;
  // Half a period lets a flush reach the writer.
  const Duration phase = (period * period_count) + (period / 2);
  return get_time_to_next_multiple(Duration(unix_time_ns) - phase, get_cycle_time());
}

bool EarlySealBudget::has_token(TimePoint now) const { return refill_time_ < now + kMaxEarlySealDebt; }

void EarlySealBudget::take_token(TimePoint now, size_t writer_count) {
  refill_time_ = std::max(refill_time_, now) + (kEarlySealPeriod * static_cast<int64_t>(writer_count));
}

void SealPolicy::record_piece(const Arrival& arrival) {
  if (piece_count_ == 0) regular_seal_time_ = arrival.regular_seal_time;
  piece_count_ += arrival.piece_count;
  // The first piece after a long silence has nobody to wait for.
  const bool was_idle = arrival.time - last_piece_time_ >= part_interval_;
  last_piece_time_ = arrival.time;
  did_previous_buffer_qualify_ |= was_idle;
  byte_count_ += arrival.byte_count;
  if (arrival.is_resent && !has_resent_piece_) has_resent_piece_ = take_resend_token(arrival.time);
  has_late_piece_ |= arrival.age + (regular_seal_time_ - arrival.time) > part_interval_ + kMaxSealLateness;
  are_all_senders_waiting_ &= arrival.is_sender_waiting || (was_idle && arrival.piece_count == 1);
}

bool SealPolicy::take_resend_token(TimePoint now) {
  const Duration period = kIntervalsPerResendSeal * part_interval_;
  if (resend_refill_time_ >= now + (kResendSealBurstCount * period)) return false;
  resend_refill_time_ = std::max(resend_refill_time_, now) + period;
  return true;
}

void SealPolicy::record_seal(TimePoint now) {
  last_seal_time_ = now;
  did_previous_buffer_qualify_ = has_few_waiting_senders();
  piece_count_ = 0;
  byte_count_ = 0;
  has_resent_piece_ = false;
  has_late_piece_ = false;
  are_all_senders_waiting_ = true;
}

bool SealPolicy::has_few_waiting_senders() const {
  return are_all_senders_waiting_ && piece_count_ <= kMaxEarlyPieceCount;
}

TimePoint SealPolicy::get_seal_time(size_t unmerged_part_count, bool has_early_seal_token) const {
  if (piece_count_ == 0) return kNoDeadline;
  if (byte_count_ >= full_buffer_bytes_) return last_piece_time_;
  if (unmerged_part_count >= kSlowSealPartCount) return regular_seal_time_ + 2 * part_interval_;
  const TimePoint earliest_time = last_seal_time_ + std::min(kMinSealSpacing, part_interval_);
  const TimePoint regular_time = std::max(regular_seal_time_, earliest_time);
  const bool may_seal_early = has_early_seal_token && unmerged_part_count < kNoEarlySealPartCount;
  if (has_resent_piece_ || (has_late_piece_ && may_seal_early)) return earliest_time;
  // The first pieces of a busy shard's buffer may qualify by chance, so the previous buffer must have qualified too.
  if (has_few_waiting_senders() && did_previous_buffer_qualify_ && may_seal_early) {
    return std::min(regular_time, std::max(earliest_time, last_piece_time_ + kQuietTime));
  }
  return regular_time;
}

}  // namespace wintrail
