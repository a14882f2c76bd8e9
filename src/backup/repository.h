// The backups of one cluster at one location. Thread-safe and blocking. Every method throws Failure; a missing or
// damaged object is kNotFound.
//
//   manifests/<number>-<cluster id>-<start time>   written last, so a backup exists only once it is complete
//   manifests/<the same>.contested                 an empty marker: the manifest's run may yet withdraw it
//   parts/<shard>-<file id>-<checksum>             shared by all the backups that name the file
#pragma once

#include <optional>

#include "backup/manifest.h"
#include "backup/object_store.h"
#include "backup/transfer.h"

namespace wintrail {

inline constexpr const char* kMarkerSuffix = ".contested";

struct BackupEntry {
  uint32_t number = 0;
  ClusterId cluster_id;
  std::string object_name;

  std::string get_marker_name() const { return object_name + kMarkerSuffix; }
  bool operator==(const BackupEntry&) const = default;
};

std::string format_object_name(ShardId shard, const ShardFile& file);

class BackupRepository {
 public:
  // `retry_timeout` applies to each request, except those of read_file.
  explicit BackupRepository(std::unique_ptr<ObjectStore> store,
                            Duration retry_timeout = TransferOptions().retry_timeout)
      : store_(std::move(store)), retry_timeout_(retry_timeout) {}

  std::string get_location() const { return store_->get_location(); }
  // Oldest first.
  std::vector<BackupEntry> list_backups() const;
  // The newest by default.
  BackupEntry find_backup(std::optional<uint32_t> number) const;
  Manifest read_manifest(const BackupEntry& entry) const;
  // Returns std::nullopt if another run has removed the manifest since it was listed.
  std::optional<Manifest> find_manifest(const BackupEntry& entry) const;
  BackupEntry write_manifest(uint32_t number, const Manifest& manifest) const;
  void write_marker(const BackupEntry& entry) const;
  // The entries that have a marker, whether or not their manifest still exists.
  std::vector<BackupEntry> list_marked_backups() const;

  // Includes the leftovers of interrupted writes, but no object that another program has stored.
  ObjectSizes list_files() const;
  // These two read each byte once. `sink` may have received damaged bytes by the time that read_file throws. write_file
  // throws Failure(kCorrupt), and stores nothing, if the bytes of `source` do not match `file`.
  void read_file(ShardId shard, const ShardFile& file, Duration retry_timeout, const ChunkSink& sink) const;
  // The same with retries, after which a file that a working store cannot serve counts as damaged.
  void verify_file(ShardId shard, const ShardFile& file, Duration retry_timeout, const ChunkSink& sink) const;
  void write_file(ShardId shard, const ShardFile& file, const ChunkSource& source) const;
  void remove_object(const std::string& name) const;

  // Returns a message for each file of `manifest` that is missing or of the wrong size.
  std::vector<std::string> list_absent_files(const Manifest& manifest) const;
  // Throws those messages.
  void check_presence(const Manifest& manifest) const;
  // Reads every file of `manifest`, and names those that are missing or damaged.
  void verify_contents(const Manifest& manifest, const TransferOptions& options) const;

 private:
  std::vector<BackupEntry> list_entries(std::string_view suffix) const;
  // Tells a cut download from a short object: returns kUnreachable if the object has more than `byte_count` bytes.
  Status check_download_length(const std::string& name, uint64_t byte_count, Duration retry_timeout) const;
  static void report_damage(const std::vector<std::string>& problems);

  std::unique_ptr<ObjectStore> store_;
  Duration retry_timeout_;
};

}  // namespace wintrail
