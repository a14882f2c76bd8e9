// The write path of a replica: buffer, seal, stage on two machines, append, confirm on two replicas, answer.
// Any replica may do this at any time; two at once cost a conflict, never a wrong result, and one that keeps losing
// yields its pieces to the other. While another replica writes, the standby keeps its key index current, so that it can
// take over at once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <vector>

#include "replica/insert/insert_call.h"
#include "replica/routing/routing_log.h"
#include "shard_state/seal_policy.h"

namespace wintrail {

class Inserter {
 public:
  using Reservations = absl::InlinedVector<FairBudget::Reservation, 2>;
  // What one request brings for this shard.
  struct Arrival {
    std::shared_ptr<InsertCall> call;
    // All of the request's. The rows of those at `batch_indexes` are taken.
    std::span<ShardBatch> batches;
    std::span<const uint32_t> batch_indexes;
    // See InsertShardRequest.
    bool is_resent = false;
    Duration age{};
    // The log had it before the gateway told the age of the call, which the batches' retry_age includes.
    std::optional<EpochBlock> dated_block;
  };

  Inserter(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, KeyRenewer& key_renewer,
           RoutingLog& routing_log);

  // Reserves memory for rows that have yet to be read. Yields kOverloaded at `deadline`.
  Task<Result<Reservations>> wait_for_buffer(uint64_t service_hash, uint64_t byte_count, TimePoint deadline);
  // Unless this refuses them all, each piece gets its outcome in the call, provided that the inserter lives until the
  // call's deadline. Without `reservations`, a piece for which the buffer has no room is refused.
  Status submit_batches(const Arrival& arrival, Reservations reservations = {});
  Task<Result<std::vector<PieceOutcome>>> insert_pieces(InsertShardRequest request);
  // True if the commit may be unable to prove by `batch`'s preceding_block that no copy has been forgotten.
  bool needs_call_age(const ShardBatch& batch) const;
  EpochBlock get_last_block() const { return {core_.log.get_epoch(), core_.log.get_state().blocks.last}; }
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
  // What the pieces of a ShardBatch share.
  struct Batch {
    SharedBytes rows;
    std::vector<BatchKey> omission_keys;
    InsertCall* call = nullptr;
    TimePoint deadline;
    RoutingVersion fence_version;
    uint32_t restore_count = 0;
    // When ShardBatch::retry_age was zero. It leaves out the message's transit, unless there is a dated_block.
    TimePoint origin_time;
    uint64_t quarantine_run_id = 0;
    std::optional<EpochBlock> preceding_block;
    std::optional<EpochBlock> dated_block;  // See Arrival.
  };
  // One request. It lives until its last piece has left the write path, even if the caller has timed out.
  struct Submission {
    ~Submission() { buffer_freed.notify_all(); }

    std::shared_ptr<InsertCall> call;
    Signal& buffer_freed;
    Reservations reservations;
    absl::InlinedVector<Batch, 1> batches;
  };
  struct Piece {
    bool is_empty() const { return batch == nullptr; }

    std::shared_ptr<const Batch> batch;  // Owns its Submission.
    BatchKey key;
    uint32_t first_row = 0;
    uint32_t row_count = 0;
    uint32_t outcome_index = 0;
    PieceUsage usage;
    // An earlier piece of the same seal has the same key.
    bool is_repeated = false;
    bool has_omitted_rows = false;  // See InsertPieceReply.
  };
  using Pieces = std::vector<Piece>;

  bool reserve_bytes(Reservations& reservations, uint64_t service_hash, uint64_t byte_count);
  Error make_buffer_error(uint64_t byte_count) const;
  void buffer_batches(const Arrival& arrival, const std::shared_ptr<Submission>& submission);
  // Unless the submission `is_reserved`, each piece needs room of its own. Returns the bytes that are buffered.
  uint64_t buffer_pieces(ShardBatch& batch, uint32_t outcome_index, const std::shared_ptr<Submission>& submission,
                         bool is_reserved, std::optional<EpochBlock> dated_block);
  Status check_routing(const ShardBatch& batch) const;
  Task<> seal_buffers();
  Task<> wait_for_first_piece();
  // Commits the pieces of each fence version as one block, the oldest version first.
  Task<> commit_buffer();
  Status check_fence(RoutingVersion version, uint32_t restore_count) const;
  static TimePoint find_last_deadline(const Pieces& pieces);
  // The pieces of one commit have the same run.
  Status check_quarantine_run(const Pieces& pieces) const;
  Task<> commit_pieces(Pieces pieces, RoutingVersion fence_version, uint32_t restore_count);
  // Another replica can renew a key that has just expired here, without adding a block.
  bool has_renewed_key(const Pieces& pieces) const;
  // Answers the pieces that are or may be stored already, and keeps the rest. Returns true if it removed any.
  bool remove_duplicates(Pieces& pieces);
  // The step of remove_duplicates for the pieces whose keys may have been forgotten.
  bool refuse_old_pieces(Pieces& pieces);
  // Fails unless the index has every key that the shard has stored since the origin of `batch`.
  Status check_origin(const Batch& batch) const;
  static BlockRows make_block_rows(const Pieces& pieces);
  Task<Result<Proposal>> build_proposal(const Pieces& pieces);
  // Yields false after a conflict, or if the proposal must be checked or staged again.
  Task<Result<bool>> append_proposal(Proposal& proposal, const Pieces& pieces, BlockNumber checked_block);
  Task<> confirm_pieces(Pieces pieces, BlockRange blocks, bool are_duplicates);
  void fail_pieces(Pieces pieces, const Error& error, std::optional<NodeId> writer = std::nullopt);
  // Redirects `pieces` and the buffered ones to the competitor.
  void yield_pieces(Pieces pieces);
  void record_step(std::string_view step, TimePoint start_time) const;
  size_t count_unmerged_parts() const;

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  KeyRenewer& key_renewer_;
  RoutingLog& routing_log_;
  FairBudget shard_budget_;
  SealPolicy seal_policy_;
  Pieces buffer_;
  size_t sealed_piece_count_ = 0;  // At the last seal.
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
  uint64_t node_part_count_ = 0;  // The parts that the whole node had sealed before this shard's last seal.
  // An entry for the pieces that are being committed was sent, and another took its position.
  bool has_lost_conflict_ = false;
  // For the pieces that are being committed.
  ArchivedKeys archived_keys_;
  // The other replica that last staged an inserted part.
  std::optional<NodeId> competitor_;
  TaskScope tasks_;
};

}  // namespace wintrail
