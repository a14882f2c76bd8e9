#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "shard_state/fence_horizon.h"
#include "shard_state/log_entry.h"
#include "shard_state/logged_part.h"
#include "shard_state/writer_session.h"
#include "tier/remote_part_file.h"

namespace wintrail {

// A part file, which is not deleted while a shared_ptr to this exists.
struct PartFile {
  std::string path;
  // For a file that is a stub.
  std::shared_ptr<ObjectClient> objects;
};

// True if a read of a part that fails with `code` should be followed by the part's verification.
inline bool indicates_damage(ErrorCode code) {
  return code == ErrorCode::kCorrupt || code == ErrorCode::kNotFound || code == ErrorCode::kDiskFailure ||
         code == ErrorCode::kObjectLost;
}

struct VisiblePart {
  LoggedPart part;
  std::shared_ptr<const PartFile> file;
  // The rows that no query may see. In a snapshot it is set exactly if part.mask is.
  std::shared_ptr<const RowMask> mask;
  // No row of this part or of an earlier one in the snapshot is later.
  int64_t running_max_timestamp_ns = INT64_MAX;

  // Reading a tiered part may need a RemoteReadScope.
  std::unique_ptr<PartInput> make_input(PartInput::FileOpener open_file) const {
    if (!part.remote_object) return std::make_unique<PartInput>(part.summary.salt, std::move(open_file));
    return make_remote_input(part.id, part.summary.salt, *part.remote_object, file->objects, std::move(open_file));
  }
  std::unique_ptr<PartInput> make_input(FileSystem& file_system) const {
    return make_input([&file_system, path = file->path] { return file_system.open_file(path); });
  }
};

// What a replica shows at one position. Immutable, and usable from any thread.
struct Snapshot {
  ShardId shard;
  Position position;
  BlockRange blocks;
  // In block order. They cover `blocks` exactly.
  std::vector<VisiblePart> parts;
  // The chain hash at `position`, unless two current replicas are known to have fsynced that entry. Until then a
  // rollback of the store can give the position to another entry.
  std::optional<ChainHash> unconfirmed_hash;
  // Two snapshots of one replica that have the same id hold the same rows in each block that both cover, except for
  // the deletions that `mask_horizons` bound.
  uint64_t history_id = 0;
  // A reader with an older routing version may not know every shard that it must ask.
  RoutingVersion fence_version;
  uint32_t fence_restore_count = 0;  // See RoutingState.
  // Of the replica's map. A reader whose map lacks this give-up may give `fence_version` another meaning.
  GiveUpId lineage_id;
  std::vector<MaskHorizon> mask_horizons;
  std::map<uint32_t, Position> tenant_mask_positions;
  // Empty unless two replicas have confirmed the log's head.
  std::vector<FenceHorizon> fence_horizons;
  // Set with unconfirmed_hash. It identifies the blocks up to blocks.last after that entry has been trimmed.
  std::optional<WriterSession> unconfirmed_session;

  // Leaves out leading parts whose rows all precede `min_timestamp_ns`, which are most of a long retention's.
  std::span<const VisiblePart> find_parts_since(int64_t min_timestamp_ns) const {
    return {std::ranges::lower_bound(parts, min_timestamp_ns, {}, &VisiblePart::running_max_timestamp_ns), parts.end()};
  }
  Position get_mask_position() const { return mask_horizons.empty() ? Position(0) : mask_horizons.back().position; }
  // True if no deletion tells the rows from `min_timestamp_ns` on apart from those of a snapshot with `mask_position`.
  bool has_same_masks(Position mask_position, int64_t min_timestamp_ns) const {
    return mask_position <= get_mask_position() && std::ranges::none_of(mask_horizons, [&](const MaskHorizon& horizon) {
             return horizon.position > mask_position && horizon.max_timestamp_ns >= min_timestamp_ns;
           });
  }
};

// The values are part of the wire format.
enum class ReadPurpose : uint8_t {
  kQuery,
  // Waits briefly for the position to be confirmed, so that the cursor outlives the replica's recent entries.
  kTail,
  // Only the position is used, as a hint.
  kNotification,
};

// Affects only the timing and the cost of the freshness check. The values are part of the wire format.
enum class ReadUrgency : uint8_t {
  kNormal,
  // Another replica is late with this read and may be the preferred peer, so the probe asks all peers at once.
  kHedge,
};

// The replica cannot tell whether its log holds ReadRequirement::min_position_hash. No other refusal has this code.
inline constexpr ErrorCode kUnknownPointCode = ErrorCode::kConflict;

struct ReadRequirement {
  Position min_position;
  // Skips the check that the snapshot reflects every insert acknowledged before the call.
  bool allows_stale = false;
  // How long to wait for the replica to catch up before refusing.
  Duration timeout = 1s;
  // Snapshot::unconfirmed_hash of the snapshot that min_position is from.
  std::optional<ChainHash> min_position_hash;
  ReadPurpose purpose = ReadPurpose::kQuery;
  // A health check, which must not make the replica cache new parts for queries.
  bool is_probe = false;
  // Snapshot::unconfirmed_session, with min_position_hash.
  std::optional<WriterSession> min_position_session;
  ReadUrgency urgency = ReadUrgency::kNormal;
};

}  // namespace wintrail
