#include "replica/insert/inserter.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "common/step_times.h"
#include "replica/usage/received_counter.h"

namespace wintrail {
namespace {

// Rows that one shard may hold between arrival and acknowledgement. One service gets a third: two full seals.
constexpr uint64_t kShardBudgetBytes = 6 * kFullBufferBytes;
// After this long as neither writer nor standby, the key index is freed.
constexpr Duration kIndexIdleTime = 5min;
// A node's regular seals start together and end within about this long. See journal/etcd-cpu.md.
constexpr Duration kRegularAppendDelay = 15ms;
// A standby that has been loading keys for this long, as after a start, leaves new pieces to the current writer.
constexpr Duration kMaxKeyLoadingDelay = 200ms;
// A writer whose part must be built again yields if another has overtaken the commit this often. A slow writer can
// overtake a fast one once, with the commit that it began earlier. See journal/standby-writer.md.
constexpr int kYieldRoundCount = 2;
constexpr Duration kSlowCommitTime = 500ms;
// In pieces, for what they refer to outside the cache.
constexpr size_t kPrefetchDistance = 8;

}  // namespace

Inserter::Inserter(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, KeyRenewer& key_renewer,
                   RoutingLog& routing_log)
    : core_(core),
      quorum_(quorum),
      deduplicator_(deduplicator),
      key_renewer_(key_renewer),
      routing_log_(routing_log),
      shard_budget_(kShardBudgetBytes),
      seal_policy_(core.context.options.part_interval, core.context.options.insert_buffer_bytes),
      seal_needed_(core.context.runtime) {
  tasks_.spawn_task(seal_buffers());
}

Status Inserter::submit_batches(const Arrival& arrival, Reservations reservations) {
  NodeContext& context = core_.context;
  const auto submission =
      std::make_shared<Submission>(arrival.call, context.insert_buffer_freed, std::move(reservations));
  Status status = check_acceptance();
  if (!arrival.is_resent && follow_start_time_ && context.get_time() > *follow_start_time_ + kMaxKeyLoadingDelay) {
    status =
        make_error(ErrorCode::kReplicaStarting, "node {} is loading the keys of shard {}", context.node, core_.shard);
  }
  if (!status) {
    for (const uint32_t index : arrival.batch_indexes)
      context.statistics.refused_piece_count += arrival.batches[index].count_pieces();
  } else if (!arrival.batch_indexes.empty()) {
    buffer_batches(arrival, submission);
  }
  return status;
}

Task<Result<std::vector<PieceOutcome>>> Inserter::insert_pieces(InsertShardRequest request) {
  NodeContext& context = core_.context;
  std::vector<uint32_t> indexes(request.batches.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  const auto call =
      std::make_shared<InsertCall>(context.runtime, request.batches, request.timeout, context.options.part_interval);
  const Status status = submit_batches({call, request.batches, indexes, request.is_resent, request.age});
  if (!status) co_return status.get_error();
  if (!co_await call->wait_until_complete()) co_return InsertCall::make_timeout_error();
  std::vector<PieceOutcome> outcomes;
  const InsertPiecesReply reply = call->list_outcomes();
  for (size_t run = 0; run < reply.outcomes.size(); ++run)
    outcomes.insert(outcomes.end(), reply.get_run_length(run), *reply.outcomes[run]);
  co_return outcomes;
}

Task<Result<Inserter::Reservations>> Inserter::wait_for_buffer(uint64_t service_hash, uint64_t byte_count,
                                                               TimePoint deadline) {
  Reservations reservations;
  if (co_await core_.context.insert_buffer_freed.wait_until(
          deadline, [&] { return reserve_bytes(reservations, service_hash, byte_count); })) {
    co_return reservations;
  }
  co_return make_buffer_error(byte_count);
}

bool Inserter::needs_call_age(const ShardBatch& batch) const {
  return batch.preceding_block && !deduplicator_.is_recent_block(*batch.preceding_block);
}

// The second replica is the first one's standby. After a failover both others are, because either may be next.
void Inserter::follow_writer(NodeId writer) {
  if (core_.get_rank() > 1 && writer == core_.context.get_placement(core_.shard).replicas.front()) return;
  has_keys_to_follow_ = true;
  if (buffer_.empty()) seal_needed_.notify_all();
}

Error Inserter::make_buffer_error(uint64_t byte_count) const {
  return make_error(ErrorCode::kOverloaded,
                    "the insert buffer of shard {} has no room for {} more bytes of this service", core_.shard,
                    byte_count);
}

bool Inserter::reserve_bytes(Reservations& reservations, uint64_t service_hash, uint64_t byte_count) {
  auto node_reservation = core_.context.insert_budget.reserve_bytes(service_hash, byte_count);
  auto shard_reservation = shard_budget_.reserve_bytes(service_hash, byte_count);
  if (!node_reservation || !shard_reservation) return false;
  reservations.push_back(std::move(node_reservation));
  reservations.push_back(std::move(shard_reservation));
  return true;
}

void Inserter::buffer_batches(const Arrival& arrival, const std::shared_ptr<Submission>& submission) {
  NodeContext& context = core_.context;
  if (buffer_.empty()) buffer_.reserve(sealed_piece_count_ + (sealed_piece_count_ / 8));
  // Pieces point into it.
  submission->batches.reserve(arrival.batch_indexes.size());
  uint64_t total_bytes = 0;
  for (const uint32_t index : arrival.batch_indexes)
    total_bytes += get_charged_bytes(arrival.batches[index].batch.rows.size(), arrival.batches[index].count_pieces());
  // The first piece is a fair sample of the services. Each piece is charged by itself only if that one is refused.
  const uint64_t service_hash = arrival.batches[arrival.batch_indexes.front()].get_piece(0).service_hash;
  const bool is_reserved =
      !submission->reservations.empty() || reserve_bytes(submission->reservations, service_hash, total_bytes);
  const TimePoint now = context.get_time();
  const SealSchedule schedule(context.options.part_interval,
                              select_seal_phases(context.directory.get_map()->has_newest_format()));
  const TimePoint regular_seal_time = now + schedule.get_seal_delay(context.runtime.get_unix_time_ns(), context.node);
  for (const uint32_t index : arrival.batch_indexes) {
    ShardBatch& batch = arrival.batches[index];
    if (const Status routing = check_routing(batch); !routing) {
      arrival.call->fail_batch(index, routing.get_error());
      continue;
    }
    const size_t previous_count = buffer_.size();
    const uint64_t byte_count =
        buffer_pieces(batch, arrival.call->get_first_piece_index(index), submission, is_reserved, arrival.dated_block);
    if (buffer_.size() == previous_count) continue;
    seal_policy_.record_piece({now, regular_seal_time, byte_count, arrival.is_resent, batch.is_sender_waiting,
                               arrival.age, buffer_.size() - previous_count});
  }
  if (seal_policy_.get_seal_time(unmerged_part_count_, context.early_seals.has_token(now)) < wake_time_)
    seal_needed_.notify_all();
}

uint64_t Inserter::buffer_pieces(ShardBatch& batch, uint32_t outcome_index,
                                 const std::shared_ptr<Submission>& submission, bool is_reserved,
                                 std::optional<EpochBlock> dated_block) {
  InsertCall& call = *submission->call;
  submission->batches.push_back({batch.batch.rows, std::move(batch.batch.omission_keys), &call, call.get_deadline(),
                                 batch.fence_version, batch.restore_count, core_.context.get_time() - batch.retry_age,
                                 batch.quarantine_run_id, batch.preceding_block, dated_block});
  const std::shared_ptr<const Batch> shared_batch(submission, &submission->batches.back());
  const size_t piece_count = batch.count_pieces();
  uint64_t buffered_bytes = is_reserved ? get_charged_bytes(batch.batch.rows.size(), piece_count) : 0;
  for (uint32_t index = 0, next_row = 0; index < piece_count; ++index, ++outcome_index) {
    const PieceEntry piece = batch.get_piece(index);
    const uint32_t first_row = std::exchange(next_row, next_row + piece.row_count);
    if (!is_reserved) {
      const uint64_t byte_count = get_charged_bytes(piece.byte_count);
      if (!reserve_bytes(submission->reservations, piece.service_hash, byte_count)) {
        ++core_.context.statistics.refused_piece_count;
        call.set_failure(outcome_index, make_buffer_error(byte_count));
        continue;
      }
      buffered_bytes += byte_count;
    }
    buffer_.push_back({shared_batch, piece.key, first_row, piece.row_count, outcome_index, piece.usage});
  }
  return buffered_bytes;
}

Status Inserter::check_routing(const ShardBatch& batch) const {
  if (core_.context.directory.get_map()->lineage.has_kept(batch.lineage_id))
    return check_fence(batch.fence_version, batch.restore_count);
  return make_error(ErrorCode::kReplicaBehind,
                    "the gateway has lineage {:016x}, which node {} does not continue; if this persists, run wintrail "
                    "admin restore-log",
                    batch.lineage_id, core_.context.node);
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
    if (buffer_.empty()) co_await wait_for_first_piece();
    const TimePoint now = context.get_time();
    wake_time_ = seal_policy_.get_seal_time(unmerged_part_count_, context.early_seals.has_token(now));
    if (wake_time_ > now && !is_draining_) {
      co_await seal_needed_.wait_for_notification(wake_time_);
      continue;
    }
    if (seal_policy_.get_seal_time(unmerged_part_count_, /*has_early_seal_token=*/false) > now) {
      const ClusterMap& map = *context.directory.get_map();
      context.early_seals.take_token(now, std::min(map.nodes.size(), map.shards.size()));
    }
    // A node that writes only this shard has no append to wait for.
    const uint64_t part_count = context.statistics.sealed_part_count;
    const bool has_other_shards = part_count > std::exchange(node_part_count_, part_count) + 1;
    append_delay_ = has_other_shards && seal_policy_.is_regular_seal_due(now) ? kRegularAppendDelay : 0s;
    seal_policy_.record_seal(now);
    co_await commit_buffer();
    unmerged_part_count_ = count_unmerged_parts();
  }
}

Task<> Inserter::wait_for_first_piece() {
  wake_time_ = kNoDeadline;
  while (buffer_.empty()) {
    if (!co_await seal_needed_.wait_until(core_.context.get_time() + kIndexIdleTime,
                                          [this] { return !buffer_.empty() || has_keys_to_follow_; })) {
      if (!deduplicator_.has_dropped_keys()) deduplicator_.reset_index();
      continue;
    }
    if (std::exchange(has_keys_to_follow_, false) && buffer_.empty()) follow_start_time_ = core_.context.get_time();
    // A new writer loads the keys while its buffer fills. The commit reports a failure.
    const TimePoint start_time = core_.context.get_time();
    if (!deduplicator_.is_complete()) (void)co_await deduplicator_.complete_index();
    record_step("loading keys", start_time);
    follow_start_time_.reset();
  }
}

Task<> Inserter::commit_buffer() {
  Pieces pieces = std::exchange(buffer_, {});
  sealed_piece_count_ = pieces.size();
  while (!pieces.empty()) {
    const auto get_routing = [](const Piece& piece) {
      return std::tuple(piece.batch->fence_version, piece.batch->restore_count, piece.batch->quarantine_run_id);
    };
    const auto routing = get_routing(*std::ranges::min_element(pieces, {}, get_routing));
    Pieces later_pieces;
    for (Piece& piece : pieces) {
      if (get_routing(piece) != routing) later_pieces.push_back(std::exchange(piece, {}));
    }
    std::erase_if(pieces, std::mem_fn(&Piece::is_empty));
    co_await commit_pieces(std::exchange(pieces, std::move(later_pieces)), std::get<0>(routing), std::get<1>(routing));
  }
}

Status Inserter::check_fence(RoutingVersion version, uint32_t restore_count) const {
  if (restore_count < core_.log.get_state().routing.fence_restore_count) {
    return make_error(ErrorCode::kConflict, "shard {} takes no pieces of a routing from before restore-log",
                      core_.shard);
  }
  const RoutingVersion logged_version = core_.log.get_state().routing.get_fence_version();
  if (version >= logged_version) return Ok{};
  return make_error(ErrorCode::kConflict, "shard {} takes only pieces of routing version {} or later", core_.shard,
                    logged_version);
}

Status Inserter::check_quarantine_run(const Pieces& pieces) const {
  const uint64_t run_id = pieces.front().batch->quarantine_run_id;
  if (run_id == 0 || run_id >= core_.get_quarantine_run_count()) return Ok{};
  return make_error(ErrorCode::kBadRequest, "the run of recover-quarantine has ended or was superseded");
}

TimePoint Inserter::find_last_deadline(const Pieces& pieces) {
  TimePoint deadline;
  for (const Piece& piece : pieces) deadline = std::max(deadline, piece.batch->deadline);
  return deadline;
}

Task<> Inserter::commit_pieces(Pieces pieces, RoutingVersion fence_version, uint32_t restore_count) {
  NodeContext& context = core_.context;
  const ShardLog& log = core_.log;
  std::erase_if(pieces, [now = context.get_time()](const Piece& piece) { return piece.batch->deadline <= now; });
  const TimePoint deadline = find_last_deadline(pieces);
  absl::flat_hash_set<BatchKey> keys(pieces.size());
  for (Piece& piece : pieces) piece.is_repeated = !keys.insert(piece.key).second;

  std::optional<Proposal> proposal;
  // The pieces are known not to repeat any block up to this one, in this generation of the log.
  std::optional<std::pair<uint64_t, BlockNumber>> checked;
  TimePoint build_start_time;
  bool has_built = false;
  int lost_round_count = 0;
  has_lost_conflict_ = false;
  archived_keys_ = {};
  StepTimes times(context.get_time(), context.statistics.commit_step_times);
  const absl::Cleanup report_slow_commit = [&times, shard = core_.shard] {
    if (times.get_total_time() >= kSlowCommitTime)
      spdlog::info("shard {}: slow commit: {}", shard, times.format_steps());
  };
  Status status = Ok{};
  while (status && !pieces.empty()) {
    co_await core_.changed.wait_until(deadline, [&] { return log.get_state().previous_replicas.empty(); });
    status = context.get_time() < deadline
                 ? core_.check_proposal()
                 : make_error(ErrorCode::kNotEnoughReplicas, "shard {} could not append in time", core_.shard);
    if (status && !deduplicator_.is_complete()) {
      status = co_await deduplicator_.complete_index();
      times.record_step("loading keys", context.get_time());
    }
    if (status) status = check_fence(fence_version, restore_count);
    if (status) status = check_quarantine_run(pieces);
    if (!status) break;
    if (log.get_state().routing.get_fence_version() < fence_version) {
      status = co_await routing_log_.append_fence(fence_version, deadline);
    } else if (const std::pair head(log.get_generation(), log.get_state().blocks.last);
               checked != head || has_renewed_key(pieces)) {
      if (!deduplicator_.has_searched(archived_keys_)) {
        std::vector<BatchKey> piece_keys(pieces.size());
        std::ranges::transform(pieces, piece_keys.begin(), &Piece::key);
        status = co_await deduplicator_.search_archive(std::move(piece_keys), archived_keys_);
        times.record_step("searching keys", context.get_time());
        continue;
      }
      checked = head;
      lost_round_count += has_built ? 1 : 0;
      if (!remove_duplicates(pieces) || !proposal) continue;
      core_.parts.discard_unlogged_part(std::exchange(proposal, {})->part.id);
      if (lost_round_count >= kYieldRoundCount && competitor_) co_return yield_pieces(std::move(pieces));
    } else if (!proposal) {
      has_built = true;
      build_start_time = context.get_time();
      auto built = co_await build_proposal(pieces);
      times.record_step("building", context.get_time());
      if (built) proposal = std::move(*built);
      if (!built) status = built.get_error();
    } else if (!quorum_.is_staged(*proposal)) {
      status = co_await quorum_.stage_part(*proposal, deadline);
      times.record_step("staging", context.get_time());
      context.last_commit_time = context.get_time() - build_start_time;
    } else {
      const auto is_appended = co_await append_proposal(*proposal, pieces, checked->second);
      times.record_step("appending", context.get_time());
      if (!is_appended) status = is_appended.get_error();
      if (!is_appended || !*is_appended) continue;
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

bool Inserter::has_renewed_key(const Pieces& pieces) const {
  const RenewedKeys& keys = core_.log.get_state().renewed_keys;
  return !keys.empty() && std::ranges::any_of(pieces, [&](const Piece& piece) {
    // A failure may reset the index while an append waits for its lock. The commit then loads it and checks again.
    return keys.contains(piece.key) &&
           (!deduplicator_.is_complete() || deduplicator_.find_block(piece.key, archived_keys_));
  });
}

bool Inserter::remove_duplicates(Pieces& pieces) {
  std::map<BlockNumber, Pieces> duplicates_by_block;
  bool had_lost_batch = false;
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (index + kPrefetchDistance < pieces.size()) deduplicator_.prefetch_key(pieces[index + kPrefetchDistance].key);
    if (const auto block = deduplicator_.find_block(pieces[index].key, archived_keys_)) {
      pieces[index].has_omitted_rows =
          deduplicator_.find_block(make_omission_key(pieces[index].key), archived_keys_) == block;
      duplicates_by_block[*block].push_back(std::exchange(pieces[index], {}));
    } else if (const Status status = deduplicator_.check_lost_batch(pieces[index].key, archived_keys_); !status) {
      had_lost_batch = true;
      fail_pieces({std::exchange(pieces[index], {})}, status.get_error());
    }
  }
  std::erase_if(pieces, std::mem_fn(&Piece::is_empty));
  // This needs the index, which a confirmation resets if it fails at once.
  const bool had_old_retries = refuse_old_pieces(pieces);
  // The first copy may never have been confirmed, so a duplicate is acknowledged under the same condition.
  for (auto& [block, duplicates] : duplicates_by_block) {
    tasks_.spawn_task(confirm_pieces(std::move(duplicates), {block, block}, true));
  }
  return had_old_retries || had_lost_batch || !duplicates_by_block.empty();
}

bool Inserter::refuse_old_pieces(Pieces& pieces) {
  // By key, because a repeated piece is acknowledged with the first one's rows.
  std::map<BatchKey, Error> errors;
  Status status = Ok{};
  for (const Batch* last_batch = nullptr; const Piece& piece : pieces) {
    if (std::exchange(last_batch, piece.batch.get()) != piece.batch.get()) status = check_origin(*piece.batch);
    if (!status) errors.emplace(piece.key, status.get_error());
  }
  if (errors.empty()) return false;
  std::erase_if(pieces, [&](const Piece& piece) {
    const auto error = errors.find(piece.key);
    if (error != errors.end()) fail_pieces({piece}, error->second);
    return error != errors.end();
  });
  return true;
}

Status Inserter::check_origin(const Batch& batch) const {
  if (batch.preceding_block) {
    if (deduplicator_.has_keys_after(*batch.preceding_block)) return Ok{};
    // The age is no proof if the window has moved by more than this process has seen, as in a suspended machine.
    if (!batch.dated_block || !deduplicator_.has_keys_after(*batch.dated_block)) {
      return Error{ErrorCode::kReplicaBehind,
                   fmt::format("node {} may have forgotten batch keys of shard {} since this piece was sent",
                               core_.context.node, core_.shard),
                   has_lost_conflict_};
    }
  }
  const Duration age = core_.context.get_time() - batch.origin_time;
  return deduplicator_.check_retry_age(age, core_.log.get_state().blocks.last);
}

BlockRows Inserter::make_block_rows(const Pieces& pieces) {
  BlockRows block;
  block.pieces.reserve(pieces.size());
  block.keys.reserve(pieces.size());
  for (const Batch* last_batch = nullptr; const Piece& piece : pieces) {
    if (piece.is_repeated) continue;
    if (std::exchange(last_batch, piece.batch.get()) != piece.batch.get()) block.batches.push_back(piece.batch->rows);
    block.add_piece(piece.key, piece.batch->omission_keys, piece.first_row, piece.row_count);
  }
  return block;
}

Task<Result<Proposal>> Inserter::build_proposal(const Pieces& pieces) {
  Runtime& runtime = core_.context.runtime;
  std::vector<PieceUsage> usages;
  usages.reserve(pieces.size());
  for (const Piece& piece : pieces) {
    if (!piece.is_repeated) usages.push_back(piece.usage);
  }
  BlockRows rows = make_block_rows(pieces);
  rows.may_use_row_codec = core_.context.directory.get_map()->has_newest_format();
  auto proposal =
      co_await run_work(runtime, WorkClass::kSeal,
                        [block = std::move(rows), usages = std::move(usages), time = core_.log.get_time_bounds()] {
                          BuiltPart built = build_part(block, time.max_time_ns, time.min_time_ns);
                          return Proposal{.part = {.summary = built.summary},
                                          .bytes = std::move(built.bytes),
                                          .received = count_received(block, usages)};
                        });
  if (!proposal) co_return proposal;
  proposal->part.id = PartId(runtime.draw_random());
  co_return proposal;
}

Task<Result<bool>> Inserter::append_proposal(Proposal& proposal, const Pieces& pieces, BlockNumber checked_block) {
  NodeContext& context = core_.context;
  const auto lock = co_await core_.follower.lock_appends();
  const ShardState& state = core_.log.get_state();
  if (state.blocks.last != checked_block || has_renewed_key(pieces) || !state.previous_replicas.empty() ||
      !check_quarantine_run(pieces) || !quorum_.is_staged(proposal) ||
      state.routing.get_fence_version() != pieces.front().batch->fence_version) {
    co_return false;
  }
  LoggedPart& part = proposal.part;
  part.blocks = {checked_block + 1, checked_block + 1};
  // The later of two clocks, so that one slow clock cannot make new rows expire.
  part.min_insert_time_ns = part.max_insert_time_ns = proposal.get_insert_time_ns(context.get_time());
  const auto is_appended = co_await core_.follower.append_block({.type = EntryType::kCreatePart, .part = part},
                                                                proposal.received, append_delay_);
  has_lost_conflict_ |= is_appended && !*is_appended;
  if (is_appended && *is_appended) {
    deduplicator_.add_own_block(part.blocks.first, part.max_insert_time_ns, make_block_rows(pieces).keys);
    key_renewer_.record_block();
    ++context.statistics.sealed_part_count;
    context.statistics.inserted_row_count += part.summary.get_line_count();
  }
  co_return is_appended;
}

Task<> Inserter::confirm_pieces(Pieces pieces, BlockRange blocks, bool are_duplicates) {
  const Position position = core_.log.get_position();
  const EpochBlock block = deduplicator_.select_preceding_block();
  const TimePoint start_time = core_.context.get_time();
  const TimePoint deadline = find_last_deadline(pieces);
  std::vector<BatchKey> retried_keys;
  if (are_duplicates) std::ranges::transform(pieces, std::back_inserter(retried_keys), &Piece::key);
  const Status status = co_await (are_duplicates ? key_renewer_.confirm_retries(blocks.last, retried_keys, deadline)
                                                 : quorum_.confirm_blocks(blocks, deadline));
  record_step("confirming", start_time);
  if (!status) {
    fail_pieces(std::move(pieces), {status.get_error().code, status.get_error().message, true});
    co_return;
  }
  for (const Piece& piece : pieces) {
    const bool is_duplicate = are_duplicates || piece.is_repeated;
    core_.context.statistics.duplicate_piece_count += is_duplicate ? 1 : 0;
    piece.batch->call->set_reply(piece.outcome_index, {position, is_duplicate, piece.has_omitted_rows, block});
  }
}

void Inserter::fail_pieces(Pieces pieces, const Error& error, std::optional<NodeId> writer) {
  if (!error.is_outcome_unknown) core_.context.statistics.refused_piece_count += pieces.size();
  for (const Piece& piece : pieces) piece.batch->call->set_failure(piece.outcome_index, error, writer);
}

void Inserter::yield_pieces(Pieces pieces) {
  Error error = make_error(ErrorCode::kReplicaBehind, "node {} commits to shard {} faster", *competitor_, core_.shard);
  spdlog::info("shard {}: yielding {} pieces to node {}", core_.shard, pieces.size() + buffer_.size(), *competitor_);
  fail_pieces(std::exchange(buffer_, {}), error, competitor_);
  seal_policy_.record_seal(core_.context.get_time());
  error.is_outcome_unknown = has_lost_conflict_;
  fail_pieces(std::move(pieces), error, competitor_);
}

void Inserter::record_step(std::string_view step, TimePoint start_time) const {
  const Duration time = core_.context.get_time() - start_time;
  core_.context.statistics.commit_step_times[step] += time;
  if (time >= kSlowCommitTime)
    spdlog::info("shard {}: slow commit: {} {:.3f} s", core_.shard, step, convert_to_seconds(time));
}

size_t Inserter::count_unmerged_parts() const {
  return std::ranges::count(core_.log.get_state().parts, 0U, &LoggedPart::level);
}

}  // namespace wintrail
