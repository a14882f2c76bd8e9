#include "simulation/object_checker.h"

#include "common/checksum.h"

namespace wintrail {
namespace {

// A disk may be replaced between its replica's answer and the deletion, which a pause or a slow worker delays.
constexpr Duration kMaxCollectionTime = 30s;

}  // namespace

std::optional<ObjectChecker::State> ObjectChecker::find_next_state(const ModelObject& object, const ModelEntry& added) {
  const LogEntry& entry = added.entry;
  const bool is_pending = object.state == State::kPending;
  const bool is_replaced = (is_pending || object.state == State::kTarget) && entry.part.blocks.overlaps(object.blocks);
  const auto masks_source = [&](const MaskChange& change) { return change.blocks == object.blocks; };
  switch (entry.type) {
    case EntryType::kBeginUpload:
      if (is_pending) return State::kObsolete;
      break;
    case EntryType::kMaskRows:
      if (is_pending && std::ranges::any_of(entry.deletion->changes, masks_source)) return State::kObsolete;
      break;
    case EntryType::kMergeParts:
      if (is_replaced) return State::kObsolete;
      break;
    case EntryType::kDropRange:
      if (is_replaced || (object.state == State::kLost && object.blocks.last < added.blocks.first))
        return State::kObsolete;
      break;
    case EntryType::kReplaceLostPart:
      if (is_replaced) return is_pending ? State::kForgotten : State::kLost;
      break;
    case EntryType::kStartEpoch:
      if (is_pending && (entry.epoch_start->is_give_up || !entry.epoch_start->lost_ranges.empty()))
        return State::kForgotten;
      break;
    default:
      break;
  }
  return std::nullopt;
}

const ObjectChecker::ModelObjects& ObjectChecker::get_objects(const ModelEntry* entry) {
  static const ModelObjects kNone;
  const auto found = objects_.find(entry);
  return found == objects_.end() ? kNone : *found->second;
}

void ObjectChecker::check_entry(ShardId shard, ChainPoint point) {
  const ModelEntry* const added = promises_.get_model(shard).find_entry(point);
  const LogEntry& entry = added->entry;
  if (entry.type == EntryType::kCreatePart || (shards_by_name_.empty() && !entry.tier && !entry.part.remote_object)) {
    if (objects_.contains(added->previous)) objects_[added] = objects_.at(added->previous);
    return;
  }
  ModelObjects objects = get_objects(added->previous);
  for (auto& [name, object] : objects) object.state = find_next_state(object, *added).value_or(object.state);
  if (entry.type == EntryType::kBeginUpload) {
    const PendingUpload& upload = *entry.tier->upload;
    if (!shards_by_name_.emplace(upload.address.name, shard).second)
      promises_.report_violation("objects: the name {} is used twice", upload.address.name);
    objects[upload.address.name] = {State::kPending, upload.blocks};
  } else if (entry.type == EntryType::kCommitUpload) {
    const RemoteObject& remote = *entry.part.remote_object;
    const std::string& name = remote.address.name;
    const auto& stored = cluster_.get_bucket().objects;
    if (!objects.contains(name) || std::exchange(objects.at(name).state, State::kTarget) != State::kPending) {
      promises_.report_violation("objects: position {} commits {}, which is not pending", point.position, name);
    } else if (!deletions_.contains(name) &&
               (!stored.contains(name) || compute_checksum(stored.at(name).bytes) != remote.checksum)) {
      // After a deletion, this is a fork of a rolled-back store, which check_snapshot judges.
      promises_.report_violation("objects: position {} commits {}, which is missing or damaged", point.position, name);
    }
    commits_.push_back({shard, added});
  } else if (entry.type == EntryType::kConfirmObjectDeletion) {
    for (auto& [name, object] : objects) {
      const auto has_name = [&name = name](PartId id) { return name.ends_with(fmt::format("{:016x}", id)); };
      if (std::ranges::any_of(entry.tier->deleted_ids, has_name) && object.state == State::kObsolete)
        object.state = State::kDeleted;
    }
  }
  objects_[added] = std::make_shared<const ModelObjects>(std::move(objects));
}

const ModelEntry* ObjectChecker::find_durable_head(NodeId node, ShardId shard) {
  const std::optional<ChainPoint>& head = promises_.get_inventory().get_replica(node, shard).head;
  return head ? promises_.get_model(shard).find_entry(*head) : nullptr;
}

void ObjectChecker::check_deletion(NodeId node, const std::string& name) {
  if (!shards_by_name_.contains(name))
    return promises_.report_violation("objects: node {} deletes {}, which no log has named", node, name);
  promises_.check_disks();
  const ShardId shard = shards_by_name_.at(name);
  const auto status = cluster_.find_process(node)->host->get_replica_status(shard, StatusDetail::kSummary);
  // Its own replica may have been retired since it decided.
  if (!status) return;
  Deletion& deletion = deletions_.try_emplace(name, Deletion{cluster_.get_time()}).first->second;
  size_t unaware_count = 0;
  for (const NodeId replica : status->replicas) {
    const ModelObjects& objects = get_objects(find_durable_head(replica, shard));
    if (objects.contains(name) && objects.at(name).state >= State::kObsolete) {
      deletion.replicas.push_back(replica);
    } else if (!promises_.is_damaged(replica) &&
               (!disk_loss_times_.contains(replica) ||
                disk_loss_times_.at(replica) + kMaxCollectionTime < cluster_.get_time())) {
      ++unaware_count;
    }
  }
  if (unaware_count > 0) {
    promises_.report_violation("objects: node {} deletes {}, which only nodes [{}] of [{}] call obsolete", node, name,
                               fmt::join(deletion.replicas, " "), fmt::join(status->replicas, " "));
  }
}

void ObjectChecker::check_disks() { std::erase_if(commits_, std::bind_front(&ObjectChecker::check_commit, this)); }

bool ObjectChecker::check_commit(UnconfirmedCommit& commit) {
  const LoggedPart& stub = commit.entry->entry.part;
  for (const NodeId node : cluster_.get_nodes()) {
    if (promises_.is_damaged(node)) return true;
    if (get_objects(find_durable_head(node, commit.shard)).contains(stub.remote_object->address.name) &&
        is_ancestor(commit.entry, find_durable_head(node, commit.shard))) {
      commit.recorders.insert(node);
    }
  }
  if (commit.recorders.size() >= 2) return true;
  for (const NodeId node : cluster_.get_nodes()) {
    const auto& parts = promises_.get_inventory().get_replica(node, commit.shard).parts;
    const auto holds_part = [&](PartId id) {
      return std::ranges::count(parts, id, &std::pair<PartId, uint64_t>::first) > 0;
    };
    if (holds_part(stub.remote_object->source_id)) {
      commit.holders.insert(node);
    } else if (commit.holders.erase(node) > 0 && commit.recorders.contains(node) && holds_part(stub.id)) {
      promises_.report_violation("objects: node {} has dropped its copy of {}, whose commit only it has recorded", node,
                                 format_part_name(stub));
    }
  }
  return false;
}

void ObjectChecker::check_snapshot(NodeId node, const Snapshot& snapshot, TimePoint start_time, bool is_fresh) {
  for (const VisiblePart& visible : snapshot.parts) {
    if (!visible.part.remote_object) continue;
    const std::string& name = visible.part.remote_object->address.name;
    const auto deletion = deletions_.find(name);
    // A replica that has been replaced is not asked.
    if (deletion == deletions_.end() || promises_.is_damaged(node) ||
        (!contains_node(deletion->second.replicas, node) && (!is_fresh || deletion->second.time >= start_time))) {
      continue;
    }
    promises_.report_violation("objects: node {} reads {}, which has been deleted", node, name);
  }
}

void ObjectChecker::record_disk_loss(NodeId node) {
  disk_loss_times_[node] = cluster_.get_time();
  for (UnconfirmedCommit& commit : commits_) commit.holders.erase(node);
  for (auto& [name, deletion] : deletions_) std::erase(deletion.replicas, node);
}

bool ObjectChecker::has_unreferenced_object(ShardId shard, ChainPoint head) {
  const ModelObjects& objects = get_objects(promises_.get_model(shard).find_entry(head));
  return std::ranges::any_of(cluster_.get_bucket().objects, [&](const auto& stored) {
    const std::string& name = stored.first;
    if (!shards_by_name_.contains(name) || shards_by_name_.at(name) != shard) return false;
    const State state = objects.contains(name) ? objects.at(name).state : State::kForgotten;
    return state == State::kLost || state == State::kForgotten || state == State::kDeleted;
  });
}

}  // namespace wintrail
