// Applies the filters of a ScanPlan that work on indexes and columns: everything but its line stages.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "query/pipeline/scan_plan.h"
#include "query/shard/scan_job.h"

namespace wintrail {

struct ScannedPart {
  ScannedPart(ScanContext& context, const VisiblePart& visible)
      : logged(visible.part), reader(context.caches->open_parts.open_part(visible)) {}

  const LoggedPart& logged;
  std::shared_ptr<const PartReader> reader;
  bool uses_granule_cache = false;
};

struct RowRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

// One label on every row of a granule: row r has values[codes[r]].
struct LabelColumn {
  std::string name;
  std::vector<std::string_view> values;
  std::vector<uint32_t> codes;
};

using RowList = std::vector<uint32_t>;

// Lives for one slice, on one thread, which has one at a time. Results are valid until the next open_granule.
class GranuleScanner {
 public:
  GranuleScanner(const ScanPlan& plan, Slice& slice);

  // Keeps the open granule in the cache, if it came from there. Not to be called after a failure.
  void close_granule();
  // Closes the granule, and keeps its decoded columns until the slice ends or keeps another.
  void keep_granule();

  const ScanPlan& get_plan() const { return plan_; }
  // Returns the granules of `part` that may hold a match, with only the runs of the tenant. No run is returned twice.
  std::vector<GranuleMatch> find_candidate_granules(const ScannedPart& part, TimeRange time_range);

  // Uses only the index. Returns false if no run can match. The arguments must outlive the calls that follow.
  bool open_granule(const ScannedPart& part, const GranuleMatch& match, TimeRange time_range);

  const Granule& get_granule() const { return *match_->granule; }
  // The runs that pass the service filters, overlap the time range and have an accepted level.
  std::span<const ServiceRun* const> get_runs() const { return runs_; }
  bool accepts_service(std::string_view service_key);
  bool accepts_level_name(std::string_view level) const;
  bool accepts_level(uint32_t level_index) const { return accepted_levels_[level_index] != 0; }

  // Returns the rows of `run` that are in the time range.
  RowRange find_rows_in_time_range(const ServiceRun& run);
  // Returns the rows that pass every filter, in ascending order.
  RowList& select_rows();
  const LabelColumn& read_label_column(const std::string& name);

  std::span<const int64_t> read_timestamps();
  std::string_view read_message(uint32_t row);
  // Runs the first `stage_count` line stages on `row`. Returns null if they discard it.
  LogLine* read_line(uint32_t row, size_t stage_count);
  GranuleReader& get_reader();

 private:
  void begin_row_read();
  void load_field_column(LabelColumn& column);
  void select_by_time_and_level();
  void apply_label_filter(const LabelPredicate& predicate, RowList& rows);
  void apply_message_filter(const MessagePredicate& predicate, RowList& rows);
  RowList find_substring_rows(const MessagePredicate& predicate, const RowList& rows);

  const ScanPlan& plan_;
  Slice& slice_;
  absl::flat_hash_map<std::string, bool> service_decisions_;

  const ScannedPart* part_ = nullptr;
  const GranuleMatch* match_ = nullptr;
  TimeRange time_range_;
  GranuleReader* reader_ = nullptr;  // Null until the granule is first read.
  std::unique_ptr<GranuleCache::Entry> cache_entry_;
  bool are_rows_loaded_ = false;
  std::span<const int64_t> timestamps_;
  std::vector<const ServiceRun*> runs_;
  std::vector<uint8_t> accepted_levels_;
  RowList rows_;
  std::deque<LabelColumn> columns_;  // The first column_count_ are of this granule; the others keep their buffers.
  size_t column_count_ = 0;
  LogLine line_;
};

}  // namespace wintrail
