#include "simulation/deletion_checker.h"

#include <charconv>

#include "replica/tier/object_work.h"

namespace wintrail {
namespace {

Task<Result<RowMask>> select_piece_rows(NodeProcess& process, std::set<PieceId> pieces,
                                        std::shared_ptr<const Snapshot> /*snapshot*/, VisiblePart visible,
                                        BlockRange /*blocks*/) {
  return run_part_reads(process.runtime, WorkClass::kLongQuery, [&file_system = *process.file_system, pieces, visible] {
    RowMask mask = visible.mask ? *visible.mask : RowMask();
    add_piece_rows(mask, visible.make_input(file_system), pieces);
    return mask;
  });
}

}  // namespace

Task<Result<uint64_t>> DeletionChecker::delete_pieces(NodeId node, ShardId shard, std::set<PieceId> pieces) {
  const uint64_t id = deletions_.size() + 1;
  Deletion& deletion = deletions_[id] = {shard, pieces, cluster_.get_time()};
  const auto forget_unprotected_pieces = [&] {
    std::erase_if(deletion.pieces, [this](PieceId piece) { return !promises_.is_protected(piece); });
  };
  forget_unprotected_pieces();
  for (const PieceId piece : pieces) promises_.record_deletion_attempt(piece);
  const auto row_count = co_await cluster_.run_on_node<uint64_t>(node, [=](NodeProcess& process) {
    return process.host->mask_rows(shard, {.id = id}, std::bind_front(select_piece_rows, std::ref(process), pieces));
  });
  // restore-log may have given some up meanwhile.
  forget_unprotected_pieces();
  if (row_count) deletion.acknowledgement_time = cluster_.get_time();
  co_return row_count;
}

const std::vector<PieceId>& DeletionChecker::read_visible_pieces(const VisiblePart& visible) {
  const LoggedPart& part = visible.part;
  const auto [entry, is_new] =
      visible_pieces_.try_emplace({part.summary.checksum, visible.mask ? part.mask->checksum : 0});
  if (is_new) {
    const uint64_t checksum = part.remote_object ? part.remote_object->source_checksum : part.summary.checksum;
    entry->second =
        read_part_pieces(promises_.get_inventory().find_written_part(checksum)->contents, visible.mask.get());
  }
  return entry->second;
}

void DeletionChecker::check_snapshot(NodeId node, const Snapshot& snapshot, const ReadExpectation& expectation) {
  if ((deletions_.empty() && cluster_.get_options().tenant_retentions.empty()) || promises_.get_violation()) return;
  std::set<PieceId> shown_pieces;
  for (const VisiblePart& visible : snapshot.parts) {
    const std::vector<PieceId>& pieces = read_visible_pieces(visible);
    shown_pieces.insert(pieces.begin(), pieces.end());
    for (const PieceId piece : read_visible_pieces({visible.part})) {
      if (promises_.may_be_deleted(piece) || shown_pieces.contains(piece)) continue;
      promises_.report_violation("deletion: node {} hides piece {}, which no request named", node, piece);
    }
  }
  if (expectation.requirement.allows_stale) return;
  for (const auto& [id, deletion] : deletions_) {
    if (deletion.shard != snapshot.shard ||
        deletion.acknowledgement_time.value_or(kNoDeadline) > expectation.start_time)
      continue;
    for (const PieceId piece : deletion.pieces) {
      if (!shown_pieces.contains(piece) || promises_.is_stored_twice(piece)) continue;
      promises_.report_violation("deletion: node {} shows piece {} at position {}, after deletion {}", node, piece,
                                 snapshot.position, id);
    }
  }
}

void DeletionChecker::check_entry(ShardId shard, const EncodedEntry& encoded) {
  const LogEntry& entry = encoded.entry;
  const ModelEntry* const added = promises_.get_model(shard).find_entry(encoded.point);
  if (entry.type == EntryType::kConfirmDeletion)
    deletions_.at(entry.deletion->request.id).confirmations.push_back(added);
  if (entry.type != EntryType::kCompleteDeletion) return;
  for (const auto& [id, deletion] : deletions_) {
    if (!deletion.acknowledgement_time || deletion.shard != shard) continue;
    const ModelEntry* const confirmation = deletion.confirmations.back();
    // Only the first entry that covers the deletion reports its completion.
    const ModelEntry* earlier = added->previous;
    while (earlier != nullptr && earlier != confirmation &&
           (earlier->entry.type != EntryType::kCompleteDeletion ||
            earlier->entry.deletion->position < confirmation->point.position)) {
      earlier = earlier->previous;
    }
    if (earlier == confirmation && confirmation->point.position <= entry.deletion->position) check_files(deletion);
  }
}

// A partial or damaged file, a stub or an object counts as holding all of the part that it is named after.
std::vector<PieceId> DeletionChecker::read_file_pieces(ShardId shard, const std::string& path,
                                                       std::string_view contents) {
  if (auto pieces = capture_failure([&] { return read_part_pieces(contents); })) return *pieces;
  PartId id;
  std::from_chars(path.data() + path.rfind('/') + 1, path.data() + path.size(), id.value, 16);
  const auto parts = promises_.get_model(shard).find_part(id);
  return parts.empty() ? std::vector<PieceId>() : read_visible_pieces({parts.front().part});
}

void DeletionChecker::check_files(const Deletion& deletion) {
  const ReplicaOptions& options = cluster_.get_options().replica;
  // A retry that P6 does not cover is a new insert, which may be staged now.
  const bool keeps_keys = options.deduplication_time >= 1h && options.retention >= 1h;
  const auto is_deleted = [&](PieceId piece) {
    return deletion.pieces.contains(piece) && !promises_.is_stored_twice(piece) &&
           (keeps_keys || !promises_.is_retried(piece));
  };
  for (const auto& [name, object] : cluster_.get_bucket().objects) {
    // A late write may arrive after the listing.
    if (object.write_time >= *deletion.acknowledgement_time) continue;
    if (std::ranges::any_of(read_file_pieces(deletion.shard, name, object.bytes), is_deleted))
      promises_.report_violation("deletion: the object {} holds a deleted piece at the completion", name);
  }
  for (const NodeId node : cluster_.get_nodes()) {
    // A deletion covers the nodes of the cluster.
    const auto is_removed = [&](NodeId observer) {
      const NodeProcess* const process = cluster_.find_process(observer);
      if (process == nullptr) return false;
      const std::vector<NodeRecord>& records = process->directory->get_map()->nodes;
      return node.value < records.size() && records[node.value].state == NodeState::kRemoved;
    };
    if (std::ranges::any_of(cluster_.get_nodes(), is_removed)) continue;
    // An old disk may have been put in after the node answered.
    if (disk_loss_times_.contains(node) && disk_loss_times_.at(node) >= deletion.start_time) continue;
    MemoryFileSystem& disk = cluster_.get_disk(node);
    std::multimap<std::string, std::string> files;
    for (const std::string& path : disk.list_file_paths()) files.emplace(path, *disk.find_contents(path));
    const std::string directory = get_shard_directory(deletion.shard);
    for (const DurableFile& file : disk.list_durable_files(directory))
      files.emplace(fmt::format("{}/{}", directory, file.name), file.contents);
    for (const auto& [path, contents] : files) {
      for (const PieceId piece : read_file_pieces(deletion.shard, path, contents)) {
        if (!is_deleted(piece)) continue;
        promises_.report_violation("deletion: {} on node {} holds piece {} at the completion", path, node, piece);
      }
    }
  }
}

std::vector<uint64_t> DeletionChecker::list_acknowledged_deletions(PieceId piece, TimePoint time) const {
  std::vector<uint64_t> ids;
  for (const auto& [id, deletion] : deletions_) {
    if (deletion.acknowledgement_time.value_or(kNoDeadline) <= time && deletion.pieces.contains(piece))
      ids.push_back(id);
  }
  return ids;
}

void DeletionChecker::record_restore(ShardId shard) {
  const std::set<NodeId>& given_up_nodes = promises_.get_given_up_nodes();
  if (given_up_nodes.empty()) return;
  for (auto& [id, deletion] : deletions_) {
    if (deletion.shard != shard || deletion.confirmations.empty()) continue;
    const bool is_recorded = std::ranges::any_of(cluster_.get_nodes(), [&](NodeId node) {
      const auto& head = promises_.get_inventory().get_replica(node, shard).head;
      return !given_up_nodes.contains(node) && head &&
             is_ancestor(deletion.confirmations.back(), promises_.get_model(shard).find_entry(*head));
    });
    if (!is_recorded) deletion.pieces.clear();
  }
}

}  // namespace wintrail
