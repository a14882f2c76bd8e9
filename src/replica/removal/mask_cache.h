// Holds the masks of a replica's parts in memory. It reads each mask file once, and fetches a missing or damaged one.
//
// A mask file holds the masks of one MaskRows entry. It is named and staged like an inserted part, and stays in the
// PartSet as an unlogged file for as long as a part refers to it.
#pragma once

#include <map>

#include "replica/parts/part_set.h"

namespace wintrail {

using MaskFile = std::map<PartId, RowMask>;

// A version byte, then `masks` in the encoding of common/encoding.h.
std::string encode_mask_file(const MaskFile& masks);
// True if the file at `path` is a whole mask file. It blocks, and throws Failure.
bool is_mask_file(FileSystem& file_system, const std::string& path);

struct ReadMaskFileRequest {
  static constexpr MessageType kType = MessageType::kReadMaskFile;
  using Reply = SharedBytes;
  ShardId shard;
  PartId id;
};

struct ShardCore;

class MaskCache {
 public:
  explicit MaskCache(ShardCore& core);

  // Sets the masks of `parts`. Fails with kReplicaBehind unless all are loaded.
  Status attach_masks(std::span<VisiblePart> parts) const;
  // Also fails unless `parts`, a cover of their blocks, reflect every deletion that the log holds.
  Status attach_current_masks(std::span<VisiblePart> parts) const;
  // Why the masks of the target parts are not all loaded; empty if they are, or if no attempt has failed.
  const std::string& get_problem() const { return problem_; }
  bool has_target_masks() const;
  // True if a mask of a target part is not loaded yet, but a read can expect it in time.
  bool is_loading_briefly() const;
  // `error` is that of attach_masks for `part`. Yields the read error instead if the disk fails on the mask file.
  Task<Error> explain_missing_mask(LoggedPart part, Error error);

  Task<Result<SharedBytes>> serve_read(PartId id);

 private:
  struct LoadedFile {
    SharedBytes bytes;
    MaskFile masks;
  };

  std::map<PartId, LoggedPart> list_needed_files() const;
  Task<> load_needed_files();
  // Reads wait for the first load of a file.
  WorkClass select_work_class(PartId id) const { return files_.contains(id) ? WorkClass::kTransfer : WorkClass::kDisk; }
  Task<> run_load(LoggedPart file);
  Task<Status> load_file(LoggedPart file);
  Task<Result<SharedBytes>> read_local_file(PartId id);
  Task<Status> add_file(LoggedPart file, Result<SharedBytes> bytes);

  ShardCore& core_;
  std::map<PartId, std::shared_ptr<const LoadedFile>> files_;
  std::string problem_;
  // Of the running loads.
  std::map<PartId, TimePoint> load_start_times_;
  TaskScope tasks_;
};

}  // namespace wintrail
