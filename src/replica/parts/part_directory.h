// The names of a replica's part files: "<id>-<sequence number>.part", and ".tmp" while one is being written. A
// pushed part is written as ".<checksum>.tmp", which a start adopts if it is complete. See journal/slow-disks.md.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "replica/node_context.h"

namespace wintrail {

constexpr std::string_view kPartExtension = ".part";

std::string format_part_file_name(PartId id, uint64_t sequence_number, bool is_temporary);

struct FoundFiles {
  std::map<PartId, FoundFile> complete;
  std::map<PartId, FoundFile> partial;
};

struct DirectoryChanges {
  std::vector<std::pair<PartId, FoundFile>> added_files;
  // The paths that an OwnedFile names, but that do not exist.
  std::set<std::string> absent_paths;
};

class PartDirectory {
 public:
  PartDirectory(NodeContext& context, std::string path);

  // Expires once this object and every file that it named are gone.
  std::weak_ptr<const void> get_usage() const { return deletions_; }

  // Creates the directory if needed. Of several files for one id, only the newest is kept.
  Task<Result<FoundFiles>> scan_files();
  // Takes over the part files that no OwnedFile has named since the previous call, such as those of a directory that
  // has returned. Each gets a new name, because a deletion may still be queued for its old one.
  Task<Result<DirectoryChanges>> rescan_files();
  // Returns an unused name. Its file is deleted unless it is marked as kept.
  std::shared_ptr<OwnedFile> make_file(PartId id, bool is_temporary);
  // The writer continues `partial` if that has a file. Its files are deleted unless they are marked as kept.
  std::shared_ptr<PartFileWriter> make_writer(PartId id, const FoundFile& partial = {});
  // Durably stores `bytes` as the file of `part`, in the time of one fsync. Fails with kDiskFull unless `needed_bytes`
  // stay free above the reserve. The file is deleted unless it is marked as kept.
  Task<Result<std::shared_ptr<OwnedFile>>> store_file(LoggedPart part, SharedBytes bytes, uint64_t needed_bytes);

  // Fails unless the disk takes a write, and has space for `byte_count` bytes above the reserve.
  Task<Status> probe_write(uint64_t byte_count);

  // The ids of the files that exist, or that a writer may still create. No other file returns after a power cut.
  Task<Result<std::set<PartId>>> list_file_ids();

  // While a replica answers queries, its inserted parts are read within milliseconds. Otherwise bypassing the page
  // cache is cheaper; see journal/file-writes.md.
  void record_query() { cached_until_ = context_.get_time() + 2s; }

 private:
  std::shared_ptr<PartFileWriter> register_writer(PartId id, std::shared_ptr<OwnedFile> temporary_file,
                                                  const FoundFile& partial, WriteMode mode);
  std::shared_ptr<OwnedFile> register_file(const std::string& name, bool is_kept);
  std::set<std::string> list_owned_paths();

  NodeContext& context_;
  std::string path_;
  // The node's queue, with a reference count of its own.
  std::shared_ptr<DeletionQueue> deletions_;
  uint64_t next_sequence_number_ = 0;
  std::vector<std::pair<PartId, std::weak_ptr<PartFileWriter>>> writers_;
  std::vector<std::weak_ptr<OwnedFile>> files_;
  std::set<std::string> unowned_names_;
  // A listing may miss both names of a file that is being renamed.
  Semaphore rename_lock_{context_.runtime, 1};
  TimePoint cached_until_;
};

}  // namespace wintrail
