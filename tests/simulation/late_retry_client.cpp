#include "simulation/late_retry_client.h"

#include "simulation/fault_injector.h"

namespace wintrail {
namespace {

constexpr std::array kNetworkFaults = {"fault degrade network", "fault block links", "fault isolate node",
                                       "fault fork last block"};

}  // namespace

// Acknowledged batches are retried too, as if the response had been lost.
Task<> LateRetryClient::generate_attempts(TaskScope& calls) {
  while (true) {
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 1s));
    Batch& batch =
        batches_.empty() || random_.draw_bool(0.4) ? add_batch() : batches_[random_.draw_index(batches_.size())];
    if (!std::exchange(batch.is_in_flight, true)) calls.spawn_task(send_attempt(batch));
  }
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
  bool may_be_delayed = false;
  TaskScope watcher;
  watcher.spawn_task(watch_transit(may_be_delayed));
  std::optional<ErrorCode> error_code;
  if (batch.pieces.front().service.empty()) {
    const InsertReplies replies = co_await cluster_.insert_batch(gateway, batch.pieces);
    if (!replies) error_code = replies.get_error().code;
  } else {
    const auto receipt = co_await routed_client_.insert_batch(gateway, batch.pieces);
    if (!receipt) error_code = receipt.get_error().code;
  }
  batch.is_in_flight = false;
  // An attempt that is acknowledged within the margin has left no request in transit.
  if (may_be_delayed && (error_code || cluster_.get_time() - start_time > get_transit_margin()))
    batch.delayed_attempt_time = std::min(batch.delayed_attempt_time, start_time);
  const Duration window = cluster_.get_options().replica.deduplication_time;
  if (error_code == ErrorCode::kRetryTooOld) cluster_.count_event("late retry refused");
  if (error_code == ErrorCode::kRetryTooOld && age == 0s)
    cluster_.get_checker().report_violation("P3: the first attempt of piece {} is too old", batch.pieces.front().id);
  if (!error_code && age > window) cluster_.count_event("late retry acknowledged");
}

bool LateRetryClient::is_in_store(const ModelBlock& block) {
  const ModelEntry* const head =
      cluster_.get_checker().get_model(block.shard).find_entry(cluster_.get_store_head(block.shard)->point);
  return head != nullptr && is_predecessor(&block, head->last_block);
}

Task<> LateRetryClient::watch_transit(bool& may_be_delayed) {
  while (!may_delay_requests()) co_await sleep_for(cluster_.get_clock(), 50ms);
  may_be_delayed = true;
}

Duration LateRetryClient::get_transit_margin() const { return cluster_.get_options().replica.deduplication_time / 16; }

uint64_t LateRetryClient::count_network_faults() const {
  const EventCounts& counts = cluster_.get_event_counts();
  uint64_t fault_count = 0;
  for (const char* const event : kNetworkFaults) fault_count += counts.contains(event) ? counts.at(event) : 0;
  return fault_count;
}

// A network fault counts until the end of its round.
bool LateRetryClient::may_delay_requests() const {
  const auto is_paused = [this](NodeId node) {
    const NodeProcess* const process = cluster_.find_process(node);
    return process != nullptr && process->runtime.is_halted();
  };
  return std::ranges::any_of(cluster_.get_nodes(), is_paused) || count_network_faults() > earlier_network_fault_count_;
}

void LateRetryClient::check_stored_pieces() {
  for (Batch& batch : batches_) {
    for (const TestPiece& piece : batch.pieces) check_piece(batch, piece.id);
    batch.delayed_attempt_time = kNoDeadline;
  }
  earlier_network_fault_count_ = count_network_faults();
}

void LateRetryClient::check_piece(const Batch& batch, PieceId id) {
  PromiseChecker& checker = cluster_.get_checker();
  const std::vector<ModelBlock*>& blocks = checker.get_piece_blocks(id);
  for (size_t index = 0; index < blocks.size(); ++index) {
    const ModelBlock& later = *blocks[index];
    // No node can measure a request's transit, so the promise ends where that exceeds the margin.
    if (later.write_time - get_transit_margin() > batch.delayed_attempt_time)
      delayed_copies_.emplace(id, later.write_time);
    for (const ModelBlock* const earlier : std::span(blocks).first(index)) {
      const bool were_both_live = earlier->shard == later.shard
                                      ? is_predecessor(earlier, &later) && earlier->number >= later.entry->blocks.first
                                      : !earlier->is_dropped && is_in_store(*earlier) && is_in_store(later);
      if (!were_both_live) continue;
      if (delayed_copies_.contains({id, later.write_time})) {
        cluster_.count_event("late retry delayed beyond the margin");
        continue;
      }
      checker.report_violation(
          "P6: piece {} was retried with its age, but is in block {} of shard {} and block {} of shard {}", id,
          earlier->number, earlier->shard, later.number, later.shard);
    }
  }
}

}  // namespace wintrail
