// Replaces a shard's old parts by stubs, oldest first and one at a time:
//
// 1. BeginUpload names the object, so that the log accounts for it whatever happens next. Two replicas fsync the entry.
// 2. The stub and the object are written.
// 3. A peer reads the whole object, which also shows that both nodes mean the same bucket.
// 4. The stub is staged and logged like a merge result.
//
// Two replicas that upload at once waste work, and nothing else: only the pending upload can be committed.
#pragma once

#include "replica/parts/merger.h"
#include "replica/tier/tier_messages.h"

namespace wintrail {

class Uploader {
 public:
  Uploader(ShardCore& core, Quorum& quorum, Merger& merger);

  Task<Status> serve_verify(VerifyObjectRequest request);

  // False if the next replica in the order of preference should take over.
  bool can_upload() const;
  bool is_uploading() const { return is_uploading_; }
  // Why the last attempt failed. Empty if it succeeded, or if no part awaits its upload.
  const std::string& get_problem() const { return problem_; }

 private:
  Task<> upload_parts();
  std::optional<VisiblePart> select_source() const;
  Task<bool> check_upload_ownership();
  Task<Status> upload_part(VisiblePart source, PendingUpload upload);
  Task<Status> begin_upload(PendingUpload upload);
  Task<Result<LoggedPart>> write_object(VisiblePart source, PendingUpload upload,
                                        std::shared_ptr<PartFileWriter> writer);
  Task<Status> verify_at_peer(RemoteObject object);

  ShardCore& core_;
  Quorum& quorum_;
  Merger& merger_;
  bool is_uploading_ = false;
  TimePoint retry_time_;
  Duration retry_delay_{};
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace wintrail
