// What a shard's log records about deletions. None of it holds a filter or a line. See docs/internals/replication.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/checksum.h"
#include "shard_state/logged_part.h"

namespace wintrail {

// The same on every shard.
struct DeletionRequest {
  uint64_t id = 0;
  std::string tenant;
  // Of the lines' timestamps; both inclusive.
  int64_t min_time_ns = 0;
  int64_t max_time_ns = 0;
  int64_t creation_time_ns = 0;
  // The request covers the shards below this number.
  uint32_t shard_count = 0;

  bool operator==(const DeletionRequest&) const = default;
  // Its filter is not stored, so this is all that the log can tell about a line.
  bool may_cover(std::string_view line_tenant, int64_t timestamp_ns) const {
    return tenant == line_tenant && timestamp_ns >= min_time_ns && timestamp_ns <= max_time_ns;
  }
};

// Replaces the mask of a target part by a superset of it.
struct MaskChange {
  PartId part_id;
  BlockRange blocks;
  uint64_t old_row_count = 0;
  uint64_t new_row_count = 0;
};

// The contents of a MaskRows, ConfirmDeletion or CompleteDeletion entry.
struct DeletionStep {
  // Not for CompleteDeletion.
  DeletionRequest request;
  // MaskRows. The entry's part is the file that holds the new masks.
  std::vector<MaskChange> changes;
  // ConfirmDeletion: two replicas have fsynced the log up to here. CompleteDeletion: no node has a file with a row that
  // was masked up to here.
  Position position;
  // MaskRows of an expiry, which has no request: get_tenant_slot of each tenant whose rows it may mask.
  std::set<uint32_t> expired_tenant_slots;
};

struct LoggedDeletion {
  DeletionRequest request;
  uint64_t row_count = 0;
  // Of its latest entry.
  Position position;
  // It has masked all of its rows in this shard.
  bool is_confirmed = false;

  bool operator==(const LoggedDeletion&) const = default;
};

// No MaskRows entry after the previous horizon's, up to `position`, deleted a row with a later timestamp.
struct MaskHorizon {
  Position position;
  int64_t max_timestamp_ns = 0;

  bool operator==(const MaskHorizon&) const = default;
};

// Bounds the state that a shard keeps for tenants.
inline uint32_t get_tenant_slot(std::string_view tenant) { return compute_checksum(tenant) % 1024; }

// A shard keeps this many requests.
inline constexpr size_t kMaxLoggedDeletionCount = 512;

struct DeletionLog {
  // True from the first entry of a deletion, or of a tenant's expiry, until its bytes are gone. Only then can a part
  // have a mask.
  bool is_pending() const { return last_position > completed_position; }
  // The same without expiries.
  bool has_pending_request() const {
    return std::ranges::any_of(
        deletions, [this](const LoggedDeletion& deletion) { return deletion.position > completed_position; });
  }

  // No later entry has expired a row of `tenant`.
  Position get_expiry_position(std::string_view tenant) const {
    const auto entry = tenant_expiry_positions.find(get_tenant_slot(tenant));
    return std::max(find_unattributed_expiry(), entry == tenant_expiry_positions.end() ? Position() : entry->second);
  }
  // The latest expiry that tenant_expiry_positions lacks, because the state was saved or sent by release 0.4.0.
  Position find_unattributed_expiry() const {
    const bool is_attributed = std::ranges::any_of(
        tenant_expiry_positions, [this](const auto& entry) { return entry.second == expiry_position; });
    return is_attributed ? unattributed_expiry_position : expiry_position;
  }

  // Oldest first.
  std::vector<LoggedDeletion> deletions;
  // Of the latest MaskRows or ConfirmDeletion entry.
  Position last_position;
  // By ascending position and descending time. The last is that of the latest MaskRows entry. They let cached results
  // of recent times outlive the deletion of older lines.
  std::vector<MaskHorizon> horizons;
  // The highest DeletionStep::position of each type.
  Position confirmed_position;
  Position completed_position;
  // Of the latest MaskRows entry, by get_tenant_slot.
  std::map<uint32_t, Position> tenant_mask_positions;
  // Of the latest MaskRows entry that expired rows, and the last block in which any did.
  Position expiry_position;
  BlockNumber last_expiry_block;
  // The same position by get_tenant_slot. Read both through get_expiry_position.
  std::map<uint32_t, Position> tenant_expiry_positions;
  Position unattributed_expiry_position;

  bool operator==(const DeletionLog&) const = default;
};

}  // namespace wintrail
