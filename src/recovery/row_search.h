// Finds which rows of a quarantined file the cluster stores. Both sides are here.
#pragma once

#include "flow_control/node_environment.h"
#include "recovery/row_checksums.h"
#include "replica/read/snapshot_source.h"

namespace wintrail {

struct RowSearchResult {
  // For each checksum of the request, the number of rows that a query would return.
  std::vector<uint64_t> row_counts;
  // Of every tenant. Their filters are not stored.
  std::vector<DeletionRequest> deletions;
  // A log is full of deletions, or was restored with a loss of data, so there may have been others.
  bool may_lack_deletions = false;
};

struct SearchRowsRequest {
  static constexpr MessageType kType = MessageType::kSearchRows;
  using Reply = RowSearchResult;

  ShardId shard;
  // They contain the rows.
  ServiceTimeRanges services;
  // Distinct and ascending; see compute_row_checksum.
  std::vector<uint64_t> checksums;
};

class RowSearchBuilder {
 public:
  void add_row(std::string_view service, int64_t timestamp_ns, uint64_t checksum);
  SearchRowsRequest finish();

 private:
  SearchRowsRequest request_;
};

// Ignores request.shard, and asks every shard, because a retry may have stored a row under another routing.
Task<Result<RowSearchResult>> search_cluster_rows(NodeEnvironment environment, SearchRowsRequest request);

Task<Result<RowSearchResult>> serve_row_search(ShardCore& core, SnapshotSource& snapshots, SearchRowsRequest request);

}  // namespace wintrail
