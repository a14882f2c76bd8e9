// The backups of one cluster at one location. Thread-safe and blocking. Every method throws Failure; a missing or
// damaged object is kNotFound.
//
//   manifests/<number>-0000000000000000-0            created last and exclusively; a tombstone once it is pruned
//   manifests/<number>-<cluster id>-<start time>     the same without conditional writes, and before release 0.4.0
//   parts/<shard>-<file id>-<checksum>-<number>      a file that this backup uploaded; no number before release 0.4.0
//
// Backup N + 1 names only the files of backup N and those with its own number. So no later backup can need a file with
// a number up to N that backup N does not name.
#pragma once

#include <optional>

#include "backup/manifest.h"
#include "backup/transfer.h"
#include "object_store/object_store.h"

namespace wintrail {

struct BackupEntry {
  uint32_t number = 0;
  uint64_t reserved = 0;
  std::string object_name;

  bool operator==(const BackupEntry&) const = default;
};

std::string format_object_name(const StoredFile& stored);

class BackupRepository {
 public:
  // `retry_timeout` applies to each request, except those of read_file.
  explicit BackupRepository(std::unique_ptr<ObjectStore> store,
                            Duration retry_timeout = TransferOptions().retry_timeout)
      : store_(std::move(store)), retry_timeout_(retry_timeout) {}

  std::string get_location() const { return store_->get_location(); }
  // Oldest first, without the pruned ones. The newest is never pruned.
  std::vector<BackupEntry> list_backups() const;
  // Above the number of every manifest and tombstone.
  uint32_t get_next_number() const;
  // The newest by default.
  BackupEntry find_backup(std::optional<uint32_t> number) const;
  Manifest read_manifest(const BackupEntry& entry) const;
  // Returns std::nullopt if another run has pruned the backup since it was listed.
  std::optional<Manifest> find_manifest(const BackupEntry& entry) const;
  // Tries a conditional write. Without those, two runs can commit one number, and nothing may be pruned.
  bool supports_exclusive_creation() const;
  // Returns std::nullopt if another run has taken the number.
  std::optional<BackupEntry> commit_manifest(uint32_t number, const Manifest& manifest, bool is_exclusive) const;
  void prune_manifest(const BackupEntry& entry) const;

  // Includes the leftovers of interrupted writes, but no object that another program has stored.
  ObjectSizes list_files(uint32_t max_backup_number = UINT32_MAX) const;
  // Omits the files that a lifecycle rule has archived.
  ObjectSizes list_reusable_files() const;
  // These two read each byte once. `sink` may have received damaged bytes by the time that read_file throws. write_file
  // throws Failure(kCorrupt), and stores nothing, if the bytes of `source` do not match `stored`.
  void read_file(const StoredFile& stored, Duration retry_timeout, const ChunkSink& sink) const;
  // The same with retries, after which a file that a working store cannot serve counts as damaged.
  void verify_file(const StoredFile& stored, Duration retry_timeout, const ChunkSink& sink) const;
  void write_file(const StoredFile& stored, const ChunkSource& source) const;
  void remove_object(const std::string& name) const;

  // Returns a message for each file of `manifest` that is missing or of the wrong size.
  std::vector<std::string> list_absent_files(const Manifest& manifest) const;
  // Throws those messages.
  void check_presence(const Manifest& manifest) const;
  // Reads every file of `manifest`, and names those that are missing or damaged.
  void verify_contents(const Manifest& manifest, const TransferOptions& options) const;

 private:
  std::vector<BackupEntry> list_entries(bool includes_tombstones) const;
  // Tells a cut download from a short object: returns kUnreachable if the object has more than `byte_count` bytes.
  Status check_download_length(const std::string& name, uint64_t byte_count, Duration retry_timeout) const;
  static void report_damage(const std::vector<std::string>& problems);

  std::unique_ptr<ObjectStore> store_;
  Duration retry_timeout_;
};

}  // namespace wintrail
