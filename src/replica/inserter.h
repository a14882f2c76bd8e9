// The write path of a replica: buffer, seal, stage on two machines, append, confirm on two replicas, answer.
// Any replica may do this at any time; two at once cost a conflict, never a wrong result, and one that keeps losing
// yields its pieces to the other. While another replica writes, the standby keeps its key index current, so that it can
// take over at once.
#pragma once

#include <memory>
#include <vector>

#include "replica/insert_messages.h"
#include "replica/routing_log.h"
#include "shard_state/seal_policy.h"

namespace wintrail {

class Inserter {
 public:
  using Reservations = std::vector<FairBudget::Reservation>;
  // Gets the index of a piece in its request.
  using OutcomeHandler = std::function<void(size_t, const PieceOutcome&)>;

  Inserter(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, RoutingLog& routing_log);

  // Reserves memory for rows that have yet to be read. Yields kOverloaded at `deadline`.
  Task<Result<Reservations>> wait_for_buffer(uint64_t service_hash, uint64_t byte_count, TimePoint deadline);
  // Without `reservations`, a piece for which the buffer has no room is refused. `on_outcome` gets outcomes as they
  // become known, because a duplicate of an old block may wait long for its confirmation.
  Task<Result<std::vector<PieceOutcome>>> insert_pieces(InsertShardRequest request, Reservations reservations = {},
                                                        OutcomeHandler on_outcome = {});
  // Call this after confirming a block that `writer` has appended.
  void follow_writer(NodeId writer);
  // Call this when `writer` stages an inserted part here.
  void record_competitor(NodeId writer) { competitor_ = writer; }
  // Fails with the reason for which a piece would be refused now.
  Status check_acceptance() const;
  // Refuses new pieces, and seals the buffered ones at once.
  void start_draining();
  Task<> wait_until_drained();

 private:
  // One request. It lives until its last piece has left the write path, even if the caller has timed out.
  struct Submission {
    TimePoint deadline;
    Future<Ok> answered;
    size_t unanswered_count = 0;
    std::vector<PieceOutcome> outcomes;
    Reservations reservations;
    OutcomeHandler on_outcome;
  };
  struct Piece {
    TimePoint get_deadline() const { return submission->deadline; }
    void set_outcome(PieceOutcome outcome) const;

    KeyedRows batch;
    std::shared_ptr<Submission> submission;
    size_t outcome_index = 0;
    RoutingVersion fence_version;
    // An earlier piece of the same seal has the same key.
    bool is_repeated = false;
  };
  using Pieces = std::vector<Piece>;

  bool reserve_bytes(Reservations& reservations, uint64_t service_hash, uint64_t byte_count);
  Error make_buffer_error(uint64_t byte_count) const;
  void buffer_pieces(InsertShardRequest request, const std::shared_ptr<Submission>& submission);
  Task<> seal_buffers();
  Task<> wait_for_first_piece();
  // Commits the pieces of each fence version as one block, the oldest version first.
  Task<> commit_buffer();
  Status check_fence(RoutingVersion version) const;
  Task<> commit_pieces(Pieces pieces, RoutingVersion fence_version);
  // Answers the pieces that are stored already, and keeps the rest. Returns true if it removed any.
  bool remove_duplicates(Pieces& pieces);
  Task<Result<Proposal>> build_proposal(const Pieces& pieces);
  // Yields false after a conflict, or if the proposal must be checked or staged again.
  Task<Result<bool>> append_proposal(Proposal& proposal, const Pieces& pieces, BlockNumber checked_block);
  Task<> confirm_pieces(Pieces pieces, BlockRange blocks, bool are_duplicates);
  void fail_pieces(Pieces pieces, const Error& error, std::optional<NodeId> writer = std::nullopt);
  // Redirects `pieces` and the buffered ones to the competitor.
  void yield_pieces(Pieces pieces);
  void report_slow_step(std::string_view step, TimePoint start_time) const;
  size_t count_unmerged_parts() const;

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  RoutingLog& routing_log_;
  FairBudget shard_budget_;
  SealPolicy seal_policy_;
  Pieces buffer_;
  size_t unmerged_part_count_ = 0;
  // When seal_buffers will next wake by itself.
  TimePoint wake_time_ = kNoDeadline;
  Signal seal_needed_;
  bool is_draining_ = false;
  bool has_keys_to_follow_ = false;
  // Set while the standby loads keys.
  std::optional<TimePoint> follow_start_time_;
  // How long the current seal's entry may wait to share a request to the store.
  Duration append_delay_{};
  // An entry for the pieces that are being committed was sent, and another took its position.
  bool has_lost_conflict_ = false;
  // The other replica that last staged an inserted part.
  std::optional<NodeId> competitor_;
  TaskScope tasks_;
};

}  // namespace wintrail
