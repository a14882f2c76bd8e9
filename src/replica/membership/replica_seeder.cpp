#include "replica/membership/replica_seeder.h"

#include <absl/strings/numbers.h>

#include "replica/parts/part_directory.h"

namespace wintrail {

void remove_restore_downloads(FileSystem& file_system, const std::string& data_directory) {
  const auto entries = capture_failure([&] { return file_system.list_directory(data_directory); });
  if (!entries && entries.get_error().code == ErrorCode::kNotFound) return;
  if (std::ranges::count(*entries, kRestoreDownloadsName, &DirectoryEntry::name) == 0) return;
  file_system.remove_path(data_directory + "/" + kRestoreDownloadsName);
  file_system.sync_directory(data_directory);
}

ReplicaSeeder::ReplicaSeeder(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
                             ShardId shard)
    : file_system_(file_system),
      directory_(fmt::format("{}/shards/{}", data_directory, shard)),
      genesis_(make_genesis_point(cluster_id, shard)) {
  file_system_.create_independent_directory(directory_);
  for (const DirectoryEntry& entry : file_system_.list_directory(directory_)) {
    if (PartId id; entry.name.ends_with(kPartExtension) &&
                   absl::SimpleHexAtoi(entry.name.substr(0, entry.name.find('-')), &id.value)) {
      files_[id].push_back(entry);
    }
  }
}

std::optional<ReplicaContents> ReplicaSeeder::read_contents() const {
  LogFileContents log = LocalLog(file_system_, directory_, genesis_).read_file();
  if (log.header.checkpoint.epoch == Epoch(0)) return std::nullopt;
  ReplicaContents contents{std::move(log.header.checkpoint.state)};
  const auto add_part = [&](const LoggedPart& part) {
    if (has_file({part.id, part.summary.byte_count})) contents.held_blocks.push_back(part.blocks);
  };
  std::ranges::for_each(log.header.superseded_parts, add_part);
  std::ranges::for_each(contents.state.parts, add_part);
  for (std::string& bytes : log.entries) {
    const EncodedEntry encoded = decode_entry(std::move(bytes));
    if (!validate_entry(contents.state, encoded.entry)) continue;
    apply_entry(contents.state, encoded);
    add_part(encoded.entry.part);
  }
  return contents;
}

bool ReplicaSeeder::has_file(const ShardFile& file) const {
  return files_.contains(file.id) && files_.at(file.id).back().byte_count == file.byte_count;
}

void ReplicaSeeder::write_file(const ShardFile& file, const std::function<void(WritableFile&)>& write_contents) const {
  auto output = file_system_.create_file(make_path(file, true), WriteMode::kBulk);
  write_contents(*output);
  output->sync_data();
  output.reset();
  if (files_.contains(file.id)) {
    for (const DirectoryEntry& entry : files_.at(file.id)) file_system_.remove_path(directory_ + "/" + entry.name);
  }
  file_system_.rename_file(make_path(file, true), make_path(file, false));
}

void ReplicaSeeder::sync_files() const { file_system_.sync_directory(directory_); }

void ReplicaSeeder::write_log(Checkpoint checkpoint, std::optional<AgeSamples> block_ages) const {
  sync_files();
  // The seed may replace a disk that had confirmed later entries, so it counts as an empty one does.
  LocalLog(file_system_, directory_, genesis_)
      .rewrite_file({.checkpoint = std::move(checkpoint),
                     .is_lost = false,
                     .provenance = {.is_incomplete = true},
                     .age_samples = std::move(block_ages)});
}

std::string ReplicaSeeder::make_path(const ShardFile& file, bool is_temporary) const {
  return directory_ + "/" + format_part_file_name(file.id, 0, is_temporary);
}

}  // namespace wintrail
