// Gets one answer for a shard from whichever of its replicas can give it. For the event loop thread.
//
// A request goes to the best replica of MachineHealth. When it takes longer than a cheap query should, the client asks
// that replica for its progress. If the replica does not say, has no snapshot yet, has stalled or has lost its
// rank, the request also goes to the next one. If it is scanning, the query is merely expensive, and is left alone.
// Within a budget, an urgent request is hedged sooner, by the observed round trips. See journal/query-hedging.md.
#pragma once

#include <functional>
#include <memory>

#include "common/latency_quantile.h"
#include "coordination/cluster_map.h"
#include "flow_control/request_outcomes.h"
#include "query/gateway/progress_monitor.h"
#include "query/requests.h"
#include "query/shard/shard_server.h"

namespace wintrail {

// A request for more lines first waits for link credit.
inline constexpr uint32_t kMaxUnpacedLineCount = 512;

using ShardReplies = std::vector<std::pair<ShardId, ShardQueryReply>>;

// True if the query itself is at fault, so that another replica would say the same.
bool is_final_error(const Error& error);

class ShardClient {
 public:
  ShardClient(QueryContext& context, ClusterMapSource get_map);

  // `request.timeout` is the query's remaining time. `options` must outlive the call. `shard_count` is that of the
  // query. A continuation outwaits an overload, because its failure would break off a response that has begun. With a
  // lease, a replica that has removed lines since `first_state` answers only if no other can.
  Task<Result<ShardQueryReply>> query_shard(ShardQueryRequest request, const ReadOptions& options, size_t shard_count,
                                            bool is_continuation, std::optional<SnapshotState> first_state);
  // Sends NodeQueryRequests to the nodes that are the best replicas for many of `requests`, without a failover. Yields
  // their answers, and leaves the other requests in `requests`, which must outlive the call.
  Task<ShardReplies> query_nodes(std::vector<ShardQueryRequest>& requests);

  // Returns once a replica of `shard` has passed `position` or failed, or after `timeout`.
  Task<> wait_for_shard(ShardId shard, Position position, Duration timeout);

  // Does not wait for the reply. A lease also expires by itself.
  void end_lease(NodeId node, uint64_t lease_id) { tasks_.spawn_task(send_lease_end(node, lease_id)); }

  const RequestOutcomes& get_outcomes() const { return outcomes_; }

 private:
  struct Attempt;

  Duration get_hedge_delay(NodeId node, bool is_urgent);
  // Returns std::nullopt if the budget has no early hedge.
  std::optional<ProgressMonitor::EarlyProbe> plan_early_probe(NodeId node);
  // False in a general overload, which a hedge at `node` would only multiply.
  bool may_hedge_request(ShardId shard, NodeId node);
  // Tries each replica once. Yields the first answer, or nothing after adding each replica's error to `errors`.
  Task<std::optional<Result<ShardQueryReply>>> race_replicas(ShardQueryRequest& request, bool is_urgent,
                                                             std::optional<SnapshotState> first_state,
                                                             std::vector<Error>& errors);
  Task<> call_replica(Attempt& attempt, const ShardQueryRequest& request, Signal& changed);
  Task<> call_shared_node(NodeId node, NodeQueryRequest request, ShardReplies& replies,
                          std::vector<ShardQueryRequest>& unanswered);
  Task<> send_lease_end(NodeId node, uint64_t lease_id);

  QueryContext& context_;
  ClusterMapSource get_map_;
  ProgressMonitor monitor_;
  RequestOutcomes outcomes_;
  size_t hedge_count_ = 0;  // In progress.
  // Of the time by which a round trip exceeds its machine's shortest one.
  LatencyQuantile queueing_delay_;
  // Each urgent request that is answered without a hedge adds 1, and a hedge of a kLate request takes kEarlyHedgeCost.
  size_t early_hedge_budget_ = 0;
  TaskScope tasks_;
};

}  // namespace wintrail
