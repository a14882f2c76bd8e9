// The outcomes of one request's pieces, which the inserters of their shards set. For the event loop thread.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replica/insert/insert_messages.h"
#include "runtime/async.h"

namespace wintrail {

class InsertCall {
 public:
  // A longer `timeout` is cut to what a commit can need.
  InsertCall(Runtime& runtime, size_t piece_count, Duration timeout, Duration part_interval);

  TimePoint get_deadline() const { return deadline_; }
  bool is_complete() const { return pending_count_ == 0; }

  // Only the first outcome of a piece counts.
  void set_reply(size_t piece_index, InsertPieceReply reply);
  void set_failure(size_t piece_index, const Error& error, std::optional<NodeId> writer = std::nullopt);
  // A call has left the cache by the time its pieces are committed.
  void prefetch_piece(size_t piece_index) const { __builtin_prefetch(&states_[piece_index]); }

  // Waits until the outcomes that the last wait did not find are worth a reply. At the deadline, the pending pieces
  // fail.
  Task<> wait_for_outcomes();
  // Yields false at the deadline.
  Task<bool> wait_until_complete();
  std::vector<std::optional<PieceOutcome>> list_outcomes() const;

  static Error make_timeout_error();

 private:
  struct PieceState {
    Position position;
    bool is_duplicate = false;
    bool has_omitted_rows = false;
    bool has_outcome = false;
  };

  void count_outcome(bool is_failure);

  std::vector<PieceState> states_;
  size_t pending_count_;
  // When the outcomes that no reply has carried yet are sent at the latest.
  TimePoint reply_time_ = kNoDeadline;
  TimePoint deadline_;
  Runtime& runtime_;
  Signal reply_time_changed_;
  std::map<size_t, PieceOutcome> failures_;
};

}  // namespace wintrail
