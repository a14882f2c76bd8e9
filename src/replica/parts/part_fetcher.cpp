#include "replica/parts/part_fetcher.h"

#include <spdlog/spdlog.h>

#include "replica/parts/chunk_reader.h"
#include "replica/parts/part_merge.h"
#include "replica/tier/object_work.h"
#include "shard_state/deletion_fold.h"
#include "shard_state/merge_policy.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr size_t kMaxBackgroundFetches = 4;
// Inserted parts this close to the head hold up confirmations and reads, so they have their own slots and priority.
constexpr uint64_t kUrgentBlockCount = 16;
constexpr size_t kMaxUrgentFetches = 2;
constexpr Duration kRetryDelay = 500ms;
// A proposer repeats its request every second, so after this long it has stopped.
constexpr Duration kStageRequestTimeout = 5s;
// After this long without a log entry, the shard has no inserts for a transfer to yield to.
constexpr Duration kInsertSilence = 2s;
constexpr Duration kPushErrorLifetime = 5s;
constexpr Duration kSourceAvoidanceTime = 30s;

Task<Result<std::shared_ptr<OwnedFile>>> download_stub(ShardCore& core, LoggedPart stub) {
  const auto bytes = co_await read_stored_stub(core.context, stub);
  if (!bytes) co_return bytes.get_error();
  co_return co_await core.directory.store_file(stub, *bytes, /*needed_bytes=*/0);
}

}  // namespace

void PartFetcher::start_fetching(std::map<PartId, FoundFile> partial_files) {
  for (const auto& [id, found] : partial_files) transfers_[id].writer = core_.directory.make_writer(id, found);
  tasks_.spawn_task(schedule_fetches());
}

Task<Status> PartFetcher::store_pushed_part(LoggedPart part, SharedBytes bytes, Position last_position) {
  if (core_.parts.extend_stage(part.id, last_position)) co_return Ok{};
  // Otherwise smaller parts could leave every replica with another gap, and none could answer a query.
  if (!core_.log.is_lost() && core_.context.get_time() < space_error_expiry_time_ &&
      core_.parts.is_incomplete_for_space()) {
    push_error_ = ErrorCode::kDiskFull;
    push_time_ = core_.context.get_time();
    co_return make_error(ErrorCode::kDiskFull, "{} has no space for an earlier part", core_.path);
  }
  // A write outlasts its request, so a stalled disk would otherwise keep every part in memory.
  uint64_t& pending_bytes = core_.context.pending_push_bytes;
  if (pending_bytes > core_.context.options.insert_buffer_bytes / 2)
    co_return make_error(ErrorCode::kOverloaded, "{} bytes of earlier parts wait for the disk", pending_bytes);
  pending_bytes += bytes.size();
  const auto registration = pushed_parts_.insert(part.id);
  const absl::Cleanup deregister = [this, registration, &pending_bytes, byte_count = bytes.size()] {
    pending_bytes -= byte_count;
    pushed_parts_.erase(registration);
    core_.changed.notify_all();
  };
  // A running fetch finds the disk full only later.
  const auto file = co_await core_.directory.store_file(part, bytes, count_gap_bytes());
  const Status status = file ? Status(Ok{}) : file.get_error();
  if (status) {
    core_.parts.add_unlogged_part(part.id, {*file, bytes.size()}, last_position);
  } else {
    ++core_.context.statistics.disk_error_count;
  }
  push_error_ = !status && is_disk_error(status.get_error()) ? std::optional(status.get_error().code) : std::nullopt;
  push_time_ = core_.context.get_time();
  co_return status;
}

uint64_t PartFetcher::count_gap_bytes() const {
  uint64_t byte_count = 0;
  if (core_.log.is_lost()) return byte_count;
  for (const auto& [block, missing] : core_.parts.get_missing_parts()) {
    if (!core_.parts.holds_blocks(missing.part.blocks)) byte_count += get_remaining_byte_count(missing.part);
  }
  return byte_count;
}

std::optional<ErrorCode> PartFetcher::get_recent_push_error() const {
  return core_.context.get_time() < push_time_ + kPushErrorLifetime ? push_error_ : std::nullopt;
}

void PartFetcher::pull_merged_part(const LoggedPart& part, NodeId source, Position last_position) {
  Transfer& transfer = transfers_[part.id];
  if (transfer.stage) last_position = std::max(last_position, transfer.stage->last_position);
  transfer.stage = Stage{source, last_position, core_.context.get_time()};
  if (!std::exchange(transfer.is_running, true)) tasks_.spawn_task(run_pull(part));
}

