// Counts rows by service and level from a part's time histogram, or from the index, which
// needs a granule's timestamps only where a bucket boundary cuts a run.
#pragma once

#include "query/shard/series_grouper.h"
#include "query/shard/series_writer.h"

namespace wintrail {

class IndexCounter {
 public:
  // The arguments must outlive the counter.
  IndexCounter(const CountScan& scan, GranuleScanner& scanner, SeriesGrouper& grouper, SeriesWriter& writer);

  // Nothing here tells the blocks of a part apart.
  void set_block_selection(bool selects_blocks) { selects_blocks_ = selects_blocks; }

  // Counts all rows of `part` and returns true, or counts nothing if it cannot decide the result.
  bool count_from_histogram(const ScannedPart& part);

  // True if a row of `match`, or if null of `part`, that passes the filters counts as 1 in the series of its service
  // and level.
  bool is_count_in_index(const ScannedPart& part, const GranuleMatch* match) const;
  // For an open granule of which that holds, and of which only the index rejects rows.
  void count_open_granule();
  // Likewise for the sizes of lines. Returns false, having counted nothing, if the index lacks one.
  bool count_open_granule_bytes();

 private:
  // Counts the open granule from the cached timestamps of its accepted levels and returns true, if that is worthwhile.
  bool count_from_accepted_timestamps();
  uint32_t count_accepted_rows(const ServiceRun& run) const;
  // Returns null if they are too many.
  const columnar::Buffer<int64_t>* load_accepted_timestamps();
  void count_run(const ServiceRun& run);
  void count_levels(const ServiceRun& run, RowRange rows);
  void enter_run(const ServiceRun& run);
  void add_level_count(const ServiceRun& run, uint32_t level_index, uint64_t row_count);

  const CountScan& scan_;
  const ScanPlan& plan_;
  GranuleScanner& scanner_;
  OpenGranule& granule_;
  Slice& slice_;
  SeriesGrouper& grouper_;
  SeriesWriter& writer_;
  const bool groups_by_service_ = grouper_.reads_source(LabelSource::kService);
  const bool groups_by_level_ = grouper_.reads_source(LabelSource::kLevel);
  bool selects_blocks_ = false;
  // The service of the writer's groups, while it has this generation.
  std::string service_;
  std::optional<uint32_t> service_generation_;
  bool caches_timestamps_ = false;
};

}  // namespace wintrail
