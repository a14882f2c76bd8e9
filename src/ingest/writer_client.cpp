#include "ingest/writer_client.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr uint64_t kMinCreditBytes = 64 << 10;
constexpr uint64_t kMaxCreditBytes = 64 << 20;
constexpr Duration kCongestionTime = 2s;

// How long after the part interval a call is late, and how long until it is overdue.
constexpr Duration kLateDelay = 250ms;
constexpr Duration kOverdueDelay = 550ms;
// A handover costs conflicts. So a writer gets this much more time if it still acknowledges the shard, if it is
// overloaded, which would move to the standby, or if this node is itself late.
constexpr Duration kDoubtAllowance = 600ms;
constexpr Duration kMonitorPeriod = 100ms;

// Copying this much costs less than handing it to a worker, and the second amount holds the event loop for 0.3 ms.
constexpr uint64_t kAlwaysInlineBytes = 32 << 10;
constexpr uint64_t kMaxInlineBytes = 2 << 20;
// In attempts, for what their observers have outside the cache.
constexpr size_t kPrefetchDistance = 8;

// From minus half of `period` to plus half.
Duration get_centered_remainder(Duration time, Duration period) {
  return (((time % period) + period + (period / 2)) % period) - (period / 2);
}

bool is_busy_offer(const PieceMessage& message) { return message.offer_flow && message.offer_flow->service_hash != 0; }

bool covers_every_piece(const InsertPiecesReply& reply, const PieceMessage& message) {
  uint64_t difference = 0;
  for (size_t run = 0; run < reply.outcomes.size(); ++run) difference += reply.get_run_length(run);
  for (const PendingBatch& pending : message.batches) difference -= pending.attempts.size();
  return difference == 0 && std::ranges::count(reply.run_lengths, 0) == 0;
}

}  // namespace

WriterClient::WriterClient(NodeEnvironment environment, Duration part_interval, Duration deduplication_time,
                           RequestOutcomes& outcomes)
    : environment_(environment),
      part_interval_(part_interval),
      deduplication_time_(deduplication_time),
      outcomes_(outcomes),
      preceding_blocks_(deduplication_time),
      last_call_id_(environment.runtime.draw_random() / 2) {
  serve_requests<ReadRowsRequest>(environment.network,
                                  [this](NodeId /*writer*/, ReadRowsRequest request) { return serve_rows(request); });
  serve_requests<ReadCallAgeRequest>(environment.network, [this](NodeId /*writer*/, ReadCallAgeRequest request) {
    return serve_call_age(request.id);
  });
}

WriterClient::Writer& WriterClient::get_writer(NodeId node) {
  if (node.value >= writers_.size()) writers_.resize(node.value + 1);
  return writers_[node.value];
}

TransferMode WriterClient::select_transfer_mode(NodeId writer, const OutgoingPiece& piece, TimePoint now) {
  Writer& state = get_writer(writer);
  const uint64_t byte_count = get_charged_bytes(piece.rows.size());
  const bool has_credit =
      state.may_use_credit(piece.piece_class, now) && state.pushed_bytes + byte_count <= state.credit_bytes;
  if (piece.shard.value >= guaranteed_rates_.size()) guaranteed_rates_.resize(piece.shard.value + 1);
  GuaranteedRate& rate = guaranteed_rates_[piece.shard.value];
  const bool is_guaranteed = rate.take_bytes(now, byte_count);
  // Only offers earn credit, so the guarantee replaces it only while they could earn none.
  const bool is_congested = now < state.congestion_end_time;
  const bool is_exempt = is_congested && is_guaranteed && piece.piece_class != PieceClass::kLarge;
  if (is_congested) rate.record_throttling(now);
  if (!is_guaranteed && is_congested) state.overload_end_time = state.congestion_end_time;
  if (!has_credit && !is_exempt) return is_guaranteed ? TransferMode::kGuaranteedOffer : TransferMode::kOffer;
  state.pushed_bytes += byte_count;
  return TransferMode::kPush;
}

