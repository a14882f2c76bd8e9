#include "shard_state/tier_fold.h"

#include "common/checksum.h"

namespace wintrail {
namespace {

// A history that the restore has not seen may have committed the upload, and then dropped every other copy.
bool may_hide_commit(const EpochStart& start) {
  return start.is_give_up || start.has_unknown_deletions || !start.lost_ranges.empty();
}

}  // namespace

LoggedPart describe_stub_part(const LoggedPart& source, PartId id, RemoteObject object, std::string_view stub_bytes) {
  LoggedPart stub = source;
  stub.id = id;
  stub.summary.checksum = compute_checksum(stub_bytes);
  stub.summary.byte_count = stub_bytes.size();
  object.source_id = source.id;
  stub.remote_object = std::move(object);
  return stub;
}

LoggedPart describe_source_part(const LoggedPart& stub) {
  LoggedPart source = stub;
  if (!stub.mask) source.id = stub.remote_object->source_id;
  source.summary.checksum = stub.remote_object->source_checksum;
  source.summary.byte_count = stub.remote_object->source_byte_count;
  source.remote_object.reset();
  return source;
}

bool is_valid_upload(const ShardState& state, const PendingUpload& upload) {
  const auto parts = find_target_parts(state, upload.blocks);
  return parts.size() == 1 && parts[0].id == upload.source_id && parts[0].blocks == upload.blocks && !parts[0].mask &&
         !parts[0].remote_object;
}

bool is_valid_stub(const ShardState& state, const LoggedPart& stub) {
  const std::optional<PendingUpload>& upload = state.tier.pending_upload;
  return upload && stub.remote_object && stub.id == upload->id && stub.remote_object->address == upload->address &&
         describe_source_part(stub) == find_target_parts(state, upload->blocks).front();
}

void release_removed_objects(ShardState& state, const EncodedEntry& encoded) {
  const LogEntry& entry = encoded.entry;
  std::vector<ObsoleteObject>& obsolete = state.tier.obsolete_objects;
  const auto release_object = [&](const LoggedPart& part) {
    if (part.remote_object)
      obsolete.push_back({part.id, part.remote_object->address, part.blocks, encoded.point.position,
                          /*is_uncommitted=*/false, part.remote_object->is_write_final});
  };
  if (entry.type == EntryType::kMergeParts || entry.type == EntryType::kDropRange)
    std::ranges::for_each(find_target_parts(state, entry.part.blocks), release_object);
  if (entry.type == EntryType::kDropRange) {
    // Until then only the stub may have been lost, and a copy of it may return.
    for (const LoggedPart& lost : state.lost_parts) {
      if (lost.blocks.last <= entry.part.blocks.last) release_object(lost);
    }
  }
  if (entry.type == EntryType::kConfirmObjectDeletion) {
    std::erase_if(obsolete, [&](const ObsoleteObject& object) {
      return std::ranges::count(entry.tier->deleted_ids, object.id) > 0;
    });
  }
}

void apply_announcement(TierState& tier, const EncodedEntry& encoded) {
  const TierStep& step = *encoded.entry.tier;
  for (const uint64_t id : step.removed_announcement_ids) std::erase(tier.announcement_ids, id);
  std::ranges::copy(step.added_announcement_ids, std::back_inserter(tier.announcement_ids));
  if (step.is_adoption) tier.adoption_position = encoded.point.position;
}

void update_pending_upload(ShardState& state, const EncodedEntry& encoded) {
  const LogEntry& entry = encoded.entry;
  std::optional<PendingUpload>& upload = state.tier.pending_upload;
  // The object of a lost source may be its last copy.
  if (entry.type == EntryType::kCommitUpload || (entry.epoch_start && may_hide_commit(*entry.epoch_start)) ||
      (entry.type == EntryType::kReplaceLostPart && upload && upload->blocks == entry.part.blocks)) {
    upload.reset();
  }
  if (upload && (entry.type == EntryType::kBeginUpload || !is_valid_upload(state, *upload))) {
    state.tier.obsolete_objects.push_back(
        {upload->id, upload->address, upload->blocks, encoded.point.position, /*is_uncommitted=*/true});
    upload.reset();
  }
  if (entry.type == EntryType::kBeginUpload) upload = entry.tier->upload;
}

}  // namespace wintrail
