// Counts the matching rows of granules by series and bucket, from the cheapest data that decides the answer: the
// index alone, columns, or whole lines. Lives for one slice, on one thread.
#pragma once

#include <optional>

#include "query/pipeline/series_key_builder.h"
#include "query/series_table.h"
#include "query/shard/template_scanner.h"
#include "query/window_buckets.h"

namespace wintrail {

class GranuleCounter {
 public:
  // With `query_hash`, which identifies the query and its labels, decoded granules go through the count cache.
  GranuleCounter(const CountScan& scan, const ScanPlan& plan, Slice& slice, SeriesTable& table,
                 std::optional<BatchKey> query_hash);

  // Counts all of `part` from its time histogram and returns true, or counts nothing if that cannot decide the result.
  bool count_from_histogram(const ScannedPart& part);
  std::vector<GranuleMatch> find_candidate_granules(const ScannedPart& part) {
    return scanner_.find_candidate_granules(part, scan_.time_range);
  }
  void count_granule(const ScannedPart& part, const GranuleMatch& match, bool uses_cache);
  GranuleGroup find_first_group(std::span<const GranuleMatch> matches) const {
    return templates_.find_first_group(matches);
  }
  // Counts all of `group` from its template summary and returns true, or counts nothing if that cannot decide the
  // result.
  bool count_from_templates(const ScannedPart& part, GranuleGroup group);

 private:
  void count_decoded_rows();
  void count_through_cache(const CountCache::Key& key);
  // Switches to the bucket of the rows and returns true if they are all in the time range, and in one bucket.
  bool enter_only_bucket(int64_t min_timestamp_ns, int64_t max_timestamp_ns);
  // Sets key_, if the series have no other labels than these.
  void make_index_key(std::string_view service, std::string_view level);
  // Adds to the series key_ in the current bucket.
  void add_series_count(uint64_t count);
  // Counts the open granule from its cached CountCache::kAcceptedTimestamps and returns true, if that is worthwhile.
  bool count_from_accepted_timestamps(const CountCache::Key& key);
  uint32_t count_accepted_rows(const ServiceRun& run) const;
  std::string read_accepted_timestamps();
  void count_run_from_index(const ServiceRun& run);
  void count_levels(RowRange rows);
  void count_selected_rows(const RowList& rows);
  void assign_groups(const RowList& rows);
  void count_lines(const RowList& rows);
  void list_label_names(const RowList& rows);

  // Counts are pending for one bucket and, if the series name it, one service. A group numbers a combination of the
  // other labels within the granule.
  void switch_service(std::string_view service);
  void switch_bucket(int64_t timestamp_ns);
  void add_pending_count(uint32_t group, uint32_t representative, uint64_t count);
  void flush_pending_counts();

  const CountScan& scan_;
  const ScanPlan& plan_;
  Slice& slice_;
  SeriesTable& table_;
  GranuleScanner scanner_;
  TemplateScanner templates_{scanner_, slice_};
  WindowBuckets buckets_;
  SeriesKeyBuilder key_builder_{scan_};

  std::vector<std::string> names_;  // The series' labels, unless they depend on the line.
  std::vector<LabelSource> sources_;
  size_t stage_count_ = 0;
  bool needs_lines_ = false;
  bool needs_only_templates_ = false;
  bool needs_only_index_ = false;
  bool caches_timestamps_ = false;
  bool groups_by_service_ = false;
  bool groups_by_level_ = false;

  struct PendingGroup {
    uint32_t group = 0;
    uint32_t representative = 0;  // A level index if needs_only_index_, and otherwise a row.
  };
  WindowBuckets::Bucket bucket_;
  std::string_view service_;
  std::vector<uint64_t> pending_counts_;  // By group.
  std::vector<PendingGroup> pending_groups_;
  std::vector<uint32_t> groups_;             // Parallel to the selected rows.
  std::vector<const LabelColumn*> columns_;  // Parallel to names_.
  std::string key_;

  std::optional<BatchKey> query_hash_;  // Set if the cache applies.
  // While a granule is counted for the cache: its series keys and their counts.
  std::optional<SeriesTable> recorded_counts_;
};

}  // namespace wintrail
