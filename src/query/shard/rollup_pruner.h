// Rules out granules for a log query, by the fragments of rollups. One serves all the slices of a job. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "query/shard/fragment_filter.h"
#include "query/shard/granule_scanner.h"

namespace wintrail {

class RollupPruner {
 public:
  explicit RollupPruner(std::span<const MessagePredicate> filters) : filter_(filters) {}

  // True if no row of `group` passes the line filters and the level filters. Otherwise it may set `hints`. A query that
  // names its services reads a rollup only once it has spent as much on the granules of that rollup.
  bool is_ruled_out(GranuleScanner& scanner, const ScannedPart& part, std::span<const GranuleMatch> group,
                    SearchHints& hints);

 private:
  struct PossibleCell {
    columnar::MinuteSlot slot = 0;
    uint32_t row_class = 0;
  };
  // The cells of a rollup in which a row may pass the line filters.
  struct PossibleCells {
    std::vector<std::string> levels;  // By class.
    // Only of services that have some. One that the rollup knows nothing about has an empty list.
    absl::flat_hash_map<std::string, std::vector<PossibleCell>> cells;
    SearchHints hints;
    uint64_t byte_count = 0;
  };
  struct KnownRollup {
    std::mutex mutex;
    uint64_t scan_cost_ns = 0;
    std::shared_ptr<const PossibleCells> possible;
  };

  std::shared_ptr<const PossibleCells> load_cells(GranuleScanner& scanner, const ScannedPart& part,
                                                  const columnar::RollupEntry& entry, uint64_t row_count);
  PossibleCells search_rollup(Slice& slice, const ScannedPart& part, const columnar::RollupEntry& entry) const;

  const FragmentFilter filter_;
  std::mutex mutex_;
  // By part and offset.
  absl::flat_hash_map<std::pair<PartId, uint64_t>, std::shared_ptr<KnownRollup>> rollups_;
  uint64_t byte_count_ = 0;
};

}  // namespace wintrail
