#include "replica/insert/insert_call.h"

namespace wintrail {
namespace {

constexpr Duration kMaxPieceTimeout = 30s;
// A node's shards seal together, so they normally finish within this long of each other.
constexpr Duration kMaxOutcomeDelay = 150ms;

}  // namespace

InsertCall::InsertCall(Runtime& runtime, std::span<const ShardBatch> batches, Duration timeout, Duration part_interval)
    // The slack lets a long part interval, and the commit after it, finish.
    : deadline_(runtime.get_time() + std::min(timeout, kMaxPieceTimeout + part_interval)),
      runtime_(runtime),
      reply_time_changed_(runtime) {
  for (const ShardBatch& batch : batches) first_piece_indexes_.push_back(pending_count_ += batch.count_pieces());
  states_.resize(pending_count_);
}

void InsertCall::set_reply(size_t piece_index, InsertPieceReply reply) {
  if (states_[piece_index].has_outcome) return;
  states_[piece_index] = {reply.position,     reply.preceding_block,  0,
                          reply.is_duplicate, reply.has_omitted_rows, /*has_outcome=*/true};
  count_outcome(/*is_failure=*/false);
}

void InsertCall::set_failure(size_t piece_index, const Error& error, std::optional<NodeId> writer) {
  if (std::exchange(states_[piece_index].has_outcome, true)) return;
  const auto is_equal = [&](const PieceOutcome& failure) {
    return failure.writer == writer && failure.error->code == error.code &&
           failure.error->is_outcome_unknown == error.is_outcome_unknown && failure.error->message == error.message;
  };
  if (failures_.empty() || !is_equal(failures_.back())) failures_.push_back({.error = error, .writer = writer});
  states_[piece_index].failure_number = failures_.size();
  count_outcome(/*is_failure=*/true);
}

void InsertCall::fail_batch(size_t batch_index, const Error& error) {
  for (size_t index = first_piece_indexes_[batch_index]; index < first_piece_indexes_[batch_index + 1]; ++index)
    set_failure(index, error);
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
    const Error error = make_timeout_error();
    for (size_t index = 0; index < states_.size(); ++index) set_failure(index, error);
  }
  reply_time_ = kNoDeadline;
}

Task<bool> InsertCall::wait_until_complete() {
  return reply_time_changed_.wait_until(deadline_, [this] { return is_complete(); });
}

InsertPiecesReply InsertCall::list_outcomes() const {
  InsertPiecesReply reply;
  for (size_t index = 0, batch_index = 0; index < states_.size();) {
    const PieceState& state = states_[index];
    const size_t first_index = index++;
    while (index < first_piece_indexes_[batch_index + 1] && states_[index] == state) ++index;
    batch_index += index == first_piece_indexes_[batch_index + 1] ? 1 : 0;
    reply.run_lengths.push_back(index - first_index);
    std::optional<PieceOutcome>& outcome = reply.outcomes.emplace_back();
    if (state.failure_number > 0) {
      outcome = failures_[state.failure_number - 1];
    } else if (state.has_outcome) {
      outcome =
          PieceOutcome{.reply = {state.position, state.is_duplicate, state.has_omitted_rows, state.preceding_block}};
    }
  }
  if (reply.outcomes.size() == states_.size()) reply.run_lengths.clear();
  return reply;
}

Error InsertCall::make_timeout_error() {
  return {ErrorCode::kTimeout, "the writer did not commit the rows in time", /*is_outcome_unknown=*/true};
}

}  // namespace wintrail
