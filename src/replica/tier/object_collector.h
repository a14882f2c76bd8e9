// Deletes a shard's obsolete objects. It is the only code that deletes an object, and it takes their names from the log
// alone. The first replica deletes one once every replica has answered that:
//
// - its fsynced log, on this chain, calls the object obsolete, so that no restore-log can name the object again;
// - it has no file of the object's stub, which every query, backup, upload and abandoned branch would keep;
// - it misses no target part of the object's blocks.
//
// Both sides are here.
#pragma once

#include "replica/quorum.h"
#include "replica/tier/tier_messages.h"

namespace wintrail {

class ObjectCollector {
 public:
  ObjectCollector(ShardCore& core, Quorum& quorum);

  Task<Result<std::set<PartId>>> serve_list(NodeId sender, ListUnusedObjectsRequest request);

  // Succeeds if every object that was obsolete at `position` is gone, and the shard's directories hold no object that
  // the log does not name. Otherwise the error says what remains.
  Task<Status> verify_absence(Position position);
  // Why the object storage refused the last deletion. Empty if it did not.
  const std::string& get_problem() const { return problem_; }

 private:
  Task<> collect_objects();
  std::vector<ObsoleteObject> list_due_objects();
  Task<Status> keep_unused_objects(std::vector<ObsoleteObject>& objects);
  Task<Status> delete_objects(std::vector<ObsoleteObject> objects);
  Task<Status> check_listings();

  ShardCore& core_;
  Quorum& quorum_;
  // When this replica first saw each uncommitted upload as obsolete.
  std::map<PartId, TimePoint> obsolete_times_;
  std::string problem_;
  Status listing_status_ = Ok{};
  TimePoint next_listing_time_;
  TaskScope tasks_;
};

}  // namespace wintrail
