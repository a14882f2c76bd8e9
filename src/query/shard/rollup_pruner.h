// Rules out granules, or some of their minutes, for a log query, by the rollups. One serves all the slices of a job.
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "query/shard/fragment_search.h"
#include "query/shard/granule_scanner.h"

namespace wintrail {

class RollupPruner {
 public:
  explicit RollupPruner(std::span<const MessagePredicate> filters) : search_(filters) {}

  // Returns the part of `time_range` in which rows of `group` may pass the line filters and the level filters, or
  // nothing if none does. It may set `hints`. A query that names its services reads a rollup only if that is cheaper
  // than the granules of that rollup.
  std::optional<TimeRange> find_possible_times(GranuleScanner& scanner, const ScannedPart& part,
                                               std::span<const GranuleMatch> group, TimeRange time_range,
                                               SearchHints& hints);

 private:
  struct PossibleCell {
    columnar::MinuteSlot slot = 0;
    uint32_t row_class = 0;
  };
  // The cells of a rollup in which a row may pass the line filters.
  struct PossibleCells {
    // Unless `scanner` is null, it applies its level filters.
    std::optional<TimeRange> find_times(const ServiceRun& run, TimeRange time_range,
                                        const GranuleScanner* scanner) const;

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

  bool uses_fragments(const columnar::RollupEntry& entry) const;
  // With `service_key`, the results of these two are only for that service.
  std::shared_ptr<const PossibleCells> load_cells(GranuleScanner& scanner, const ScannedPart& part,
                                                  const columnar::RollupEntry& entry,
                                                  std::optional<std::string_view> service_key, uint64_t row_count);
  PossibleCells search_rollup(Slice& slice, const ScannedPart& part, const columnar::RollupEntry& entry,
                              std::optional<std::string_view> service_key);

  FragmentSearch search_;
  std::mutex mutex_;
  // By part, offset and service key.
  absl::flat_hash_map<std::tuple<PartId, uint64_t, std::optional<std::string>>, std::shared_ptr<KnownRollup>> rollups_;
  uint64_t byte_count_ = 0;
};

}  // namespace wintrail