void PartFetcher::expedite_block(BlockNumber block) {
  const auto& missing_parts = core_.parts.get_missing_parts();
  const auto next = missing_parts.upper_bound(block);
  if (next == missing_parts.begin() || !core_.log.is_current()) return;
  const auto& [part, next_attempt_time, has_failed, lacks_space] = std::prev(next)->second;
  if (part.blocks.last < block) return;
  if (is_postponed(part)) {
    // The writer asks again only if the other peer has not confirmed either, which justifies the copy of a merged part.
    Transfer& transfer = transfers_[part.id];
    if (part.level > 0 && transfer.requested_blocks.insert(block).second) return;
    transfer.is_awaited = true;
    // Waiters run later, so `part` stays valid.
    core_.changed.notify_all();
  }
  // A large part would hold up the newest ones.
  if (urgent_count_ == 2 * kMaxUrgentFetches || part.summary.byte_count > kFullBufferBytes ||
      next_attempt_time > core_.context.get_time() || pushed_parts_.contains(part.id) ||
      std::exchange(transfers_[part.id].is_running, true)) {
    return;
  }
  ++urgent_count_;
  tasks_.spawn_task(fetch_missing_part(part, /*is_urgent=*/true));
}

bool PartFetcher::is_postponed(const LoggedPart& part) const {
  if (!postponer_.is_postponing()) return false;
  if (const auto transfer = transfers_.find(part.id); transfer != transfers_.end() && transfer->second.is_awaited)
    return false;
  // A retiring replica is about to delete all of its parts.
  if (!core_.context.get_placement(core_.shard).is_temporary_replica(core_.context.node)) return true;
  // Only the result of a merge lets the replica delete its sources.
  return core_.parts.find_cover(part.blocks).empty();
}

uint64_t PartFetcher::get_remaining_byte_count(const LoggedPart& part) const {
  const auto transfer = transfers_.find(part.id);
  if (transfer == transfers_.end()) return part.summary.byte_count;
  return part.summary.byte_count - std::min(transfer->second.stored_byte_count, part.summary.byte_count);
}

void PartFetcher::remove_abandoned_transfers() {
  const auto& missing_parts = core_.parts.get_missing_parts();
  if (!problem_.empty() &&
      std::ranges::all_of(missing_parts, [this](const auto& entry) { return is_postponed(entry.second.part); })) {
    problem_.clear();
  }
  if (transfers_.empty() || !core_.log.is_current()) return;
  std::set<PartId> missing_ids;
  for (const auto& [block, missing] : missing_parts) missing_ids.insert(missing.part.id);
  std::erase_if(transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    const bool is_requested =
        transfer.stage && core_.context.get_time() < transfer.stage->request_time + kStageRequestTimeout;
    if (transfer.is_running || is_requested || missing_ids.contains(entry.first)) return false;
    if (transfer.writer) transfer.writer->set_kept(false);
    return true;
  });
}

Task<> PartFetcher::schedule_fetches() {
  while (true) co_await core_.changed.wait_for_notification(start_due_fetches());
}

TimePoint PartFetcher::start_due_fetches() {
  const auto& missing_parts = core_.parts.get_missing_parts();
  // A stale log would name parts that were merged away long ago.
  if (missing_parts.empty() || !core_.log.is_current()) return kNoDeadline;
  const TimePoint now = core_.context.get_time();
  TimePoint due_time = kNoDeadline;
  std::vector<std::pair<LoggedPart, bool>> selected_parts;
  // Newest first: those are the parts that merges, confirmations and incident queries wait for.
  for (auto entry = missing_parts.rbegin(); entry != missing_parts.rend(); ++entry) {
    const auto& [part, next_attempt_time, has_failed, lacks_space] = entry->second;
    const bool is_near_head = part.blocks.last + kUrgentBlockCount > core_.log.get_state().blocks.last;
    if (!is_near_head && background_count_ == kMaxBackgroundFetches) break;
    if (is_postponed(part)) continue;
    if (next_attempt_time > now) {
      due_time = std::min(due_time, next_attempt_time);
      continue;
    }
    const bool is_urgent = is_near_head && part.level == 0;
    size_t& running_count = is_urgent ? urgent_count_ : background_count_;
    if (running_count >= (is_urgent ? kMaxUrgentFetches : kMaxBackgroundFetches) || pushed_parts_.contains(part.id) ||
        std::exchange(transfers_[part.id].is_running, true)) {
      continue;
    }
    ++running_count;
    selected_parts.emplace_back(part, is_urgent);
  }
  for (const auto& [part, is_urgent] : selected_parts) tasks_.spawn_task(fetch_missing_part(part, is_urgent));
  return due_time;
}

