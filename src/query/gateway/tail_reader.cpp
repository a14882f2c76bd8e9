#include "query/gateway/tail_reader.h"

#include "query/gateway/log_reader.h"

namespace wintrail {
namespace {

// A tail scans at most this often, unless lines are waiting.
constexpr Duration kMinTailInterval = 200ms;
// A tail also scans this often without a notification, in case the replica that it waits on is cut off.
constexpr Duration kMaxTailInterval = 2s;
// Each scan that exceeds a query limit divides TailCursor::max_block_count by the second, starting from the first.
constexpr uint64_t kInitialMaxBlockCount = 64;
constexpr uint64_t kBlockCountDivisor = 8;
// Likewise for TailCursor::max_row_count.
constexpr uint32_t kInitialMaxRowCount = 64;

// A shard that the cursor does not name had no matching line when the cursor was made.
TailCursor::Shard find_shard_cursor(const TailCursor& cursor, ShardId shard) {
  const auto found = std::ranges::lower_bound(cursor.shards, shard, {}, &TailCursor::Shard::shard);
  return found != cursor.shards.end() && found->shard == shard ? *found
                                                               : TailCursor::Shard{shard, {}, BlockNumber(1), {}};
}

// The last block of `shard` that the next scan reads.
BlockNumber get_last_block(const TailCursor& cursor, const TailCursor::Shard& shard) {
  if (cursor.after) return shard.last_block;
  const BlockNumber last_block =
      cursor.max_block_count == 0 ? BlockNumber(UINT64_MAX) : shard.first_block + (cursor.max_block_count - 1);
  if (cursor.backlogs.empty()) return last_block;
  const std::map<ShardId, BlockNumber>& last_blocks = cursor.backlogs.back().last_blocks;
  const auto end = last_blocks.find(shard.shard);
  return end == last_blocks.end() ? shard.first_block - 1 : std::min(last_block, end->second);
}

// Makes the next scan read fewer blocks, down to one of each shard, and moves `after` to a backlog.
void reduce_block_count(TailCursor& cursor) {
  const uint64_t count = cursor.max_block_count;
  cursor.max_block_count = count == 0 ? kInitialMaxBlockCount : std::max<uint64_t>(count / kBlockCountDivisor, 1);
  if (!cursor.after) return;
  TailCursor::Backlog& backlog =
      cursor.backlogs.emplace_back(*std::exchange(cursor.after, std::nullopt), std::exchange(cursor.tie_history, {}));
  for (const TailCursor::Shard& shard : cursor.shards) backlog.last_blocks[shard.shard] = shard.last_block;
}

// Makes the next scan read fewer blocks, or else fewer rows. Returns false if it reads only one row.
bool reduce_scan(TailCursor& cursor) {
  if (cursor.max_row_count > 0) {
    return std::exchange(cursor.max_row_count, std::max<uint32_t>(cursor.max_row_count / kBlockCountDivisor, 1)) > 1;
  }
  if (cursor.max_block_count == 1) cursor.max_row_count = kInitialMaxRowCount;
  reduce_block_count(cursor);
  return true;
}

// Makes `scan` take max_row_count rows. A backlog's ordinal counts only matches, so its tied rows are read again.
void limit_rows(const TailCursor& cursor, LogScan& scan) {
  scan.returns_discarded_rows = true;
  scan.limit = std::min(scan.limit, cursor.max_row_count);
  if (cursor.after || !scan.after) return;
  if (cursor.passed_tie_count > 0) {
    scan.after->ordinal = LineKey::kUnknownOrdinal;
    return;
  }
  scan.after = LineKey{scan.after->timestamp_ns, scan.after->shard, scan.after->block, scan.after->service};
  scan.tie_history = {};
}

// Removes the rows of such a scan that the query has discarded, and those that `cursor` has delivered. Returns false if
// a deletion has made the count of those unknown.
bool keep_new_matches(std::vector<ResultLine>& rows, TailCursor& cursor) {
  std::erase_if(rows, [](const ResultLine& row) { return row.text.empty(); });
  if (cursor.backlogs.empty()) return true;
  const LineKey& last = cursor.backlogs.back().after;
  const TieHistory& history = cursor.backlogs.back().tie_history;
  const size_t hash_count = history.row_hashes.size();
  cursor.passed_line_counts.resize(hash_count);
  auto row = rows.begin();
  for (; row != rows.end() && cursor.passed_tie_count < last.ordinal; ++row, ++cursor.passed_tie_count) {
    const LineKey& key = row->key;
    if (std::tie(key.timestamp_ns, key.shard, key.block, key.service) !=
        std::tie(last.timestamp_ns, last.shard, last.block, last.service))
      break;
    if (history.is_complete && history.line_counts.size() == hash_count) {
      // A deletion lowers the ordinals, but not the count of any content that remains.
      const size_t index = std::ranges::find(history.row_hashes, key.row_hash) - history.row_hashes.begin();
      if (index == hash_count || cursor.passed_line_counts[index] == history.line_counts[index]) break;
      ++cursor.passed_line_counts[index];
    } else if (last.mask_position && key.mask_position > last.mask_position) {
      return false;
    }
  }
  rows.erase(rows.begin(), row);
  return true;
}

void remove_finished_backlogs(TailCursor& cursor) {
  const auto is_finished = [&](const std::pair<const ShardId, BlockNumber>& end) {
    return find_shard_cursor(cursor, end.first).first_block > end.second;
  };
  while (!cursor.backlogs.empty() && std::ranges::all_of(cursor.backlogs.back().last_blocks, is_finished)) {
    cursor.backlogs.pop_back();
  }
}

}  // namespace

Task<Result<TailResult>> TailReader::read_lines(TailRequest request) {
  if (!request.cursor) co_return co_await start_tail(std::move(request));
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = runtime.get_time() + request.wait;
  TailCursor cursor = *request.cursor;
  while (true) {
    const TimePoint next_scan = runtime.get_time() + kMinTailInterval;
    Result<TailResult> result = co_await read_new_lines(request, std::move(cursor));
    if (!result || !result->lines.empty() || runtime.get_time() >= deadline) co_return result;
    cursor = std::move(result->cursor);
    if (cursor.max_block_count > 0) continue;
    co_await sleep_until(runtime, std::min(next_scan, deadline));
    co_await wait_for_new_blocks(cursor, std::min(deadline, runtime.get_time() + kMaxTailInterval));
  }
}

Task<Result<TailResult>> TailReader::start_tail(TailRequest request) {
  const int64_t start_ns = request.history_start_ns;
  if (request.resumes_by_timestamp) {
    Result<TailResult> tied = co_await read_history(request, {start_ns, start_ns}, 1);
    if (!tied) co_return tied;
    if (!tied->lines.empty()) {
      // The request may be a first connection, so the lines at start_ns are included.
      TailCursor cursor = std::move(tied->cursor);
      cursor.after = LineKey{.timestamp_ns = start_ns};
      for (TailCursor::Shard& shard : cursor.shards) shard.first_block = BlockNumber(1);
      co_return TailResult{.cursor = std::move(cursor)};
    }
  }
  co_return co_await read_history(request, {.min_ns = start_ns}, request.history_limit);
}

Task<Result<TailResult>> TailReader::read_history(const TailRequest& request, TimeRange time_range, uint32_t limit) {
  std::optional<Result<TailResult>> result =
      co_await read_history_pages(request, time_range, limit, /*is_leased=*/false);
  if (!result) result = co_await read_history_pages(request, time_range, limit, /*is_leased=*/true);
  co_return *std::move(result);
}

// The history is returned oldest first, so all of it is held at once.
Task<std::optional<Result<TailResult>>> TailReader::read_history_pages(const TailRequest& request, TimeRange time_range,
                                                                       uint32_t limit, bool is_leased) {
  const LogScan scan{.query = request.query,
                     .time_range = time_range,
                     .limit = limit,
                     .format = request.format,
                     .dialect = request.dialect,
                     .keeps_oversized_lines = true};
  ScatterGather shards(context_, client_, get_map_, {.tenant = request.tenant});
  if (const Status status = co_await shards.route_request({.log_scan = scan}, /*is_tail=*/true); !status)
    co_return status.get_error();
  if (is_leased) shards.start_lease();
  LogReader reader(std::move(shards), scan, context_.options.page_bytes,
                   [](ShardQueryRequest& shard_request) { shard_request.requirement.purpose = ReadPurpose::kTail; });
  TailResult result{.memory = reader.get_shards().get_memory()};
  do {
    Result<std::vector<ResultLine>> page = co_await reader.read_page();
    if (!page && !is_leased && reader.get_shards().get_removed_lines().has_deletion()) co_return std::nullopt;
    const Status status = capture_failure([&] {
      for (ResultLine& line : *page) {
        // The reader stops counting a page when it reads the next.
        if (!reader.is_finished()) result.memory->add_bytes(get_line_bytes(line));
        result.lines.push_back(std::move(line));
      }
    });
    if (!status) co_return status.get_error();
  } while (!reader.is_finished());
  std::ranges::reverse(result.lines);
  for (const auto& [shard, end] : reader.get_shards().get_snapshot_ends()) result.cursor.shards.push_back(end);
  result.cursor.label_rules = reader.get_shards().get_label_rules();
  co_return result;
}

Task<Result<TailResult>> TailReader::read_new_lines(const TailRequest& request, TailCursor cursor) {
  const TailCursor::Backlog* const backlog =
      cursor.after || cursor.backlogs.empty() ? nullptr : &cursor.backlogs.back();
  LogScan scan{.query = request.query,
               .is_forward = true,
               .limit = request.limit,
               .after = backlog != nullptr ? backlog->after : cursor.after,
               .format = request.format,
               .dialect = request.dialect,
               .tie_history = backlog != nullptr ? backlog->tie_history : cursor.tie_history,
               .keeps_oversized_lines = true};
  if (cursor.max_row_count > 0) limit_rows(cursor, scan);
  ReadOptions options{.tenant = request.tenant};
  if (cursor.after || !cursor.backlogs.empty()) options.label_rules = cursor.label_rules;
  ScatterGather shards(context_, client_, get_map_, std::move(options));
  Status status = co_await shards.route_request({.log_scan = scan}, /*is_tail=*/true);
  for (const TailCursor::Shard& shard : cursor.shards) {
    if (status) status = co_await shards.add_shard(shard.shard);
  }
  if (!status) co_return status.get_error();
  const TimePoint start_time = context_.runtime.get_time();
  LogReader reader(std::move(shards), scan, context_.options.page_bytes, [&](ShardQueryRequest& shard_request) {
    const TailCursor::Shard shard = find_shard_cursor(cursor, shard_request.shard);
    shard_request.requirement.min_position = shard.position;
    shard_request.requirement.min_position_hash = shard.unconfirmed_hash;
    shard_request.requirement.min_position_session = shard.unconfirmed_session;
    shard_request.requirement.purpose = ReadPurpose::kTail;
    shard_request.log_scan->blocks.first = shard.first_block;
    shard_request.log_scan->blocks.last = get_last_block(cursor, shard);
  });
  Result<std::vector<ResultLine>> lines = co_await reader.read_page();
  const Duration scan_time = context_.runtime.get_time() - start_time;
  if (!lines) {
    const Error& error = lines.get_error();
    // A replica refuses a long scan before the time limit if it is busy, or if a match may outlast that limit.
    const bool is_slow = scan_time >= context_.options.timeout / 2;
    const bool is_too_large =
        error.code == ErrorCode::kLimitExceeded || (error.code == ErrorCode::kOverloaded && is_slow);
    if (is_too_large && reduce_scan(cursor)) co_return TailResult{.cursor = std::move(cursor)};
    if (!is_too_large || !is_slow) co_return error;
    // One row takes this long only during a stall, which must not end the tail.
    co_return Error{ErrorCode::kOverloaded, error.message};
  }

  TailResult result{.lines = std::move(*lines), .memory = reader.get_shards().get_memory()};
  result.cursor.label_rules = reader.get_shards().get_label_rules();
  const bool is_fast = scan_time < context_.options.timeout / 8;
  for (const auto& [shard_id, end] : reader.get_shards().get_snapshot_ends()) {
    TailCursor::Shard& shard = result.cursor.shards.emplace_back(find_shard_cursor(cursor, shard_id));
    const BlockNumber last_block = std::min(end.last_block, get_last_block(cursor, shard));
    if (last_block < end.last_block)
      result.cursor.max_block_count = cursor.max_block_count * (is_fast && !cursor.after && backlog == nullptr ? 2 : 1);
    if (!cursor.after)
      shard = {shard_id, end.position, shard.first_block, last_block, end.unconfirmed_hash, end.unconfirmed_session};
    if (!reader.has_more()) shard.first_block = shard.last_block + 1;
  }
  if (reader.has_more()) {
    result.cursor.after = result.lines.back().key;
    result.cursor.tie_history = reader.get_tie_history();
  }
  if (scan.returns_discarded_rows) {
    if (!keep_new_matches(result.lines, cursor)) {
      cursor.after.reset();
      cursor.tie_history = {};
      cursor.passed_tie_count = cursor.backlogs.back().after.ordinal;
      co_return TailResult{.cursor = std::move(cursor)};
    }
    if (reader.has_more()) {
      result.cursor.max_block_count = 1;
      result.cursor.max_row_count = scan.limit * (is_fast ? 2 : 1);
      result.cursor.passed_tie_count = cursor.passed_tie_count;
      result.cursor.passed_line_counts = std::move(cursor.passed_line_counts);
    }
  }
  result.cursor.backlogs = std::move(cursor.backlogs);
  remove_finished_backlogs(result.cursor);
  if (!result.cursor.backlogs.empty()) result.cursor.max_block_count = cursor.max_block_count;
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
