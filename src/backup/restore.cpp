#include "backup/restore.h"

#include "common/encoding.h"
#include "common/units.h"
#include "coordination/placement.h"
#include "replica/membership/replica_seeder.h"
#include "shard_state/log_report.h"
#include "shard_state/retention_policy.h"

namespace wintrail {
namespace {

// The runs of restore-log that the old cluster may have had since the backup.
constexpr uint64_t kReservedEpochCount = 100;

// Passes the positions that the old cluster has given out since the backup. It also advances by one for each
// microsecond of the backup's age, which is faster than any log, so it passes those of earlier restores too.
Position select_first_position(const Manifest& manifest, Epoch epoch) {
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - Duration(manifest.start_time_ns);
  return Position(((epoch.value + kReservedEpochCount) * kPositionsPerEpoch) + (std::chrono::abs(age) / 1us));
}

void check_retention(const Manifest& manifest, Duration retention) {
  const int64_t now_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  int64_t oldest_time_ns = now_ns;
  uint64_t expired_row_count = 0;
  for (const ShardImage& image : manifest.shards) {
    const auto state = decode_value<ShardState>(image.state);
    for (const LoggedPart& part : select_expired_parts(state.parts, retention, {now_ns, now_ns})) {
      expired_row_count += part.get_visible_line_count();
      oldest_time_ns = std::min(oldest_time_ns, part.max_insert_time_ns);
    }
  }
  if (expired_row_count == 0) return;
  throw_failure(ErrorCode::kBadRequest,
                "{} of the backup's {} lines are past its retention of {}, and would expire at once. Pass "
                "--restore-retention {} to keep them for another day, or --restore-retention {} to let them expire",
                expired_row_count, manifest.count_rows(), format_duration(retention),
                format_duration(std::chrono::ceil<std::chrono::days>(Duration(now_ns - oldest_time_ns) + 24h)),
                format_duration(retention));
}

}  // namespace

RestoreSpecification select_backup(const RestoreOptions& options) {
  const BackupRepository repository(open_object_store(options.location));
  const BackupEntry entry = repository.find_backup(options.backup_number);
  const Manifest manifest = repository.read_manifest(entry);
  auto map = decode_value<ClusterMap>(manifest.cluster_map);
  if (map.format_version > kClusterFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "backup {} has format version {}, but this release reads only up to {}",
                  entry.number, map.format_version, kClusterFormatVersion);
  }
  repository.check_presence(manifest);
  // After a rollback of the store, a log can have a later setting than the map, and that one would apply.
  for (const ShardImage& image : manifest.shards) {
    const RetentionSetting setting = decode_value<ShardState>(image.state).retention;
    if (setting <= map.get_retention_setting()) continue;
    map.retention = setting.duration;
    map.retention_version = setting.version;
  }
  if (options.retention) {
    if (*options.retention < 1s) throw_failure(ErrorCode::kBadRequest, "--restore-retention must be at least 1s");
    map.retention = options.retention;
    ++map.retention_version;
  } else if (map.retention) {
    check_retention(manifest, *map.retention);
  } else {
    throw_failure(ErrorCode::kBadRequest,
                  "backup {} was taken before its cluster had a retention; pass --restore-retention", entry.number);
  }
  const Position first_position = select_first_position(manifest, map.epoch);
  return {repository.get_location(), entry, std::move(map), first_position};
}

void assign_restored_shards(RestoreSpecification& specification, ClusterId cluster_id, std::vector<NodeRecord> nodes) {
  ClusterMap& map = specification.map;
  map.cluster_id = cluster_id;
  map.epoch = Epoch((specification.first_position.value / kPositionsPerEpoch) + 1);
  map.first_position = specification.first_position;
  map.format_version = kClusterFormatVersion;
  map.are_merges_paused = map.is_rebalancing = false;
  // The new nodes may lack its credentials, and the operator may mean to leave that location.
  map.tiering.reset();
  map.nodes = std::move(nodes);
  place_shards(map, map.shards.size());
}

Checkpoint make_restored_log(const Manifest& manifest, const RestoreSpecification& specification, ShardId shard) {
  const ClusterMap& map = specification.map;
  const ShardImage& image = manifest.shards.at(shard.value);
  Checkpoint checkpoint{map.epoch, decode_value<ShardState>(image.state)};
  ShardState& state = checkpoint.state;
  state.replicas = map.shards.at(shard.value).replicas;
  state.previous_replicas.clear();
  state.map_version = 0;
  // Otherwise a node of the old cluster that reaches the new store could take this log for its own, and append to it.
  state.head.hash.value ^= map.cluster_id.value;
  // The old cluster went on after the backup. Its later positions must be refused, not given to other lines.
  const Position position =
      std::max({specification.first_position, Position(image.epoch.value * kPositionsPerEpoch), image.position + 1});
  const EncodedEntry entry = encode_entry({.previous = state.head,
                                           .id = map.cluster_id.value,
                                           .type = EntryType::kStartEpoch,
                                           .epoch_start = {{position, image.position, state.blocks.last}}});
  apply_entry(state, entry);
  checkpoint.recent_entries = {entry.bytes};
  return checkpoint;
}

TransferProgress seed_node(const RestoreSpecification& specification, NodeId node, FileSystem& file_system,
                           const std::string& data_directory, const TransferOptions& options) {
  const BackupRepository repository(open_object_store(specification.location), options.retry_timeout);
  const Manifest manifest = repository.read_manifest(specification.backup);
  const ClusterMap& map = specification.map;
  std::map<ShardId, ReplicaSeeder> seeders;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    if (!contains_node(map.shards[shard.value].replicas, node)) continue;
    const ReplicaSeeder seeder(file_system, data_directory, map.cluster_id, shard);
    if (!seeder.has_log()) seeders.emplace(shard, seeder);
  }
  auto files = manifest.list_files();
  std::erase_if(files, [&](const StoredFile& stored) { return !seeders.contains(stored.shard); });
  uint64_t expected_bytes = 0;
  for (const StoredFile& stored : files) expected_bytes += stored.file.byte_count;

  TransferPool pool(options, expected_bytes);
  pool.run_jobs(0, files.size(), [&](size_t index) {
    const ShardFile& file = files[index].file;
    const ReplicaSeeder& seeder = seeders.at(files[index].shard);
    if (seeder.has_file(file)) return pool.record_reused_bytes(file.byte_count);
    const auto download_file = [&](WritableFile& output) {
      repository.read_file(files[index], options.retry_timeout, [&](std::string_view bytes) {
        output.append_bytes(bytes);
        pool.record_copied_bytes(bytes.size());
      });
    };
    seeder.write_file(file, download_file);
  });
  for (const auto& [shard, seeder] : seeders) seeder.write_log(make_restored_log(manifest, specification, shard));
  return pool.get_progress();
}

}  // namespace wintrail
