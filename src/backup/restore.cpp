#include "backup/restore.h"

#include <fmt/ranges.h>

#include "backup/restored_tier.h"
#include "common/encoding.h"
#include "common/timestamp.h"
#include "common/units.h"
#include "coordination/map_ancestry.h"
#include "coordination/placement.h"
#include "replica/membership/replica_seeder.h"
#include "shard_state/deletion_fold.h"
#include "shard_state/log_report.h"
#include "shard_state/retention_policy.h"
#include "shard_state/tier_fold.h"
#include "tier/location.h"

namespace wintrail {
namespace {

// The runs of restore-log that the old cluster may have had since the backup.
constexpr uint64_t kReservedEpochCount = 100;
constexpr Duration kDefaultTierAge = 6h;

// Passes the positions that the old cluster has given out since the backup. It also advances by one for each
// microsecond of the backup's age, which is faster than any log, so it passes those of earlier restores too.
Position select_first_position(const Manifest& manifest, Epoch epoch) {
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - Duration(manifest.start_time_ns);
  return Position(((epoch.value + kReservedEpochCount) * kPositionsPerEpoch) + (std::chrono::abs(age) / 1us));
}

struct ExpiredLines {
  uint64_t row_count = 0;
  Duration max_age{};
};

ExpiredLines find_expired_lines(const Manifest& manifest, Duration retention) {
  const int64_t now_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  ExpiredLines expired;
  for (const ShardImage& image : manifest.shards) {
    const auto state = decode_value<ShardState>(image.state);
    for (const LoggedPart& part : select_expired_parts(state.parts, retention, {now_ns, now_ns})) {
      expired.row_count += part.get_visible_line_count();
      expired.max_age = std::max(expired.max_age, Duration(now_ns - part.max_insert_time_ns));
    }
  }
  return expired;
}

void check_retention(const Manifest& manifest, Duration retention) {
  const auto [expired_row_count, max_age] = find_expired_lines(manifest, retention);
  if (expired_row_count == 0) return;
  throw_failure(ErrorCode::kBadRequest,
                "{} of the backup's {} lines are past its retention of {}, and would expire at once. Pass "
                "--restore-retention {} to keep them for another day, or --restore-retention {} to let them expire",
                expired_row_count, manifest.count_rows(), format_duration(retention),
                format_duration(std::chrono::ceil<std::chrono::days>(max_age + 24h)), format_duration(retention));
}

// The backup's own location is no default: the new nodes may lack its credentials, or the operator may mean to leave
// it.
std::optional<TierSetting> select_tiering(const ClusterMap& map, const RestoreOptions& options) {
  if (options.tier_location.empty()) return std::nullopt;
  const Duration min_age = options.tier_age.value_or(map.tiering ? map.tiering->min_age : kDefaultTierAge);
  check_tier_age(min_age);
  return TierSetting{parse_tier_location(options.tier_location), min_age};
}

std::map<PartId, uint64_t> list_file_checksums(const ShardState& state) {
  std::map<PartId, uint64_t> checksums;
  for (const LoggedPart& part : state.parts) checksums[part.id] = part.summary.checksum;
  for (const auto& [id, file] : list_mask_files(state.parts)) checksums[id] = file.summary.checksum;
  return checksums;
}

// True if an unexpired block up to `last_block` is in no file and no object.
bool lacks_blocks(const ReplicaContents& contents, BlockNumber last_block) {
  std::vector<BlockRange> ranges = contents.held_blocks;
  for (const LoggedPart& part : contents.state.parts) {
    if (part.is_remote()) ranges.push_back(part.blocks);
  }
  std::ranges::sort(ranges, {}, &BlockRange::first);
  BlockNumber next_block = contents.state.blocks.first;
  for (const BlockRange& range : ranges) {
    if (range.first <= next_block) next_block = std::max(next_block, range.last + 1);
  }
  return !contents.state.parts.empty() && next_block <= std::min(last_block, contents.state.blocks.last);
}

void append_epoch_start(Checkpoint& checkpoint, const ClusterMap& map, Position position, uint64_t unix_time_ms = 0) {
  ShardState& state = checkpoint.state;
  const EncodedEntry entry = encode_entry({.previous = state.head,
                                           .id = map.cluster_id.value,
                                           .type = EntryType::kStartEpoch,
                                           .epoch_start = {{.position = position,
                                                            .last_valid_position = state.head.position,
                                                            .last_valid_block = state.blocks.last,
                                                            .unix_time_ms = unix_time_ms}}});
  apply_entry(state, entry);
  checkpoint.epoch = map.epoch;
  checkpoint.recent_entries.push_back(entry.bytes);
}

// Adds the age of the backup at the check for expired lines, which has told the operator of any that this expires.
std::optional<AgeSamples> compute_restored_ages(const Manifest& manifest, const RestoreSpecification& specification,
                                                ShardId shard) {
  std::optional<AgeSamples> samples = manifest.shards.at(shard.value).block_ages;
  if (!samples) return std::nullopt;
  const Duration backup_age = std::chrono::milliseconds(specification.unix_time_ms) - Duration(manifest.start_time_ns);
  for (AgeSample& sample : *samples) sample.age += std::max<Duration>(backup_age, 0s);
  return samples;
}

// Fills the directories of one node's replicas.
class NodeSeeder {
 public:
  NodeSeeder(const RestoreSpecification& specification, NodeId node, FileSystem& file_system,
             const std::string& data_directory, const TransferOptions& options, const ObjectStoreOpener& open_store)
      : specification_(specification),
        file_system_(file_system),
        data_directory_(data_directory),
        temporary_directory_(data_directory + "/" + kRestoreDownloadsName),
        options_(options),
        repository_(open_store(specification.location), options.retry_timeout),
        manifest_(read_selected_manifest(repository_, specification)),
        tier_(specification, options.retry_timeout, open_store) {
    tier_.check_location(data_directory);
    const ClusterMap& map = specification.map;
    for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
      const ReplicaSet& nodes = map.shards[shard.value].replicas;
      if (!contains_node(nodes, node)) continue;
      add_replica(shard, std::ranges::find(nodes, node) - nodes.begin());
    }
  }

