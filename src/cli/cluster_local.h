// `cluster up`, `start` and `down`: a whole cluster on one machine's loopback interface. All throw Failure.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "backup/restore.h"
#include "common/time.h"

namespace wintrail {

// An option that is not set takes its default in a new cluster, and stays as it is in an existing one.
struct LocalClusterOptions {
  std::string directory;
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> shards_per_group;
  std::optional<uint32_t> machine_count;
  uint32_t site_count = 0;
  std::optional<uint16_t> base_port;
  bool is_secured = false;
  bool detaches = false;
  Duration timeout = 5min;
  std::vector<std::string> assignments;
  std::vector<std::string> node_flags;
  RestoreOptions restore;
};

void run_cluster_up(const LocalClusterOptions& options);
void run_cluster_start(const std::string& directory, const std::vector<std::string>& names);
// Stops `names`, or every process if it is empty.
void run_cluster_stop(const std::string& directory, const std::vector<std::string>& names);

}  // namespace wintrail
