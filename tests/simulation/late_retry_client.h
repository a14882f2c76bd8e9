// Clients that retry a batch after pauses beyond the deduplication window, and send the age of their first attempt.
// Meanwhile, a node may be paused for longer than that window.
#pragma once

#include "simulation/routed_client.h"

namespace wintrail {

class LateRetryClient {
 public:
  LateRetryClient(CheckedCluster& cluster, RoutedClient& routed_client, uint64_t seed)
      : cluster_(cluster), routed_client_(routed_client), random_(seed) {}

  // Sends new batches and retries earlier ones until it is cancelled. The attempts run in `calls`.
  Task<> generate_attempts(TaskScope& calls);
  // P6 without a window: no piece is in two blocks. Call this once the cluster has converged.
  void check_stored_pieces();

 private:
  struct Batch {
    std::vector<TestPiece> pieces;
    TimePoint first_attempt_time;
    bool is_in_flight = false;
  };

  Batch& add_batch();
  Task<> send_attempt(Batch& batch);
  Task<> pause_beyond_window();
  void check_piece(PieceId id);
  bool is_in_store(const ModelBlock& block);

  CheckedCluster& cluster_;
  RoutedClient& routed_client_;
  SeededRandom random_;
  std::deque<Batch> batches_;
};

}  // namespace wintrail
