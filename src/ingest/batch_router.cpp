#include "ingest/batch_router.h"

#include <numeric>

#include "ingest/omitted_rows.h"
#include "ingest/piece_splitter.h"

#include "ingest/retry_refusal.h"

namespace wintrail {
namespace {

// For key lookups and for new cluster maps. Each delivery has its own timeout.
constexpr Duration kRoutingTimeout = 5s;
// A lookup that takes this long will probably fail, perhaps after its client has left.
constexpr Duration kKeyRenewalDelay = 500ms;

uint64_t count_rows(const std::vector<DecodedPiece>& pieces) {
  return std::transform_reduce(pieces.begin(), pieces.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(&DecodedPiece::row_count));
}

PieceUsage compute_usage(ReceivedTotals request, const DecodedPiece& piece) {
  const uint64_t bytes_per_line = request.byte_count / std::max<uint64_t>(request.line_count, 1);
  return {static_cast<uint32_t>((bytes_per_line * piece.row_count) + piece.remainder_row_count),
          static_cast<uint32_t>(piece.row_count)};
}

KeyLookup make_lookup(const RoutedBatch& batch, const FormerGroup& former) {
  const ShardId shard = former.group.select_shard(batch.key);
  return {shard, former.group.make_piece_key(batch.key), former.end_version, batch.router.get_fence_version(shard)};
}

void add_position(BatchReceipt& receipt, ShardId shard, Position position) {
  Position& highest = receipt.positions.try_emplace(receipt.positions.end(), shard)->second;
  highest = std::max(highest, position);
}

void add_replies(BatchReceipt& receipt, const RoutedBatch& batch, const std::vector<InsertPieceReply>& replies) {
  for (size_t index = 0; index < replies.size(); ++index) {
    const DecodedPiece& piece = batch.pieces[index];
    add_position(receipt, batch.router.get_group(piece.group).select_shard(batch.key), replies[index].position);
    if (replies[index].is_duplicate) receipt.duplicate_row_count += piece.row_count;
  }
}

std::vector<FormerGroup> list_holders(const RoutedBatch& batch, const std::vector<InsertPieceReply>& replies) {
  std::vector<FormerGroup> holders = batch.stored_groups;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].has_omitted_rows) continue;
    holders.push_back({batch.router.get_group(batch.pieces[index].group), batch.router.get_version() + 1});
  }
  return holders;
}

}  // namespace

Task<Result<BatchReceipt>> BatchRouter::send_batch(RoutedBatch batch, DeliveryOptions options) {
  const TimePoint deadline = environment_.runtime.get_time() + kRoutingTimeout;
  BatchReceipt receipt;
  bool may_have_stored = false;
  std::shared_ptr<PieceSender::Delivery> stale_delivery;
  Status status = Ok{};
  if (batch.router.get_version() > RoutingVersion(0) && !environment_.directory.has_read_store()) {
    status = co_await environment_.directory.refresh_map();
  }
  if (status && !batch.router.matches_map(*environment_.directory.get_map())) {
    batch.router = get_router();
    status = co_await split_batch(batch, {});
  }
  while (status) {
    key_finder_.follow_epoch();
    if (std::vector<FormerGroup> groups = list_groups_to_check(batch); !groups.empty()) {
      const auto timer = start_slow_lookup_timer(environment_.runtime, [&options] {
        if (options.on_transferred) std::exchange(options.on_transferred, nullptr)(0s);
      });
      status = co_await remove_stored_rows(batch, std::move(groups), receipt, deadline);
      if (!status) break;
    }
    // A later delivery is a resend, so that it does not wait for a second part interval.
    const auto replies = co_await sender_.send_pieces(
        make_outgoing_batch(batch), std::exchange(options, {.tenant_hash = options.tenant_hash, .is_resent = true}),
        &stale_delivery);
    if (replies) {
      add_replies(receipt, batch, *replies);
      std::vector<FormerGroup> holders = list_holders(batch, *replies);
      if (!holders.empty()) status = co_await check_omitted_rows(batch, std::move(holders));
      if (status) co_return receipt;
      may_have_stored = true;
      break;
    }
    status = replies.get_error();
    may_have_stored |= replies.get_error().is_outcome_unknown;
    if (!is_stale_routing(replies.get_error())) break;
    ++rerouted_batch_count_;
    status = co_await environment_.directory.wait_for_map(
        [&batch](const ClusterMap& map) { return !batch.router.matches_map(map); }, deadline);
    if (!status) break;
    batch.router = get_router();
    status = co_await split_batch(batch, {});
  }
  // An earlier attempt may have stored every row, so no client may take this one for a refusal.
  may_have_stored |= is_retry_refusal(status.get_error());
  co_return Error{status.get_error().code, status.get_error().message, may_have_stored};
}

std::vector<FormerGroup> BatchRouter::list_groups_to_check(const RoutedBatch& batch) {
  std::vector<FormerGroup> groups;
  const bool is_old = key_finder_.is_old_batch(batch.origin_time);
  for (const DecodedPiece& piece : batch.pieces) {
    for (const FormerGroup& former : batch.router.get_former_groups(piece.group)) {
      // Only the shard itself can tell whether it has forgotten the key of an old retry.
      if (is_old || key_finder_.may_hold_key(make_lookup(batch, former))) groups.push_back(former);
    }
  }
  std::ranges::sort(groups, {}, [](const FormerGroup& former) {
    return std::tuple(former.end_version, former.group.first_shard, former.group.key_mask);
  });
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  return groups;
}

