// Tells a cluster from a copy of its disks, which has the same id and names the same objects. Neither may then delete
// one.
//
// At each interval, a replica of shard 0 logs a random id, and then writes an object with that name: an announcement.
// An announcement that the log does not know is from another history. It stays in the bucket until the operator adopts
// it, so a cluster is also noticed after it has stopped. Both sides are here.
#pragma once

#include "replica/quorum.h"
#include "replica/tier/tier_messages.h"

namespace wintrail {

// Sends `request` to the replicas of shard 0, until one of them succeeds.
Task<Result<std::vector<uint64_t>>> request_announcements(NodeEnvironment environment, AnnouncementsRequest request);

// Succeeds if no other cluster has used the cluster's directory. Fails with kConflict if one has.
Task<Status> check_sole_cluster(NodeEnvironment environment);

class ClusterAnnouncer {
 public:
  ClusterAnnouncer(ShardCore& core, Quorum& quorum);

  Task<Result<std::vector<uint64_t>>> serve_request(AnnouncementsRequest request);
  // Empty unless this replica's last listing had another cluster's announcement.
  const std::string& get_problem() const { return problem_; }

 private:
  // From the ids to the names of their objects.
  using Listing = std::multimap<uint64_t, std::string>;

  bool is_enabled() const;
  ObjectAddress get_directory() const;
  // Notes the times of new entries.
  void observe_log();
  Task<> announce_periodically();
  Task<Status> announce_cluster();
  // On success, the log has the entry of each of the cluster's own announcements in the result.
  Task<Result<Listing>> list_announcements();
  std::vector<uint64_t> list_foreign_ids(const Listing& listing) const;
  Task<Status> log_step(TierStep step);

  ShardCore& core_;
  Quorum& quorum_;
  std::optional<uint64_t> last_id_;
  TimePoint last_announcement_time_;
  Position adoption_position_;
  // Another cluster that runs has announced itself a few intervals after this.
  TimePoint observation_start_time_;
  TimePoint listing_time_;
  bool has_write_failed_ = false;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace wintrail
