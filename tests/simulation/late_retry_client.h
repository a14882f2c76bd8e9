// Clients that retry a batch after pauses beyond the deduplication window, and send the age of their first attempt.
#pragma once

#include "simulation/routed_client.h"

namespace wintrail {

class LateRetryClient {
 public:
  LateRetryClient(CheckedCluster& cluster, RoutedClient& routed_client, uint64_t seed)
      : cluster_(cluster), routed_client_(routed_client), random_(seed) {}

  // Sends new batches and retries earlier ones until it is cancelled. The attempts run in `calls`.
  Task<> generate_attempts(TaskScope& calls);
  // P6 without a window: no piece is in two live blocks. Call this once the cluster has converged.
  void check_stored_pieces();

 private:
  struct Batch {
    std::vector<TestPiece> pieces;
    TimePoint first_attempt_time;
    bool is_in_flight = false;
    // The start of the round's first attempt during which a fault may have held it in transit.
    TimePoint delayed_attempt_time = kNoDeadline;
  };

  Batch& add_batch();
  Task<> send_attempt(Batch& batch);
  Task<> watch_transit(bool& may_be_delayed);
  Duration get_transit_margin() const;
  uint64_t count_network_faults() const;
  bool may_delay_requests() const;
  void check_piece(const Batch& batch, PieceId id);
  bool is_in_store(const ModelBlock& block);

  CheckedCluster& cluster_;
  RoutedClient& routed_client_;
  SeededRandom random_;
  std::deque<Batch> batches_;
  // In the rounds before this one.
  uint64_t earlier_network_fault_count_ = 0;
  // By write time, which a restore preserves.
  std::set<std::pair<PieceId, TimePoint>> delayed_copies_;
};

}  // namespace wintrail
