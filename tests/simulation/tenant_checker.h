// Changes the retentions of tenants, and judges their expiry and their usage.
#pragma once

#include "replica/removal/mask_cache.h"
#include "simulation/promise_checker.h"

namespace wintrail {

class TenantChecker {
 public:
  TenantChecker(SimulatedCluster& cluster, PromiseChecker& promises);

  // One attempt at `node`. Attempts must not overlap. Without `retention`, the tenant follows the cluster's.
  Task<Status> set_retention(NodeId node, std::string tenant, std::optional<Duration> retention);
  // From here on, any earlier retention may apply again.
  void record_give_up() { has_given_up_ = true; }
  // True once an entry that check_entry has accepted masks the piece.
  bool has_expired(PieceId id) const { return expired_pieces_.contains(id); }
  // For rounds without checks: true if an expiry has masked the piece, and its tenant has had a short retention.
  bool may_have_expired(PieceId id) const;

  // Call this for every entry, also without checks, once the inventory is current.
  void record_entry(const LogEntry& entry);

  // Call this after every event. It samples which blocks are only in the logs of nodes that are down.
  void record_outages();

  // No entry expires a row before its tenant's retention, and an insert counts exactly its own rows.
  void check_entry(ShardId shard, ChainPoint point);
  // Describes a row that `snapshot` shows although its part has passed its tenant's retention in `map`. The time
  // in which every node with the row in its log was down does not count: see KnownRetentionBugs.
  std::optional<std::string> find_overdue_row(const Snapshot& snapshot, const ClusterMap& map);
  // Compares the report of `node` with the log's model and the rows of its parts. The cluster must have converged.
  Task<Status> check_usage(NodeId node, ShardId shard);

 private:
  struct RetentionBound {
    // Of the last acknowledged lengthening, and every attempt since.
    Duration current;
    Duration lowest;
  };

  RetentionBound& get_bound(const std::string& tenant);
  const std::string& get_contents(const LoggedPart& part) const;
  MaskFile read_masks(const LogEntry& entry) const;
  const PieceOwner& get_owner(PieceId id, const ModelBlock& block);
  void check_expiry(PieceId id, const ModelBlock& block);
  void check_masks(ShardId shard, const ModelEntry& added);
  void check_received_totals(const ModelEntry& added);

  SimulatedCluster& cluster_;
  PromiseChecker& promises_;
  std::map<std::string, RetentionBound> bounds_;
  std::map<PieceId, PieceOwner> owners_;
  std::set<PieceId> expired_pieces_;
  std::map<PartId, LoggedPart> logged_parts_;
  // The tenant of each piece that an expiry has masked, on any fork.
  std::map<PieceId, std::string> masked_piece_tenants_;
  bool has_given_up_ = false;
  std::map<const ModelBlock*, Duration> outage_durations_;
  TimePoint outage_sample_time_;
};

}  // namespace wintrail
