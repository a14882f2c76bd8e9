// What would be left on each disk after a power cut, read from the files themselves and never from a replica's memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "simulation/simulated_cluster.h"
#include "simulation/test_pieces.h"

namespace wintrail {

// A part file as it was first seen complete.
struct WrittenPart {
  std::string contents;
  TimePoint write_time;
};

struct DurableReplica {
  // The head of the local log.
  std::optional<ChainPoint> head;
  // The id and the actual checksum of each part file.
  std::vector<std::pair<PartId, uint64_t>> parts;

  bool operator==(const DurableReplica&) const = default;
};

class DiskInventory {
 public:
  explicit DiskInventory(SimulatedCluster& cluster);

  // Reads what changed, and returns the shards whose durable state differs.
  std::set<ShardId> refresh_disks();
  const DurableReplica& get_replica(NodeId node, ShardId shard) const { return disks_[node.value].shards[shard.value]; }
  // Null if no disk ever held a durable file with this checksum.
  const WrittenPart* find_written_part(uint64_t checksum) const;

 private:
  struct Disk {
    uint64_t change_count = 0;
    std::vector<DurableReplica> shards;
    // By DurableFile::version.
    absl::flat_hash_map<uint64_t, uint64_t> checksums;
    absl::flat_hash_map<uint64_t, std::optional<ChainPoint>> log_heads;
  };

  DurableReplica read_replica(NodeId node, ShardId shard);

  SimulatedCluster& cluster_;
  std::vector<Disk> disks_;
  absl::flat_hash_map<uint64_t, WrittenPart> written_parts_;
};

}  // namespace wintrail
