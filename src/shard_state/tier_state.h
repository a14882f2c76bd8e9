// What a shard's log records about objects that no target part names. See docs/internals/replication.md.
#pragma once

#include <optional>
#include <vector>

#include "shard_state/logged_part.h"

namespace wintrail {

// An attempt to replace a local part by a stub. Its object may exist, in whole or in part.
struct PendingUpload {
  // Of the stub part. It is random for each attempt.
  PartId id;
  ObjectAddress address;
  PartId source_id;
  BlockRange blocks;

  bool operator==(const PendingUpload&) const = default;
};

// No later entry of the chain can name it again.
struct ObsoleteObject {
  PartId id;
  ObjectAddress address;
  BlockRange blocks;
  // Of the entry that made it obsolete.
  Position position;
  // Its upload was never committed, and may still be writing.
  bool is_uncommitted = false;
  // See RemoteObject.
  bool is_write_final = false;

  bool operator==(const ObsoleteObject&) const = default;
};

struct TierState {
  std::optional<PendingUpload> pending_upload;
  // Oldest first.
  std::vector<ObsoleteObject> obsolete_objects;
  // Only in shard 0: the cluster's own announcements, oldest first, and the last entry that has adopted those of
  // another history. See ClusterAnnouncer.
  std::vector<uint64_t> announcement_ids;
  Position adoption_position;

  bool operator==(const TierState&) const = default;
};

// The contents of a BeginUpload, ConfirmObjectDeletion or AnnounceCluster entry.
struct TierStep {
  std::optional<PendingUpload> upload;
  std::vector<PartId> deleted_ids;
  std::vector<uint64_t> added_announcement_ids;
  std::vector<uint64_t> removed_announcement_ids;
  bool is_adoption = false;
};

}  // namespace wintrail
