// An in-memory FileSystem that tracks which bytes and directory entries are durable, and injects disk faults.
// Paths are compared as text. As on a real disk, a file's directory must have been created first.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "common/result.h"
#include "disk/file_system.h"
#include "support/seeded_random.h"

namespace wintrail {

enum class FileOperation : uint8_t { kRead, kCreate, kAppend, kSyncData, kRename, kRemove, kSyncDirectory };

enum class PowerCutMode : uint8_t {
  kLoseAll,  // Nothing unsynced survives.
  kRandom,   // Any subset of the unsynced directory operations survives; unsynced bytes survive, tear or read as zeros.
};

// A file that survives every power cut, under this name or the one that an unsynced rename has given it.
struct DurableFile {
  std::string name;
  // The prefix that survives. Valid until the next change to the file system.
  std::string_view contents;
  // Differs whenever `contents` differs, between files too.
  uint64_t version = 0;
};

// Directory path -> file name -> contents.
using DiskImage = std::map<std::string, std::map<std::string, std::string>>;

class MemoryFileSystem : public FileSystem {
 public:
  // Called before each operation. Returns the error to fail it with, if any. A failed append writes a random prefix.
  // After a failed sync_data the unsynced bytes stay readable, but no later sync_data makes them durable.
  using FaultHook = std::function<std::optional<ErrorCode>(FileOperation operation, const std::string& path)>;

  explicit MemoryFileSystem(uint64_t seed = 1) : random_(seed) {}

  std::unique_ptr<ReadableFile> open_file(const std::string& path) override;
  std::unique_ptr<WritableFile> create_file(const std::string& path, WriteMode mode) override;
  void resync_file(const std::string& path) override;
  void rename_file(const std::string& old_path, const std::string& new_path) override;
  void remove_path(const std::string& path) override;
  void create_directories(const std::string& path) override;
  void sync_directory(const std::string& path) override;
  std::vector<DirectoryEntry> list_directory(const std::string& path) override;
  uint64_t get_free_bytes(const std::string& path) override;

  void set_fault_hook(FaultHook hook) { fault_hook_ = std::move(hook); }
  // Appends fail with kDiskFull once the files would hold more than `byte_count`.
  void set_capacity(std::optional<uint64_t> byte_count) { capacity_bytes_ = byte_count; }
  // Destroying a WritableFile then discards a random part of its unsynced bytes, as the interface allows.
  void set_discards_on_close(bool discards) { discards_on_close_ = discards; }

  // Lets `operation_count` more changes succeed, then calls `on_halt` and fails every operation without effect until
  // resume_operations or cut_power. This stops a process between two file operations of one work item.
  void halt_after(uint64_t operation_count, std::function<void()> on_halt = [] {});
  // Also cancels a halt that has not happened yet.
  void resume_operations();
  bool is_halted() const { return is_halted_; }
  // Files that were open must not be used afterwards.
  void cut_power(PowerCutMode mode = PowerCutMode::kRandom);

  // These damage the medium directly. flip_bit takes `bit_index` modulo the file's size.
  void flip_bit(const std::string& path, uint64_t bit_index);
  void truncate_file(const std::string& path, uint64_t byte_count);

  DiskImage take_image() const;
  // Replaces everything, durably. An empty image wipes the disk.
  void restore_image(const DiskImage& image);

  // Inspection, which is free of faults.
  std::vector<std::string> list_file_paths() const;
  std::vector<DurableFile> list_durable_files(const std::string& directory) const;
  std::optional<std::string_view> find_contents(const std::string& path) const;
  uint64_t get_used_bytes() const;
  // Grows with every change.
  uint64_t get_change_count() const { return change_count_; }

 private:
  class Reader;
  class Writer;

  struct Inode {
    std::string contents;
    uint64_t synced_byte_count = 0;
    // The bytes from this offset on were in a failed sync_data.
    uint64_t first_failed_offset = UINT64_MAX;
    // Synced bytes that a truncation removed, and that come back if the truncation is lost.
    std::string truncated_bytes;
    uint64_t version = 0;
  };
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  // A creation, rename or removal.
  struct EntryChange {
    std::string removed_name;
    std::string added_name;
    std::shared_ptr<Inode> inode;

    void apply_to(Entries& entries) const;
  };

  struct Directory {
    Entries entries;
    Entries durable_entries;
    std::vector<EntryChange> unsynced_changes;
    // Removed, but the parent has not been synced since.
    bool is_removed = false;
  };

  void begin_operation(FileOperation operation, const std::string& path);
  Directory& get_directory(const std::string& path);
  std::shared_ptr<Inode> find_inode(const std::string& path) const;
  std::shared_ptr<Inode> get_inode(const std::string& path) const;
  static void change_entries(Directory& directory, EntryChange change);
  void truncate_inode(Inode& inode, uint64_t byte_count);
  void append_to_inode(Inode& inode, const std::string& path, std::string_view bytes);
  void sync_inode(Inode& inode, const std::string& path);
  void close_inode(Inode& inode);
  void lose_unsynced_bytes(Inode& inode, PowerCutMode mode);

  mutable std::recursive_mutex mutex_;
  SeededRandom random_;
  std::map<std::string, Directory> directories_;
  FaultHook fault_hook_;
  std::optional<uint64_t> capacity_bytes_;
  bool discards_on_close_ = false;
  std::optional<uint64_t> operations_before_halt_;
  std::function<void()> on_halt_;
  bool is_halted_ = false;
  uint64_t change_count_ = 0;
};

}  // namespace wintrail
