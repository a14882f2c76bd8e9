// Counts the matching rows of granules, or accumulates their samples, by series and bucket. It uses the cheapest data
// that decides the answer: the index alone, the row counts of records or templates, columns, or whole lines. Lives for
// one slice, on one thread.
#pragma once

#include <optional>

#include "query/shard/index_counter.h"
#include "query/shard/label_lister.h"
#include "query/shard/rollup_counter.h"
#include "query/shard/window_plan.h"

namespace wintrail {

class GranuleCounter {
 public:
  // With `query_hash`, which identifies the query and its labels, decoded granules go through the count cache.
  GranuleCounter(const CountScan& scan, const ScanPlan& plan, Slice& slice, SeriesWriter& writer,
                 RollupQuery& rollup_query, std::optional<BatchKey> query_hash);

  GranuleScanner& get_scanner() { return scanner_; }
  IndexCounter& get_index_counter() { return index_counter_; }
  RollupCounter& get_rollup_counter() { return rollup_counter_; }
  // Applies to the calls that follow, also those of the index counter.
  void set_scope(const PartScope& scope);
  // Counts from `first_row` on. If that takes too long for one step, returns the row to continue at.
  std::optional<uint32_t> count_granule(const ScannedPart& part, const GranuleMatch& match, uint32_t first_row,
                                        const SearchHints& hints);

 private:
  struct PendingGroup {
    uint32_t group = 0;
    uint32_t first_entry = 0;
  };

  // A line that has passed the stages. Its series is looked up with those of the next ones.
  struct PendingLine {
    uint32_t group = 0;
    size_t key_offset = 0;  // In line_keys_.
    size_t key_size = 0;
    SampleKey sample_key;
    double sample = 0;  // For kCount, what the line adds.
  };

  // These three return the row to continue at.
  std::optional<uint32_t> count_through_cache(uint32_t first_row);
  std::optional<uint32_t> count_decoded_rows(uint32_t first_row);
  // Does all that needs single rows. Leaves in `rows` the matching ones that it has passed and not counted.
  std::optional<uint32_t> read_single_rows(RowList& rows);

  void reset_groups();
  // Finds the series of pending_groups_, and calls visit(group) for each.
  template <class Visit>
  void visit_pending_groups(const ServiceRun& run, EntryScope scope, Visit visit);
  void add_group_counts(const ServiceRun& run, EntryScope scope);
  bool count_entries(Verdicts verdicts, EntryScope group_scope);
  // Has only the timestamp unless the accumulation depends on the order of samples.
  SampleKey make_sample_key(uint32_t row, int64_t timestamp_ns);
  void count_line(uint32_t row, LogLine& line);
  void count_pending_lines();
  void count_selected_rows(const RowList& rows);
  // For rows of one run and one bucket. `groups` is by row, or null if there is only one.
  void count_bucket_rows(const ServiceRun& run, std::span<const uint32_t> rows, const uint32_t* groups);
  void add_group_samples(const ServiceRun& run, std::span<const uint32_t> rows, const uint32_t* groups);

  const CountScan& scan_;
  const ScanPlan& plan_;
  Slice& slice_;
  std::optional<BatchKey> query_hash_;  // Set if the cache applies.
  GranuleScanner scanner_{plan_, slice_};
  OpenGranule& granule_ = scanner_.get_granule();
  SeriesGrouper grouper_{scan_, scanner_};
  SeriesKeyBuilder key_builder_{scan_};
  SeriesWriter& writer_;
  IndexCounter index_counter_;
  RollupCounter rollup_counter_;
  LabelLister label_lister_;
  bool are_rows_moved_ = false;
  std::optional<BlockRange> blocks_;  // Set if the scope has only some blocks of the part.

  // By row: the result of unwrap, or the size of the line. Empty if rows are only counted.
  std::span<const double> samples_;
  std::vector<uint32_t> group_sizes_;  // By group. All are 0 between buckets.
  std::vector<PendingGroup> pending_groups_;
  std::vector<PendingLine> pending_lines_;
  columnar::ByteBuffer line_keys_;
  std::vector<double> grouped_samples_;
  std::vector<SampleKey> grouped_keys_;
};

// The most label names that a scan lists. The gateway's table must also hold those of another shard.
inline uint64_t get_max_label_name_count(const ScanContext& context) { return context.max_series_count / 2; }

}  // namespace wintrail