SealSchedule WriterClient::get_seal_schedule() const {
  return {part_interval_, select_seal_phases(environment_.directory.get_map()->has_newest_format())};
}

// Whole periods keep the flushes for all writers on the same timer ticks.
int64_t WriterClient::predict_arrival_time(NodeId writer) {
  const Duration period = get_seal_schedule().get_flush_period();
  const Duration offset = get_writer(writer).arrival_offset;
  return environment_.runtime.get_unix_time_ns() + (offset - get_centered_remainder(offset, period)).count();
}

void WriterClient::record_arrival(NodeId writer, TimePoint send_time, int64_t arrival_unix_time_ns) {
  const Runtime& runtime = environment_.runtime;
  const Duration offset =
      Duration(arrival_unix_time_ns - runtime.get_unix_time_ns()) + (runtime.get_time() - send_time);
  Duration& estimate = get_writer(writer).arrival_offset;
  // Only the phase matters. Small steps keep a pause from shifting the flushes.
  const SealSchedule schedule = get_seal_schedule();
  const Duration error = get_centered_remainder(offset - estimate, schedule.get_cycle_time());
  const Duration max_step = schedule.get_flush_period() / 2;
  estimate += std::clamp(error / 2, -max_step, max_step);
}

void WriterClient::send_message(PieceMessage message) {
  ++message_count_;
  offer_count_ += message.offer_flow ? 1 : 0;
  const TimePoint service_start_time = is_busy_offer(message) ? kNoDeadline : message.start_time;
  const bool is_pushed = !message.offer_flow;
  last_call_id_ = last_call_id_ + 1;
  calls_.emplace_hint(calls_.end(), last_call_id_,
                      Call{std::move(message), environment_.runtime.get_time(), service_start_time, is_pushed});
  tasks_.spawn_task(run_call(last_call_id_));
  if (monitor_.get_task_count() == 0) monitor_.spawn_task(monitor_calls());
}

Task<> WriterClient::run_call(InsertCallId id) {
  const Runtime& runtime = environment_.runtime;
  MachineHealth& health = environment_.flow_control.health;
  Call& call = calls_.at(id);
  const NodeId writer = call.message.writer;
  ++get_writer(writer).open_call_count;
  Result<InsertPiecesReply> reply = co_await start_call(id, call);
  TimePoint request_time = call.send_time;
  while (reply) {
    if (!covers_every_piece(*reply, call.message)) {
      reply = Error{ErrorCode::kCorrupt, fmt::format("the outcomes of node {} do not match the pieces", writer),
                    /*is_outcome_unknown=*/true};
      break;
    }
    health.record_round_trip(writer, runtime.get_time() - request_time - reply->service_time);
    if (can_bypass_writer(call)) health.record_commit_time(writer, reply->commit_time);
    if (reply->arrival_unix_time_ns != 0) record_arrival(writer, request_time, reply->arrival_unix_time_ns);
    if (report_outcomes(call, *reply)) break;
    request_time = runtime.get_time();
    reply = co_await call_node(environment_.network, writer, AwaitOutcomesRequest{id},
                               {.timeout = call.message.deadline - request_time});
    if (!reply) reply = Error{reply.get_error().code, reply.get_error().message, /*is_outcome_unknown=*/true};
  }
  if (!reply) {
    if (reply.get_error().code == ErrorCode::kOverloaded) reduce_credit(call);
    fail_call(call, reply.get_error());
  }
  --get_writer(writer).open_call_count;
  if (!call.message.offer_flow) get_writer(writer).pushed_bytes -= call.message.charged_bytes;
  calls_.erase(id);
}

