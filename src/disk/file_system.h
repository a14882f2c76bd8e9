// Blocking file access, for worker threads. Every method throws Failure with kNotFound, kDiskFull or kDiskFailure,
// or with kOverloaded if the process is short of descriptors or memory, which says nothing about the file.
//
// What survives a power cut: a file's contents after sync_data, and a creation, rename or removal after
// sync_directory of its directory. After a failed append or sync_data the file's contents are undefined.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/time.h"

namespace wintrail {

// An operation that takes longer counts as a failure of the disk. An insert fails after this long.
inline constexpr Duration kDiskStallTimeout = 5s;

// Thread-safe.
class ReadableFile {
 public:
  virtual ~ReadableFile() = default;
  virtual uint64_t get_size() const = 0;
  // Fills `buffer` completely; throws Failure(kCorrupt) if the file ends first.
  virtual void read_bytes(uint64_t offset, std::span<char> buffer) const = 0;
  // The same, into a new buffer.
  virtual SharedBytes read_range(uint64_t offset, size_t byte_count) const;
  // A hint that reads are scattered, so that each should fetch only its own bytes from the disk.
  virtual void disable_readahead() const {}
  // Like read_bytes, but may return false instead of waiting for the disk. `buffer` is then unspecified.
  virtual bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const {
    read_bytes(offset, buffer);
    return true;
  }
  // A hint that starts reading the range from the disk, without waiting for it.
  virtual void prefetch_bytes(uint64_t /*offset*/, uint64_t /*byte_count*/) const {}
};

// For one thread at a time. Bytes appended after the last sync_data may be lost when the object is destroyed.
class WritableFile {
 public:
  virtual ~WritableFile() = default;
  virtual void append_bytes(std::string_view bytes) = 0;
  virtual void sync_data() = 0;
};

enum class WriteMode : uint8_t {
  kSmallAppends,  // Records that are each followed by sync_data.
  kCached,        // Part files that will soon be read.
  kBulk,          // Part files. May bypass the page cache.
};

struct DirectoryEntry {
  std::string name;
  uint64_t byte_count = 0;
  bool is_directory = false;
};

// Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual std::unique_ptr<ReadableFile> open_file(const std::string& path) = 0;
  // For one large, mostly sequential pass. May bypass the page cache.
  virtual std::unique_ptr<ReadableFile> open_bulk_file(const std::string& path) { return open_file(path); }
  // Replaces any file at `path`.
  virtual std::unique_ptr<WritableFile> create_file(const std::string& path, WriteMode mode) = 0;
  // Makes the bytes that an existing file now reads as durable, even if an earlier sync_data of it failed. It
  // overwrites them in place, so a full disk allows it. Holds the file in memory.
  virtual void resync_file(const std::string& path) = 0;
  // Atomically replaces any file at `new_path`. Both paths are in one directory.
  virtual void rename_file(const std::string& old_path, const std::string& new_path) = 0;
  // Removes a file, or a directory with its contents. Does nothing if `path` does not exist.
  virtual void remove_path(const std::string& path) = 0;
  // Durably creates `path` and its missing parents.
  virtual void create_directories(const std::string& path) = 0;
  // The same, with a hint that the files in `path` need not be stored close to those of its siblings.
  virtual void create_independent_directory(const std::string& path) { create_directories(path); }
  virtual void sync_directory(const std::string& path) = 0;
  // Sorted by name.
  virtual std::vector<DirectoryEntry> list_directory(const std::string& path) = 0;
  virtual uint64_t get_free_bytes(const std::string& path) = 0;
  // How long the oldest unfinished read or opening of a file has taken. It does not block.
  virtual Duration get_longest_read_time() const { return {}; }
};

std::string read_whole_file(FileSystem& file_system, const std::string& path);

// Durably replaces `directory`/`name`: after a crash it holds either the old contents or `contents`.
// Returns the file, open for further appends.
std::unique_ptr<WritableFile> replace_file(FileSystem& file_system, const std::string& directory,
                                           const std::string& name, std::string_view contents);

}  // namespace wintrail
