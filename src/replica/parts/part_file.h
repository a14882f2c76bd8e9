// Part files on disk: how they are pinned, written and verified. The functions here block, for worker threads.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/checksum.h"
#include "replica/read/snapshot.h"

namespace wintrail {

// Paths to delete. Thread-safe, because the last reader of a file may be on any thread.
class DeletionQueue {
 public:
  void add_path(std::string path);
  std::vector<std::string> take_paths();

 private:
  std::mutex mutex_;
  std::vector<std::string> paths_;
};

// Queues the file for deletion when the last reference goes, unless it is kept. A path is never used twice, so a late
// deletion cannot hit a newer copy of the same part.
struct OwnedFile : PartFile {
  OwnedFile(std::string file_path, std::shared_ptr<DeletionQueue> queue, bool is_initially_kept)
      : PartFile{std::move(file_path)}, deletions(std::move(queue)), is_kept(is_initially_kept) {}
  ~OwnedFile() {
    if (!is_kept) deletions->add_path(std::move(path));
  }

  std::shared_ptr<DeletionQueue> deletions;
  std::atomic<bool> is_kept;
};

struct FoundFile {
  std::shared_ptr<OwnedFile> file;
  uint64_t byte_count = 0;
};

// Writes a part under a temporary name and then renames it, so that a file with the final name is always complete.
class PartFileWriter : public WritableFile {
 public:
  // Starts with a copy of `partial`, if that has a file. Does no I/O yet.
  PartFileWriter(FileSystem& file_system, std::shared_ptr<OwnedFile> temporary_file,
                 std::shared_ptr<OwnedFile> final_file, FoundFile partial, uint64_t reserved_disk_bytes,
                 WriteMode mode);

  // Creates the temporary file, if the disk has space for `byte_count` more bytes. append_bytes does both by itself.
  void prepare_append(uint64_t byte_count);
  void append_bytes(std::string_view bytes) override;
  void sync_data() override;
  // Makes the file durable under its final name. Throws Failure(kCorrupt) if it does not match `summary`.
  void commit_file(const PartSummary& summary);
  // The same, but the name is durable only after a sync of the directory.
  void sync_and_rename(const PartSummary& summary);

  // Returns the free bytes above the reserve that a write of `byte_count` leaves, or throws Failure(kDiskFull).
  uint64_t check_free_space(uint64_t byte_count) const;
  uint64_t get_byte_count() const { return byte_count_; }
  // Whether the bytes written so far stay on disk when the writer is destroyed.
  void set_kept(bool is_kept);
  const std::shared_ptr<OwnedFile>& get_final_file() const { return final_file_; }

 private:
  WritableFile& open_output();

  FileSystem& file_system_;
  std::shared_ptr<OwnedFile> temporary_file_;
  std::shared_ptr<OwnedFile> final_file_;
  // Until it has been copied.
  std::shared_ptr<OwnedFile> partial_file_;
  uint64_t byte_count_;
  uint64_t reserved_disk_bytes_;
  WriteMode mode_;
  // Free space is checked again when byte_count_ passes this.
  uint64_t checked_byte_count_ = 0;
  std::unique_ptr<WritableFile> output_;
  StreamingChecksum checksum_;
};

// Passes the bytes of `file` in [begin, end) to `consume`, in chunks.
void read_file_range(const ReadableFile& file, uint64_t begin, uint64_t end,
                     const std::function<void(std::string_view)>& consume);

}  // namespace wintrail
