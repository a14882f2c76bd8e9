#include "query/gateway/tail_reader.h"

#include "query/gateway/log_reader.h"

namespace wintrail {
namespace {

// A tail scans at most this often, unless lines are waiting.
constexpr Duration kMinTailInterval = 200ms;
// A tail also scans this often without a notification, in case the replica that it waits on is cut off.
constexpr Duration kMaxTailInterval = 2s;

// A shard that the cursor does not name had no matching line when the cursor was made.
TailCursor::Shard find_shard_cursor(const TailCursor& cursor, ShardId shard) {
  const auto found = std::ranges::lower_bound(cursor.shards, shard, {}, &TailCursor::Shard::shard);
  return found != cursor.shards.end() && found->shard == shard ? *found
                                                               : TailCursor::Shard{shard, {}, BlockNumber(1), {}};
}

}  // namespace

Task<Result<TailResult>> TailReader::read_lines(TailRequest request) {
  if (!request.cursor) co_return co_await read_history(std::move(request));
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = runtime.get_time() + request.wait;
  TailCursor cursor = *request.cursor;
  while (true) {
    const TimePoint next_scan = runtime.get_time() + kMinTailInterval;
    Result<TailResult> result = co_await read_new_lines(request, std::move(cursor));
    if (!result || !result->lines.empty() || runtime.get_time() >= deadline) co_return result;
    cursor = std::move(result->cursor);
    co_await sleep_until(runtime, std::min(next_scan, deadline));
    co_await wait_for_new_blocks(cursor, std::min(deadline, runtime.get_time() + kMaxTailInterval));
  }
}

// The history is returned oldest first, so all of it is held at once.
Task<Result<TailResult>> TailReader::read_history(TailRequest request) {
  const LogScan scan{.query = std::move(request.query),
                     .time_range = {.min_ns = request.history_start_ns},
                     .limit = request.history_limit,
                     .format = request.format,
                     .dialect = request.dialect};
  ScatterGather shards(context_, client_, get_map_, {.tenant = request.tenant});
  if (const Status status = co_await shards.route_request({.log_scan = scan}, /*is_tail=*/true); !status)
    co_return status.get_error();
  LogReader reader(std::move(shards), scan, context_.options.max_query_memory_bytes / 4,
                   [](ShardQueryRequest& shard_request) { shard_request.requirement.purpose = ReadPurpose::kTail; });
  Result<std::vector<ResultLine>> lines = co_await reader.read_page();
  if (!lines) co_return lines.get_error();
  std::ranges::reverse(*lines);
  TailResult result{.lines = std::move(*lines), .memory = reader.get_shards().get_memory()};
  for (const auto& [shard, end] : reader.get_shards().get_snapshot_ends()) result.cursor.shards.push_back(end);
  co_return result;
}

Task<Result<TailResult>> TailReader::read_new_lines(const TailRequest& request, TailCursor cursor) {
  const LogScan scan{.query = request.query,
                     .is_forward = true,
                     .limit = request.limit,
                     .after = cursor.after,
                     .format = request.format,
                     .dialect = request.dialect};
  ScatterGather shards(context_, client_, get_map_, {.tenant = request.tenant});
  Status status = co_await shards.route_request({.log_scan = scan}, /*is_tail=*/true);
  for (const TailCursor::Shard& shard : cursor.shards) {
    if (status) status = co_await shards.add_shard(shard.shard);
  }
  if (!status) co_return status.get_error();
  LogReader reader(std::move(shards), scan, context_.options.page_bytes, [&](ShardQueryRequest& shard_request) {
    const TailCursor::Shard shard = find_shard_cursor(cursor, shard_request.shard);
    shard_request.requirement.min_position = shard.position;
    shard_request.requirement.min_position_hash = shard.unconfirmed_hash;
    shard_request.requirement.purpose = ReadPurpose::kTail;
    shard_request.log_scan->blocks.first = shard.first_block;
    if (cursor.after) shard_request.log_scan->blocks.last = shard.last_block;
  });
  Result<std::vector<ResultLine>> lines = co_await reader.read_page();
  if (!lines) co_return lines.get_error();

  TailResult result{.lines = std::move(*lines), .memory = reader.get_shards().get_memory()};
  for (const auto& [shard_id, end] : reader.get_shards().get_snapshot_ends()) {
    TailCursor::Shard& shard = result.cursor.shards.emplace_back(find_shard_cursor(cursor, shard_id));
    if (!cursor.after) shard = {shard_id, end.position, shard.first_block, end.last_block, end.unconfirmed_hash};
    if (!reader.has_more()) shard.first_block = shard.last_block + 1;
  }
  if (reader.has_more()) result.cursor.after = result.lines.back().key;
  co_return result;
}

Task<> TailReader::wait_for_new_blocks(const TailCursor& cursor, TimePoint deadline) {
  const Duration timeout = deadline - context_.runtime.get_time();
  if (timeout <= 0s) co_return;
  TaskGroup<Ok> waits(context_.runtime);
  for (const TailCursor::Shard& shard : cursor.shards) {
    waits.spawn_task(yield_ok(client_.wait_for_shard(shard.shard, shard.position, timeout)));
  }
  co_await waits.wait_for_result(deadline);
}

}  // namespace wintrail
