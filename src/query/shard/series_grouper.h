// Divides the rows of a granule into groups that each belong to one series, so that a series key is made once for each
// group and not for each row. Several groups may have one series.
#pragma once

#include "query/pipeline/series_key_builder.h"
#include "query/shard/granule_scanner.h"
#include "query/shard/label_reader.h"

namespace wintrail {

class SeriesGrouper {
 public:
  // The arguments must outlive the grouper.
  SeriesGrouper(const CountScan& scan, GranuleScanner& scanner);

  // True if only running the stages on each line tells whether and how it counts. Nothing below then applies.
  bool needs_lines() const { return needs_lines_; }

  // True if read_columns must follow GranuleScanner::select_rows, or else leaves rows undecided.
  bool needs_selected_rows() const;
  // True if the service and level of a row of `match`, or if null of `part`, decide its series.
  bool is_in_index(const ScannedPart& part, const GranuleMatch* match) const;
  bool reads_source(LabelSource source) const;
  // The keys are valid until the next call.
  const std::string& make_index_key(std::string_view service_key, std::string_view level);

  // Reads the columns of the open granule, and returns the scope of its groups.
  EntryScope read_columns();
  // True if a group has another series in each run.
  bool depends_on_run() const { return depends_on_run_; }
  bool has_undecided_rows() const;
  // Has the scanner run all stages on those of `rows` whose series the columns do not give.
  void mark_undecided_rows(const RowList& rows);
  // With the scope kRow, only the groups of `rows` are defined.
  EntryValues<uint32_t> assign_groups(const RowList& rows);
  uint32_t get_group_count() const { return group_count_; }
  // True if append_group_key takes a row and not an entry.
  bool needs_representative_row() const { return !uses_labels_; }
  void append_group_key(columnar::ByteBuffer& key, const ServiceRun& run, EntryScope scope, uint32_t entry);

 private:
  bool is_stage_needed(const PlannedStage& stage) const;
  bool fails_on_parser_error() const;
  bool fails_on_format_error() const;
  bool uses_labels(const RowTraits& traits) const;
  void read_key_columns();

  const CountScan& scan_;
  GranuleScanner& scanner_;
  OpenGranule& granule_;
  SeriesKeyBuilder key_builder_{scan_};
  bool needs_lines_ = false;
  // The labels of each series, if they are known beforehand. With kStream, those of rows without stream labels.
  std::optional<std::vector<LabelReference>> labels_;
  std::string key_;

  // Of the open granule. With uses_labels_, columns_ is parallel to labels_, and has no values for the run's service.
  // Otherwise it has all that a series can depend on, and a key comes from reading one row of the group.
  bool uses_labels_ = false;
  bool depends_on_run_ = false;
  std::vector<LabelColumn> columns_;
  std::vector<LabelColumn> error_columns_;  // The errors that fail the query.
  uint32_t group_count_ = 0;
};

}  // namespace wintrail
