#include "simulation/disk_inventory.h"

#include <charconv>

#include "common/checksum.h"
#include "replica/log/local_log.h"

namespace wintrail {
namespace {

std::optional<ChainPoint> read_log_head(std::string_view bytes) {
  const LogFileContents contents = parse_log_file(bytes);
  if (contents.header.checkpoint.epoch == Epoch(0)) return std::nullopt;
  return contents.entries.empty() ? contents.header.checkpoint.state.head : decode_entry(contents.entries.back()).point;
}

}  // namespace

DiskInventory::DiskInventory(SimulatedCluster& cluster)
    : cluster_(cluster),
      disks_(cluster.get_options().node_count,
             {0, std::vector<DurableReplica>(cluster.get_options().get_max_shard_count())}) {}

std::set<ShardId> DiskInventory::refresh_disks() {
  std::set<ShardId> changed_shards;
  for (const NodeId node : cluster_.get_nodes()) {
    Disk& disk = disks_[node.value];
    const uint64_t change_count = cluster_.get_disk(node).get_change_count();
    if (std::exchange(disk.change_count, change_count) == change_count) continue;
    for (ShardId shard; shard.value < disk.shards.size(); shard = shard + 1) {
      DurableReplica replica = read_replica(node, shard);
      if (replica != disk.shards[shard.value]) changed_shards.insert(shard);
      disk.shards[shard.value] = std::move(replica);
    }
  }
  return changed_shards;
}

const WrittenPart* DiskInventory::find_written_part(uint64_t checksum) const {
  const auto found = written_parts_.find(checksum);
  return found == written_parts_.end() ? nullptr : &found->second;
}

DurableReplica DiskInventory::read_replica(NodeId node, ShardId shard) {
  Disk& disk = disks_[node.value];
  DurableReplica replica;
  for (const DurableFile& file : cluster_.get_disk(node).list_durable_files(get_shard_directory(shard))) {
    if (file.name == "log") {
      const auto [head, is_new] = disk.log_heads.try_emplace(file.version);
      if (is_new) head->second = read_log_head(file.contents);
      replica.head = head->second;
    } else {
      const auto [checksum, is_new] = disk.checksums.try_emplace(file.version);
      if (is_new) checksum->second = compute_checksum(file.contents);
      // A start adopts a temporary file only if its name has its checksum.
      if (!file.name.ends_with(".part") && !file.name.ends_with(fmt::format(".{:016x}.tmp", checksum->second)))
        continue;
      if (!written_parts_.contains(checksum->second))
        written_parts_[checksum->second] = {std::string(file.contents), cluster_.get_time()};
      PartId id;
      std::from_chars(file.name.data(), file.name.data() + file.name.size(), id.value, 16);
      replica.parts.emplace_back(id, checksum->second);
    }
  }
  return replica;
}

}  // namespace wintrail
