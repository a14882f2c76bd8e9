// Deletes a shard's obsolete objects. It is the only code that deletes a part's object, and it takes the names from the
// log alone. A replica deletes one once no disk that can return may name it. For that, the operator must have accounted
// for the given-up disks, and every storage node must have answered that it has no replica of the shard, or that:
//
// - its fsynced log, on this chain, calls the object obsolete, so that no restore-log can name the object again;
// - it has no file of the object's stub, which every query, backup, upload and abandoned branch would keep;
// - it misses no target part of the object's blocks.
//
// No copy of the cluster may have used the storage either; see ClusterAnnouncer.
//
// Two replicas that collect at once repeat requests, and nothing else. Both sides are here.
#pragma once

#include "replica/quorum.h"
#include "replica/tier/tier_messages.h"

namespace wintrail {

// Fails unless this node's map has the lineage `lineage_id`, and allows the collection.
Status check_collection(const NodeContext& context, GiveUpId lineage_id);

class ObjectCollector {
 public:
  ObjectCollector(ShardCore& core, Quorum& quorum);

  Task<Result<ListUnusedObjectsRequest::Reply>> serve_list(NodeId sender, ListUnusedObjectsRequest request);

  // Succeeds if every logged object with a row that was deleted up to `deletion_position` is gone, and the shard's
  // directories hold no object that the log does not name. Otherwise the error says what remains. The parts with such
  // rows must have been rewritten by `rewrite_position`.
  Task<Status> verify_absence(Position deletion_position, Position rewrite_position);
  // Why the collection needs the operator. Empty if it does not.
  const std::string& get_problem() const { return problem_; }

 private:
  Task<> collect_objects();
  std::vector<ObsoleteObject> list_due_objects();
  Task<Status> keep_unused_objects(std::vector<ObsoleteObject>& objects);
  Task<Status> delete_objects(std::vector<ObsoleteObject> objects);
  void set_problem(std::string problem);
  Task<Result<ListObjectsRequest::Reply>> list_directory(ObjectAddress directory);
  Task<Status> check_listings();

  ShardCore& core_;
  Quorum& quorum_;
  // When this replica first saw each object as obsolete.
  std::map<PartId, TimePoint> obsolete_times_;
  // The node that refused last. It is asked first, so that waiting for it takes one request a round.
  std::optional<NodeId> failed_node_;
  // Why the last attempt deleted nothing. Empty if it did, or if a reader keeps the objects.
  std::string wait_reason_;
  std::string problem_;
  Status listing_status_ = Ok{};
  TimePoint next_listing_time_;
  TaskScope tasks_;
};

}  // namespace wintrail
