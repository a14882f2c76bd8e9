// A gateway's calls to writers: sends messages, serves the rows of offers, keeps each writer's credit, and hands an
// overdue machine's shards over. For the event loop thread. See journal/byte-credits.md.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "flow_control/guaranteed_rate.h"
#include "flow_control/node_environment.h"
#include "flow_control/request_outcomes.h"
#include "ingest/outgoing_batch.h"
#include "ingest/preceding_blocks.h"
#include "shard_state/seal_policy.h"

namespace wintrail {

// Receives exactly one outcome for each attempt, unless the client is destroyed first.
class AttemptObserver {
 public:
  virtual ~AttemptObserver() = default;
  // The piece waits for credit no longer: it will be pushed, or its writer has read it. `transit_time` is the part of
  // the wait that it spent on the network.
  virtual void record_transfer(size_t piece_index, Duration transit_time) = 0;
  virtual void record_outcome(size_t piece_index, const PieceOutcome& outcome) = 0;
};

struct PieceAttempt {
  std::shared_ptr<AttemptObserver> observer;
  // What the observer will write for the outcome. It leaves the cache while the piece waits for its seal.
  const void* prefetch_address = nullptr;
  uint32_t piece_index = 0;
};

// The pieces that travel in one ShardBatch.
struct PendingBatch {
  // Gets its table, rows, age and preceding block when the message is sent.
  ShardBatch batch;
  bool is_shared = false;               // Further pieces may join it.
  TimePoint origin_time = kNoDeadline;  // The earliest of its pieces.
  // For each piece. The first two are empty from then on.
  std::vector<PieceEntry> entries;
  std::vector<RowSelection> selections;
  std::vector<PieceAttempt> attempts;
  uint64_t charged_bytes = 0;
};

struct PieceMessage {
  NodeId writer;
  // When its first piece arrived.
  TimePoint start_time;
  TimePoint deadline;
  // Set if the rows are offered instead of pushed. The service hash is 0 for a mix of services that are not busy.
  std::optional<Flow> offer_flow;
  bool is_resent = false;
  // For an offer: the GuaranteedRate covers every piece.
  bool is_guaranteed = true;
  std::vector<PendingBatch> batches;
  uint64_t charged_bytes = 0;
};

enum class TransferMode : uint8_t { kPush, kGuaranteedOffer, kOffer };

class WriterClient {
 public:
  // More would hold up the other messages of the connection.
  static constexpr uint64_t kMaxPushedMessageBytes = 256 << 10;

  // `outcomes` gets each shard's successes, and must outlive this.
  WriterClient(NodeEnvironment environment, Duration part_interval, Duration deduplication_time,
               RequestOutcomes& outcomes);

  // The credit of a pushed piece returns when its message is answered.
  TransferMode select_transfer_mode(NodeId writer, const OutgoingPiece& piece, TimePoint now);
  size_t count_open_calls(NodeId writer) { return get_writer(writer).open_call_count; }
  SealSchedule get_seal_schedule() const;
  // What the wall clock of `writer` will show when a message that is sent now arrives, to within a flush period.
  int64_t predict_arrival_time(NodeId writer);
  // True for a while after any writer was congested or late.
  bool is_cluster_busy(TimePoint now) const { return now < busy_end_time_; }
  void send_message(PieceMessage message);

  uint64_t get_message_count() const { return message_count_; }
  uint64_t get_offer_count() const { return offer_count_; }

 private:
  struct Writer {
    bool may_use_credit(PieceClass piece_class, TimePoint now) const {
      return piece_class == PieceClass::kOrdinary ||
             (piece_class == PieceClass::kBusyService && now >= congestion_end_time);
    }

    // The bytes that may be pushed and unanswered. It grows by what the writer reads without delay.
    uint64_t credit_bytes = kMaxPushedMessageBytes;
    uint64_t pushed_bytes = 0;
    TimePoint congestion_end_time;
    // Until then, it is congested by more than its shards' guaranteed rates.
    TimePoint overload_end_time;
    size_t open_call_count = 0;
    // Its clock at a message's arrival minus this node's at the sending, smoothed.
    Duration arrival_offset{};
  };
  struct Call {
    PieceMessage message;
    TimePoint send_time;
    // From when the writer has a part interval to answer. kNoDeadline while a busy service's offer waits its turn.
    TimePoint service_start_time;
    // False while the writer lacks some rows, and so can have stored none.
    bool is_transferred = false;
    // Every attempt has its outcome, so no further row may be sent.
    bool has_failed = false;
  };

  Writer& get_writer(NodeId node);
  Task<> run_call(InsertCallId id);
  Task<Result<InsertPiecesReply>> start_call(InsertCallId id, Call& call);
  // Copies the rows of each batch's pieces into one row batch.
  Task<Status> gather_batches(PieceMessage& message);
  void record_arrival(NodeId writer, TimePoint send_time, int64_t arrival_unix_time_ns);
  // Returns false if some outcomes are still absent.
  bool report_outcomes(Call& call, const InsertPiecesReply& reply);
  void fail_call(Call& call, Error error) const;
  Task<Result<std::vector<SharedBytes>>> serve_rows(ReadRowsRequest request);
  Task<Result<Duration>> serve_call_age(InsertCallId id);
  void finish_transfer(Call& call, const ReadRowsRequest& request);
  void reduce_credit(const Call& call);
  Task<> monitor_calls();
  // False if a shard of the call has lost a replica. Each commit then needs both others, whichever of them writes.
  bool can_bypass_writer(const Call& call) const;
  // True if every shard that `call` waits for has been acknowledged by that writer since `start_time`.
  bool has_progress_since(const Call& call, TimePoint start_time) const;
  void hand_over_overdue_writers();

  NodeEnvironment environment_;
  Duration part_interval_;
  Duration deduplication_time_;
  RequestOutcomes& outcomes_;
  PrecedingBlocks preceding_blocks_;
  std::vector<Writer> writers_;  // Indexed by node.
  // Indexed by shard, so that a guarantee moves with a handover.
  std::vector<GuaranteedRate> guaranteed_rates_;
  // Ids are consecutive, so these are in the order of their start.
  std::map<InsertCallId, Call> calls_;
  InsertCallId last_call_id_;
  // By machine index: when it last had a late call.
  std::map<size_t, TimePoint> late_times_;
  absl::flat_hash_map<std::pair<NodeId, ShardId>, TimePoint> success_times_;
  TimePoint busy_end_time_;
  uint64_t message_count_ = 0;
  uint64_t offer_count_ = 0;
  TaskScope monitor_;
  TaskScope tasks_;
};

}  // namespace wintrail
