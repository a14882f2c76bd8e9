// Stores each row of a decoded batch exactly once, even if the routing changes during the request or before a retry.
// For the event loop thread. See docs/internals/routing.md.
#pragma once

#include "ingest/key_finder.h"
#include "ingest/piece_sender.h"
#include "ingest/row_sink.h"
#include "shard_state/received_totals.h"

namespace wintrail {

struct RoutedBatch {
  // The one whose groups `pieces` name.
  ShardRouter router;
  BatchKey key;
  std::vector<DecodedPiece> pieces;
  bool is_sender_waiting = false;
  std::function<PieceClass(const DecodedPiece&)> classify_piece;
  TimePoint origin_time;  // See OutgoingBatch.
  // Of the whole request. Its pieces share the bytes by their lines.
  ReceivedTotals received;
  uint64_t quarantine_run_id = 0;  // See ShardBatch.
  // BatchRouter sets these two: the former groups that hold a piece, and `pieces` before their rows were removed.
  std::vector<FormerGroup> stored_groups;
  std::vector<DecodedPiece> whole_pieces;
};

struct BatchReceipt {
  Positions positions;
  // The rows that an earlier attempt stored.
  uint64_t duplicate_row_count = 0;
};

class BatchRouter {
 public:
  // `sender` must outlive this.
  BatchRouter(NodeEnvironment environment, PieceSender& sender, Duration deduplication_time)
      : environment_(environment), sender_(sender), key_finder_(environment, deduplication_time) {}

  const ShardRouter& get_router() { return routers_.get_router(*environment_.directory.get_map()); }
  // On an error, Error::is_outcome_unknown is false only if this call stored no row, and never will.
  Task<Result<BatchReceipt>> send_batch(RoutedBatch batch, DeliveryOptions options = {});
  // For a refused batch: restarts the deduplication window of its stored pieces, also in former groups.
  void renew_batch_keys(const RoutedBatch& batch);

  uint64_t get_piece_count() const { return piece_count_; }
  uint64_t get_rerouted_batch_count() const { return rerouted_batch_count_; }
  uint64_t get_key_lookup_count() const { return key_finder_.get_lookup_count(); }

 private:
  std::vector<FormerGroup> list_groups_to_check(const RoutedBatch& batch);
  Task<Status> remove_stored_rows(RoutedBatch& batch, std::vector<FormerGroup> groups, BatchReceipt& receipt,
                                  TimePoint deadline);
  // For a batch whose pieces cannot be sent: restarts the deduplication window of those that are stored.
  void renew_piece_keys(const RoutedBatch& batch);
  // Fails with kRetryIncomplete if a stored piece of `holders` omits rows that no other group has any more.
  Task<Status> check_omitted_rows(const RoutedBatch& batch, std::vector<FormerGroup> holders);
  Task<Status> split_batch(RoutedBatch& batch, std::vector<FormerGroup> stored_groups);
  OutgoingBatch make_outgoing_batch(const RoutedBatch& batch);

  NodeEnvironment environment_;
  PieceSender& sender_;
  KeyFinder key_finder_;
  RouterCache routers_;
  uint64_t piece_count_ = 0;
  uint64_t rerouted_batch_count_ = 0;
};

}  // namespace wintrail
