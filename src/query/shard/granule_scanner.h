// Selects the rows that a ScanPlan accepts: by the index, then by columns, and last by reading single rows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/shard/column_filter.h"
#include "query/shard/search_hints.h"

namespace wintrail {

// What remains to be done to tell whether a selected row matches.
enum class RowCheck : uint8_t { kNone, kMessage, kAllStages };

// Lives for one slice, on one thread, which has one at a time. Results are valid until the next open_granule.
class GranuleScanner {
 public:
  static constexpr uint32_t kMaxLevelNumberCount = 16;

  GranuleScanner(const ScanPlan& plan, Slice& slice);

  const ScanPlan& get_plan() const { return plan_; }
  OpenGranule& get_granule() { return granule_; }
  // True if the query needs an id in any service. is_ruled_out_by_ids is then worth calling before a part is searched.
  static bool searches_ids(const ScanPlan& plan);
  bool is_ruled_out_by_ids(const VisiblePart& visible) {
    return probe_ids(visible, ProbeWait::kIdPages) == IdPresence::kAbsent;
  }
  IdPresence probe_ids(const VisiblePart& visible, ProbeWait wait);
  // Returns the granules of `part` that may hold a match, with only the runs of the tenant. No run is returned twice.
  std::vector<GranuleMatch> find_candidate_granules(const ScannedPart& part, TimeRange time_range,
                                                    std::optional<uint32_t> segment_index = std::nullopt);

  // Uses only the index. Returns false if no run can match. The arguments must outlive the calls that follow.
  bool open_granule(const ScannedPart& part, const GranuleMatch& match, TimeRange time_range, SearchHints hints = {});
  // False if the request's statistics already count the runs of `match`.
  bool claim_statistics(const ScannedPart& part, const GranuleMatch& match) const;
  // Adds the runs of the open granule to the request's statistics.
  void record_statistics();

  // The runs that pass the service filters, overlap the time range and have an accepted level.
  std::span<const ServiceRun* const> get_runs() const { return runs_; }
  // True if these two decide the service and level filters on the granule of `match`, or if null on `part`.
  bool are_filters_in_index(const ScannedPart& part, const GranuleMatch* match) const;
  bool accepts_service(std::string_view service_key);
  bool accepts_level_name(std::string_view level) const;
  // Numbers the first few short levels of any granules. `level` must be an element of Granule::levels.
  std::optional<uint32_t> find_level_number(std::string_view level);
  bool accepts_level(uint32_t level_index) const { return accepted_levels_[level_index] != 0; }
  bool accepts_all_levels() const { return std::ranges::find(accepted_levels_, 0) == accepted_levels_.end(); }

  // Returns the result of the label filters that the index does not decide. Only select_rows decides late ones.
  Verdicts evaluate_label_filters();
  // Returns the rows of `run` that are in the time range.
  RowRange find_rows_in_time_range(const ServiceRun& run);
  // Returns the rows of `range` and `blocks` that no filter rejects by the index or by columns.
  RowList& select_rows(RowRange range, BlockRange blocks);
  // The same for all rows, without the line filters and the mask.
  RowList& select_rows_by_labels();

  void require_check(std::span<const uint32_t> rows, RowCheck check);
  bool has_row_checks() const { return !row_checks_.empty(); }
  RowCheck get_row_check(uint32_t row) const { return has_row_checks() ? row_checks_[row] : RowCheck::kNone; }
  // For a selected row: true if the query accepts it.
  bool verify_row(uint32_t row);
  // For a selected row: returns its line after all stages, or null if the query does not accept it.
  LogLine* read_matching_line(uint32_t row);
  // For a row that verify_row has accepted, in this step or an earlier one.
  LogLine& read_accepted_line(uint32_t row);

 private:
  struct KnownLevel {
    uint64_t word;  // The bytes and the size.
    bool is_accepted;
  };

  // The selected rows in which a line filter is found, and the others in which it may be.
  struct FoundRows {
    RowList certain;
    RowList possible;
  };

  bool decide_level(std::string_view level);
  LogLine& load_line(uint32_t row);
  bool verify_message(uint32_t row);
  // Without the late filters.
  Verdicts evaluate_early_filters();
  void apply_late_filters();
  void select_by_labels_and_time(RowRange range, Verdicts verdicts);
  bool has_built_in_match(const ScannedPart& part, TimeRange time_range, std::optional<uint32_t> segment_index);
  std::vector<GranuleMatch> look_up_granules(const ScannedPart& part, TimeRange time_range,
                                             std::optional<uint32_t> segment_index,
                                             std::span<const std::vector<std::string>> token_sets);
  RowList find_built_in_rows(const MessagePredicate& predicate);
  void apply_message_filter(const MessagePredicate& predicate);
  void apply_text_filter(const MessagePredicate& predicate);
  FoundRows find_substring_rows(const MessagePredicate& predicate);

  const ScanPlan& plan_;
  Slice& slice_;
  OpenGranule granule_{slice_};
  std::vector<RequiredField> required_fields_;
  absl::flat_hash_map<std::string, bool> service_decisions_;
  std::vector<KnownLevel> known_levels_;

  TimeRange time_range_;
  SearchHints hints_;
  std::vector<const ServiceRun*> runs_;
  std::vector<uint8_t> accepted_levels_;
  bool are_services_in_index_ = true;
  bool are_levels_in_index_ = true;
  std::optional<Verdicts> verdicts_;
  RowList rows_;
  std::vector<RowCheck> row_checks_;  // By row, or empty if no row needs one.
  LogLine line_;
};

}  // namespace wintrail
