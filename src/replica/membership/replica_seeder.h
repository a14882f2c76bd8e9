// Fills a replica's directory before its node starts. It blocks, and throws Failure.
#pragma once

#include <functional>
#include <string>

#include "replica/log/local_log.h"
#include "replica/shard_image.h"

namespace wintrail {

class ReplicaSeeder {
 public:
  ReplicaSeeder(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id, ShardId shard);

  // True once write_log or the node has given the replica a history.
  bool has_log() const;
  bool has_file(const ShardFile& file) const;
  // The file gets its name only if `write_contents` returns. Thread-safe for different files.
  void write_file(const ShardFile& file, const std::function<void(WritableFile&)>& write_contents) const;
  // Call it after every file of checkpoint.state has been written.
  void write_log(Checkpoint checkpoint) const;

 private:
  std::string make_path(const ShardFile& file, bool is_temporary) const;

  FileSystem& file_system_;
  std::string directory_;
  ChainPoint genesis_;
};

}  // namespace wintrail
