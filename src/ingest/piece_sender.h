// Delivers the pieces of one batch to their shards' writers. For the event loop thread.
//
// A piece goes to the first responsive replica in placement order that is not recovering. After an error, or when a
// writer is slow, it also goes to the next one; the batch key makes that safe. Only the injected runtime and network
// are used, so the simulator runs this code unchanged.
#pragma once

#include <map>
#include <vector>

#include "common/fair_budget.h"
#include "ingest/congestion_monitor.h"
#include "ingest/piece_outbox.h"

namespace wintrail {

class PieceSender {
 public:
  using LocalWriter = PieceOutbox::LocalWriter;

  // `request_timeout` applies to a `part_interval` of up to a second; a longer interval extends it.
  PieceSender(NodeEnvironment environment, LocalWriter local_writer, Duration part_interval = 1s,
              Duration request_timeout = 5s);

  // Yields the replies in the order of `pieces`. On an error, Error::is_outcome_unknown is false only if every attempt
  // of every piece was explicitly refused. `reservation` is held until the last attempt ends, because an attempt keeps
  // the buffer that the pieces share.
  Task<Result<std::vector<InsertPieceReply>>> send_pieces(std::vector<InsertPieceRequest> pieces,
                                                          FairBudget::Reservation reservation = {});

  // Returns the error with which a new batch is refused at once, if there is one.
  Status check_quorum() const;
  // True while this node's event loop is saturated, or most pieces are answered late.
  bool is_congested() const;
  bool are_most_pieces_late() const;

  uint64_t get_resent_piece_count() const { return resent_piece_count_; }

 private:
  class Delivery;

  bool take_hedge_token();

  NodeEnvironment environment_;
  Duration part_interval_;
  Duration request_timeout_;
  // Until when each replica that could not take inserts is tried last.
  std::map<std::pair<ShardId, NodeId>, TimePoint> avoided_replicas_;
  CongestionMonitor congestion_;
  // One for each first attempt, up to a limit.
  uint64_t hedge_credit_ = 0;
  uint64_t resent_piece_count_ = 0;
  TimePoint next_slow_report_time_;
  PieceOutbox outbox_;
};

}  // namespace wintrail
