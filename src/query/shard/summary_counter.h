// Counts rows from the summary tables of parts. Lives for one slice, on one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/shard/granule_scanner.h"
#include "query/shard/part_summary.h"
#include "query/shard/series_writer.h"

namespace wintrail {

class SummaryCounter {
 public:
  // The arguments must outlive the counter.
  SummaryCounter(const SummaryLabels& labels, const CountScan& scan, GranuleScanner& scanner, SeriesWriter& writer);

  // For the writer's time range. Returns the parts of it that are left to a scan.
  TimeRanges count_table(const PartSummaryTable& table);

 private:
  static constexpr uint32_t kRejected = UINT32_MAX;
  static constexpr uint32_t kUndecided = UINT32_MAX - 1;

  // The series key of some profiles, before and after the service.
  using Group = std::pair<std::string, std::string>;

  // The results of evaluate_service for one group, by index in lists that extend each other.
  struct KnownSeries {
    std::shared_ptr<const void> longest_size;
    uint32_t group = 0;
    std::vector<uint32_t> series;
  };

  // Returns the times of `table` whose entries each lie in one bucket.
  TimeRanges select_times(const PartSummaryTable& table);
  // Returns an index into groups_, kRejected or kUndecided.
  uint32_t evaluate_profile(std::string_view profile_labels);
  // Has kUndecided for the services that are new. It is empty if too many groups have one already.
  std::span<uint32_t> find_known_series(const ServiceList& services, uint32_t group);
  // Returns a series or kRejected.
  uint32_t evaluate_service(std::string_view service, uint32_t group);

  const SummaryLabels& labels_;
  const CountScan& scan_;
  OpenGranule& granule_;
  Slice& slice_;
  SeriesWriter& writer_;
  const bool groups_by_service_ = std::ranges::count(scan_.labels.names, labels_.service_name) > 0;
  std::vector<const LabelPredicate*> service_predicates_;
  std::vector<const LabelPredicate*> profile_predicates_;
  // Parts have nearly the same profiles and services.
  absl::flat_hash_map<BatchKey, uint32_t> profile_groups_;
  std::vector<KnownSeries> known_series_;
  absl::flat_hash_map<Group, uint32_t> group_indexes_;
  std::vector<Group> groups_;
  columnar::ByteBuffer key_;
};

}  // namespace wintrail
