// A shard at one position, as a backup stores it. These structs are part of the manifest's format.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "shard_state/block_ages.h"

namespace wintrail {

// An immutable file in a replica's directory.
struct ShardFile {
  PartId id;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
};

struct ShardImage {
  Epoch epoch;
  Position position;
  uint64_t row_count = 0;
  // An encoded ShardState. A backup passes it on unchanged, so it keeps the fields that only the node knows.
  std::string state;
  // Every file that the state names.
  std::vector<ShardFile> files;
  // The measured ages of its blocks, whose insert times may be wrong. Absent before release 0.5.0.
  std::optional<AgeSamples> block_ages;
};

struct BackupLease {
  uint64_t id = 0;
  ShardImage image;
  // The files that the node reads from object storage.
  std::set<PartId> remote_ids;
  // If this is not 0, only `id` is set, and the whole lease is the file kLeaseFileId, of this size.
  uint64_t encoded_byte_count = 0;
};

inline constexpr PartId kLeaseFileId{0};

}  // namespace wintrail
