// The read path of a replica: learns how far it must be, waits for that, and hands out a snapshot.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "common/latency_quantile.h"
#include "replica/shard_core.h"

namespace wintrail {

class SnapshotSource {
 public:
  // A probe whose SyncLogRequest shares a message with those of other shards. See shared_probe.h.
  struct SharedProbe {
    NodeId peer;
    uint64_t generation = 0;
    ReplicaSet replicas;
  };

  explicit SnapshotSource(ShardCore& core);

  Task<Result<std::shared_ptr<const Snapshot>>> acquire_snapshot(ReadRequirement requirement);
  // Returns std::nullopt unless one exchange with a peer can prove the log fresh.
  std::optional<SharedProbe> start_shared_probe() const;
  // `reply` answers a request that was sent after start_shared_probe. Yields what a default acquire_snapshot would, or
  // null where that would wait, send another message or fail.
  Task<std::shared_ptr<const Snapshot>> finish_shared_probe(const SharedProbe& probe, const LogExchange& reply);
  // The blocks and position that a snapshot would have now, without its parts.
  Result<Snapshot> find_visible_point();
  Result<std::shared_ptr<const Snapshot>> get_snapshot();
  // A cached snapshot pins files, so it must not outlive a change for long.
  void release_stale_snapshot();

 private:
  Status check_readability() const;
  std::vector<VisiblePart> list_visible_parts(BlockRange blocks);
  Status check_min_position(const ReadRequirement& requirement) const;
  // As LogChain::relate_point, but also knows the points that this process has trimmed.
  ChainRelation relate_point(ChainPoint point) const;
  Task<> remember_points();
  Task<> confirm_head();
  Task<Status> wait_for_probe(TimePoint deadline);
  Task<> run_probes();
  Task<Status> probe_log();
  // The preferred one is first.
  ReplicaSet list_voting_peers() const;
  Task<Status> probe_peers();
  Task<Status> probe_peer(NodeId peer);

  ShardCore& core_;
  std::shared_ptr<Snapshot> snapshot_;
  // The leading parts of the last snapshot that are still current. Copying thousands would cost as much as a query.
  std::vector<VisiblePart> unchanged_parts_;
  // The log's position at the first snapshot after it became current.
  std::optional<Position> start_position_;
  uint64_t snapshot_revision_ = 0;
  // The last block that was ever visible, and the generation of the log then. A gap before it is damage, not lag.
  std::pair<uint64_t, BlockNumber> highest_visible_;
  // Ascending points of the log of that generation. A cursor with an unconfirmed entry outlives the log's own entries.
  std::deque<ChainPoint> points_;
  uint64_t points_generation_ = 0;

  // A read may use only a probe that started after it arrived.
  uint64_t started_probe_count_ = 0;
  uint64_t requested_probe_count_ = 0;
  uint64_t finished_probe_count_ = 0;
  Status probe_status_ = Ok{};
  NodeId preferred_peer_;
  // Of the time until a probe's first successful reply.
  LatencyQuantile probe_latency_;
  // A read with ReadUrgency::kHedge waits for the next probe.
  bool has_hedged_read_ = false;
  Signal probes_changed_;
  TaskScope tasks_;
};

}  // namespace wintrail
