#include "simulation/late_retry_client.h"

#include "simulation/fault_injector.h"

namespace wintrail {

// Acknowledged batches are retried too, as if the response had been lost.
Task<> LateRetryClient::generate_attempts(TaskScope& calls) {
  TaskScope pauses;
  if (random_.draw_bool(0.6)) pauses.spawn_task(pause_beyond_window());
  while (true) {
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 1s));
    Batch& batch =
        batches_.empty() || random_.draw_bool(0.4) ? add_batch() : batches_[random_.draw_index(batches_.size())];
    if (!std::exchange(batch.is_in_flight, true)) calls.spawn_task(send_attempt(batch));
  }
}

// The end of the round resumes the node too.
Task<> LateRetryClient::pause_beyond_window() {
  co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 3s));
  const NodeId node = random_.draw_element(cluster_.get_nodes());
  cluster_.print_trace("fault: pauses node {} for longer than the deduplication window", node);
  cluster_.pause_node(node);
  const Duration window = cluster_.get_options().replica.deduplication_time;
  co_await sleep_for(cluster_.get_clock(), random_.draw_duration(window, 2 * window));
  cluster_.count_event("pause beyond the window");
  cluster_.resume_node(node);
}

LateRetryClient::Batch& LateRetryClient::add_batch() {
  const ClusterOptions& options = cluster_.get_options();
  Batch& batch = batches_.emplace_back(Batch{.first_attempt_time = cluster_.get_time()});
  if (options.max_shard_count > 0 && random_.draw_bool(0.7)) {
    batch.pieces = routed_client_.make_batch({random_.draw_element(kRoutedServices)});
  } else {
    batch.pieces = {cluster_.make_piece(ShardId(random_.draw_index(options.shard_count)))};
  }
  return batch;
}

Task<> LateRetryClient::send_attempt(Batch& batch) {
  const Duration age = cluster_.get_time() - batch.first_attempt_time;
  for (TestPiece& piece : batch.pieces) piece.retry_age = age;
  const NodeId gateway = random_.draw_element(cluster_.get_nodes());
  const TimePoint start_time = cluster_.get_time();
  std::optional<ErrorCode> error_code;
  if (batch.pieces.front().service.empty()) {
    const InsertReplies replies = co_await cluster_.insert_batch(gateway, batch.pieces);
    if (!replies) error_code = replies.get_error().code;
  } else {
    const auto receipt = co_await routed_client_.insert_batch(gateway, batch.pieces);
    if (!receipt) error_code = receipt.get_error().code;
  }
  batch.is_in_flight = false;
  const Duration window = cluster_.get_options().replica.deduplication_time;
  if (error_code == ErrorCode::kRetryTooOld) cluster_.count_event("late retry refused");
  // A writer counts a message's flush delay and the round trip for its age twice.
  const Duration max_age = (2 * (cluster_.get_time() - start_time)) + std::max(age, get_assumed_retry_age(window));
  if (error_code == ErrorCode::kRetryTooOld && is_age_in_window(max_age, window))
    cluster_.get_checker().report_violation("P3: an attempt of piece {} is refused within the window",
                                            batch.pieces.front().id);
  if (!error_code && age > window) cluster_.count_event("late retry acknowledged");
}

bool LateRetryClient::is_in_store(const ModelBlock& block) {
  const ModelEntry* const head =
      cluster_.get_checker().get_model(block.shard).find_entry(cluster_.get_store_head(block.shard)->point);
  return head != nullptr && is_predecessor(&block, head->last_block);
}

void LateRetryClient::check_stored_pieces() {
  for (const Batch& batch : batches_) {
    for (const TestPiece& piece : batch.pieces) check_piece(piece.id);
  }
}

void LateRetryClient::check_piece(PieceId id) {
  PromiseChecker& checker = cluster_.get_checker();
  const std::vector<ModelBlock*>& blocks = checker.get_piece_blocks(id);
  for (size_t index = 0; index < blocks.size(); ++index) {
    const ModelBlock& later = *blocks[index];
    for (const ModelBlock* const earlier : std::span(blocks).first(index)) {
      const bool are_both_stored =
          earlier->shard == later.shard ? is_predecessor(earlier, &later) : is_in_store(*earlier) && is_in_store(later);
      if (!are_both_stored) continue;
      checker.report_violation(
          "P6: piece {} was retried with its age, but is in block {} of shard {} and block {} of shard {}", id,
          earlier->number, earlier->shard, later.number, later.shard);
    }
  }
}

}  // namespace wintrail
