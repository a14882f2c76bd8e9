#include "replica/inserter.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace wintrail {
namespace {

// Rows that one shard may hold between arrival and acknowledgement. One service gets a third: two full seals.
constexpr uint64_t kShardBudgetBytes = 6 * kFullBufferBytes;
// What a piece costs in memory beyond its rows.
constexpr uint64_t kPieceOverheadBytes = 1024;
constexpr Duration kMaxPieceTimeout = 30s;
// After this long without a piece, the key index is freed.
constexpr Duration kIndexIdleTime = 5min;

}  // namespace

Inserter::Inserter(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator)
    : core_(core),
      quorum_(quorum),
      deduplicator_(deduplicator),
      shard_budget_(kShardBudgetBytes),
      seal_policy_(core.context.options.part_interval),
      seal_needed_(core.context.runtime) {
  tasks_.spawn_task(seal_buffers());
}

Task<Result<InsertPieceReply>> Inserter::insert_piece(InsertPieceRequest request) {
  NodeContext& context = core_.context;
  const uint64_t byte_count = request.batch.rows.size() + kPieceOverheadBytes;
  // The slack lets a long part interval, and the commit after it, finish.
  const TimePoint deadline =
      context.get_time() + std::min(request.timeout, kMaxPieceTimeout + context.options.part_interval);
  Piece piece{std::move(request.batch), deadline, Future<Result<InsertPieceReply>>(context.runtime),
              context.insert_budget.reserve_bytes(request.service_hash, byte_count),
              shard_budget_.reserve_bytes(request.service_hash, byte_count)};
  Status status = check_acceptance();
  if (status && !(piece.node_reservation && piece.shard_reservation)) {
    status = make_error(ErrorCode::kOverloaded,
                        "the insert buffer of shard {} has no room for {} more bytes of this service", core_.shard,
                        byte_count);
  }
  if (!status) {
    ++context.statistics.refused_piece_count;
    co_return status.get_error();
  }
  const auto reply = piece.reply;
  buffer_.push_back(std::move(piece));
  seal_policy_.record_piece(context.get_time(), byte_count, request.is_resent, request.is_sender_waiting);
  if (seal_policy_.get_seal_time(unmerged_part_count_) < wake_time_) seal_needed_.notify_all();
  if (auto result = co_await reply.wait_until(deadline)) co_return std::move(*result);
  co_return Error{ErrorCode::kTimeout, fmt::format("shard {} did not commit the rows in time", core_.shard), true};
}

Status Inserter::check_acceptance() const {
  if (is_draining_) return make_error(ErrorCode::kShuttingDown, "node {} is shutting down", core_.context.node);
  if (unmerged_part_count_ >= kRefusalPartCount && count_unmerged_parts() >= kRefusalPartCount) {
    return make_error(ErrorCode::kOverloaded, "shard {} has {} unmerged parts", core_.shard, unmerged_part_count_);
  }
  return core_.check_proposal();
}

void Inserter::start_draining() {
  is_draining_ = true;
  seal_needed_.notify_all();
}

Task<> Inserter::wait_until_drained() {
  while (shard_budget_.get_used_bytes() > 0) co_await sleep_for(core_.context.runtime, 10ms);
}

Task<> Inserter::seal_buffers() {
  NodeContext& context = core_.context;
  while (true) {
    if (buffer_.empty()) {
      wake_time_ = kNoDeadline;
      if (!co_await seal_needed_.wait_until(context.get_time() + kIndexIdleTime, [this] { return !buffer_.empty(); })) {
        deduplicator_.reset_index();
        continue;
      }
      // A replica that takes over as the writer loads the keys while the buffer fills.
      if (!deduplicator_.is_complete()) (void)co_await deduplicator_.complete_index();
    }
    wake_time_ = seal_policy_.get_seal_time(unmerged_part_count_);
    if (wake_time_ > context.get_time() && !is_draining_) {
      co_await seal_needed_.wait_for_notification(wake_time_);
      continue;
    }
    seal_policy_.record_seal(context.get_time());
    co_await commit_pieces(std::exchange(buffer_, {}));
    unmerged_part_count_ = count_unmerged_parts();
  }
}

Task<> Inserter::commit_pieces(Pieces pieces) {
  NodeContext& context = core_.context;
  const ShardLog& log = core_.log;
  std::erase_if(pieces, [now = context.get_time()](const Piece& piece) { return piece.deadline <= now; });
  TimePoint deadline;
  absl::flat_hash_set<BatchKey> keys(pieces.size());
  for (Piece& piece : pieces) {
    deadline = std::max(deadline, piece.deadline);
    piece.is_repeated = !keys.insert(piece.batch.key).second;
  }

  std::optional<Proposal> proposal;
  // The pieces are known not to repeat any block up to this one, in this generation of the log.
  std::optional<std::pair<uint64_t, BlockNumber>> checked;
  has_lost_conflict_ = false;
  Status status = Ok{};
  while (status && !pieces.empty()) {
    co_await core_.changed.wait_until(deadline, [&] { return log.get_state().previous_replicas.empty(); });
    status = context.get_time() < deadline
                 ? core_.check_proposal()
                 : make_error(ErrorCode::kNotEnoughReplicas, "shard {} could not append in time", core_.shard);
    if (status) status = co_await deduplicator_.complete_index();
    if (!status) break;
    if (const std::pair head(log.get_generation(), log.get_state().blocks.last); checked != head) {
      checked = head;
      if (remove_duplicates(pieces) && proposal)
        core_.parts.discard_unlogged_part(std::exchange(proposal, {})->part.id);
    } else if (!proposal) {
      auto built = co_await build_proposal(pieces);
      if (built) proposal = std::move(*built);
      if (!built) status = built.get_error();
    } else if (!quorum_.is_staged(*proposal)) {
      status = co_await quorum_.stage_part(*proposal, deadline);
    } else if (const auto is_appended = co_await append_proposal(*proposal, pieces, checked->second); !is_appended) {
      status = is_appended.get_error();
    } else if (*is_appended) {
      tasks_.spawn_task(confirm_pieces(std::move(pieces), proposal->part.blocks, false));
      co_return;
    }
  }
  if (status) co_return;
  Error error = status.get_error();
  // An append that lost a conflict can still commit, if a late copy of it meets a store that was rolled back.
  error.is_outcome_unknown |= has_lost_conflict_;
  if (proposal && !error.is_outcome_unknown) core_.parts.discard_unlogged_part(proposal->part.id);
  fail_pieces(std::move(pieces), error);
}

