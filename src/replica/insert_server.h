// Serves gateways: reads offered rows as buffers and the link have room, hands each shard's pieces to its Inserter, and
// collects the outcomes into one reply. For the event loop thread.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "replica/inserter.h"

namespace wintrail {

class InsertServer {
 public:
  // The result keeps the inserter's replica alive.
  using InserterSource = std::function<Result<std::shared_ptr<Inserter>>(ShardId)>;

  InsertServer(NodeContext& context, InserterSource find_inserter);

 private:
  struct Call {
    std::vector<std::optional<PieceOutcome>> outcomes;
    Signal reply_time_changed;
    size_t pending_piece_count = 0;
    // When the outcomes that no reply has carried yet are sent at the latest.
    TimePoint reply_time = kNoDeadline;
  };
  struct ShardPieces {
    std::vector<size_t> piece_indexes;
    // Its budget must outlive `reservations`, even if the replica is removed meanwhile.
    std::shared_ptr<Inserter> inserter;
    Inserter::Reservations reservations;
  };
  using PiecesByShard = std::map<ShardId, ShardPieces>;

  Task<Result<InsertPiecesReply>> serve_insert(NodeId gateway, InsertPiecesRequest request);
  Task<Status> reserve_buffers(const InsertPiecesRequest& request, PiecesByShard& shards, TimePoint deadline);
  // Fails with kOverloaded if the link has no room by `start_deadline`, or the rows have not arrived by `deadline`.
  Task<Status> read_rows(NodeId gateway, InsertPiecesRequest& request, Duration wait_time, TimePoint start_deadline,
                         TimePoint deadline);
  Task<> insert_into_shard(std::shared_ptr<Call> call, InsertShardRequest request, ShardPieces pieces);
  Task<Result<InsertPiecesReply>> wait_for_reply(InsertCallId id, std::shared_ptr<Call> call, TimePoint start_time);
  Task<Result<InsertPiecesReply>> continue_call(InsertCallId id);
  Task<> expire_call(InsertCallId id);

  NodeContext& context_;
  InserterSource find_inserter_;
  // Those whose last reply lacked outcomes.
  std::map<InsertCallId, std::shared_ptr<Call>> open_calls_;
  TaskScope tasks_;
};

}  // namespace wintrail