Task<Status> WriterClient::gather_batches(PieceMessage& message) {
  std::vector<std::vector<RowSelection>> selections;
  uint64_t copied_bytes = 0;
  for (PendingBatch& pending : message.batches) {
    if (pending.entries.size() > 1) {
      const auto table = std::make_shared<const std::vector<PieceEntry>>(std::move(pending.entries));
      pending.batch.piece_table = {table,
                                   {reinterpret_cast<const char*>(table->data()), table->size() * sizeof(PieceEntry)}};
    }
    if (pending.selections.size() > 1 || !pending.selections.front().is_whole_batch())
      copied_bytes += pending.charged_bytes;
    selections.push_back(std::move(pending.selections));
  }
  auto gather = [selections = std::move(selections)]() mutable {
    std::vector<SharedBytes> batches;
    batches.reserve(selections.size());
    for (std::vector<RowSelection>& rows : selections) batches.push_back(gather_rows(std::exchange(rows, {})));
    return batches;
  };
  Runtime& runtime = environment_.runtime;
  const bool is_inline =
      copied_bytes <= kAlwaysInlineBytes || (copied_bytes <= kMaxInlineBytes && runtime.has_spare_time());
  Result<std::vector<SharedBytes>> batches = Error{};
  if (is_inline) {
    batches = capture_failure(gather);
  } else {
    batches = co_await run_work(runtime, WorkClass::kSocket, std::move(gather));
  }
  if (!batches) co_return batches.get_error();
  for (size_t index = 0; index < batches->size(); ++index)
    message.batches[index].batch.batch.rows = std::move((*batches)[index]);
  co_return Ok{};
}

Task<Result<InsertPiecesReply>> WriterClient::start_call(InsertCallId id, Call& call) {
  Runtime& runtime = environment_.runtime;
  PieceMessage& message = call.message;
  if (const Status status = co_await gather_batches(message); !status) co_return status.get_error();
  if (call.has_failed) co_return Error{ErrorCode::kCancelled};
  call.send_time = runtime.get_time();
  InsertPiecesRequest request{id, {}, message.deadline - call.send_time, message.is_resent};
  request.deduplication_time = deduplication_time_;
  request.hold_time = call.send_time - message.start_time;
  request.batches.reserve(message.batches.size());
  for (PendingBatch& pending : message.batches) {
    pending.batch.retry_age = message.start_time - pending.origin_time;
    pending.batch.preceding_block = preceding_blocks_.find_block(pending.batch.shard, pending.origin_time);
  }
  CallOptions options{.timeout = request.timeout};
  if (message.offer_flow) {
    request.offer = {*message.offer_flow,
                     {},
                     environment_.flow_control.health.get_min_round_trip(message.writer),
                     message.is_guaranteed};
    for (const PendingBatch& pending : message.batches)
      request.offer->row_bytes.push_back(
          std::exchange(request.batches.emplace_back(pending.batch).batch.rows, {}).size());
  } else {
    for (PendingBatch& pending : message.batches) request.batches.push_back(std::move(pending.batch));
    // Heartbeats until the seal would be a third of a large cluster's packets. See journal/large-clusters.md.
    if (!message.is_resent) {
      options.reply_delay = get_seal_schedule().get_seal_delay(predict_arrival_time(message.writer), message.writer);
    }
  }
  // Only the connection keeps pushed rows, until it has written them.
  Task<Result<InsertPiecesReply>> reply = call_node(environment_.network, message.writer, request, options);
  request.batches.clear();
  co_return co_await reply;
}

