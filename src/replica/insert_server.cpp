#include "replica/insert_server.h"

#include <numeric>

namespace wintrail {
namespace {

// A node's shards seal together, so they normally finish within this long of each other.
constexpr Duration kMaxOutcomeDelay = 150ms;
// Longer than a shard works on a piece.
constexpr Duration kOpenCallLifetime = 40s;
// A writer at which an offer waits for longer than this is congested.
constexpr Duration kMaxOfferDelay = 100ms;
// After a longer wait for a chunk, the gateway offers the rows again.
constexpr Duration kReadTimeout = 2s;

}  // namespace

InsertServer::InsertServer(NodeContext& context, InserterSource find_inserter)
    : context_(context), find_inserter_(std::move(find_inserter)) {
  serve_requests<InsertPiecesRequest>(context.network, std::bind_front(&InsertServer::serve_insert, this));
  serve_requests<AwaitOutcomesRequest>(
      context.network, [this](NodeId /*gateway*/, AwaitOutcomesRequest request) { return continue_call(request.id); });
  serve_requests<TransferGrantRequest>(
      context.network,
      [](NodeId /*gateway*/, TransferGrantRequest /*request*/) -> Task<Result<uint64_t>> { co_return uint64_t{0}; });
}

Task<Result<InsertPiecesReply>> InsertServer::serve_insert(NodeId gateway, InsertPiecesRequest request) {
  const TimePoint start_time = context_.get_time();
  const TimePoint deadline = start_time + request.timeout;
  PiecesByShard shards;
  for (size_t index = 0; index < request.pieces.size(); ++index) {
    shards[request.pieces[index].shard].piece_indexes.push_back(index);
  }
  if (shards.empty() || (request.offer && request.offer->row_bytes.size() != request.pieces.size())) {
    co_return make_error(ErrorCode::kCorrupt, "an insert has no piece, or its offer does not match its pieces");
  }
  if (request.offer) {
    // The rest of the time is for the transfer and the commit.
    const TimePoint start_deadline = start_time + (request.timeout / 3);
    Status status = co_await reserve_buffers(request, shards, start_deadline);
    if (status)
      status = co_await read_rows(gateway, request, context_.get_time() - start_time, start_deadline, deadline);
    if (!status) {
      context_.statistics.refused_piece_count += request.pieces.size();
      // No shard has seen a row, so even a timeout is a refusal.
      co_return Error{status.get_error().code, status.get_error().message};
    }
  }
  const auto call = std::make_shared<Call>(std::vector<std::optional<PieceOutcome>>(request.pieces.size()),
                                           Signal(context_.runtime), request.pieces.size());
  // A busy service's offer is late by design.
  const bool is_busy = request.offer && request.offer->flow.service_hash != 0;
  const Duration age = is_busy ? 0s : request.hold_time + (context_.get_time() - start_time);
  for (auto& [shard, pieces] : shards) {
    InsertShardRequest shard_request{shard, {}, deadline - context_.get_time(), request.is_resent, age};
    shard_request.pieces.reserve(pieces.piece_indexes.size());
    for (const size_t index : pieces.piece_indexes) shard_request.pieces.push_back(std::move(request.pieces[index]));
    tasks_.spawn_task(insert_into_shard(call, std::move(shard_request), std::move(pieces)));
  }
  co_return co_await wait_for_reply(request.id, call, start_time);
}

Task<Status> InsertServer::reserve_buffers(const InsertPiecesRequest& request, PiecesByShard& shards,
                                           TimePoint deadline) {
  // The rows are read unless every shard refuses them.
  Status acceptance = Error{};
  for (auto& [shard, pieces] : shards) {
    const auto inserter = find_inserter_(shard);
    if (const Status status = inserter ? (*inserter)->check_acceptance() : inserter.get_error(); !status) {
      if (!acceptance) acceptance = status;
      continue;
    }
    acceptance = Ok{};
    uint64_t byte_count = 0;
    for (const size_t index : pieces.piece_indexes) byte_count += get_charged_bytes(request.offer->row_bytes[index]);
    auto reservations = co_await (*inserter)->wait_for_buffer(request.offer->flow.get_hash(), byte_count, deadline);
    if (!reservations) co_return reservations.get_error();
    pieces.inserter = *inserter;
    pieces.reservations = std::move(*reservations);
  }
  co_return acceptance;
}

Task<Status> InsertServer::read_rows(NodeId gateway, InsertPiecesRequest& request, Duration wait_time,
                                     TimePoint start_deadline, TimePoint deadline) {
  LinkWindow& link = context_.flow_control.link;
  const bool crosses_link = context_.flow_control.health.is_remote(gateway);
  const auto& [flow, row_bytes, min_round_trip, is_guaranteed] = *request.offer;
  const uint64_t total_bytes = std::accumulate(row_bytes.begin(), row_bytes.end(), uint64_t{0});
  uint64_t remaining_bytes = total_bytes;
  std::string partial_rows;
  bool is_congested = false;
  for (size_t piece_index = 0; piece_index < row_bytes.size();) {
    const bool skips_queue = crosses_link && is_guaranteed && !link.has_capacity();
    const bool needs_credit = crosses_link && !skips_queue;
    const uint64_t max_chunk_bytes = is_guaranteed ? LinkWindow::kMaxChunkBytes : link.get_chunk_bytes();
    const uint64_t chunk_bytes = crosses_link ? std::min(remaining_bytes, max_chunk_bytes) : remaining_bytes;
    const TimePoint wait_start_time = context_.get_time();
    LinkWindow::Credit credit;
    if (needs_credit) {
      // A transfer that has started goes before its flow's others, so that they do not all time out together.
      credit = co_await (remaining_bytes == total_bytes
                             ? link.acquire_credit(flow, chunk_bytes, QueuePosition::kBack, start_deadline)
                             : link.acquire_credit(flow, chunk_bytes, QueuePosition::kFront, deadline));
    }
    const TimePoint start_time = context_.get_time();
    wait_time += start_time - wait_start_time;
    is_congested |= skips_queue || wait_time > kMaxOfferDelay;
    if (needs_credit && (!credit || start_time >= deadline)) {
      co_return make_error(ErrorCode::kOverloaded, "the link of node {} has no room for {} more bytes of this service",
                           context_.node, remaining_bytes);
    }
    const auto fragments = co_await call_node(
        context_.network, gateway,
        ReadRowsRequest{request.id, piece_index, partial_rows.size(), chunk_bytes, wait_time, is_congested},
        {kReadTimeout});
    if (!fragments) co_return fragments.get_error();
    if (needs_credit) link.record_round_trip(chunk_bytes, context_.get_time() - start_time, min_round_trip);
    if (fragments->empty()) co_return make_error(ErrorCode::kCorrupt, "node {} sent fewer rows than offered", gateway);
    for (const SharedBytes& fragment : *fragments) {
      if (piece_index == row_bytes.size() || partial_rows.size() + fragment.size() > row_bytes[piece_index]) {
        co_return make_error(ErrorCode::kCorrupt, "node {} sent more rows than offered", gateway);
      }
      remaining_bytes -= fragment.size();
      if (fragment.size() == row_bytes[piece_index]) {
        request.pieces[piece_index++].batch.rows = fragment;
        continue;
      }
      partial_rows.reserve(row_bytes[piece_index]);
      if (partial_rows.append(fragment.get_view()).size() == row_bytes[piece_index]) {
        request.pieces[piece_index++].batch.rows = SharedBytes(std::exchange(partial_rows, {}));
      }
    }
  }
  co_return Ok{};
}

Task<> InsertServer::insert_into_shard(std::shared_ptr<Call> call, InsertShardRequest request, ShardPieces pieces) {
  const auto set_outcome = [&](size_t index, const PieceOutcome& outcome) {
    std::optional<PieceOutcome>& stored_outcome = call->outcomes[pieces.piece_indexes[index]];
    if (stored_outcome) return;
    stored_outcome = outcome;
    // A failed piece needs its remaining time for another replica.
    const bool is_urgent = --call->pending_piece_count == 0 || outcome.error;
    if (!is_urgent && call->reply_time != kNoDeadline) return;
    call->reply_time = context_.get_time() + (is_urgent ? 0s : kMaxOutcomeDelay);
    call->reply_time_changed.notify_all();
  };
  const auto inserter = pieces.inserter ? pieces.inserter : find_inserter_(request.shard);
  Result<std::vector<PieceOutcome>> outcomes = inserter ? Error{} : inserter.get_error();
  if (inserter) {
    outcomes = co_await (*inserter)->insert_pieces(std::move(request), std::move(pieces.reservations), set_outcome);
  }
  const PieceOutcome failure{.error = outcomes ? std::nullopt : std::optional(outcomes.get_error())};
  for (size_t index = 0; index < pieces.piece_indexes.size(); ++index) {
    set_outcome(index, outcomes ? (*outcomes)[index] : failure);
  }
}

Task<Result<InsertPiecesReply>> InsertServer::wait_for_reply(InsertCallId id, std::shared_ptr<Call> call,
                                                             TimePoint start_time) {
  while (context_.get_time() < call->reply_time) {
    co_await call->reply_time_changed.wait_for_notification(call->reply_time);
  }
  if (call->pending_piece_count == 0) {
    open_calls_.erase(id);
  } else {
    call->reply_time = kNoDeadline;
    if (open_calls_.emplace(id, call).second) tasks_.spawn_task(expire_call(id));
  }
  const Duration service_time = context_.get_time() - start_time;
  co_return InsertPiecesReply{call->outcomes, service_time, context_.last_commit_time,
                              context_.runtime.get_unix_time_ns() - service_time.count()};
}

Task<Result<InsertPiecesReply>> InsertServer::continue_call(InsertCallId id) {
  const auto call = open_calls_.find(id);
  if (call != open_calls_.end()) co_return co_await wait_for_reply(id, call->second, context_.get_time());
  co_return make_error(ErrorCode::kNotFound, "node {} has no insert call {}", context_.node, id);
}

Task<> InsertServer::expire_call(InsertCallId id) {
  co_await sleep_for(context_.runtime, kOpenCallLifetime + context_.options.part_interval);
  open_calls_.erase(id);
}

}  // namespace wintrail