Task<Status> BatchRouter::remove_stored_rows(RoutedBatch& batch, std::vector<FormerGroup> groups, BatchReceipt& receipt,
                                             TimePoint deadline) {
  // A piece's group may have inherited from groups that held none of the piece's services, and those may be down.
  auto held_groups = co_await run_work(environment_.runtime, WorkClass::kDecode,
                                       std::bind_front(filter_former_groups, batch.pieces, batch.router, groups));
  if (!held_groups) co_return held_groups.get_error();
  groups = std::move(*held_groups);
  std::vector<KeyLookup> lookups;
  lookups.reserve(groups.size());
  for (const FormerGroup& former : groups) lookups.push_back(make_lookup(batch, former));
  Runtime& runtime = environment_.runtime;
  const TimePoint renewal_time = runtime.get_time() + kKeyRenewalDelay;
  const TimerId renewal_timer = runtime.schedule_timer(renewal_time, [&] { renew_piece_keys(batch); });
  absl::Cleanup cancel_renewal = [&] { runtime.cancel_timer(renewal_timer); };
  const auto positions = co_await key_finder_.find_keys(lookups, deadline, batch.origin_time);
  std::move(cancel_renewal).Invoke();
  if (!positions) co_return positions.get_error();
  std::vector<FormerGroup> stored_groups;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (const std::optional<Position> position = (*positions)[index]) {
      stored_groups.push_back(groups[index]);
      add_position(receipt, lookups[index].shard, *position);
    }
  }
  if (stored_groups.empty()) co_return Ok{};
  if (batch.stored_groups.empty()) batch.whole_pieces = batch.pieces;
  for (const FormerGroup& former : stored_groups) {
    if (std::ranges::count(batch.stored_groups, former) == 0) batch.stored_groups.push_back(former);
  }
  const uint64_t row_count = count_rows(batch.pieces);
  const Status status = co_await split_batch(batch, std::move(stored_groups));
  receipt.duplicate_row_count += row_count - count_rows(batch.pieces);
  co_return status;
}

void BatchRouter::renew_batch_keys(const RoutedBatch& batch) {
  key_finder_.follow_epoch();
  for (const FormerGroup& former : list_groups_to_check(batch)) key_finder_.start_lookup(make_lookup(batch, former));
  renew_piece_keys(batch);
}

void BatchRouter::renew_piece_keys(const RoutedBatch& batch) {
  for (const DecodedPiece& piece : batch.pieces)
    key_finder_.start_lookup(make_lookup(batch, {batch.router.get_group(piece.group), batch.router.get_version() + 1}));
}

// Lost rows are not stored again: their piece's key is taken, and a later attempt might not find them under another.
Task<Status> BatchRouter::check_omitted_rows(const RoutedBatch& batch, std::vector<FormerGroup> holders) {
  Runtime& runtime = environment_.runtime;
  const std::vector<DecodedPiece>& pieces = batch.stored_groups.empty() ? batch.pieces : batch.whole_pieces;
  auto omissions = co_await run_work(runtime, WorkClass::kDecode,
                                     std::bind_front(list_possible_omissions, pieces, batch.router, holders));
  if (!omissions) co_return omissions.get_error();
  std::vector<KeyLookup> lookups;
  for (const PossibleOmission& omission : *omissions) {
    KeyLookup& lookup = lookups.emplace_back(make_lookup(batch, omission.holder));
    lookup.key = make_omission_key(lookup.key, omission.source);
  }
  const auto positions = co_await key_finder_.find_keys(lookups, runtime.get_time() + kRoutingTimeout);
  if (!positions) co_return positions.get_error();
  if (std::ranges::none_of(*positions, &std::optional<Position>::has_value)) co_return Ok{};
  co_return make_error(ErrorCode::kRetryIncomplete,
                       "earlier attempts stored this batch, but a shard no longer knows some of its lines, which may "
                       "have expired or been given up; under a new Idempotency-Key, every line is stored again");
}

Task<Status> BatchRouter::split_batch(RoutedBatch& batch, std::vector<FormerGroup> stored_groups) {
  auto pieces = co_await run_work(environment_.runtime, WorkClass::kDecode,
                                  std::bind_front(split_pieces, batch.pieces, batch.router, std::move(stored_groups)));
  if (!pieces) co_return pieces.get_error();
  batch.pieces = std::move(*pieces);
  co_return Ok{};
}

OutgoingBatch BatchRouter::make_outgoing_batch(const RoutedBatch& batch) {
  std::vector<OutgoingPiece> pieces;
  pieces.reserve(batch.pieces.size());
  for (const DecodedPiece& piece : batch.pieces) {
    const ShardGroup& group = batch.router.get_group(piece.group);
    const ShardId shard = group.select_shard(batch.key);
    const BatchKey key = group.make_piece_key(batch.key);
    pieces.push_back({shard, batch.router.get_fence_version(shard), key, batch.classify_piece(piece), piece.rows,
                      piece.service_hash, list_omission_keys(key, batch.router, piece.group, batch.stored_groups),
                      compute_usage(batch.received, piece)});
  }
  piece_count_ += pieces.size();
  return {std::move(pieces),
          batch.is_sender_waiting,
          batch.router.get_restore_count(),
          batch.origin_time,
          environment_.directory.get_map()->lineage.get_id(),
          batch.quarantine_run_id};
}

}  // namespace wintrail