  TransferProgress seed_replicas() {
    const std::vector<FileJob> jobs = list_jobs();
    uint64_t expected_bytes = 0;
    for (const FileJob& job : jobs) expected_bytes += job.stored.file.byte_count;
    TransferPool pool(options_, expected_bytes);
    if (specification_.map.tiering) file_system_.create_directories(temporary_directory_);
    pool.run_jobs(0, jobs.size(), [&](size_t index) {
      jobs[index].part_index ? restore_tiered_part(jobs[index], pool) : restore_local_file(jobs[index].stored, pool);
    });
    remove_restore_downloads(file_system_, data_directory_);
    std::vector<ShardId> incomplete_shards;
    for (const auto& [shard, replica] : replicas_) {
      std::vector<LoggedPart> stubs;
      std::ranges::copy_if(replica.parts, std::back_inserter(stubs), &LoggedPart::is_remote);
      if (!replica.has_recorded_stubs) tier_.record_stubs(shard, stubs);
      if (!replica.logged_files) {
        replica.seeder.write_log(make_restored_log(manifest_, specification_, shard, stubs),
                                 compute_restored_ages(manifest_, specification_, shard));
        continue;
      }
      replica.seeder.sync_files();
      if (const auto contents = make_seeder(shard).read_contents(); lacks_blocks(*contents, replica.state.blocks.last))
        incomplete_shards.push_back(shard);
    }
    if (!incomplete_shards.empty()) {
      throw_failure(
          ErrorCode::kConflict,
          "{} lacks parts of shard {} that the cluster has rewritten since the backup. Start a node that "
          "holds them. If all such disks are lost, only a new cluster can restore those lines from the backup",
          data_directory_, fmt::join(incomplete_shards, ", "));
    }
    return pool.get_progress();
  }

 private:
  struct SeededReplica {
    ReplicaSeeder seeder;
    // Among the shard's replicas.
    size_t rank = 0;
    ShardState state;
    // Those that are due, in block order. Each becomes its stub once that is known.
    std::vector<LoggedPart> parts;
    bool has_recorded_stubs = false;
    // The checksums of the files that its log names, if it has a log already.
    std::optional<std::map<PartId, uint64_t>> logged_files;

    // Any other file may hold lines that have been deleted or have expired since the backup.
    bool needs_file(const ShardFile& file) const {
      if (logged_files && (!logged_files->contains(file.id) || logged_files->at(file.id) != file.checksum))
        return false;
      return !seeder.has_file(file);
    }
  };
  struct FileJob {
    StoredFile stored;
    // In SeededReplica::parts. Empty for a file that stays local.
    std::optional<size_t> part_index;
  };

  ReplicaSeeder make_seeder(ShardId shard) const {
    return {file_system_, data_directory_, specification_.map.cluster_id, shard};
  }

  void add_replica(ShardId shard, size_t rank) {
    SeededReplica replica{make_seeder(shard), rank, decode_value<ShardState>(manifest_.shards.at(shard.value).state)};
    if (const std::optional<ReplicaContents> contents = replica.seeder.read_contents())
      replica.logged_files = list_file_checksums(contents->state);
    if (auto stubs = tier_.find_stubs(shard, replica.state)) {
      replica.parts = std::move(*stubs);
      replica.has_recorded_stubs = true;
    } else {
      std::ranges::copy_if(replica.state.parts, std::back_inserter(replica.parts),
                           std::bind_front(&RestoredTier::is_due, &tier_));
    }
    replicas_.emplace(shard, std::move(replica));
  }

