// Clients that name services instead of shards, as real ones do. They check the promises across routing changes.
#pragma once

#include "coordination/service_locator.h"
#include "simulation/checked_cluster.h"

namespace wintrail {

class RoutedClient {
 public:
  explicit RoutedClient(CheckedCluster& cluster) : cluster_(cluster), checker_(cluster.get_checker()) {}

  // One piece for each of `services`. Their `shard` has no meaning.
  std::vector<TestPiece> make_batch(const std::vector<std::string>& services);
  // One attempt through the BatchRouter of `gateway`, with whatever map that node has.
  Task<Result<BatchReceipt>> insert_batch(NodeId gateway, std::vector<TestPiece> pieces);
  // Selects shards as the query gateway does, and reads each on the replica that `replica_index` selects.
  // P7: those shards must include each one on which a piece of `service` from `first_piece` on was acknowledged, and
  // has not expired. Yields their number.
  Task<Result<size_t>> read_service(NodeId gateway, std::string service, size_t replica_index = 0,
                                    PieceId first_piece = {});
  // P6: no piece is on two shards, unless the first copy had left its deduplication window. P7: no horizon that a
  // read has seen hides a stored piece, be it unacknowledged or recovered from another branch. Call this after
  // convergence.
  void check_stored_pieces();

 private:
  void check_acknowledgement(TestPiece piece, const Positions& positions, TimePoint start_time);
  bool has_left_window(const ModelBlock& block, TimePoint attempt_time, TimePoint time) const;

  CheckedCluster& cluster_;
  PromiseChecker& checker_;
  std::map<PieceId, std::string> piece_services_;
  std::map<std::string, std::vector<std::pair<PieceId, const ModelBlock*>>> acknowledged_blocks_;
  // Shared by all gateways, so that a wrong horizon has the most effect.
  ServiceLocator locator_;
};

// Like RoutedClient::insert_batch, without its checks.
Task<Result<BatchReceipt>> send_routed_batch(CheckedCluster& cluster, NodeId gateway, std::vector<TestPiece> pieces);
Task<Status> add_shards_on_node(CheckedCluster& cluster, NodeId node, uint32_t shard_count,
                                std::optional<uint32_t> shards_per_group = {});
// Gives `service` the shards from `first_shard` on, as many of `shard_count` as that node's routing has.
Task<Status> spread_service_on_node(CheckedCluster& cluster, NodeId node, const std::string& service,
                                    ShardId first_shard, uint32_t shard_count);

}  // namespace wintrail
