#include "ingest/commit_window.h"

#include "replica/insert/insert_messages.h"

namespace wintrail {
namespace {

// What a commit may take after the part interval. A writer is handed over soon after, which costs more CPU time.
constexpr Duration kTargetCommitTime = 600ms;
constexpr Duration kPromptCommitTime = 200ms;
constexpr uint64_t kMinWindowBytes = 256 << 10;
// How long each sign of an overload counts.
constexpr Duration kOverloadTime = 5s;
// A paused upload asks for capacity at least this often.
constexpr Duration kFullTime = 500ms;
// After the loop was last late. A backlog that lasts longer has another cause, such as a slow store.
constexpr Duration kMaxLimitTime = 1min;
// Acknowledgements arrive in bursts, so their rate is averaged over this many target times.
constexpr int kAveragedTargetCount = 2;

}  // namespace

CommitWindow::CommitWindow(Runtime& runtime, CommitWindowOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      target_time_(options_.part_interval + kTargetCommitTime),
      acknowledged_bytes_(kAveragedTargetCount * target_time_) {}

bool CommitWindow::is_limited() {
  // The flood would take whatever CPU time the inserts gave up.
  if (options_.has_query_flood()) return false;
  const TimePoint now = runtime_.get_time();
  // A starved node takes a late answer of the store for a lost quorum, and then starts no request that could be
  // overdue.
  if (!options_.has_quorum() || (!requests_.empty() && requests_.front().due_time < now)) {
    overdue_end_time_ = now + kOverloadTime;
  }
  if (now < std::max(overdue_end_time_, limit_end_time_) && options_.is_loop_late()) {
    limit_end_time_ = now + kOverloadTime;
    late_time_ = now;
  }
  return now < limit_end_time_;
}

bool CommitWindow::has_capacity(uint64_t admitted_bytes) {
  if (!is_limited()) return true;
  const TimePoint now = runtime_.get_time();
  const double window_bytes = kMinWindowBytes + (acknowledged_bytes_.get_value(now) / kAveragedTargetCount);
  if (options_.has_quorum() && static_cast<double>(reserved_bytes_ + admitted_bytes) < window_bytes) return true;
  // A request that is long overdue, although the loop has not been late since, waits for something else, such as a
  // shard.
  const bool has_other_cause =
      !requests_.empty() && requests_.front().due_time + target_time_ < now && late_time_ + (2 * target_time_) < now;
  // Otherwise the limit is why the loop is no longer late, and its backlog would bring the overload back at once.
  limit_end_time_ = has_other_cause ? now : std::min(now + kOverloadTime, late_time_ + kMaxLimitTime);
  full_end_time_ = std::min(now + kFullTime, limit_end_time_);
  return false;
}

CommitWindow::Reservation CommitWindow::reserve_bytes(uint64_t byte_count) {
  reserved_bytes_ += byte_count;
  const TimePoint due_time = runtime_.get_time() + target_time_ + get_transfer_allowance(byte_count);
  return {this, Releaser{requests_.insert(requests_.end(), {due_time, byte_count})}};
}

void CommitWindow::record_acknowledgement(Reservation reservation) {
  const TimePoint now = runtime_.get_time();
  const auto [due_time, byte_count] = *reservation.get_deleter().request;
  // A large request needs longer by design.
  const double gain = 1 + (convert_to_seconds(get_transfer_allowance(byte_count)) / convert_to_seconds(target_time_));
  // Without any sign of a queue, the window opens faster.
  const bool is_prompt = now < due_time - kTargetCommitTime + kPromptCommitTime && !options_.is_loop_late();
  acknowledged_bytes_.add_term(now, (is_prompt ? 2 : 1) * gain * static_cast<double>(byte_count));
}

void CommitWindow::Releaser::operator()(CommitWindow* window) const {
  const TimePoint now = window->runtime_.get_time();
  if (request->due_time < now) window->overdue_end_time_ = now + kOverloadTime;
  window->reserved_bytes_ -= request->byte_count;
  window->requests_.erase(request);
}

}  // namespace wintrail