Task<> PartFetcher::fetch_missing_part(LoggedPart part, bool is_urgent) {
  transfers_.at(part.id).logged_generation = core_.log.get_generation();
  TransferPurpose purpose = part.level == 0 ? TransferPurpose::kCatchUp : TransferPurpose::kMerge;
  if (core_.log.is_lost() && !is_urgent) purpose = TransferPurpose::kClone;
  const Status status = co_await obtain_part(part, purpose);
  if (!status && core_.parts.is_missing(part) && !is_postponed(part)) {
    // Only a lasting lack of space fails the next attempt too.
    if (status.get_error().code == ErrorCode::kDiskFull)
      space_error_expiry_time_ = core_.context.get_time() + 2 * kRetryDelay;
    problem_ = fmt::format("cannot obtain part {}: {}", format_part_name(part), status.get_error().message);
    core_.parts.get_missing_parts().at(part.blocks.first) = {part, core_.context.get_time() + kRetryDelay,
                                                             /*has_failed=*/true,
                                                             status.get_error().code == ErrorCode::kDiskFull};
    // Holding the slot for a moment keeps thousands of missing parts from retrying unreachable peers in a busy loop.
    co_await sleep_for(core_.context.runtime, kRetryDelay / 10);
  } else {
    if (!status) ++core_.context.statistics.redirected_fetch_count;
    // The scheduler may not be waiting yet if nothing above suspended.
    co_await sleep_for(core_.context.runtime, 0s);
  }
  --(is_urgent ? urgent_count_ : background_count_);
  finish_transfer(part.id);
}

Task<> PartFetcher::run_pull(LoggedPart part) {
  if (const Status status = co_await obtain_part(part, TransferPurpose::kMerge); !status) {
    spdlog::info("shard {}: cannot stage part {}: {}", core_.shard, format_part_name(part), status.get_error().message);
  }
  finish_transfer(part.id);
}

Task<Status> PartFetcher::obtain_part(LoggedPart part, TransferPurpose purpose) {
  if (core_.context.options.reproduces_merges && co_await reproduce_merge(part)) co_return Ok{};
  std::vector<LoggedPart> smaller_parts;
  const Status status = co_await download_part(part, purpose, smaller_parts);
  if (status || !core_.parts.is_missing(part) || status.get_error().code != ErrorCode::kDataUnavailable) {
    co_return status;
  }
  const Status recovery = co_await recover_part(part, std::move(smaller_parts), purpose);
  if (recovery || recovery.get_error().message.empty()) co_return recovery ? recovery : status;
  co_return make_error(ErrorCode::kDataUnavailable, "{}; {}", status.get_error().message, recovery.get_error().message);
}

// No reachable peer has the part.
Task<Status> PartFetcher::recover_part(LoggedPart part, std::vector<LoggedPart> smaller_parts,
                                       TransferPurpose purpose) {
  const uint64_t generation = core_.log.get_generation();
  // A read error can be transient, and the quarantined file may be the last copy.
  for (const HeldPart& held : core_.parts.list_quarantined_parts(part.blocks)) {
    if (co_await core_.verifier.verify_file({held.part, held.file})) core_.parts.release_from_quarantine(held);
  }
  if (core_.parts.find_file(part.id)) co_return Ok{};
  for (const LoggedPart& smaller_part : smaller_parts) {
    if (core_.parts.holds_blocks(smaller_part.blocks) || transfers_[smaller_part.id].is_running) continue;
    transfers_[smaller_part.id].is_running = true;
    transfers_[smaller_part.id].logged_generation = generation;
    std::vector<LoggedPart> ignored_parts;
    (void)co_await download_part(smaller_part, purpose, ignored_parts);
    finish_transfer(smaller_part.id);
  }
  if (co_await reproduce_merge(part)) co_return Ok{};
  if (part.is_remote() && core_.parts.is_missing(part)) {
    const auto file = co_await download_stub(core_, part);
    if (!file)
      co_return make_error(ErrorCode::kDataUnavailable, "its object has a copy, but {}", file.get_error().message);
    install_part(part, *file);
    co_return Ok{};
  }
  co_return Error{ErrorCode::kDataUnavailable};
}