  // Each replica uploads a third of the parts first. It then takes the others from the end, and so finds most of them
  // uploaded if its peers run too.
  std::vector<FileJob> list_jobs() const {
    std::map<std::pair<ShardId, PartId>, size_t> part_indexes;
    for (const auto& [shard, replica] : replicas_) {
      for (size_t index = 0; index < replica.parts.size(); ++index)
        part_indexes[{shard, replica.parts[index].id}] = index;
    }
    std::vector<FileJob> jobs;
    std::vector<FileJob> peer_jobs;
    for (const StoredFile& stored : manifest_.list_files()) {
      if (!replicas_.contains(stored.shard)) continue;
      const auto index = part_indexes.find({stored.shard, stored.file.id});
      if (index == part_indexes.end()) {
        jobs.push_back({stored});
        continue;
      }
      const size_t replica_count = specification_.map.shards[stored.shard.value].replicas.size();
      (index->second % replica_count == replicas_.at(stored.shard).rank ? jobs : peer_jobs)
          .push_back({stored, index->second});
    }
    std::ranges::reverse_copy(peer_jobs, std::back_inserter(jobs));
    return jobs;
  }

  void download_file(const StoredFile& stored, TransferPool& pool, WritableFile& output) const {
    repository_.read_file(stored, options_.retry_timeout, [&](std::string_view bytes) {
      output.append_bytes(bytes);
      pool.record_copied_bytes(bytes.size());
    });
  }

  void restore_local_file(const StoredFile& stored, TransferPool& pool) const {
    const SeededReplica& replica = replicas_.at(stored.shard);
    if (!replica.needs_file(stored.file)) return pool.record_reused_bytes(stored.file.byte_count);
    replica.seeder.write_file(stored.file, [&](WritableFile& output) { download_file(stored, pool, output); });
  }

  void restore_tiered_part(const FileJob& job, TransferPool& pool) {
    const ShardId shard = job.stored.shard;
    SeededReplica& replica = replicas_.at(shard);
    LoggedPart& part = replica.parts[*job.part_index];
    bool is_downloaded = false;
    const std::string path = fmt::format("{}/{}-{:016x}", temporary_directory_, shard, part.id);
    const LoggedPart source = part.is_remote() ? describe_source_part(part) : part;
    part = tier_.upload_part(shard, replica.state, source, file_system_, path, [&](WritableFile& output) {
      is_downloaded = true;
      download_file(job.stored, pool, output);
    });
    if (!is_downloaded) pool.record_reused_bytes(job.stored.file.byte_count);
    const ShardFile file{part.id, part.summary.byte_count, part.summary.checksum};
    if (!replica.needs_file(file)) return;
    // Otherwise the cluster has deleted the object since, or the bootstrap refuses its absence.
    if (const std::optional<std::string> bytes = tier_.read_stub_file(part))
      replica.seeder.write_file(file, [&](WritableFile& output) { output.append_bytes(*bytes); });
  }

  const RestoreSpecification& specification_;
  FileSystem& file_system_;
  std::string data_directory_;
  std::string temporary_directory_;
  const TransferOptions& options_;
  BackupRepository repository_;
  Manifest manifest_;
  RestoredTier tier_;
  std::map<ShardId, SeededReplica> replicas_;
};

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
    if (!map.get_retention_setting().covers(setting))
      map.assign_retention_setting(combine_settings(map.get_retention_setting(), setting));
  }
  if (options.retention) {
    if (*options.retention < 1s) throw_failure(ErrorCode::kBadRequest, "--restore-retention must be at least 1s");
    map.retention = options.retention;
    ++map.retention_version;
  } else if (map.retention) {
    if (map.tenant_retentions.empty()) check_retention(manifest, *map.retention);
  } else {
    throw_failure(ErrorCode::kBadRequest,
                  "backup {} was taken before its cluster had a retention; pass --restore-retention", entry.number);
  }
  // A manifest does not say whose lines a part holds. The restored cluster counts them, for the operator to confirm.
  if (!map.tenant_retentions.empty())
    map.is_expiry_suspended |=
        find_expired_lines(manifest, *map.get_retention_setting().list_durations().begin()).row_count > 0;
  const Position first_position = select_first_position(manifest, map.epoch);
  map.tiering = select_tiering(map, options);
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const Duration tier_time = now - map.tiering.value_or(TierSetting()).min_age;
  return {repository.get_location(),
          entry,
          std::move(map),
          first_position,
          tier_time.count(),
          manifest.compute_fingerprint(),
          static_cast<uint64_t>(now / 1ms)};
}