bool WriterClient::report_outcomes(Call& call, const InsertPiecesReply& reply) {
  bool is_complete = true;
  const TimePoint now = environment_.runtime.get_time();
  size_t next_run = 0;
  uint32_t remaining_count = 0;  // In the run before next_run.
  for (PendingBatch& pending : call.message.batches) {
    std::vector<PieceAttempt>& attempts = pending.attempts;
    const auto prefetch_attempt = [&](size_t index) {
      if (index >= attempts.size()) return;
      __builtin_prefetch(attempts[index].observer.get());
      __builtin_prefetch(attempts[index].prefetch_address);
    };
    for (size_t index = 0; index < kPrefetchDistance; ++index) prefetch_attempt(index);
    const InsertPieceReply* success = nullptr;
    for (size_t index = 0; index < attempts.size(); ++index, --remaining_count) {
      prefetch_attempt(index + kPrefetchDistance);
      if (remaining_count == 0) remaining_count = reply.get_run_length(next_run++);
      PieceAttempt& attempt = attempts[index];
      if (const std::optional<PieceOutcome>& outcome = reply.outcomes[next_run - 1]; attempt.observer && outcome) {
        if (!outcome->error) success = &outcome->reply;
        std::exchange(attempt.observer, {})->record_outcome(attempt.piece_index, *outcome);
      }
      is_complete &= !attempt.observer;
    }
    if (success == nullptr) continue;
    preceding_blocks_.record_block(pending.batch.shard, success->preceding_block, now);
    success_times_[{call.message.writer, pending.batch.shard}] = now;
    outcomes_.record_success(pending.batch.shard, now);
  }
  return is_complete;
}

void WriterClient::fail_call(Call& call, Error error) const {
  call.has_failed = true;
  call.service_start_time = kNoDeadline;
  error.is_outcome_unknown &= call.is_transferred;
  const PieceOutcome outcome{.error = std::move(error)};
  for (PendingBatch& pending : call.message.batches) {
    pending.batch.batch.rows = {};
    for (PieceAttempt& attempt : pending.attempts) {
      if (attempt.observer) std::exchange(attempt.observer, {})->record_outcome(attempt.piece_index, outcome);
    }
  }
}

Task<Result<std::vector<SharedBytes>>> WriterClient::serve_rows(ReadRowsRequest request) {
  const auto call = calls_.find(request.id);
  if (call == calls_.end() || call->second.has_failed ||
      request.first_batch_index >= call->second.message.batches.size() ||
      request.offset > call->second.message.batches[request.first_batch_index].batch.batch.rows.size()) {
    co_return make_error(ErrorCode::kNotFound, "node {} no longer offers these rows", environment_.node);
  }
  std::vector<SharedBytes> fragments;
  for (const PendingBatch& pending : std::span(call->second.message.batches).subspan(request.first_batch_index)) {
    const SharedBytes& batch = pending.batch.batch.rows;
    const std::string_view rows = batch.get_view().substr(std::exchange(request.offset, 0));
    fragments.push_back(batch.make_slice(rows.substr(0, request.max_bytes)));
    if (rows.size() > request.max_bytes) co_return fragments;
    request.max_bytes -= rows.size();
  }
  if (!call->second.is_transferred) finish_transfer(call->second, request);
  co_return fragments;
}

Task<Result<Duration>> WriterClient::serve_call_age(InsertCallId id) {
  const auto call = calls_.find(id);
  if (call == calls_.end())
    co_return make_error(ErrorCode::kNotFound, "node {} has ended this call", environment_.node);
  co_return environment_.runtime.get_time() - call->second.send_time;
}

void WriterClient::finish_transfer(Call& call, const ReadRowsRequest& request) {
  const TimePoint now = environment_.runtime.get_time();
  const PieceMessage& message = call.message;
  call.is_transferred = true;
  if (is_busy_offer(message)) call.service_start_time = now + get_transfer_allowance(message.charged_bytes);
  if (request.is_congested) {
    reduce_credit(call);
  } else {
    Writer& writer = get_writer(message.writer);
    for (const PendingBatch& pending : message.batches) {
      if (writer.may_use_credit(pending.batch.piece_class, now))
        writer.credit_bytes = std::min(writer.credit_bytes + pending.charged_bytes, kMaxCreditBytes);
    }
  }
  for (const PendingBatch& pending : message.batches) {
    for (const PieceAttempt& attempt : pending.attempts) {
      if (attempt.observer)
        attempt.observer->record_transfer(attempt.piece_index, now - call.send_time - request.wait_time);
    }
  }
}