bool Inserter::remove_duplicates(Pieces& pieces) {
  Pieces new_pieces;
  new_pieces.reserve(pieces.size());
  std::map<BlockNumber, Pieces> duplicates_by_block;
  for (Piece& piece : pieces) {
    const auto block = deduplicator_.find_block(piece.batch.key);
    (block ? duplicates_by_block[*block] : new_pieces).push_back(std::move(piece));
  }
  pieces = std::move(new_pieces);
  // The first copy may never have been confirmed, so a duplicate is acknowledged under the same condition.
  for (auto& [block, duplicates] : duplicates_by_block) {
    tasks_.spawn_task(confirm_pieces(std::move(duplicates), {block, block}, true));
  }
  return !duplicates_by_block.empty();
}

Task<Result<Proposal>> Inserter::build_proposal(const Pieces& pieces) {
  Runtime& runtime = core_.context.runtime;
  std::vector<KeyedRows> batches;
  batches.reserve(pieces.size());
  for (const Piece& piece : pieces) {
    if (!piece.is_repeated) batches.push_back(piece.batch);
  }
  auto built = co_await run_work(
      runtime, WorkClass::kSeal,
      [batches = std::move(batches), time_ns = runtime.get_unix_time_ns()] { return build_part(batches, time_ns); });
  if (!built) co_return built.get_error();
  co_return Proposal{{PartId(runtime.draw_random()), built->summary}, std::move(built->bytes)};
}

Task<Result<bool>> Inserter::append_proposal(Proposal& proposal, const Pieces& pieces, BlockNumber checked_block) {
  NodeContext& context = core_.context;
  const auto lock = co_await core_.follower.lock_appends();
  const ShardState& state = core_.log.get_state();
  if (state.blocks.last != checked_block || !state.previous_replicas.empty() || !quorum_.is_staged(proposal)) {
    co_return false;
  }
  LoggedPart& part = proposal.part;
  part.blocks = {checked_block + 1, checked_block + 1};
  // The later of two clocks, so that one slow clock cannot make new rows expire.
  part.min_insert_time_ns = part.max_insert_time_ns = proposal.unix_time_ns;
  const TimePoint start_time = context.get_time();
  const auto is_appended = co_await core_.follower.append_entry({.type = EntryType::kCreatePart, .part = part});
  seal_policy_.record_append_time(context.get_time() - start_time);
  has_lost_conflict_ |= is_appended && !*is_appended;
  if (is_appended && *is_appended) {
    std::vector<BatchKey> keys(pieces.size());
    std::ranges::transform(pieces, keys.begin(), [](const Piece& piece) { return piece.batch.key; });
    deduplicator_.add_own_block(part.blocks.first, part.max_insert_time_ns, keys);
    ++context.statistics.sealed_part_count;
    context.statistics.inserted_row_count += part.summary.row_count;
  }
  co_return is_appended;
}

Task<> Inserter::confirm_pieces(Pieces pieces, BlockRange blocks, bool are_duplicates) {
  const Position position = core_.log.get_position();
  const Status status =
      co_await quorum_.confirm_blocks(blocks, std::ranges::max_element(pieces, {}, &Piece::deadline)->deadline);
  if (!status) {
    // If the block is lost everywhere, a new index leaves its keys out, and the next retry is stored.
    if (are_duplicates && !core_.parts.holds_blocks(blocks)) deduplicator_.reset_index();
    fail_pieces(std::move(pieces), {status.get_error().code, status.get_error().message, true});
    co_return;
  }
  for (const Piece& piece : pieces) {
    const bool is_duplicate = are_duplicates || piece.is_repeated;
    core_.context.statistics.duplicate_piece_count += is_duplicate ? 1 : 0;
    piece.reply.set_value(InsertPieceReply{position, is_duplicate});
  }
}

void Inserter::fail_pieces(Pieces pieces, const Error& error) {
  if (!error.is_outcome_unknown) core_.context.statistics.refused_piece_count += pieces.size();
  for (const Piece& piece : pieces) piece.reply.set_value(error);
}

size_t Inserter::count_unmerged_parts() const {
  return std::ranges::count(core_.log.get_state().parts, 0U, &LoggedPart::level);
}

}  // namespace wintrail
