// Fills a replica's directory before its node starts. It blocks, and throws Failure.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "replica/log/local_log.h"
#include "replica/shard_image.h"

namespace wintrail {

// In a data directory. restore-node downloads whole parts to it, which no deletion or expiry reaches.
inline constexpr const char* kRestoreDownloadsName = "restored_parts";

// Durably removes that directory.
void remove_restore_downloads(FileSystem& file_system, const std::string& data_directory);

// What the directory of a replica with a log holds.
struct ReplicaContents {
  ShardState state;
  // The blocks of the parts that have a file, including those that a later merge has replaced.
  std::vector<BlockRange> held_blocks;
};

class ReplicaSeeder {
 public:
  ReplicaSeeder(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id, ShardId shard);

  // Returns std::nullopt until write_log or the node has given the replica a history.
  std::optional<ReplicaContents> read_contents() const;
  // Only for the files that existed at the construction.
  bool has_file(const ShardFile& file) const;
  // The file gets its name only if `write_contents` returns. Thread-safe for different files.
  void write_file(const ShardFile& file, const std::function<void(WritableFile&)>& write_contents) const;
  // Makes the names of the written files durable.
  void sync_files() const;
  // Call it after every file of checkpoint.state has been written. Without `block_ages`, the replica estimates them.
  void write_log(Checkpoint checkpoint, std::optional<AgeSamples> block_ages = std::nullopt) const;

 private:
  std::string make_path(const ShardFile& file, bool is_temporary) const;

  FileSystem& file_system_;
  std::string directory_;
  ChainPoint genesis_;
  // The complete files by id, from oldest to newest. A node uses only the newest.
  std::map<PartId, std::vector<DirectoryEntry>> files_;
};

}  // namespace wintrail
