#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "shard_state/deletion_log.h"
#include "shard_state/expired_keys.h"
#include "shard_state/lineage.h"
#include "shard_state/received_totals.h"
#include "shard_state/renewed_keys.h"
#include "shard_state/retention_setting.h"
#include "shard_state/routing_state.h"
#include "shard_state/tier_state.h"

namespace wintrail {

using ChainHash = StrongInteger<struct ChainHashTag, uint64_t>;

// Identifies a log up to and including `position`.
struct ChainPoint {
  Position position;
  ChainHash hash;

  bool operator==(const ChainPoint&) const = default;
};

// The values are part of the stored format.
enum class EntryType : uint8_t {
  kCreatePart = 1,
  kMergeParts = 2,
  kDropRange = 3,
  kChangeReplicas = 4,
  kStartEpoch = 5,
  kFenceRouting = 6,
  kMaskRows = 7,
  kConfirmDeletion = 8,
  kCompleteDeletion = 9,
  kRecordRouting = 10,
  kConfirmRouting = 11,
  kSetRetention = 12,
  kReplaceLostPart = 13,
  kRenewKeys = 14,
  kBeginUpload = 20,
  kCommitUpload = 21,
  kConfirmObjectDeletion = 22,
  kFenceRecovery = 23,
  kAnnounceCluster = 24,
  kAddTenants = 40,
};

// Returns a name such as "CreatePart".
std::string_view get_entry_type_name(EntryType type);

// The first position of epoch E is (E - 1) times this. 9,000 epochs fit the integers that JSON clients read exactly.
inline constexpr uint64_t kPositionsPerEpoch = 1'000'000'000'000;

// Two give-ups of which neither saw the other can start the same epoch. Their random ids keep their positions apart.
inline uint64_t shift_epoch_offset(uint64_t offset, GiveUpId id) {
  return (offset + id.value) % (kPositionsPerEpoch / 2);
}

// restore-log cannot know which positions clients saw beyond the history that it keeps, so the log never uses them
// again: it continues at `position`, and those after `last_valid_position` and before `position` are refused.
struct EpochStart {
  Position position;
  Position last_valid_position;
  // The last block at `last_valid_position`.
  BlockNumber last_valid_block;
  // Of the kept log. A later version may have been given up, and then taken by another change.
  RoutingVersion fence_version;
  // The parts that no replica held, and whose loss the operator has accepted.
  std::vector<BlockRange> lost_ranges;
  // No log was kept, or one that may lack acknowledged entries, so an earlier epoch may have had further deletions.
  bool has_unknown_deletions = false;
  // Of the restore. It orders nothing.
  uint64_t unix_time_ms = 0;
  // The operator gave up a log that the restore did not see.
  bool is_give_up = false;
  // The cluster map's. Empty before format version 4.
  Lineage lineage;
  // With `lost_ranges`: the nodes whose replicas reported to the restore. See LossConsent.
  ReplicaSet witnesses;

  // An earlier release drops the fields from `fence_version` on from the checkpoints that it sends.
  bool operator==(const EpochStart& other) const {
    return position == other.position && last_valid_position == other.last_valid_position &&
           last_valid_block == other.last_valid_block;
  }
};

struct LogEntry {
  // The entry's position is previous.position + 1, except for kStartEpoch.
  ChainPoint previous;
  // Random, so that two proposals never have the same hash.
  uint64_t id = 0;
  EntryType type = EntryType::kCreatePart;
  // kCreatePart, kMergeParts, kReplaceLostPart and kCommitUpload: the new part. kDropRange: only part.blocks is set, to
  // the expired blocks, of which there may be none.
  LoggedPart part;
  // kChangeReplicas: the new set. An entry that repeats the current set completes the change before it.
  ReplicaSet replicas;
  // kChangeReplicas: the version of the cluster map that asked for it, so that an older map cannot undo it.
  uint64_t map_version = 0;
  // Only kStartEpoch has one.
  std::optional<EpochStart> epoch_start;
  // Only the three routing types have one.
  std::optional<RoutingEntry> routing;
  // Only kMaskRows, kConfirmDeletion and kCompleteDeletion have one.
  std::optional<DeletionStep> deletion;
  // kSetRetention: the new setting. kDropRange: the one under which its blocks have expired. With one, a kMaskRows
  // entry expires rows too, and belongs to no deletion request.
  std::optional<RetentionSetting> retention;
  // kCreatePart: the WriterSession that it continues. Without one, it starts a session.
  std::optional<ChainHash> session_id;
  // kCreatePart: its lines are from an abandoned branch or a lost part, and so were acknowledged earlier.
  bool is_recovered = false;
  // Only kDropRange may have one.
  std::optional<ExpiredKeyChange> key_change;
  // Only kRenewKeys has one.
  std::optional<KeyRenewal> key_renewal;
  // Only kBeginUpload, kConfirmObjectDeletion and kAnnounceCluster have one.
  std::optional<TierStep> tier;
  // kCreatePart of format version 4.
  ReceivedByTenant received;
  // kFenceRecovery: the id of the QuarantineRun that begins.
  uint64_t quarantine_run_id = 0;
  // kCreatePart and kAddTenants, from format version 5 on.
  ReceivedChange received_change;
};

// An entry with its stored form. The hash covers those bytes, so they are passed on unchanged, never encoded again.
struct EncodedEntry {
  LogEntry entry;
  ChainPoint point;
  std::string bytes;
};

EncodedEntry encode_entry(const LogEntry& entry);
// Throws Failure: kCorrupt, or kUnsupported for a newer format version.
EncodedEntry decode_entry(std::string bytes);

}  // namespace wintrail
