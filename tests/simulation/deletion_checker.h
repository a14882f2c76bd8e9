// Deletes whole pieces, and judges reads and disks by what the client was told.
#pragma once

#include <set>

#include "simulation/promise_checker.h"

namespace wintrail {

class DeletionChecker {
 public:
  DeletionChecker(SimulatedCluster& cluster, PromiseChecker& promises) : cluster_(cluster), promises_(promises) {}

  // One attempt at the replica on `node`. Yields the number of rows.
  Task<Result<uint64_t>> delete_pieces(NodeId node, ShardId shard, std::set<PieceId> pieces);

  // A fresh read shows no piece whose deletion was acknowledged before it, and every read shows all other pieces.
  void check_snapshot(NodeId node, const Snapshot& snapshot, const ReadExpectation& expectation);
  // At a CompleteDeletion entry, no file on any disk holds a deleted piece.
  void check_entry(ShardId shard, const EncodedEntry& encoded);
  // The ids of the deletions of `piece` that were acknowledged by `time`, and that no give-up has lost.
  std::vector<uint64_t> list_acknowledged_deletions(PieceId piece, TimePoint time) const;
  // Forgets the deletions that only the given-up nodes have recorded.
  void record_restore(ShardId shard);
  void record_disk_loss(NodeId node) { disk_loss_times_[node] = cluster_.get_time(); }

 private:
  struct Deletion {
    ShardId shard;
    // Those that were acknowledged when the attempt began.
    std::set<PieceId> pieces;
    TimePoint start_time;
    std::vector<const ModelEntry*> confirmations;
    std::optional<TimePoint> acknowledgement_time;
  };

  const std::vector<PieceId>& read_visible_pieces(const VisiblePart& visible);
  std::vector<PieceId> read_file_pieces(ShardId shard, const std::string& path, std::string_view contents);
  void check_files(const Deletion& deletion);

  SimulatedCluster& cluster_;
  PromiseChecker& promises_;
  // By request id.
  std::map<uint64_t, Deletion> deletions_;
  std::map<NodeId, TimePoint> disk_loss_times_;
  // By the checksums of the part and of its mask file.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<PieceId>> visible_pieces_;
};

}  // namespace wintrail
