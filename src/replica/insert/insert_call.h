// The outcomes of one request's pieces, which the inserters of their shards set. For the event loop thread.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replica/insert/insert_messages.h"
#include "runtime/async.h"

namespace wintrail {

class InsertCall {
 public:
  // A longer `timeout` is cut to what a commit can need.
  InsertCall(Runtime& runtime, std::span<const ShardBatch> batches, Duration timeout, Duration part_interval);

  // Pieces are numbered through all batches. `batch_index` may be the number of batches.
  uint32_t get_first_piece_index(size_t batch_index) const { return first_piece_indexes_[batch_index]; }
  TimePoint get_deadline() const { return deadline_; }
  bool is_complete() const { return pending_count_ == 0; }

  // Only the first outcome of a piece counts.
  void set_reply(size_t piece_index, InsertPieceReply reply);
  void set_failure(size_t piece_index, const Error& error, std::optional<NodeId> writer = std::nullopt);
  void fail_batch(size_t batch_index, const Error& error);

  // Waits until the outcomes that the last wait did not find are worth a reply. At the deadline, the pending pieces
  // fail.
  Task<> wait_for_outcomes();
  // Yields false at the deadline.
  Task<bool> wait_until_complete();
  // Sets the outcomes and their run lengths. No run crosses the end of a batch.
  InsertPiecesReply list_outcomes() const;

  static Error make_timeout_error();

 private:
  struct PieceState {
    bool operator==(const PieceState&) const = default;

    Position position;
    EpochBlock preceding_block;
    uint32_t failure_number = 0;  // 1 more than an index in failures_, or 0.
    bool is_duplicate = false;
    bool has_omitted_rows = false;
    bool has_outcome = false;
  };

  void count_outcome(bool is_failure);

  std::vector<PieceState> states_;
  size_t pending_count_ = 0;
  // When the outcomes that no reply has carried yet are sent at the latest.
  TimePoint reply_time_ = kNoDeadline;
  TimePoint deadline_;
  Runtime& runtime_;
  Signal reply_time_changed_;
  absl::InlinedVector<uint32_t, 12> first_piece_indexes_{0};
  // Consecutive equal failures share an element.
  std::vector<PieceOutcome> failures_;
};

}  // namespace wintrail
