#include "shard_state/log_entry.h"

#include "common/checksum.h"
#include "common/encoding.h"

namespace wintrail {
namespace {

// The first byte of a stored entry; the rest is LogEntry in the encoding of common/encoding.h.
constexpr char kEntryFormatVersion = 1;

EncodedEntry attach_chain_point(LogEntry entry, std::string bytes) {
  const Position position = entry.epoch_start ? entry.epoch_start->position : entry.previous.position + 1;
  const ChainPoint point{position, ChainHash(compute_checksum(bytes))};
  return {std::move(entry), point, std::move(bytes)};
}

}  // namespace

std::string_view get_entry_type_name(EntryType type) {
  switch (type) {
    case EntryType::kCreatePart:
      return "CreatePart";
    case EntryType::kMergeParts:
      return "MergeParts";
    case EntryType::kDropRange:
      return "DropRange";
    case EntryType::kChangeReplicas:
      return "ChangeReplicas";
    case EntryType::kStartEpoch:
      return "StartEpoch";
    case EntryType::kFenceRouting:
      return "FenceRouting";
    case EntryType::kRecordRouting:
      return "RecordRouting";
    case EntryType::kConfirmRouting:
      return "ConfirmRouting";
    case EntryType::kMaskRows:
      return "MaskRows";
    case EntryType::kConfirmDeletion:
      return "ConfirmDeletion";
    case EntryType::kCompleteDeletion:
      return "CompleteDeletion";
    case EntryType::kSetRetention:
      return "SetRetention";
    case EntryType::kReplaceLostPart:
      return "ReplaceLostPart";
    case EntryType::kRenewKeys:
      return "RenewKeys";
    case EntryType::kBeginUpload:
      return "BeginUpload";
    case EntryType::kCommitUpload:
      return "CommitUpload";
    case EntryType::kConfirmObjectDeletion:
      return "ConfirmObjectDeletion";
    case EntryType::kFenceRecovery:
      return "FenceRecovery";
    case EntryType::kAnnounceCluster:
      return "AnnounceCluster";
    case EntryType::kAddTenants:
      return "AddTenants";
  }
  return "Unknown";
}

EncodedEntry encode_entry(const LogEntry& entry) {
  return attach_chain_point(entry, kEntryFormatVersion + encode_value(entry));
}

EncodedEntry decode_entry(std::string bytes) {
  if (bytes.empty()) throw_failure(ErrorCode::kCorrupt, "log entry is empty");
  if (bytes[0] != kEntryFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "log entry has format version {}; this release reads version {}",
                  int{bytes[0]}, int{kEntryFormatVersion});
  }
  auto entry = decode_value<LogEntry>(std::string_view(bytes).substr(1));
  return attach_chain_point(std::move(entry), std::move(bytes));
}

}  // namespace wintrail
