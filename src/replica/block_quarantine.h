// The blocks of abandoned branches that could not be appended without the risk of storing a line twice. Each is a part
// file in the node's `quarantine` directory, until the operator deletes it or the retention ends.
#pragma once

#include <functional>
#include <string>

#include "coordination/cluster_directory.h"
#include "part/part_input.h"
#include "part/row.h"

namespace wintrail {

// Calls `visit` with each row of a part and the index of its block. It blocks, and throws Failure.
void visit_part_rows(std::unique_ptr<PartInput> input, const std::function<void(uint64_t, const Row&)>& visit);

class BlockQuarantine {
 public:
  BlockQuarantine(Runtime& runtime, FileSystem& file_system, ClusterDirectory& directory, std::string path);

  // Durable and idempotent. `name` identifies the block.
  Task<Status> add_block(std::string name, int64_t insert_time_ns, SharedBytes part_bytes);
  // A file that the operator deletes counts for a few more seconds.
  uint64_t get_block_count() const { return block_count_; }

 private:
  Task<> maintain_directory();

  Runtime& runtime_;
  FileSystem& file_system_;
  ClusterDirectory& directory_;
  std::string path_;
  uint64_t block_count_ = 0;
  uint64_t added_count_ = 0;
  Signal added_;
  TaskScope tasks_;
};

}  // namespace wintrail
