#include "cli/cluster_restore.h"

#include <filesystem>

#include "backup/restored_tier.h"
#include "cli/backup_actions.h"
#include "cli/terminal.h"
#include "common/encoding.h"
#include "common/units.h"
#include "coordination/cluster_directory.h"
#include "coordination/log_store.h"
#include "coordination/placement.h"
#include "disk/posix_file_system.h"
#include "server/identity_file.h"
#include "server/toml.h"
#include "tier/location.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "restore";

bool has_tiering(const ClusterMap& map, const RestoreOptions& options) {
  return options.tier_location.empty() ||
         (map.tiering && *map.tiering == TierSetting{parse_tier_location(options.tier_location),
                                                     options.tier_age.value_or(map.tiering->min_age)});
}

}  // namespace

std::optional<RestoreSpecification> select_restore(const RestoreOptions& options, ClusterSettings& settings) {
  if (options.location.empty()) return std::nullopt;
  RestoreSpecification specification = select_backup(options);
  settings.shard_count = specification.map.shards.size();
  settings.shards_per_group = specification.map.shards_per_group;
  return specification;
}

void record_restore(const ClusterConfiguration& configuration, RestoreSpecification specification) {
  assign_restored_shards(specification, configuration.parse_cluster_id(), configuration.read_node_records());
  RestoredTier(specification, TransferOptions().retry_timeout).write_marker();
  const std::string bytes = make_versioned_record(encode_value(specification));
  configuration.write_file(kFileName, bytes);
  for (const NodeRecord& node : specification.map.nodes) configuration.write_file(node.name + "/" + kFileName, bytes);
}

std::optional<RestoreSpecification> read_recorded_restore(const std::string& directory) {
  const std::string path = directory + "/" + kFileName;
  if (!fs::exists(path)) return std::nullopt;
  const std::string bytes = read_whole_file(*make_posix_file_system(), path);
  auto specification =
      capture_failure([&] { return decode_value<RestoreSpecification>(parse_versioned_record(bytes)); });
  if (!specification)
    throw_failure(ErrorCode::kBadRequest, "{} is unusable: {}", path, specification.get_error().message);
  return std::move(*specification);
}

void check_same_restore(const ClusterConfiguration& configuration, const RestoreOptions& options) {
  const auto recorded = read_recorded_restore(configuration.get_directory());
  if (recorded && recorded->location == open_object_store(options.location)->get_location() &&
      options.backup_number.value_or(recorded->backup.number) == recorded->backup.number &&
      (!options.retention || options.retention == recorded->map.retention) && has_tiering(recorded->map, options)) {
    return;
  }
  throw_failure(ErrorCode::kBadRequest, "a restore builds a new cluster, but {} belongs to an existing one",
                configuration.get_directory());
}

void check_local_data_directories(const ClusterConfiguration& configuration, const std::string& cluster_directory) {
  for (const std::string& name : configuration.get_settings().node_names) {
    const fs::path config_file = configuration.read_process(name).config_file;
    const std::string data_path = parse_toml_file(config_file)["data_dir"].value_or("");
    const fs::path expected_path = fs::path(cluster_directory) / name;
    if (fs::relative(config_file.parent_path() / data_path, expected_path) != ".") {
      throw_failure(ErrorCode::kBadRequest, "cannot restore into data_dir \"{}\": `cluster up` runs {} in {}",
                    data_path, name, expected_path.string());
    }
  }
}

void restore_node(const std::string& config_file, const std::string& location, const TransferOptions& options) {
  const toml::table table = parse_toml_file(config_file);
  const fs::path directory = fs::absolute(config_file).parent_path();
  const std::string name = table["name"].value_or("");
  const std::string data_path = table["data_dir"].value_or("");
  std::optional<RestoreSpecification> specification = read_recorded_restore(directory);
  if (!specification || data_path.empty()) {
    throw_failure(ErrorCode::kBadRequest, "{} is not the configuration of a node from `cluster init --restore-from`",
                  config_file);
  }
  if (!location.empty()) specification->location = location;
  const NodeId node = find_node(specification->map, name);
  const std::string data_directory = fs::weakly_canonical(directory / data_path);
  const std::unique_ptr<FileSystem> file_system = make_posix_file_system();
  file_system->create_directories(data_directory);
  const FileDescriptor lock = lock_directory(data_directory);
  claim_data_directory(*file_system, data_directory, specification->map.cluster_id, name);
  raise_directory_format(*file_system, data_directory);
  const TransferProgress progress =
      seed_node(*specification, node, *file_system, data_directory, add_progress_report(options, "restoring " + name));
  print_progress("");
  write_output(fmt::format("Restored {} from backup {}; {} had to be copied.\n", name, specification->backup.number,
                           format_byte_count(progress.copied_bytes)));
}

void initialize_restored_store(EventLoop& loop, KeyValueStore& store, const RestoreSpecification& specification,
                               const ClusterMap& map, StoreIncarnation incarnation,
                               const std::function<void()>& record_attempt) {
  const Manifest manifest =
      read_selected_manifest(BackupRepository(open_object_store(specification.location)), specification);
  // An interrupted bootstrap may have created a log, and its replicas may have gone on.
  std::set<ShardId> started_shards;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    if (*loop.run_task(LogStore(store, shard).read_head(0s))) started_shards.insert(shard);
  }
  // The nodes have uploaded to the directory of the first bootstrap. Later uploads go to that of this one.
  const auto stubs = read_restored_stubs(manifest, specification, open_object_store, started_shards);
  RestoredTier({.map = map}, TransferOptions().retry_timeout).write_marker();
  record_attempt();
  ClusterMap claimed_map = map;
  assign_first_position(claimed_map, loop.run_task(claim_store(store, map))->first_position);
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    if (started_shards.contains(shard)) continue;
    Checkpoint checkpoint = make_restored_log(manifest, specification, shard, stubs[shard.value]);
    skip_to_first_position(checkpoint, claimed_map);
    loop.run_task(LogStore(store, shard).replace_log(std::nullopt, std::move(checkpoint), {.incarnation = incarnation}))
        .throw_if_error();
  }
}

}  // namespace wintrail