void assign_restored_shards(RestoreSpecification& specification, ClusterId cluster_id, std::vector<NodeRecord> nodes) {
  ClusterMap& map = specification.map;
  map.cluster_id = cluster_id;
  map.bootstrap_id = 0;
  assign_first_position(map, specification.first_position);
  map.format_version = kClusterFormatVersion;
  map.are_merges_paused = map.is_rebalancing = false;
  // No insert of the old cluster's unfinished recover-quarantine, which an odd count means, can reach the new one.
  map.quarantine_run_count += map.quarantine_run_count % 2;
  // No disk of the new cluster has been given up.
  map.collection_lineage_id = get_lineage(map).get_id();
  map.nodes = std::move(nodes);
  place_shards(map, map.shards.size());
}

Manifest read_selected_manifest(const BackupRepository& repository, const RestoreSpecification& specification) {
  if (specification.manifest_fingerprint == 0) {
    throw_failure(ErrorCode::kUnsupported,
                  "an earlier release has planned this restore; use that release, or create a new configuration");
  }
  Manifest manifest = repository.read_manifest(specification.backup);
  if (manifest.compute_fingerprint() == specification.manifest_fingerprint) return manifest;
  throw_failure(ErrorCode::kConflict,
                "backup {} in {} (cluster {:016x}, {}) is not the one from which this configuration was created",
                specification.backup.number, repository.get_location(), manifest.cluster_id,
                format_rfc3339(manifest.start_time_ns));
}

Position select_repeated_first_position(Position previous, uint64_t random_number) {
  const uint64_t epoch = (previous.value / kPositionsPerEpoch) + 1;
  return Position(((epoch + kReservedEpochCount) * kPositionsPerEpoch) + (random_number % (kPositionsPerEpoch / 2)));
}

void assign_first_position(ClusterMap& map, Position position) {
  map.epoch = Epoch((position.value / kPositionsPerEpoch) + 1);
  map.first_position = position;
}

Checkpoint make_restored_log(const Manifest& manifest, const RestoreSpecification& specification, ShardId shard,
                             std::span<const LoggedPart> stubs) {
  const ClusterMap& map = specification.map;
  const ShardImage& image = manifest.shards.at(shard.value);
  Checkpoint checkpoint{map.epoch, decode_value<ShardState>(image.state)};
  ShardState& state = checkpoint.state;
  state.replicas = map.shards.at(shard.value).replicas;
  state.previous_replicas.clear();
  for (const LoggedPart& stub : stubs)
    state.parts[find_target_parts(state, stub.blocks).data() - state.parts.data()] = stub;
  state.map_version = 0;
  // Otherwise a node of the old cluster that reaches the new store could take this log for its own, and append to it.
  state.head.hash.value ^= map.cluster_id.value;
  // The old cluster went on after the backup. Its later positions must be refused, not given to other lines.
  const Position position =
      std::max({specification.first_position, Position(image.epoch.value * kPositionsPerEpoch), image.position + 1});
  append_epoch_start(checkpoint, map, position, specification.unix_time_ms);
  return checkpoint;
}

void skip_to_first_position(Checkpoint& checkpoint, const ClusterMap& map) {
  if (map.first_position > checkpoint.state.head.position) append_epoch_start(checkpoint, map, map.first_position);
}

std::vector<std::vector<LoggedPart>> read_restored_stubs(const Manifest& manifest,
                                                         const RestoreSpecification& specification,
                                                         const ObjectStoreOpener& open_store,
                                                         const std::set<ShardId>& started_shards) {
  const RestoredTier tier(specification, TransferOptions().retry_timeout, open_store);
  tier.check_location("");
  std::vector<std::vector<LoggedPart>> shard_stubs(manifest.shards.size());
  for (ShardId shard; shard.value < manifest.shards.size(); shard = shard + 1) {
    if (started_shards.contains(shard)) continue;
    auto stubs = tier.find_stubs(shard, decode_value<ShardState>(manifest.shards[shard.value].state));
    if (!stubs) {
      throw_failure(ErrorCode::kConflict,
                    "no node has uploaded the parts of shard {}; run wintrail cluster restore-node for its nodes first",
                    shard);
    }
    tier.check_presence(shard, *stubs);
    shard_stubs[shard.value] = std::move(*stubs);
  }
  tier.record_bootstrap();
  return shard_stubs;
}

TransferProgress seed_node(const RestoreSpecification& specification, NodeId node, FileSystem& file_system,
                           const std::string& data_directory, const TransferOptions& options,
                           const ObjectStoreOpener& open_store) {
  return NodeSeeder(specification, node, file_system, data_directory, options, open_store).seed_replicas();
}

}  // namespace wintrail