Task<bool> PartFetcher::reproduce_merge(LoggedPart part) {
  if (part.summary.format_version < kPartFormatVersion || part.is_remote()) co_return false;
  auto sources = core_.parts.find_cover(part.blocks);
  // Catching up never waits for object storage.
  if (std::ranges::any_of(sources, &LoggedPart::is_remote, &VisiblePart::part)) co_return false;
  uint64_t deleted_row_count = 0;
  for (const VisiblePart& source : sources) deleted_row_count += source.part.get_deleted_row_count();
  const bool is_rewrite = sources.size() == 1 && sources[0].part.blocks == part.blocks && sources[0].part.mask;
  if ((sources.size() < 2 && !is_rewrite) || deleted_row_count != part.omitted_row_count ||
      !core_.parts.holds_blocks(part.blocks) || std::exchange(transfers_.at(part.id).has_tried_merging, true)) {
    co_return false;
  }
  const auto merged = co_await write_merged_file(core_, part.id, std::move(sources), part.summary);
  // Other bytes mean other sources or another release, and would be the same next time. A disk error may pass.
  if (!merged) {
    transfers_.at(part.id).has_tried_merging = merged.get_error().code == ErrorCode::kConflict;
    co_return false;
  }
  ++core_.context.statistics.reproduced_merge_count;
  install_part(part, merged->file);
  co_return true;
}

// Every copy of a part has the same bytes, so a transfer continues from the same offset at another source.
Task<Status> PartFetcher::download_part(LoggedPart part, TransferPurpose purpose,
                                        std::vector<LoggedPart>& smaller_parts) {
  NodeContext& context = core_.context;
  // The entry stays while is_running is set.
  Transfer& transfer = transfers_.at(part.id);
  if (transfer.writer && transfer.writer->get_byte_count() >= part.summary.byte_count) {
    if (co_await store_chunk(part, {}, purpose)) co_return Ok{};
  }
  // Otherwise a disk that takes nothing would cost the peers their whole bandwidth, for as long as the fault lasts.
  if (has_write_failed_) {
    if (const Status status = co_await core_.directory.probe_write(get_remaining_byte_count(part)); !status)
      co_return status;
  }
  Error error = make_error(ErrorCode::kDataUnavailable, "no reachable replica holds it");
  ReplicaSet used_sources;
  const TimePoint start_time = context.get_time();
  for (const NodeId source : list_sources(transfer)) {
    FetchPartRequest request{
        .shard = core_.shard, .part = part, .purpose = purpose, .is_staging = transfer.stage.has_value()};
    ChunkReader reader(core_, source, request, [&] { return is_needed(part); });
    while (true) {
      const TimePoint due_time = get_pull_time(part, start_time);
      const bool is_paced = due_time > context.get_time();
      if (is_paced) co_await sleep_until(context.runtime, due_time);
      const auto [reply, permit] =
          co_await reader.read_chunk(transfer.writer ? transfer.writer->get_byte_count() : 0, !is_paced);
      if (!reply) {
        if (reply.get_error().code == ErrorCode::kCancelled && !is_needed(part)) co_return reply.get_error();
        if (reply.get_error().code == ErrorCode::kOverloaded) error = reply.get_error();
        if (reply.get_error().code == ErrorCode::kTimeout) context.fetch_timeout_times[source] = context.get_time();
        break;
      }
      const auto relation = core_.log.apply_peer_log_state(source, reply->log);
      if (reply->bytes.empty()) {
        // A peer's block range for a part is valid only if its log is a prefix of this one.
        if (relation == ChainRelation::kContained) {
          smaller_parts.insert(smaller_parts.end(), reply->smaller_parts.begin(), reply->smaller_parts.end());
        }
        break;
      }
      if (is_outdated(core_.log.get_state(), part)) co_return make_error(ErrorCode::kCancelled, "it has deleted rows");
      if (!contains_node(used_sources, source)) used_sources.push_back(source);
      const Status stored = co_await store_chunk(part, reply->bytes, purpose);
      if (stored && transfer.writer) continue;
      // Only a wrong checksum says anything about the source.
      if (stored || stored.get_error().code != ErrorCode::kCorrupt) co_return stored;
      request.log = core_.log.make_request_exchange(source);
      request.is_suspect = true;
      for (const NodeId suspect : std::exchange(used_sources, {})) {
        (void)co_await call_node(context.network, suspect, request);
      }
      break;
    }
  }
  co_return error;
}

