#include "replica/log/shard_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordination/map_ancestry.h"
#include "replica/log/give_up.h"
#include "replica/log/initial_log.h"

namespace wintrail {
namespace {

// Longer than restore-log takes from its survey of a shard to the record of its give-up.
constexpr Duration kRoutingHoldTime = 5min;
// A request only estimates the peer's position, so it carries few entries. A reply has the exact position.
constexpr size_t kMaxRequestEntryCount = 8;
constexpr size_t kMaxReplyEntryCount = 1024;
constexpr uint64_t kMinKeptEntryCount = 8;
// However large the entries are, a replica may fall this far behind without needing a checkpoint.
constexpr uint64_t kMinLargeEntryCount = 32;
constexpr Duration kSaveRetryDelay = 500ms;

std::optional<FormerPlacement> find_former_placement(NodeContext& context, ShardId shard) {
  const auto& map = context.directory.get_loaded_map();
  // A shard to which nothing is routed may have been added again, and then its former replicas hold no line.
  if (!map || shard.value >= std::min<size_t>(map->shards.size(), context.get_router().get_shard_count()))
    return std::nullopt;
  const ReplicaSet& replicas = map->shards[shard.value].replicas;
  return FormerPlacement{contains_node(replicas, context.node) ? ReplicaSet() : replicas, map->version};
}

}  // namespace

Error make_fence_error(ShardId shard, Epoch fenced_epoch) {
  return make_error(ErrorCode::kLogDiverged, "shard {} awaits epoch {}; if restore-log has ended, run it again", shard,
                    fenced_epoch);
}

ShardLog::ShardLog(NodeContext& context, ShardId shard, const std::string& directory, Signal& changed)
    : context_(context),
      shard_(shard),
      changed_(changed),
      file_(std::make_shared<LocalLog>(context.file_system, directory,
                                       make_genesis_point(context.directory.get_map()->cluster_id, shard))),
      branches_(context.runtime, *this, [this] { request_rewrite(); }) {}

Task<Status> ShardLog::open_log(LogObserver& observer, bool has_retirement_record) {
  auto contents = co_await run_work(context_.runtime, WorkClass::kDisk, [file = file_] { return file->read_file(); });
  if (!contents) co_return contents.get_error();
  observer_ = &observer;
  branches_.load_header(contents->header);
  abandoned_retention_ = contents->header.abandoned_retention;
  const Status replayed = capture_failure([&] {
    chain_ = LogChain(contents->header.checkpoint);
    observer.on_state_replaced(contents->header.superseded_parts);
    for (std::string& bytes : contents->entries) apply_committed_entry(decode_entry(std::move(bytes)));
  });
  if (!replayed) co_return replayed;
  fenced_epoch_ = contents->header.fenced_epoch;
  if (get_epoch() != Epoch(0)) {
    phase_ = contents->header.is_lost ? ReplicaPhase::kVerifyingCheckpoint : ReplicaPhase::kVerifyingLog;
  }
  for (const auto& [block, age] : contents->header.block_ages) block_times_[block] = context_.get_time() - age;
  const std::optional<AgeSamples>& samples = contents->header.age_samples;
  reset_block_ages(samples ? *samples : estimate_block_ages(get_state(), context_.runtime.get_unix_time_ns()));
  provenance_ = contents->header.provenance;
  provenance_.is_incomplete |= contents->is_damaged || get_epoch() == Epoch(0);
  former_placement_ = std::move(contents->header.former_placement);
  if (get_epoch() == Epoch(0) && !former_placement_ && !has_retirement_record)
    former_placement_ = find_former_placement(context_, shard_);
  if (!provenance_.last_current_position) provenance_.last_current_position = get_position();
  // The file may end in a torn record, or hold bytes that were never synced, so nothing is durable until a rewrite.
  request_rewrite();
  tasks_.spawn_task(save_changes());
  co_return Ok{};
}

bool ShardLog::is_in_first_epoch() const {
  return get_epoch().value == (context_.directory.get_map()->first_position.value / kPositionsPerEpoch) + 1;
}

bool ShardLog::is_empty() const {
  return get_state().blocks.last == BlockNumber(0) && is_initial_log(chain_, *context_.directory.get_map());
}

Position ShardLog::get_unsaved_gc_position() const {
  Position position;
  if (!is_disk_full_ || !check_participation()) return position;
  for (const auto& [node, progress] : peers_) position = std::max(position, progress.position);
  return std::min(position, get_stored_position());
}

size_t ShardLog::count_durable_copies(const ReplicaSet& nodes, Position position) const {
  return std::ranges::count_if(nodes, [&](NodeId node) {
    if (node == context_.node) return is_current() && durable_position_ >= position;
    const auto peer = peers_.find(node);
    return peer != peers_.end() && peer->second.durable_position >= position;
  });
}

uint64_t ShardLog::get_retained_entry_count() const {
  const uint64_t max_count = std::max<uint64_t>(context_.options.log_retention_entries, 1);
  const uint64_t mean_bytes = chain_.get_entry_byte_count() / std::max<size_t>(chain_.get_recent_entries().size(), 1);
  const uint64_t fitting_count = max_count * context_.options.log_bytes_per_entry / std::max<uint64_t>(mean_bytes, 1);
  return std::min(max_count, std::max(fitting_count, kMinLargeEntryCount));
}

Status ShardLog::check_participation() const {
  if (!is_current()) {
    return make_error(ErrorCode::kReplicaStarting, "node {} has not caught up with the log of shard {}", context_.node,
                      shard_);
  }
  if (!is_member()) return make_error(ErrorCode::kNotReplica, "shard {} is not on node {}", shard_, context_.node);
  if (is_fenced()) return make_fence_error(shard_, fenced_epoch_);
  return Ok{};
}

Status ShardLog::check_own_address(const LogExchange& reply) const {
  if (!has_other_address(reply.addresses, *context_.directory.get_map(), {context_.node})) return Ok{};
  return make_error(ErrorCode::kUnreachable, "a replica of shard {} has another address for node {} in its cluster map",
                    shard_, context_.node);
}

ReplicaSet ShardLog::list_peers() const {
  ReplicaSet peers = get_state().replicas;
  std::erase(peers, context_.node);
  return peers;
}

ReplicaSet ShardLog::list_predecessors() const {
  if (!is_incomplete()) return {};
  const ShardPlacement& placement = context_.get_placement(shard_);
  ReplicaSet nodes = placement.incoming_replica == context_.node ? placement.retiring_replicas : ReplicaSet();
  if (may_have_retired()) std::ranges::copy(former_placement_->replicas, std::back_inserter(nodes));
  return nodes;
}

bool ShardLog::may_have_retired() const {
  // A move onto this node that followed the former placement has logged a later map version.
  return is_incomplete() && former_placement_ && get_state().map_version <= former_placement_->map_version &&
         (get_epoch() == Epoch(0) || contains_node(list_logged_nodes(get_state()), context_.node));
}

void ShardLog::mark_complete() {
  provenance_.is_incomplete = false;
  request_rewrite();
}

void ShardLog::mark_lost() {
  if (is_current()) provenance_.last_current_position = get_position();
  if (std::exchange(phase_, ReplicaPhase::kAwaitingCheckpoint) != ReplicaPhase::kAwaitingCheckpoint) request_rewrite();
}

void ShardLog::mark_current() {
  phase_ = is_lost() ? ReplicaPhase::kRebuilding : ReplicaPhase::kActive;
  provenance_ = {};
  request_rewrite();
}

void ShardLog::finish_rebuild() {
  branches_.forget_spare_copies();
  phase_ = ReplicaPhase::kActive;
  request_rewrite();
}

void ShardLog::record_stored_position(std::optional<StoreIncarnation> incarnation, Position position) {
  if (!incarnation || incarnation != context_.directory.get_store_lease().get_incarnation()) return;
  stored_position_ = std::max(get_stored_position(), position);
  stored_incarnation_ = *incarnation;
}

Position ShardLog::get_stored_position() const {
  return stored_incarnation_ == context_.directory.get_store_lease().get_incarnation() ? stored_position_ : Position(0);
}

void ShardLog::enter_epoch(Epoch epoch) {
  chain_.set_epoch(epoch);
  // A copy counts in the new epoch only once the file names that epoch.
  durable_position_ = stored_position_ = Position(0);
  peers_.clear();
  request_rewrite();
}

void ShardLog::set_block_times(std::map<BlockNumber, TimePoint> times, bool needs_save) {
  block_times_ = std::move(times);
  if (needs_save) request_rewrite();
}

bool ShardLog::merge_block_ages(ChainPoint head, const AgeSamples& samples) {
  if (chain_.relate_point(head) != ChainRelation::kContained) return false;
  block_ages_.merge_samples(samples, context_.get_time());
  return true;
}

void ShardLog::save_block_ages(Duration interval) {
  if (context_.get_time() - rewrite_time_ >= interval) request_rewrite();
}

void ShardLog::reset_block_ages(const AgeSamples& samples) {
  block_ages_ = BlockAges(samples, context_.get_time());
  block_ages_.record_progress(get_position(), get_state().blocks.last, context_.get_time());
}

void ShardLog::replace_chain(LogChain chain, const std::optional<BranchPoint>& point) {
  branches_.abandon_branch(*observer_, chain.get_state(), point);
  abandoned_retention_ = get_latest_retention();
  for (const NodeId node : get_state().replicas) {
    if (!contains_node(chain.get_state().replicas, node)) peer_clocks_.forget_node(node);
  }
  chain_ = std::move(chain);
  block_times_.clear();
  // The block numbers may now stand for other blocks. The peers have their ages, except during the upgrade from 0.4.0.
  reset_block_ages(context_.directory.get_map()->has_newest_format()
                       ? AgeSamples()
                       : estimate_block_ages(get_state(), context_.runtime.get_unix_time_ns()));
  ++generation_;
  provenance_.last_current_position = Position(0);
  quorum_durable_position_ = Position(0);
  enter_epoch(chain_.get_epoch());
  branches_.abandon_spare_copies();
  observer_->on_state_replaced({});
}

void ShardLog::fence_epoch(Epoch epoch) {
  if (epoch <= fenced_epoch_) return;
  fenced_epoch_ = epoch;
  request_rewrite();
}

void ShardLog::clear_fence() {
  fenced_epoch_ = get_epoch();
  request_rewrite();
}

void ShardLog::apply_committed_entry(EncodedEntry entry) {
  if (entry.entry.previous != get_state().head || is_fenced() || get_epoch() == Epoch(0)) return;
  // Proposers validate, so an invalid entry comes from a newer release or from a damaged store.
  if (const Status valid = validate_entry(get_state(), entry.entry); !valid) {
    spdlog::error("shard {}: {}", shard_, valid.get_error().message);
    return;
  }
  if (entry.entry.type == EntryType::kReplaceLostPart) {
    const LoggedPart& lost = find_target_parts(get_state(), entry.entry.part.blocks).front();
    for (const LoggedPart& copy : observer_->list_copies(lost.blocks)) branches_.abandon_lost_copy(copy, lost);
  }
  chain_.append_entry(std::move(entry), std::max(get_retained_entry_count(), kMinKeptEntryCount));
  for (const NodeId node : get_state().previous_replicas) {
    if (!contains_node(get_state().replicas, node)) peer_clocks_.forget_node(node);
  }
  branches_.abandon_spare_copies();
  ++revision_;
  last_entry_time_ = context_.get_time();
  if (const EntryType type = chain_.get_recent_entries().back().entry.type;
      type == EntryType::kCreatePart || type == EntryType::kStartEpoch)
    block_ages_.record_progress(get_position(), get_state().blocks.last, last_entry_time_);
  observer_->on_entry_applied(chain_.get_recent_entries().back().entry);
  changed_.notify_all();
}

LogExchange ShardLog::make_request_exchange(NodeId peer) const {
  const auto progress = peers_.find(peer);
  const Position peer_position = progress == peers_.end() ? Position(0) : progress->second.position;
  // A replaced node's entries may name parts that a rollback has taken from every replica, and none fetches from it.
  return make_exchange(std::max(peer_position, get_position() - kMaxRequestEntryCount),
                       is_member() ? kMaxRequestEntryCount : 0);
}

LogExchange ShardLog::make_reply_exchange(const LogExchange& request) const {
  LogExchange reply = make_exchange(request.head.position, request.epoch == get_epoch() ? kMaxReplyEntryCount : 0);
  reply.addresses = compute_address_checksums(*context_.directory.get_map(), list_logged_nodes(get_state()));
  return reply;
}

LogExchange ShardLog::make_exchange(Position peer_position, size_t max_entry_count) const {
  std::vector<std::string> entries =
      chain_.copy_entries_after(peer_position, max_entry_count, context_.options.log_message_bytes);
  // The receiver cannot apply these yet, but needs them for may_take_peer_entries.
  if (!entries.empty()) {
    const auto& recent_entries = chain_.get_recent_entries();
    const auto first = std::ranges::upper_bound(recent_entries, peer_position, {},
                                                [](const EncodedEntry& encoded) { return encoded.point.position; });
    for (const EncodedEntry& encoded : std::ranges::subrange(first + std::ssize(entries), recent_entries.end())) {
      if (encoded.entry.routing) entries.push_back(encoded.bytes);
    }
  }
  return {.epoch = get_epoch(),
          .head = get_state().head,
          .durable_position = is_current() ? durable_position_ : Position(0),
          .quorum_durable_position = quorum_durable_position_,
          .is_current = is_current(),
          .entries = std::move(entries),
          .unix_time_ns = context_.runtime.get_unix_time_ns(),
          .fenced_epoch = fenced_epoch_,
          .is_incomplete = provenance_.is_incomplete,
          .store_incarnation = context_.directory.get_store_lease().get_incarnation(),
          .stored_position = get_stored_position(),
          .predecessors = list_predecessors(),
          // A node whose map does not place the shard here may be about to delete the log.
          .lacks_saved_log = !is_saved_complete_ || !context_.is_placed_here(shard_),
          .may_have_retired = may_have_retired()};
}

std::optional<ChainRelation> ShardLog::apply_peer_log_state(NodeId peer, const LogExchange& exchange) {
  if (contains_node(get_state().replicas, peer))
    peer_clocks_.record_time(peer, exchange.unix_time_ns, context_.get_time());
  if (exchange.epoch != get_epoch() || get_epoch() == Epoch(0)) return std::nullopt;
  std::vector<EncodedEntry> entries;
  for (const std::string& bytes : exchange.entries) {
    auto entry = capture_failure([&] { return decode_entry(bytes); });
    if (!entry) break;
    entries.push_back(std::move(*entry));
  }
  const bool may_take_entries = may_take_peer_entries(entries);
  for (EncodedEntry& entry : entries) {
    if (chain_.relate_point(entry.entry.previous) == ChainRelation::kForked ||
        chain_.relate_point(entry.point) == ChainRelation::kForked) {
      return ChainRelation::kForked;
    }
    if (may_take_entries) apply_committed_entry(std::move(entry));
  }
  const ChainRelation relation = chain_.relate_point(exchange.head);
  if (relation == ChainRelation::kContained) {
    peers_[peer] = {exchange.head.position, exchange.durable_position};
    quorum_durable_position_ = std::max(quorum_durable_position_, exchange.quorum_durable_position);
    record_stored_position(exchange.store_incarnation, exchange.stored_position);
    update_quorum_durable_position();
  }
  return relation;
}

void ShardLog::hold_routing() {
  routing_hold_ = {get_lineage(*context_.directory.get_map()).get_id(), context_.get_time() + kRoutingHoldTime};
}

// A routing change that the map lacks may be lost in a give-up, which makes the whole log unusable, with the blocks
// before it.
// The entries before a refused one are refused too: the peer may have deleted their files after the later ones.
bool ShardLog::may_take_peer_entries(std::span<const EncodedEntry> entries) const {
  const ClusterMap& map = *context_.directory.get_map();
  std::optional<ShardState> state;
  for (const EncodedEntry& encoded : entries) {
    if (!encoded.entry.routing || encoded.point.position <= get_position()) continue;
    if (context_.get_time() < routing_hold_.end_time && get_lineage(map).get_id() == routing_hold_.lineage_id)
      return false;
    if (!state) state = ShardState{.routing = get_state().routing};
    state->head = encoded.entry.previous;
    if (!validate_entry(*state, encoded.entry)) return true;
    apply_entry(*state, encoded);
    if (contradicts_routing(map, state->routing)) return contradicts_routing(map, get_state().routing);
  }
  return true;
}

TimeBounds ShardLog::get_time_bounds() const {
  return peer_clocks_.get_bounds(context_.runtime.get_unix_time_ns(), context_.get_time());
}

Task<bool> ShardLog::restore_missing_file() {
  if (saved_revision_ == 0) co_return false;
  const auto is_missing =
      co_await run_work(context_.runtime, WorkClass::kDisk, [file = file_] { return file->prepare_missing_file(); });
  if (!is_missing || !*is_missing) co_return false;
  request_rewrite();
  co_return true;
}

Task<bool> ShardLog::wait_for_save(TimePoint deadline) {
  return changed_.wait_until(deadline, [this, revision = revision_] { return saved_revision_ >= revision; });
}

void ShardLog::request_rewrite() {
  needs_rewrite_ = true;
  ++revision_;
  changed_.notify_all();
}

void ShardLog::update_quorum_durable_position() {
  const auto consider = [this](Position position) {
    if (position > quorum_durable_position_ && count_durable_copies(get_voters(get_state()), position) >= 2) {
      quorum_durable_position_ = position;
    }
  };
  consider(durable_position_);
  for (const auto& [node, progress] : peers_) consider(progress.durable_position);
}

Task<> ShardLog::save_changes() {
  while (true) {
    co_await changed_.wait_until(kNoDeadline, [this] { return saved_revision_ < revision_; });
    const uint64_t revision = revision_;
    const Position position = get_position();
    const bool is_complete = !is_incomplete();
    const Status status = co_await write_changes();
    is_disk_full_ = !status && status.get_error().code == ErrorCode::kDiskFull;
    if (!status) {
      if (disk_problem_.empty()) spdlog::error("shard {}: local log: {}", shard_, status.get_error().message);
      disk_problem_ = status.get_error().message;
      ++context_.statistics.disk_error_count;
      // After a failed write or fsync the file's contents are undefined.
      needs_rewrite_ = true;
      co_await sleep_for(context_.runtime, kSaveRetryDelay);
      continue;
    }
    disk_problem_.clear();
    saved_revision_ = revision;
    is_saved_complete_ = is_complete;
    // A rewrite that was requested meanwhile may be for another chain.
    if (!needs_rewrite_) durable_position_ = position;
    update_quorum_durable_position();
    changed_.notify_all();
  }
}

Task<Status> ShardLog::write_changes() {
  const uint64_t unsaved_count = get_position().value - durable_position_.value;
  auto entries = chain_.copy_entries_after(durable_position_, needs_rewrite_ ? 0 : unsaved_count);
  // A rewrite costs as much as the state is large, so it is done after at least that many entries.
  const uint64_t max_appended_count = 2 * get_retained_entry_count() + get_state().parts.size();
  if (!needs_rewrite_ && entries.size() == unsaved_count && get_position() <= header_position_ + max_appended_count) {
    return run_work(context_.runtime, WorkClass::kDisk,
                    [file = file_, entries = std::move(entries)] { file->append_entries(entries); });
  }
  needs_rewrite_ = false;
  header_position_ = get_position();
  LogFileHeader header{chain_.make_checkpoint(), fenced_epoch_, is_lost(), observer_->list_superseded_parts()};
  header.provenance = provenance_;
  branches_.fill_header(header);
  header.abandoned_retention = abandoned_retention_;
  if (is_incomplete()) header.former_placement = former_placement_;
  for (const auto& [block, time] : block_times_) header.block_ages[block] = context_.get_time() - time;
  header.age_samples = get_block_ages();
  rewrite_time_ = context_.get_time();
  return run_work(context_.runtime, WorkClass::kDisk,
                  [file = file_, header = std::move(header)]() mutable { file->rewrite_file(std::move(header)); });
}

}  // namespace wintrail
