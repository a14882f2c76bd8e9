#include "simulation/promise_checker.h"

#include <algorithm>

#include "coordination/placement.h"
#include "part/part.h"
#include "support/string_file.h"

namespace wintrail {
namespace {

constexpr size_t kRequiredCopyCount = 2;

bool was_lost_since(const std::map<NodeId, TimePoint>& loss_times, NodeId node, TimePoint since) {
  const auto loss = loss_times.find(node);
  return loss != loss_times.end() && loss->second >= since;
}

uint64_t get_node_bit(NodeId node) { return uint64_t{1} << node.value; }

bool holds_part(const ModelBlock& block, NodeId node) { return (block.part_holders & get_node_bit(node)) != 0; }

// Returns the last block that must still be visible because `block` was acknowledged.
ModelBlock* find_surviving_block(ModelBlock* block) {
  while (block != nullptr && (block->successor != nullptr || block->is_given_up)) {
    block = block->successor != nullptr ? block->successor : block->previous;
  }
  return block;
}

// Returns the last of the blocks up to `tip` that hold the pieces of `block`, or null unless they hold every one.
ModelBlock* find_successor(const ModelBlock& block, ModelBlock* tip) {
  std::set<PieceId> missing_pieces(block.pieces.begin(), block.pieces.end());
  ModelBlock* successor = nullptr;
  for (ModelBlock* kept = tip; kept != nullptr; kept = kept->previous) {
    if (kept->entry->entry.part.id == block.entry->entry.part.id) return kept;
    if (is_predecessor(kept, &block)) break;
    for (const PieceId id : kept->pieces) {
      if (missing_pieces.erase(id) > 0 && successor == nullptr) successor = kept;
    }
  }
  return missing_pieces.empty() ? successor : nullptr;
}

// True if a give-up has started the epoch of `entry`. A log that restarts empty has no entry.
bool starts_with_give_up(const ModelEntry* entry) {
  if (entry == nullptr) return true;
  while (entry != nullptr && !entry->entry.epoch_start) entry = entry->previous;
  return entry != nullptr && entry->entry.epoch_start->is_give_up;
}

bool has_fence_between(const ModelEntry* ancestor, const ModelEntry* entry) {
  for (; entry != nullptr && entry != ancestor; entry = entry->previous) {
    if (entry->entry.type == EntryType::kFenceRouting) return true;
  }
  return false;
}

}  // namespace

PromiseChecker::PromiseChecker(SimulatedCluster& cluster)
    : cluster_(cluster), inventory_(cluster), shards_(cluster.get_options().get_max_shard_count()) {}

void PromiseChecker::check_disks() {
  for (const ShardId shard : inventory_.refresh_disks()) {
    update_part_holders(shard);
    check_shown_blocks(shard);
    ShardRecord& record = shards_[shard.value];
    bool is_entry_checked = false;
    for (const ModelBlock* block = record.last_acknowledged_block; block != nullptr && !block->is_dropped;
         block = block->previous) {
      if (!block->protected_since) continue;
      // A log that holds a block's entry holds the earlier ones too.
      if (is_entry_checked && std::cmp_greater_equal(std::popcount(block->part_holders), kRequiredCopyCount)) continue;
      is_entry_checked = true;
      if (const auto problem = find_missing_copies(shard, *block, *block->protected_since)) {
        report_violation("P1/P8: acknowledged {}", *problem);
      }
    }
  }
}

// A rebuild on a full disk has no other way to make room. Two other nodes must hold the block.
bool PromiseChecker::may_free_copy(NodeId node, const ModelBlock& block) const {
  const NodeProcess* const process = cluster_.find_process(node);
  const auto status =
      process != nullptr ? process->host->get_replica_status(block.shard, StatusDetail::kSummary) : Error{};
  return (!status || status->state != ReplicaState::kActive) &&
         std::cmp_greater_equal(std::popcount(block.part_holders), kRequiredCopyCount);
}

// Otherwise neither a merge nor a rebuild may lower the number of copies, even where two would remain.
void PromiseChecker::check_shown_blocks(ShardId shard) {
  uint64_t excused_nodes = 0;
  for (const NodeId node : cluster_.get_nodes()) {
    const NodeProcess* const process = cluster_.find_process(node);
    const bool has_retired = process != nullptr && std::ranges::count(process->host->list_shards(), shard) == 0;
    if (has_retired || is_damaged(node)) excused_nodes |= get_node_bit(node);
  }
  for (ModelBlock& block : shards_[shard.value].model.get_blocks()) {
    block.showing_nodes &= ~excused_nodes;
    for (const auto& [node, deadline] : full_disk_deadlines_) {
      if (cluster_.get_time() > deadline) continue;
      if ((block.showing_nodes & ~block.part_holders & get_node_bit(node)) != 0 && may_free_copy(node, block))
        block.showing_nodes &= ~get_node_bit(node);
    }
    const uint64_t losing_nodes = block.showing_nodes & ~block.part_holders;
    if (losing_nodes != 0 && block.protected_since && !block.is_dropped) {
      report_violation("P2: node {} has shown block {} of shard {}, but has no durable copy now",
                       std::countr_zero(losing_nodes), block.number, shard);
    }
  }
}

void PromiseChecker::update_part_holders(ShardId shard) {
  LogModel& model = shards_[shard.value].model;
  for (ModelBlock& block : model.get_blocks()) block.part_holders = 0;
  for (const NodeId node : cluster_.get_nodes()) {
    for (const auto& [id, checksum] : inventory_.get_replica(node, shard).parts) {
      for (const ModelPart& part : model.find_part(id)) {
        if (part.part.summary.checksum != checksum) continue;
        for (ModelBlock* const block : part.blocks) block->part_holders |= get_node_bit(node);
      }
    }
  }
}

const ModelBlock* PromiseChecker::find_last_durable_block(NodeId node, ShardId shard) const {
  const auto& head = inventory_.get_replica(node, shard).head;
  const ModelEntry* const entry = head ? shards_[shard.value].model.find_entry(*head) : nullptr;
  return entry != nullptr ? entry->last_block : nullptr;
}

std::optional<std::string> PromiseChecker::find_missing_copies(ShardId shard, const ModelBlock& block,
                                                               TimePoint since) const {
  std::vector<NodeId> part_nodes;
  std::vector<NodeId> entry_nodes;
  for (const NodeId node : cluster_.get_nodes()) {
    if (is_damaged(node) || block.is_dropped || holds_part(block, node) ||
        was_lost_since(block.part_loss_times, node, since)) {
      part_nodes.push_back(node);
    }
    if (is_damaged(node) || is_predecessor(&block, find_last_durable_block(node, shard)) ||
        was_lost_since(block.entry_loss_times, node, since)) {
      entry_nodes.push_back(node);
    }
  }
  if (part_nodes.size() >= kRequiredCopyCount && entry_nodes.size() >= kRequiredCopyCount) return std::nullopt;
  return fmt::format("block {} of shard {} at position {} has its rows on nodes [{}] and its entry on nodes [{}]",
                     block.number, shard, block.entry->point.position, fmt::join(part_nodes, " "),
                     fmt::join(entry_nodes, " "));
}

bool PromiseChecker::check_entry(ShardId shard, const EncodedEntry& entry) {
  const ModelEntry* added = nullptr;
  const Status status = capture_failure([&] {
    added = shards_[shard.value].model.add_entry(entry);
    if (added == nullptr) return;
    if (entry.entry.type == EntryType::kCreatePart) check_created_block(shard, *added);
    if (entry.entry.type == EntryType::kMergeParts) check_merged_part(shard, *added);
    shards_[shard.value].has_fence_or_deletion |= entry.entry.type == EntryType::kFenceRouting ||
                                                  entry.entry.type == EntryType::kMaskRows ||
                                                  entry.entry.type == EntryType::kConfirmDeletion;
    if (entry.entry.type == EntryType::kDropRange) check_dropped_blocks(*added);
    if (entry.entry.key_renewal) renewal_times_[added] = cluster_.get_time();
    update_part_holders(shard);
  });
  if (!status) report_violation("P2: shard {}: {}", shard, status.get_error().message);
  return added != nullptr;
}

std::vector<PieceId> PromiseChecker::read_logged_pieces(const LoggedPart& part) const {
  const WrittenPart* const written = inventory_.find_written_part(part.summary.checksum);
  if (written == nullptr) {
    throw_failure(ErrorCode::kNotFound, "the log names part {}, which was never durable", format_part_name(part));
  }
  return read_part_pieces(written->contents);
}

void PromiseChecker::check_created_block(ShardId shard, const ModelEntry& added) {
  ModelBlock& block = *added.last_block;
  block.shard = shard;
  block.pieces = read_logged_pieces(added.entry.part);
  block.write_time = inventory_.find_written_part(added.entry.part.summary.checksum)->write_time;
  for (const PieceId id : block.pieces) {
    PieceRecord& piece = pieces_[id];
    if (piece.unrefused_attempt_count == 0) report_violation("P5: refused piece {} is in block {}", id, block.number);
    for (const ModelBlock* const earlier : piece.blocks) {
      // A part that restore-log has reduced keeps the age of the original.
      if (!is_predecessor(earlier, &block) &&
          earlier->entry->entry.part.min_insert_time_ns == added.entry.part.min_insert_time_ns)
        block.write_time = std::min(block.write_time, earlier->write_time);
      piece.is_stored_twice |= is_predecessor(earlier, &block);
      if (piece.is_recovered && earlier->number < added.blocks.first) continue;
      // Only a client that retries late excuses a copy. No wait in the cluster does.
      const Duration age = piece.last_attempt_time - earlier->write_time;
      const BlockNumber window_block = earlier->number >= added.blocks.first ? block.number : BlockNumber(UINT64_MAX);
      if (is_predecessor(earlier, &block) && !has_left_window(earlier->number, age, window_block)) {
        report_violation("P6: piece {} is in blocks {} and {}", id, earlier->number, block.number);
      }
    }
    // A retry renews a key that is a quarter of the window old. A restore keeps blocks, but not every renewal.
    // No renewal stops a late attempt whose lookup has already missed the key of a former group.
    if (!piece.blocks.empty() && !piece.is_recovered && is_predecessor(piece.blocks.back(), &block) &&
        (piece.late_attempt_times.empty() || !has_fence_between(piece.blocks.back()->entry, &added)) &&
        piece.last_acknowledged_time > last_restore_time_ &&
        piece.last_attempt_time - piece.last_acknowledged_time <
            cluster_.get_options().replica.deduplication_time / 4) {
      report_violation("P6: piece {} is in block {}, although a retry had just renewed its key", id, block.number);
    }
    piece.blocks.push_back(&block);
    piece.late_attempt_times.clear();
  }
  const std::string_view file_contents = inventory_.find_written_part(added.entry.part.summary.checksum)->contents;
  check_renewed_keys(added, file_contents);
  record_deleted_keys(block, file_contents);
}

bool PromiseChecker::has_left_window(BlockNumber earlier_block, Duration age, BlockNumber block) const {
  const ReplicaOptions& options = cluster_.get_options().replica;
  return block > earlier_block + options.deduplication_blocks && age >= options.deduplication_time / 2;
}

// P6: the window of a renewed key starts again, whichever replica writes.
void PromiseChecker::check_renewed_keys(const ModelEntry& added, std::string_view file_contents) {
  for (const ModelEntry* renewal = added.last_renewal;
       renewal != nullptr &&
       !has_left_window(renewal->blocks.last, cluster_.get_time() - renewal_times_[renewal], added.blocks.last);
       renewal = renewal->previous->last_renewal) {
    const auto input = make_part_input(SharedBytes(std::string(file_contents)));
    for (const BlockKeys& block : read_batch_keys(*input, 0, INT64_MAX)) {
      for (const auto& [key, earlier_block] : renewal->entry.key_renewal->blocks) {
        if (earlier_block < added.blocks.first || std::ranges::count(block.keys, key) == 0) continue;
        report_violation("P6: block {} repeats a key of block {} that was renewed at position {}", added.blocks.last,
                         earlier_block, renewal->point.position);
      }
    }
  }
}

// A key without rows counts only if a deletion has named the piece, and a block of another fork held its rows.
void PromiseChecker::record_deleted_keys(ModelBlock& block, std::string_view file_contents) {
  if (deletable_pieces_.empty()) return;
  const auto input = make_part_input(SharedBytes(std::string(file_contents)));
  const std::vector<BlockKeys> keys = read_batch_keys(*input, 0, INT64_MAX);
  if (keys.empty() || keys.front().keys.size() == block.pieces.size()) return;
  for (const PieceId id : deletable_pieces_) {
    PieceRecord& piece = pieces_[id];
    if (std::ranges::count(keys.front().keys, compute_piece_key(id)) > 0 &&
        std::ranges::any_of(piece.blocks, [&](const ModelBlock* other) { return !is_predecessor(other, &block); }) &&
        !std::ranges::binary_search(block.pieces, id)) {
      piece.key_only_blocks.push_back(&block);
    }
  }
}

void PromiseChecker::check_merged_part(ShardId shard, const ModelEntry& added) {
  std::vector<PieceId> expected_pieces;
  for (const ModelBlock* const block : shards_[shard.value].model.find_part(added.entry.part.id).back().blocks) {
    expected_pieces.insert(expected_pieces.end(), block->pieces.begin(), block->pieces.end());
  }
  std::ranges::sort(expected_pieces);
  const std::vector<PieceId> pieces = read_logged_pieces(added.entry.part);
  std::vector<PieceId> omitted_pieces;
  std::ranges::set_difference(expected_pieces, pieces, std::back_inserter(omitted_pieces));
  if (!std::ranges::includes(expected_pieces, pieces) ||
      !std::ranges::all_of(omitted_pieces, [this](PieceId id) { return may_be_deleted(id); })) {
    report_violation("P2: part {} does not hold the rows of its blocks", format_part_name(added.entry.part));
  }
}

void PromiseChecker::check_dropped_blocks(const ModelEntry& added) {
  for (ModelBlock* block = added.last_block; block != nullptr; block = block->previous) {
    if (block->number >= added.blocks.first) continue;
    block->is_dropped = true;
    const Duration age = cluster_.get_time() - block->write_time;
    if (age < cluster_.get_options().replica.retention) {
      report_violation("retention: block {} is dropped at an age of {} s", block->number, convert_to_seconds(age));
    }
  }
}

std::vector<std::string> PromiseChecker::check_restore(ShardId shard, ChainPoint head) {
  check_disks();
  last_restore_time_ = cluster_.get_time();
  ShardRecord& record = shards_[shard.value];
  const ModelEntry* const head_entry = record.model.find_entry(head);
  ModelBlock* const tip = head_entry != nullptr ? head_entry->last_block : nullptr;
  std::vector<std::string> events;
  for (ModelBlock& block : record.model.get_blocks()) {
    if (is_predecessor(&block, tip)) {
      block.successor = nullptr;
      block.is_given_up = false;
      continue;
    }
    if (ModelBlock* const successor = find_successor(block, tip)) block.successor = successor;
    if (!block.is_given_up) block.give_up_time = cluster_.get_time();
    block.is_given_up |= !given_up_nodes_.empty() && std::ranges::none_of(cluster_.get_nodes(), [&](NodeId node) {
      return !given_up_nodes_.contains(node) && holds_part(block, node) &&
             is_predecessor(&block, find_last_durable_block(node, shard));
    });
    if (!block.protected_since) continue;
    if (block.successor != nullptr) {
      const bool is_same_part = block.successor->entry->entry.part.id == block.entry->entry.part.id;
      events.emplace_back(is_same_part ? "restore appended an acknowledged block" : "restore joined two blocks");
      block.successor->protected_since = block.protected_since;
      // No local log holds the new entry yet. record_repair ends this excuse.
      for (const NodeId node : cluster_.get_nodes()) block.successor->entry_loss_times[node] = cluster_.get_time();
      for (const auto& [node, time] : block.part_loss_times) block.successor->part_loss_times[node] = time;
    } else if (block.is_given_up) {
      events.emplace_back("restore gave up an acknowledged block");
      if (!starts_with_give_up(head_entry))
        report_violation("P8: a restore without a give-up left out block {} of shard {}", block.number, shard);
      require_recovery(block);
    } else {
      report_violation("P8: restore-log left out acknowledged block {} of shard {}", block.number, shard);
    }
    block.protected_since.reset();
  }
  record.last_acknowledged_block = find_surviving_block(record.last_acknowledged_block);
  return events;
}

void PromiseChecker::require_recovery(const ModelBlock& block) {
  for (const NodeId node : given_up_nodes_) {
    if (holds_part(block, node) && is_predecessor(&block, find_last_durable_block(node, block.shard)))
      recoverable_blocks_.emplace(node, &block);
  }
}

std::set<PieceId> PromiseChecker::list_quarantined_pieces(NodeId node) const {
  std::set<PieceId> pieces;
  for (const std::string& path : cluster_.get_disk(node).list_file_paths()) {
    if (!path.starts_with(kQuarantineDirectory) || !path.ends_with(".part")) continue;
    // Nothing can append a part that fails its checksums. A fault may also damage a file here.
    if (path.find("-damaged-") != std::string::npos) continue;
    if (const auto ids =
            capture_failure([&] { return read_part_pieces(*cluster_.get_disk(node).find_contents(path)); }))
      pieces.insert(ids->begin(), ids->end());
  }
  return pieces;
}

// Within the fault model, a restored log has every acknowledged piece; see check_restore. The holder of another branch
// cannot know that, so it still quarantines a block that a fence or a deletion keeps it from appending.
void PromiseChecker::check_quarantines() {
  if (has_consent_) return;
  for (const NodeId node : cluster_.get_nodes()) {
    for (const PieceId id : list_quarantined_pieces(node)) {
      const auto& blocks = pieces_[id].blocks;
      if (!blocks.empty() && shards_[blocks.front()->shard.value].has_fence_or_deletion) continue;
      report_violation("P8: node {} has quarantined piece {}, although no node was given up", node, id);
    }
  }
}

std::optional<std::string> PromiseChecker::find_unrecovered_block(const ClusterMap& map) const {
  // A copy on a fork that no restore has marked, or in an entry that the store has lost since, is no recovery.
  const auto is_stored = [&](const ModelBlock* copy) {
    return std::ranges::any_of(get_placement(map, copy->shard).replicas, [&](NodeId replica) {
      return is_predecessor(copy, find_last_durable_block(replica, copy->shard));
    });
  };
  for (const auto& [node, block] : recoverable_blocks_) {
    if (is_damaged(node) || cluster_.get_time() - block->write_time > cluster_.get_options().replica.retention)
      continue;
    std::set<PieceId> quarantined_pieces;
    // A removed node has a replica quarantine its blocks.
    const bool is_removed = node.value < map.nodes.size() && map.nodes[node.value].state == NodeState::kRemoved;
    for (const NodeId holder : cluster_.get_nodes()) {
      if (holder != node && (!is_removed || is_damaged(holder))) continue;
      quarantined_pieces.merge(list_quarantined_pieces(holder));
    }
    for (const PieceId id : block->pieces) {
      if (!quarantined_pieces.contains(id) && !may_be_deleted(id) &&
          std::ranges::none_of(pieces_.at(id).blocks, is_stored)) {
        return fmt::format("node {} has not recovered piece {} of block {}", node, id, block->number);
      }
    }
  }
  return std::nullopt;
}

void PromiseChecker::record_attempt(const TestPiece& piece) {
  PieceRecord& record = pieces_[piece.id];
  ++record.attempt_count;
  ++record.unrefused_attempt_count;
  record.last_attempt_time = cluster_.get_time();
  if (!piece.service.empty() && !record.blocks.empty() &&
      cluster_.get_time() - std::max(record.blocks.back()->write_time, record.last_acknowledged_time) >=
          cluster_.get_options().replica.deduplication_time / 2) {
    record.late_attempt_times.insert(cluster_.get_time());
  }
  record.is_recovered |= piece.quarantine_run_id != 0;
}

void PromiseChecker::check_refusal(const TestPiece& piece, TimePoint start_time) {
  PieceRecord& record = pieces_[piece.id];
  record.complete_attempt(start_time);
  if (--record.unrefused_attempt_count == 0 && !record.blocks.empty()) {
    report_violation("P5: piece {} is refused, but is in block {}", piece.id, record.blocks.front()->number);
  }
}

void PromiseChecker::check_acknowledgement(const TestPiece& piece, Position position, TimePoint start_time) {
  if (const auto problem = record_acknowledgement(piece, position, start_time)) {
    report_violation("P1: piece {} is acknowledged, but {}", piece.id, *problem);
  }
}

std::optional<std::string> PromiseChecker::record_acknowledgement(const TestPiece& piece, Position position,
                                                                  TimePoint start_time) {
  ShardRecord& record = shards_[piece.shard.value];
  std::string problem = fmt::format("no block at position {} holds it", position);
  std::vector<ModelBlock*> blocks = pieces_[piece.id].key_only_blocks;
  std::ranges::copy(pieces_[piece.id].blocks, std::back_inserter(blocks));
  for (const ModelEntry* const entry : record.model.list_entries_at(position)) {
    for (auto candidate = blocks.rbegin(); candidate != blocks.rend(); ++candidate) {
      if (!is_predecessor(*candidate, entry->last_block)) continue;
      if ((*candidate)->is_given_up && (*candidate)->successor == nullptr) {
        // An acknowledgement may reach its client after a restore, but no later attempt may get one.
        if (start_time <= (*candidate)->give_up_time) {
          require_recovery(**candidate);
          return std::nullopt;
        }
        problem = fmt::format("block {} was given up before the attempt", (*candidate)->number);
        continue;
      }
      ModelBlock& block = *find_surviving_block(*candidate);
      const auto missing = find_missing_copies(piece.shard, block, start_time);
      if (missing && find_missing_copies(piece.shard, **candidate, start_time)) {
        problem = *missing;
      } else if (is_predecessor(record.last_acknowledged_block, &block) ||
                 is_predecessor(&block, record.last_acknowledged_block)) {
        block.protected_since = std::max(block.protected_since.value_or(start_time), start_time);
        if (is_predecessor(record.last_acknowledged_block, &block)) record.last_acknowledged_block = &block;
        record.reported_positions.try_emplace({position, std::nullopt}, *candidate);
        pieces_[piece.id].last_acknowledged_time = std::max(pieces_[piece.id].last_acknowledged_time, start_time);
        pieces_[piece.id].complete_attempt(start_time);
        return std::nullopt;
      } else {
        problem = fmt::format("block {} is on another fork than the last acknowledged block", block.number);
      }
    }
  }
  return problem;
}

ReadExpectation PromiseChecker::make_expectation(ShardId shard, const ReadRequirement& requirement) const {
  const ShardRecord& record = shards_[shard.value];
  const auto reported = record.reported_positions.find({requirement.min_position, requirement.min_position_hash});
  return {requirement, requirement.allows_stale ? nullptr : record.last_acknowledged_block,
          reported == record.reported_positions.end() ? nullptr : reported->second, cluster_.get_time()};
}

bool PromiseChecker::matches_entry(const Snapshot& snapshot, const ModelEntry& entry) const {
  if (snapshot.blocks != entry.blocks) return false;
  const ModelBlock* expected_block = entry.last_block;
  for (auto visible = snapshot.parts.rbegin(); visible != snapshot.parts.rend(); ++visible) {
    const auto versions = shards_[snapshot.shard.value].model.find_part(visible->part.id);
    const auto part = std::ranges::find_if(versions, [&](const ModelPart& version) {
      LoggedPart unmasked = visible->part;
      unmasked.mask.reset();
      return version.part == unmasked && version.blocks.back() == expected_block;
    });
    if (part == versions.end()) return false;
    expected_block = part->blocks.front()->previous;
  }
  return (expected_block != nullptr ? expected_block->number : BlockNumber(0)) + 1 == entry.blocks.first;
}

void PromiseChecker::check_snapshot(NodeId node, const Snapshot& snapshot, const ReadExpectation& expectation) {
  const auto describe_snapshot = [&] {
    std::string text = fmt::format("node {} shows shard {} at position {} with blocks {} to {} in parts", node,
                                   snapshot.shard, snapshot.position, snapshot.blocks.first, snapshot.blocks.last);
    for (const VisiblePart& visible : snapshot.parts) text += " " + format_part_name(visible.part);
    return text;
  };
  if (snapshot.position < expectation.requirement.min_position) {
    report_violation("P4: min_position is {}, but {}", expectation.requirement.min_position, describe_snapshot());
  }
  static const ModelEntry genesis;
  auto entries = snapshot.position == Position(0)
                     ? std::vector{&genesis}
                     : shards_[snapshot.shard.value].model.list_entries_at(snapshot.position);
  std::erase_if(entries, [&](const ModelEntry* entry) { return !matches_entry(snapshot, *entry); });
  if (entries.empty()) {
    report_violation("P2/P4: {}, which is not an exact cover of the log there", describe_snapshot());
  } else if (std::ranges::none_of(entries, [&](const ModelEntry* entry) {
               return is_predecessor(expectation.last_acknowledged_block, entry->last_block) ||
                      is_predecessor(find_surviving_block(expectation.last_acknowledged_block), entry->last_block);
             })) {
    report_violation("P7: block {} was acknowledged before the read, but {}",
                     expectation.last_acknowledged_block->number, describe_snapshot());
  } else if (std::ranges::none_of(entries, [&](const ModelEntry* entry) {
               return is_predecessor(expectation.required_block, entry->last_block);
             })) {
    report_violation("P4: position {} was reported for another history than the one in which {}",
                     expectation.requirement.min_position, describe_snapshot());
  } else if (entries.size() == 1 && !is_damaged(node)) {
    if (expectation.requirement.purpose == ReadPurpose::kTail) {
      shards_[snapshot.shard.value].reported_positions.try_emplace({snapshot.position, snapshot.unconfirmed_hash},
                                                                   entries.front()->last_block);
    }
    for (ModelBlock* block = entries.front()->last_block; block != nullptr; block = block->previous)
      block->showing_nodes |= get_node_bit(node);
  }
}

void PromiseChecker::record_disk_loss(NodeId node) {
  recoverable_blocks_.erase(node);
  check_disks();
  for (ShardId shard; shard.value < shards_.size(); shard = shard + 1) {
    const ModelBlock* const last_block = find_last_durable_block(node, shard);
    for (ModelBlock& block : shards_[shard.value].model.get_blocks()) {
      block.showing_nodes &= ~get_node_bit(node);
      if (holds_part(block, node)) block.part_loss_times[node] = cluster_.get_time();
      if (is_predecessor(&block, last_block)) block.entry_loss_times[node] = cluster_.get_time();
    }
  }
}

void PromiseChecker::record_freed_disk(NodeId node) {
  // A replica frees space every 3 s, by the result of its last fetch.
  constexpr Duration kMaxReactionTime = 5s;
  if (const auto entry = full_disk_deadlines_.find(node); entry != full_disk_deadlines_.end())
    entry->second = std::min(entry->second, cluster_.get_time() + kMaxReactionTime);
}

bool PromiseChecker::may_have_lost_keys() const {
  const ReplicaOptions& options = cluster_.get_options().replica;
  return has_consent_ || options.retention < 1h || options.deduplication_time < 1h;
}

void PromiseChecker::record_repair() {
  check_quarantines();
  damaged_nodes_.clear();
  full_disk_deadlines_.clear();
  given_up_nodes_.clear();
  recoverable_blocks_.clear();
  for (ShardId shard; shard.value < shards_.size(); shard = shard + 1) {
    for (ModelBlock& block : shards_[shard.value].model.get_blocks()) {
      block.part_loss_times.clear();
      block.entry_loss_times.clear();
      if (!block.protected_since || block.is_dropped) continue;
      if (const auto problem = find_missing_copies(shard, block, cluster_.get_time())) {
        report_violation("P1/P8: after the repair, {}", *problem);
      }
    }
  }
}

}  // namespace wintrail
