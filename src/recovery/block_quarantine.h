// The blocks of abandoned branches that could not be appended without the risk of storing a line twice. Each is a part
// file in the node's `quarantine` directory, until the operator deletes it. It may be the only copy, so this machine's
// clock and cluster map do not suffice to expire it. The directory also has a report of each deletion of such a branch
// that the operator must repeat.
#pragma once

#include <functional>
#include <string>

#include "flow_control/node_environment.h"
#include "part/part_input.h"
#include "part/row.h"
#include "replica/replica_status.h"
#include "shard_state/deletion_log.h"

namespace wintrail {

struct RowLocation {
  uint64_t block_index = 0;
  // In the part, counting masked rows.
  uint64_t row_index = 0;
};

// Calls `visit` with each row of a part that is not in `mask`, in row order. It blocks, and throws
// Failure.
void visit_part_rows(std::unique_ptr<PartInput> input, const std::function<void(RowLocation, const Row&)>& visit,
                     const RowMask& mask = {});

// The same for the lines of the part file at `path`, without its alias rows.
void visit_file_lines(FileSystem& file_system, const std::string& path, const std::function<void(const Row&)>& visit);

// Its id, tenant and time range.
std::string describe_deletion(const DeletionRequest& deletion);

std::optional<ShardId> parse_quarantined_shard(std::string_view file_name);

// Fails if the node's data directory may hold a quarantined block, or a report. It blocks.
Status check_empty_quarantine(FileSystem& file_system, const std::string& data_directory);

class BlockQuarantine {
 public:
  // Keeps the quarantine's fields of `statistics` up to date. A file that the operator deletes counts for a few more
  // seconds.
  BlockQuarantine(NodeEnvironment environment, const std::string& data_directory, ReplicaStatistics& statistics);

  // Durable and idempotent. `name` identifies the block, and starts with "<shard>-".
  Task<Status> add_block(std::string name, int64_t insert_time_ns, SharedBytes part_bytes);
  // Durable and idempotent. Status shows the report until the operator deletes its file.
  Task<Status> report_unrepeated_deletion(ShardId shard, DeletionRequest deletion);
  const std::string& get_path() const { return path_; }

 private:
  Task<Status> add_file(std::string name, SharedBytes contents);
  Task<> maintain_directory();

  Runtime& runtime_;
  FileSystem& file_system_;
  std::string path_;
  ReplicaStatistics& statistics_;
  uint64_t added_count_ = 0;
  Signal added_;
  TaskScope tasks_;
};

}  // namespace wintrail
