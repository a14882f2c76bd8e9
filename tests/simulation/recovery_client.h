// Runs `admin recover-quarantine` several times at once, with the same lines. The PromiseChecker and the RoutedClient
// report a piece that is stored twice.
#pragma once

#include "simulation/routed_client.h"

namespace wintrail {

class RecoveryClient {
 public:
  RecoveryClient(CheckedCluster& cluster, RoutedClient& routed_client, uint64_t seed)
      : cluster_(cluster), routed_client_(routed_client), random_(seed) {}

  // Runs until it is cancelled.
  Task<> generate_runs();

 private:
  NodeId draw_node() { return random_.draw_element(cluster_.get_nodes()); }
  Task<> recover_piece(TestPiece piece);

  CheckedCluster& cluster_;
  RoutedClient& routed_client_;
  SeededRandom random_;
  // They last across rounds, so that a run also meets the blocks that a give-up has left on a returning machine.
  std::vector<TestPiece> pieces_;
};

}  // namespace wintrail