// Busy services lose their credit first. The others keep theirs for as long as their own offers do not wait.
void WriterClient::reduce_credit(const Call& call) {
  const TimePoint now = environment_.runtime.get_time();
  Writer& writer = get_writer(call.message.writer);
  if (!is_busy_offer(call.message) || now >= writer.congestion_end_time) {
    writer.credit_bytes = std::max(writer.credit_bytes / 2, kMinCreditBytes);
  }
  writer.congestion_end_time = busy_end_time_ = now + kCongestionTime;
}

Task<> WriterClient::monitor_calls() {
  while (!calls_.empty()) {
    const TimePoint due_time = environment_.runtime.get_time() + kMonitorPeriod;
    co_await sleep_until(environment_.runtime, due_time);
    environment_.flow_control.health.record_own_delay(environment_.runtime.get_time() - due_time);
    hand_over_overdue_writers();
  }
}

bool WriterClient::can_bypass_writer(const Call& call) const {
  const ClusterMap& map = *environment_.directory.get_map();
  return std::ranges::all_of(call.message.batches, [&](const PendingBatch& pending) {
    return std::ranges::all_of(get_placement(map, pending.batch.shard).replicas, [&](NodeId node) {
      return node == call.message.writer || environment_.network.is_responsive(node);
    });
  });
}

bool WriterClient::has_progress_since(const Call& call, TimePoint start_time) const {
  return std::ranges::all_of(call.message.batches, [&](const PendingBatch& pending) {
    const auto success = success_times_.find({call.message.writer, pending.batch.shard});
    return (success != success_times_.end() && success->second > start_time) ||
           std::ranges::none_of(pending.attempts,
                                [](const PieceAttempt& attempt) { return attempt.observer != nullptr; });
  });
}

// All of a machine's pieces move at once. Moved one by one, each would make the old writer build its part again.
void WriterClient::hand_over_overdue_writers() {
  MachineHealth& health = environment_.flow_control.health;
  const TimePoint now = environment_.runtime.get_time();
  const TimePoint due_start_time = now - part_interval_;
  // Machines seal in turn, so a common cause makes them late in turn too.
  std::erase_if(late_times_, [&](const auto& entry) { return entry.second < due_start_time - kOverdueDelay; });
  const bool is_this_node_late = environment_.flow_control.link.is_late() || health.is_this_node_late();
  std::optional<NodeId> overdue_writer;
  // A machine that is known to be slow needs no further evidence, even while the store makes all writers late.
  std::optional<NodeId> demoted_writer;
  for (const auto& [id, call] : calls_) {
    if (call.service_start_time > due_start_time - kLateDelay) continue;
    busy_end_time_ = now + kCongestionTime;
    late_times_[health.get_machine_index(call.message.writer)] = now;
    if (!is_this_node_late && now >= get_writer(call.message.writer).overload_end_time)
      health.examine_node(call.message.writer);
    // If the standby is slow too, a third attempt would only add to the load.
    if (call.message.is_resent || !can_bypass_writer(call)) continue;
    if (health.is_demoted(call.message.writer)) demoted_writer = call.message.writer;
    const bool is_doubtful = is_this_node_late || now < get_writer(call.message.writer).overload_end_time ||
                             has_progress_since(call, due_start_time - kOverdueDelay);
    const Duration delay = kOverdueDelay + (is_doubtful ? kDoubtAllowance : 0s);
    if (call.service_start_time <= due_start_time - delay) overdue_writer = call.message.writer;
  }
  if (!overdue_writer || late_times_.size() > health.get_max_demoted_count() ||
      !health.demote_machine(*overdue_writer)) {
    overdue_writer = demoted_writer;
  }
  if (!overdue_writer) return;
  for (auto& [id, call] : calls_) {
    const NodeId writer = call.message.writer;
    if (call.message.is_resent || health.get_machine_index(writer) != health.get_machine_index(*overdue_writer))
      continue;
    fail_call(call, {ErrorCode::kTimeout, fmt::format("node {} is overdue", writer), /*is_outcome_unknown=*/true});
  }
}

}  // namespace wintrail