TimePoint PartFetcher::get_pull_time(const LoggedPart& part, TimePoint start_time) const {
  const Transfer& transfer = transfers_.at(part.id);
  const TimePoint now = core_.context.get_time();
  if (!transfer.stage || !transfer.writer || transfer.logged_generation || core_.parts.is_missing(part) ||
      now > core_.log.get_last_entry_time() + kInsertSilence) {
    return now;
  }
  const double progress = static_cast<double>(transfer.writer->get_byte_count()) / part.summary.byte_count;
  const Duration transfer_time = select_transfer_time(part, core_.log.get_state().blocks.last);
  const TimePoint due_time = start_time + std::chrono::duration_cast<Duration>(transfer_time * progress);
  // The limit lets a resumed transfer go on, and the conditions above be checked again.
  return std::min(due_time, now + kRetryDelay / 2);
}

// Leaves the transfer without a writer if the part is now installed, or on an error.
Task<Status> PartFetcher::store_chunk(LoggedPart part, SharedBytes bytes, TransferPurpose purpose) {
  Transfer& transfer = transfers_.at(part.id);
  if (!transfer.writer) transfer.writer = core_.directory.make_writer(part.id);
  const auto writer = transfer.writer;
  // A shutdown must not delete what has arrived.
  writer->set_kept(true);
  core_.context.statistics.received_bytes[static_cast<size_t>(purpose)] += bytes.size();
  const bool is_last = writer->get_byte_count() + bytes.size() >= part.summary.byte_count;
  const Status status = co_await run_work(core_.context.runtime, WorkClass::kTransfer, [writer, bytes, part, is_last] {
    writer->append_bytes(bytes.get_view());
    if (is_last) writer->commit_file(part.summary);
  });
  transfer.stored_byte_count = status && !is_last ? writer->get_byte_count() : 0;
  if (!status) {
    if (is_disk_error(status.get_error())) {
      ++core_.context.statistics.disk_error_count;
      has_write_failed_ = true;
    }
    writer->set_kept(false);
    transfer.writer.reset();
  } else if (is_last) {
    ++core_.context.statistics.fetched_part_count;
    has_write_failed_ = false;
    transfer.writer.reset();
    install_part(part, writer->get_final_file());
  }
  co_return status;
}

ReplicaSet PartFetcher::list_sources(const Transfer& transfer) {
  ReplicaSet sources = core_.list_other_holders();
  // The logged peers come first, in round-robin order.
  const size_t peer_count = core_.log.list_peers().size();
  std::rotate(sources.begin(), sources.begin() + next_source_index_++ % peer_count, sources.begin() + peer_count);
  const auto proposer = transfer.stage ? std::ranges::find(sources, transfer.stage->source) : sources.end();
  if (proposer != sources.end()) std::rotate(sources.begin(), proposer, proposer + 1);
  // A node whose disk has stalled answers pings, and each fetch from it takes the whole timeout.
  for (const auto& [node, time] : core_.context.fetch_timeout_times) {
    if (core_.context.get_time() < time + kSourceAvoidanceTime && std::erase(sources, node) > 0)
      sources.push_back(node);
  }
  return sources;
}

bool PartFetcher::is_needed(const LoggedPart& part) const {
  if (core_.parts.is_missing(part)) return !is_postponed(part);
  if (core_.parts.find_file(part.id) || is_outdated(core_.log.get_state(), part)) return false;
  const Transfer& transfer = transfers_.at(part.id);
  if (transfer.logged_generation == core_.log.get_generation()) {
    // The part has left the target set. Finishing it still adds blocks, so merges cannot starve a slow replica.
    return !core_.parts.holds_blocks(part.blocks);
  }
  return transfer.stage && core_.context.get_time() < transfer.stage->request_time + kStageRequestTimeout;
}

void PartFetcher::install_part(const LoggedPart& part, std::shared_ptr<OwnedFile> file) {
  const Transfer& transfer = transfers_.at(part.id);
  if (transfer.logged_generation == core_.log.get_generation() || core_.parts.is_missing(part)) {
    core_.parts.add_logged_part(part, std::move(file));
  } else {
    core_.parts.add_unlogged_part(part.id, {std::move(file), part.summary.byte_count},
                                  transfer.stage ? std::optional(transfer.stage->last_position) : std::nullopt,
                                  part.blocks);
  }
}

void PartFetcher::finish_transfer(PartId id) {
  Transfer& transfer = transfers_.at(id);
  transfer.is_running = false;
  if (!transfer.writer && core_.parts.find_file(id)) transfers_.erase(id);
  core_.changed.notify_all();
}

}  // namespace wintrail
