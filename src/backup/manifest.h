// What one backup consists of. Stored as one record (common/record.h): a version byte, then the encoded Manifest.
#pragma once

#include <string>
#include <vector>

#include "replica/shard_image.h"

namespace wintrail {

// A shard's file as one object of a repository.
struct StoredFile {
  ShardId shard;
  ShardFile file;
  // Of the backup that uploaded it; 0 for a release before 0.4.0.
  uint32_t backup_number = 0;
};

struct Manifest {
  ClusterId cluster_id;
  // The backup holds every line that was acknowledged before this time.
  int64_t start_time_ns = 0;
  // An encoded ClusterMap that was read after every image, so it describes their routing and formats.
  std::string cluster_map;
  std::vector<ShardImage> shards;  // Indexed by ShardId.
  std::string reserved;
  // StoredFile::backup_number of each file, in the order of `shards`. Empty before release 0.4.0.
  std::vector<uint32_t> backup_numbers;

  std::vector<StoredFile> list_files() const;
  uint64_t count_rows() const;
  uint64_t count_bytes() const;
  // Tells backups apart, whatever their numbers and locations. Never 0, and the same in every release.
  uint64_t compute_fingerprint() const;
};

std::string encode_manifest(const Manifest& manifest);
// Throws Failure: kCorrupt, or kUnsupported for a newer version.
Manifest decode_manifest(std::string_view bytes);

// The framing of a manifest, which the other files of a restore share.
std::string make_versioned_record(std::string_view payload);
std::string_view parse_versioned_record(std::string_view bytes);

}  // namespace wintrail
