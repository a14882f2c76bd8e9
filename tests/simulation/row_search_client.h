// Searches the cluster for the rows of logged blocks, as `admin recover-quarantine` does for those of a file.
#pragma once

#include "recovery/row_search.h"
#include "simulation/checked_cluster.h"

namespace wintrail {

class RowSearchClient {
 public:
  RowSearchClient(CheckedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  // Runs until it is cancelled. A count that is too low would store a line twice, one that is too high would lose it,
  // and a missing deletion would bring its lines back.
  Task<> generate_searches();
  // Each count must equal that of a read. Call this once the cluster has converged.
  void check_exact_counts();

 private:
  struct Search {
    SearchRowsRequest request;
    // For each checksum of `request`.
    std::vector<PieceId> pieces;
  };

  // From blocks of any shard and fork.
  Search draw_search();
  Task<Result<RowSearchResult>> send_search(SearchRowsRequest request);
  Task<> check_search(Search search);
  // True if an acknowledged block holds the piece, and nothing may have removed it.
  bool is_required(PieceId id);

  CheckedCluster& cluster_;
  SeededRandom random_;
};

}  // namespace wintrail
