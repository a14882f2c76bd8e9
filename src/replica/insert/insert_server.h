// Serves gateways: reads offered rows as buffers and the link have room, hands each shard's batches to its Inserter,
// and collects the outcomes into one reply. For the event loop thread.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "replica/insert/inserter.h"

namespace wintrail {

class InsertServer {
 public:
  // The result keeps the inserter's replica alive.
  using InserterSource = std::function<Result<std::shared_ptr<Inserter>>(ShardId)>;

  InsertServer(NodeContext& context, InserterSource find_inserter);

 private:
  struct ShardBatches {
    ShardId shard;
    absl::InlinedVector<uint32_t, 4> batch_indexes;
    // Its budget must outlive `reservations`, even if the replica is removed meanwhile.
    std::shared_ptr<Inserter> inserter;
    Inserter::Reservations reservations;
    std::optional<EpochBlock> dated_block;  // See Inserter::Arrival.
  };
  using BatchesByShard = std::vector<ShardBatches>;
  using Inserters = absl::InlinedVector<std::shared_ptr<Inserter>, 12>;

  static BatchesByShard group_batches(const std::vector<ShardBatch>& batches);
  Task<Result<InsertPiecesReply>> serve_insert(NodeId gateway, InsertPiecesRequest request);
  Task<Status> reserve_buffers(const InsertPiecesRequest& request, BatchesByShard& shards, TimePoint deadline);
  // Fails with kOverloaded if the link has no room by `start_deadline`, or the rows have not arrived by `deadline`.
  Task<Status> read_rows(NodeId gateway, InsertPiecesRequest& request, Duration wait_time, TimePoint start_deadline,
                         TimePoint deadline);
  // Yields the time since the gateway sent `request`. It asks for that time, and sets each dated_block, only if a batch
  // has no recent preceding_block. Otherwise, and after a failure, it yields the time since `start_time`.
  Task<Duration> measure_call_age(NodeId gateway, const InsertPiecesRequest& request, BatchesByShard& shards,
                                  TimePoint start_time);
  // Returns the inserters that must live until `call` is complete or its deadline has passed.
  Inserters submit_batches(const std::shared_ptr<InsertCall>& call, InsertPiecesRequest request, BatchesByShard shards,
                           Duration age);
  InsertPiecesReply make_reply(const InsertCall& call, TimePoint start_time) const;
  Task<Result<InsertPiecesReply>> continue_call(InsertCallId id);
  Task<> keep_call_open(InsertCallId id, std::shared_ptr<InsertCall> call, Inserters inserters);

  NodeContext& context_;
  InserterSource find_inserter_;
  // Those whose last reply lacked outcomes.
  std::map<InsertCallId, std::shared_ptr<InsertCall>> open_calls_;
  TaskScope tasks_;
};

}  // namespace wintrail
