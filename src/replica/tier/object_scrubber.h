// Finds the objects of a replica's target parts that are missing or damaged. It changes nothing: an operator replaces
// such an object from a backup, or gives its lines up with restore-log.
#pragma once

#include <set>

#include "replica/log/shard_log.h"
#include "replica/tier/object_work.h"

namespace wintrail {

class ObjectScrubber {
 public:
  ObjectScrubber(NodeContext& context, const ShardLog& log);

  // Verifies the object of a target part in the background. Does nothing for any other part.
  void report_suspect_object(const LoggedPart& part);
  // Reads a target part's object now, and records the result. Fails with kObjectLost if it is missing or damaged.
  Task<Status> verify_object(LoggedPart part);
  // The target parts whose objects were lost at their last verification.
  const std::set<PartId>& get_lost_ids() const { return lost_ids_; }
  // Empty if none is lost.
  std::string describe_loss() const;

 private:
  Task<> verify_suspects();
  Task<> scrub_objects();
  // Yields false if a listing failed.
  Task<bool> compare_listing();
  Task<Status> read_object(RemoteObject object, ChunkConsumer consume = {});
  Task<Status> throttle_scrub(SharedBytes chunk);
  const LoggedPart* find_remote_part(PartId id) const;

  NodeContext& context_;
  const ShardLog& log_;
  std::set<PartId> suspect_ids_;
  std::set<PartId> lost_ids_;
  TaskScope tasks_;
};

}  // namespace wintrail
