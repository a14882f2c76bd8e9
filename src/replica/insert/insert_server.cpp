#include "replica/insert/insert_server.h"

#include <numeric>

namespace wintrail {
namespace {

// Longer than a shard works on a piece.
constexpr Duration kOpenCallLifetime = 40s;
// A writer at which an offer waits for longer than this is congested.
constexpr Duration kMaxOfferDelay = 100ms;
// After a longer wait for a chunk, the gateway offers the rows again.
constexpr Duration kReadTimeout = 2s;
// A full shard must not delay the others of an offer. Up to this many of its bytes are then read without a reservation,
// and admitted or refused like pushed ones.
constexpr uint64_t kMaxUnreservedBytes = 1 << 20;

}  // namespace

InsertServer::InsertServer(NodeContext& context, InserterSource find_inserter)
    : context_(context), find_inserter_(std::move(find_inserter)) {
  serve_requests<InsertPiecesRequest>(context.network, std::bind_front(&InsertServer::serve_insert, this));
  serve_requests<AwaitOutcomesRequest>(
      context.network, [this](NodeId /*gateway*/, AwaitOutcomesRequest request) { return continue_call(request.id); });
}

InsertServer::BatchesByShard InsertServer::group_batches(const std::vector<ShardBatch>& batches) {
  BatchesByShard shards;
  shards.reserve(std::min<size_t>(batches.size(), 16));
  for (uint32_t index = 0; index < batches.size(); ++index) {
    const ShardId shard = batches[index].shard;
    const auto found = std::ranges::find(shards, shard, &ShardBatches::shard);
    (found != shards.end() ? *found : shards.emplace_back(shard)).batch_indexes.push_back(index);
  }
  return shards;
}

Task<Result<InsertPiecesReply>> InsertServer::serve_insert(NodeId gateway, InsertPiecesRequest request) {
  const TimePoint start_time = context_.get_time();
  const TimePoint deadline = start_time + request.timeout;
  BatchesByShard shards = group_batches(request.batches);
  if (shards.empty() || (request.offer && request.offer->row_bytes.size() != request.batches.size())) {
    co_return make_error(ErrorCode::kCorrupt, "an insert has no batch, or its offer does not match its batches");
  }
  if (request.offer) {
    // The rest of the time is for the transfer and the commit.
    const TimePoint start_deadline = start_time + (request.timeout / 3);
    Status status = co_await reserve_buffers(request, shards, start_deadline);
    if (status)
      status = co_await read_rows(gateway, request, context_.get_time() - start_time, start_deadline, deadline);
    if (!status) {
      for (const ShardBatch& batch : request.batches) context_.statistics.refused_piece_count += batch.count_pieces();
      // No shard has seen a row, so even a timeout is a refusal.
      co_return Error{status.get_error().code, status.get_error().message};
    }
  }
  const Duration call_age = co_await measure_call_age(gateway, request, shards, start_time);
  // A gateway with a longer window assumes an age that this node would always refuse.
  const Duration excess_age =
      get_assumed_retry_age(request.deduplication_time) - get_assumed_retry_age(context_.options.deduplication_time);
  for (ShardBatch& batch : request.batches) {
    if (excess_age > 0s && batch.retry_age < request.deduplication_time) batch.retry_age -= excess_age;
    if (batch.preceding_block || batch.retry_age > 0s) batch.retry_age += request.hold_time + call_age;
  }
  const Duration wait_time = request.hold_time + (context_.get_time() - start_time);
  // A busy service's offer is late by design.
  const bool is_busy = request.offer && request.offer->flow.service_hash != 0;
  const Duration age = is_busy ? 0s : wait_time;
  const InsertCallId id = request.id;
  const auto call = std::make_shared<InsertCall>(context_.runtime, request.batches, deadline - context_.get_time(),
                                                 context_.options.part_interval);
  Inserters inserters = submit_batches(call, std::move(request), std::move(shards), age);
  co_await call->wait_for_outcomes();
  if (!call->is_complete()) tasks_.spawn_task(keep_call_open(id, call, std::move(inserters)));
  co_return make_reply(*call, start_time);
}

Task<Status> InsertServer::reserve_buffers(const InsertPiecesRequest& request, BatchesByShard& shards,
                                           TimePoint deadline) {
  // In one order, so that two offers do not wait for each other's reservations.
  std::ranges::sort(shards, {}, &ShardBatches::shard);
  while (true) {
    // The rows are read unless every shard refuses them.
    Status acceptance = Error{};
    std::optional<Error> buffer_error;
    for (ShardBatches& batches : shards) {
      const auto inserter = find_inserter_(batches.shard);
      if (const Status status = inserter ? (*inserter)->check_acceptance() : inserter.get_error(); !status) {
        if (!acceptance) acceptance = status;
        continue;
      }
      uint64_t byte_count = 0;
      for (const size_t index : batches.batch_indexes)
        byte_count += get_charged_bytes(request.offer->row_bytes[index], request.batches[index].count_pieces());
      const bool needs_reservation = shards.size() == 1 || byte_count > kMaxUnreservedBytes;
      auto reservations = co_await (*inserter)->wait_for_buffer(request.offer->flow.get_hash(), byte_count,
                                                                needs_reservation ? deadline : context_.get_time());
      if (!reservations) {
        if (needs_reservation) co_return reservations.get_error();
        buffer_error = reservations.get_error();
        continue;
      }
      acceptance = Ok{};
      batches.inserter = *inserter;
      batches.reservations = std::move(*reservations);
    }
    if (acceptance || !buffer_error) co_return acceptance;
    if (!co_await context_.insert_buffer_freed.wait_for_notification(deadline)) co_return *buffer_error;
  }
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
  for (size_t batch_index = 0; batch_index < row_bytes.size();) {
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
        ReadRowsRequest{request.id, batch_index, partial_rows.size(), chunk_bytes, wait_time, is_congested},
        {kReadTimeout});
    if (!fragments) co_return fragments.get_error();
    if (needs_credit) link.record_round_trip(chunk_bytes, context_.get_time() - start_time, min_round_trip);
    if (fragments->empty()) co_return make_error(ErrorCode::kCorrupt, "node {} sent fewer rows than offered", gateway);
    for (const SharedBytes& fragment : *fragments) {
      if (batch_index == row_bytes.size() || partial_rows.size() + fragment.size() > row_bytes[batch_index]) {
        co_return make_error(ErrorCode::kCorrupt, "node {} sent more rows than offered", gateway);
      }
      remaining_bytes -= fragment.size();
      if (fragment.size() == row_bytes[batch_index]) {
        request.batches[batch_index++].batch.rows = fragment;
        continue;
      }
      partial_rows.reserve(row_bytes[batch_index]);
      if (partial_rows.append(fragment.get_view()).size() == row_bytes[batch_index]) {
        request.batches[batch_index++].batch.rows = SharedBytes(std::exchange(partial_rows, {}));
      }
    }
  }
  co_return Ok{};
}

