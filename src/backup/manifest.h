// What one backup consists of. Stored as one record (common/record.h): a version byte, then the encoded Manifest.
#pragma once

#include <string>
#include <vector>

#include "replica/shard_image.h"

namespace wintrail {

struct Manifest {
  ClusterId cluster_id;
  // The backup holds every line that was acknowledged before this time.
  int64_t start_time_ns = 0;
  // An encoded ClusterMap that was read after every image, so it describes their routing and formats.
  std::string cluster_map;
  std::vector<ShardImage> shards;  // Indexed by ShardId.
  // The object name of the newest manifest when the backup began. Empty unless it was the only one with its number.
  std::string previous_manifest;

  std::vector<std::pair<ShardId, ShardFile>> list_files() const;
  uint64_t count_rows() const;
  uint64_t count_bytes() const;
};

std::string encode_manifest(const Manifest& manifest);
// Throws Failure: kCorrupt, or kUnsupported for a newer version.
Manifest decode_manifest(std::string_view bytes);

// The framing of a manifest, which the other files of a restore share.
std::string make_versioned_record(std::string_view payload);
std::string_view parse_versioned_record(std::string_view bytes);

}  // namespace wintrail
