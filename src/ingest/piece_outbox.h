// Sends pieces to writers and reports each outcome. For the event loop thread.
//
// A call costs about 20 us, mostly in cache misses when its reply comes a second later. So a busy gateway collects each
// shard's pieces, and sends them in one call at a flush time of the SealSchedule. See journal/transport.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replica/replica_host.h"
#include "replication/seal_policy.h"

namespace wintrail {

// Receives exactly one outcome for each attempt, unless the outbox is destroyed first.
class AttemptObserver {
 public:
  virtual ~AttemptObserver() = default;
  virtual void record_outcome(size_t piece_index, NodeId node, const PieceOutcome& outcome, TimePoint now) = 0;
};

struct PieceAttempt {
  std::shared_ptr<AttemptObserver> observer;
  size_t piece_index = 0;
};

class PieceOutbox {
 public:
  using Call = Task<Result<std::vector<PieceOutcome>>>;
  // Calls ReplicaHost::insert_pieces of this node.
  using LocalWriter = std::function<Call(InsertPiecesRequest)>;

  struct Destination {
    NodeId node;
    TimePoint deadline;
    bool is_resent = false;
  };

  PieceOutbox(NodeEnvironment environment, LocalWriter local_writer, Duration part_interval);
  PieceOutbox(const PieceOutbox&) = delete;
  PieceOutbox& operator=(const PieceOutbox&) = delete;
  ~PieceOutbox();

  // The outcome may be reported before this returns.
  void send_piece(const InsertPieceRequest& piece, Destination destination, PieceAttempt attempt);

 private:
  struct Message {
    Destination destination;
    std::vector<InsertPieceRequest> pieces;
    std::vector<PieceAttempt> attempts;
    size_t byte_count = 0;
    TimePoint flush_time = kNoDeadline;
  };

  Duration select_flush_delay(const InsertPieceRequest& piece, const Destination& destination) const;
  void schedule_flush(TimePoint time);
  void flush_messages();
  void send_message(Message message, Duration max_delay = 0s);
  Call call_writer(const Destination& destination, std::vector<InsertPieceRequest> pieces, Duration max_delay,
                   GrantId grant = {});
  // For one piece.
  Call call_writer_when_granted(Destination destination, std::vector<InsertPieceRequest> pieces);
  Task<> report_outcomes(Call call, NodeId node, std::vector<PieceAttempt> attempts);

  NodeEnvironment environment_;
  LocalWriter local_writer_;
  SealSchedule schedule_;
  // Indexed by shard.
  std::vector<Message> held_messages_;
  std::optional<TimerId> flush_timer_;
  TimePoint flush_time_ = kNoDeadline;
  uint64_t active_attempt_count_ = 0;
  TaskScope calls_;
};

}  // namespace wintrail