Task<Duration> InsertServer::measure_call_age(NodeId gateway, const InsertPiecesRequest& request,
                                              BatchesByShard& shards, TimePoint start_time) {
  bool needs_age = false;
  for (ShardBatches& batches : shards) {
    const auto inserter = batches.inserter ? batches.inserter : find_inserter_(batches.shard);
    if (!inserter) continue;
    for (const uint32_t index : batches.batch_indexes) {
      if ((*inserter)->needs_call_age(request.batches[index])) batches.dated_block = (*inserter)->get_last_block();
    }
    needs_age |= batches.dated_block.has_value();
  }
  if (!needs_age) co_return context_.get_time() - start_time;
  const TimePoint request_time = context_.get_time();
  const Result<Duration> age =
      co_await call_node(context_.network, gateway, ReadCallAgeRequest{request.id}, {kReadTimeout});
  if (age) co_return *age + (context_.get_time() - request_time);
  for (ShardBatches& batches : shards) batches.dated_block.reset();
  co_return context_.get_time() - start_time;
}

InsertServer::Inserters InsertServer::submit_batches(const std::shared_ptr<InsertCall>& call,
                                                     InsertPiecesRequest request, BatchesByShard shards, Duration age) {
  Inserters inserters;
  for (ShardBatches& batches : shards) {
    auto inserter = batches.inserter ? batches.inserter : find_inserter_(batches.shard);
    const Status status = inserter ? (*inserter)->submit_batches({call, request.batches, batches.batch_indexes,
                                                                  request.is_resent, age, batches.dated_block},
                                                                 std::move(batches.reservations))
                                   : inserter.get_error();
    if (status) {
      inserters.push_back(std::move(*inserter));
    } else {
      for (const uint32_t index : batches.batch_indexes) call->fail_batch(index, status.get_error());
    }
  }
  return inserters;
}

InsertPiecesReply InsertServer::make_reply(const InsertCall& call, TimePoint start_time) const {
  InsertPiecesReply reply = call.list_outcomes();
  reply.service_time = context_.get_time() - start_time;
  reply.commit_time = context_.last_commit_time;
  reply.arrival_unix_time_ns = context_.runtime.get_unix_time_ns() - reply.service_time.count();
  return reply;
}

Task<Result<InsertPiecesReply>> InsertServer::continue_call(InsertCallId id) {
  const TimePoint start_time = context_.get_time();
  const auto entry = open_calls_.find(id);
  if (entry == open_calls_.end()) {
    co_return make_error(ErrorCode::kNotFound, "node {} has no insert call {}", context_.node, id);
  }
  const std::shared_ptr<InsertCall> call = entry->second;
  co_await call->wait_for_outcomes();
  if (call->is_complete()) open_calls_.erase(id);
  co_return make_reply(*call, start_time);
}

Task<> InsertServer::keep_call_open(InsertCallId id, std::shared_ptr<InsertCall> call, Inserters inserters) {
  const TimePoint expiry_time = context_.get_time() + kOpenCallLifetime + context_.options.part_interval;
  open_calls_.emplace(id, call);
  co_await call->wait_until_complete();
  inserters.clear();
  call.reset();
  co_await sleep_until(context_.runtime, expiry_time);
  open_calls_.erase(id);
}

}  // namespace wintrail
