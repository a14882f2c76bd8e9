#include "replica/membership/replica_seeder.h"

#include "replica/parts/part_directory.h"

namespace wintrail {

ReplicaSeeder::ReplicaSeeder(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
                             ShardId shard)
    : file_system_(file_system),
      directory_(fmt::format("{}/shards/{}", data_directory, shard)),
      genesis_(make_genesis_point(cluster_id, shard)) {
  file_system_.create_independent_directory(directory_);
}

bool ReplicaSeeder::has_log() const {
  return LocalLog(file_system_, directory_, genesis_).read_file().header.checkpoint.epoch != Epoch(0);
}

bool ReplicaSeeder::has_file(const ShardFile& file) const {
  const auto byte_count = capture_failure([&] { return file_system_.open_file(make_path(file, false))->get_size(); });
  return byte_count && *byte_count == file.byte_count;
}

void ReplicaSeeder::write_file(const ShardFile& file, const std::function<void(WritableFile&)>& write_contents) const {
  auto output = file_system_.create_file(make_path(file, true), WriteMode::kBulk);
  write_contents(*output);
  output->sync_data();
  output.reset();
  file_system_.rename_file(make_path(file, true), make_path(file, false));
}

void ReplicaSeeder::write_log(Checkpoint checkpoint) const {
  file_system_.sync_directory(directory_);
  // The seed may replace a disk that had confirmed later entries, so it counts as an empty one does.
  LocalLog(file_system_, directory_, genesis_)
      .rewrite_file({.checkpoint = std::move(checkpoint), .is_lost = false, .provenance = {.is_incomplete = true}});
}

std::string ReplicaSeeder::make_path(const ShardFile& file, bool is_temporary) const {
  return directory_ + "/" + format_part_file_name(file.id, 0, is_temporary);
}

}  // namespace wintrail
