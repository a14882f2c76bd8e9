#include "replica/insert/insert_call.h"

namespace wintrail {
namespace {

constexpr Duration kMaxPieceTimeout = 30s;
// A node's shards seal together, so they normally finish within this long of each other.
constexpr Duration kMaxOutcomeDelay = 150ms;

}  // namespace

InsertCall::InsertCall(Runtime& runtime, size_t piece_count, Duration timeout, Duration part_interval)
    : states_(piece_count),
      pending_count_(piece_count),
      // The slack lets a long part interval, and the commit after it, finish.
      deadline_(runtime.get_time() + std::min(timeout, kMaxPieceTimeout + part_interval)),
      runtime_(runtime),
      reply_time_changed_(runtime) {}

void InsertCall::set_reply(size_t piece_index, InsertPieceReply reply) {
  if (states_[piece_index].has_outcome) return;
  states_[piece_index] = {reply.position, reply.is_duplicate, reply.has_omitted_rows, /*has_outcome=*/true};
  count_outcome(/*is_failure=*/false);
}

void InsertCall::set_failure(size_t piece_index, const Error& error, std::optional<NodeId> writer) {
  if (std::exchange(states_[piece_index].has_outcome, true)) return;
  failures_[piece_index] = {.error = error, .writer = writer};
  count_outcome(/*is_failure=*/true);
}

void InsertCall::count_outcome(bool is_failure) {
  // A failed piece needs its remaining time for another replica.
  const bool is_urgent = --pending_count_ == 0 || is_failure;
  if (!is_urgent && reply_time_ != kNoDeadline) return;
  reply_time_ = runtime_.get_time() + (is_urgent ? 0s : kMaxOutcomeDelay);
  reply_time_changed_.notify_all();
}

Task<> InsertCall::wait_for_outcomes() {
  while (!is_complete() && runtime_.get_time() < std::min(reply_time_, deadline_)) {
    co_await reply_time_changed_.wait_for_notification(std::min(reply_time_, deadline_));
  }
  if (!is_complete() && runtime_.get_time() >= deadline_) {
    for (size_t index = 0; index < states_.size(); ++index) set_failure(index, make_timeout_error());
  }
  reply_time_ = kNoDeadline;
}

Task<bool> InsertCall::wait_until_complete() {
  return reply_time_changed_.wait_until(deadline_, [this] { return is_complete(); });
}

std::vector<std::optional<PieceOutcome>> InsertCall::list_outcomes() const {
  std::vector<std::optional<PieceOutcome>> outcomes(states_.size());
  for (size_t index = 0; index < states_.size(); ++index) {
    const auto [position, is_duplicate, has_omitted_rows, has_outcome] = states_[index];
    if (has_outcome) outcomes[index] = PieceOutcome{.reply = {position, is_duplicate, has_omitted_rows}};
  }
  for (const auto& [index, failure] : failures_) outcomes[index] = failure;
  return outcomes;
}

Error InsertCall::make_timeout_error() {
  return {ErrorCode::kTimeout, "the writer did not commit the rows in time", /*is_outcome_unknown=*/true};
}

}  // namespace wintrail
