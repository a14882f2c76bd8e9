// Delivers the pieces of one batch to their shards' writers. For the event loop thread.
//
// A piece has one attempt at a time, in a ShardBatch for the best replica of MachineHealth. Only after an error does it
// get state of its own, and go to the next replica; the batch key makes that safe. Only the injected runtime and
// network are used, so the simulator runs this code unchanged.
#pragma once

#include <vector>

#include "common/fair_budget.h"
#include "flow_control/request_outcomes.h"
#include "ingest/piece_outbox.h"
#include "ingest/shard_outages.h"

namespace wintrail {

struct DeliveryOptions {
  uint64_t tenant_hash = 0;
  // Held until the last attempt ends, because an attempt keeps the buffer that the pieces share.
  FairBudget::Reservation reservation;
  // Optional. Called once no piece waits for credit any more, unless the delivery has ended. It gets the pieces'
  // longest transit time.
  std::function<void(Duration)> on_transferred;
  // An earlier delivery has used up the part interval.
  bool is_resent = false;
};

// False for an error that concerns one request or sender, while its shards take other inserts.
bool is_insert_outage(const Error& error);

class PieceSender {
 public:
  class Delivery;

  // `request_timeout` applies to a `part_interval` of up to a second; a longer interval extends it.
  PieceSender(NodeEnvironment environment, Duration part_interval, Duration deduplication_time,
              Duration request_timeout = 5s);

  // Yields the replies in the order of the pieces. On an error, Error::is_outcome_unknown is false only if every
  // attempt of every piece was refused. An error for which is_stale_routing holds ends the delivery at once. A piece
  // that ShardOutages refuses does not keep the others from being stored.
  //
  // After a stale routing, `*stale_delivery` keeps the delivery's replies and active attempts. The next call for that
  // batch adopts those of the unchanged pieces instead of sending them again.
  Task<Result<std::vector<InsertPieceReply>>> send_pieces(OutgoingBatch batch, DeliveryOptions options = {},
                                                          std::shared_ptr<Delivery>* stale_delivery = nullptr);

  // Returns the error with which a new batch is refused at once, if there is one.
  Status check_quorum() const;

  uint64_t get_resent_piece_count() const { return resent_piece_count_; }
  const WriterClient& get_client() const { return outbox_.get_client(); }
  RequestOutcomes& get_outcomes() { return outcomes_; }

 private:
  // The first attempts of a shard's pieces share a ranking of its replicas.
  struct ShardRoute {
    NodeId writer;
    TimePoint expiry_time = TimePoint::min();
  };

  // Returns std::nullopt if the shard is not in the cluster map.
  std::optional<NodeId> select_writer(ShardId shard, TimePoint now);

  NodeEnvironment environment_;
  Duration part_interval_;
  Duration request_timeout_;
  uint64_t resent_piece_count_ = 0;
  RequestOutcomes outcomes_;
  ShardOutages outages_;
  TimePoint next_slow_report_time_;
  std::vector<ShardRoute> routes_;  // Indexed by shard.
  std::map<ShardId, TimePoint> next_retry_times_;
  PieceOutbox outbox_;
};

}  // namespace wintrail
