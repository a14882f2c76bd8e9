// Counts rows, or accumulates their samples, from a rollup, and says which rows it leaves to a scan: those of the
// services and minutes that it does not decide, and of minutes that a bucket boundary cuts. Lives for one slice, on one
// thread.
#pragma once

#include <mutex>

#include "query/shard/deferred_matches.h"
#include "query/shard/fragment_search.h"
#include "query/shard/series_grouper.h"
#include "query/shard/series_writer.h"
#include "query/shard/tuple_columns.h"

namespace wintrail {

// What the slices of a job share. Thread-safe.
class RollupQuery {
 public:
  explicit RollupQuery(std::span<const MessagePredicate> filters) : search_(filters) {}

  const FragmentFilter& get_filter() const { return search_.get_filter(); }
  FragmentSearch& get_search() { return search_; }
  // The names of the keys that resolving the query's labels has asked for so far.
  std::vector<KeyName> get_names() const;
  void add_names(std::span<const KeyName> names);

 private:
  FragmentSearch search_;
  mutable std::mutex mutex_;
  std::vector<KeyName> names_;
};

struct RemainingScan {
  TimeRange time_range;
  std::vector<GranuleMatch> matches;
  SearchHints hints;
  RowSource row_source = RowSource::kNone;
};

class RollupCounter {
 public:
  // The arguments must outlive the counter.
  RollupCounter(const CountScan& scan, GranuleScanner& scanner, SeriesGrouper& grouper, SeriesWriter& writer,
                RollupQuery& query);

  // False if rollups can neither count the rows of `scope` nor rule any out.
  bool is_useful(const PartScope& scope) const;
  // Returns the time segment that is best counted from its rollups without its index, if their directory is complete.
  std::optional<uint32_t> select_summarized_segment(const ScannedPart& part, const PartScope& scope) const;
  // Starts reading from the disk what count_rollup will need, unless a query has recently read the rollups.
  void prefetch_rollups(const ScannedPart& part, std::span<const RollupMatches> groups) const;
  // For the writer's time range, which must be that of `scope`. `deferred` has the matches unless it is null.
  std::vector<RemainingScan> count_rollup(const ScannedPart& part, const PartScope& scope, RollupMatches candidates,
                                          DeferredMatches* deferred);

 private:
  enum class SlotState : uint8_t { kOutside, kWhole, kCut };
  struct KnownSlot {
    columnar::MinuteSlot slot = INT32_MIN;
    SlotState state = SlotState::kOutside;
    // If two buckets divide a cut slot, this is set, and `bucket` has more of it. The rows of `moved_times` move.
    RowSource row_source = RowSource::kNone;
    WindowBuckets::Bucket bucket;
    TimeRange moved_times;
  };
  struct SelectedRun {
    const ServiceRun* run = nullptr;
    uint32_t match = 0;
    uint32_t service = 0;
  };
  struct Service {
    uint32_t index = 0;  // In the rollup.
    std::span<const SelectedRun> runs;
    uint32_t first_cell = 0;  // Of selected_cells_.
    uint32_t end_cell = 0;
    // Of counts_. If tuples_ lacks the service, they are its cells, without a tuple.
    uint32_t first_count = 0;
    uint32_t end_count = 0;
    uint32_t first_scanned_slot = 0;  // Of scanned_slots_.
    uint32_t end_scanned_slot = 0;
    bool has_undecided_slot = false;   // That is not cut.
    bool has_undecided_count = false;  // In any slot.
    bool moves_rows = false;           // In the slots that have a row source.
    bool is_undecided = false;         // All of its rows that may match are scanned.
  };
  // Of the tuples' granule.
  struct TupleResults {
    std::span<const Verdict> verdicts;
    std::span<const uint32_t> groups;
    std::span<const double> samples;
  };

  bool can_count(const PartScope& scope) const;
  // One whose rows may move counts too.
  bool has_whole_minute();
  void divide_slot(KnownSlot& known, TimeRange times);
  bool select_runs(const ScannedPart& part, const RollupMatches& candidates);
  void sort_runs();
  void list_services(const ScannedPart& part, std::span<const GranuleMatch> matches);
  void list_all_services();
  bool is_unknown(const Service& service) const;
  void attach_runs(const RollupMatches& candidates);
  const KnownSlot& classify_slot(columnar::MinuteSlot slot);
  // Returns the rows of all their cells in the time range.
  uint64_t select_cells();
  void list_tuples(bool reads_labels);
  void evaluate_labels(const ScannedPart& part, const columnar::RollupEntry& entry);
  bool evaluate_tuples(const ScannedPart& part);
  void select_counts(Service& service);
  std::span<const columnar::MinuteSlot> get_scanned_slots(const Service& service) const;
  void count_service(Service& service);
  uint32_t find_group(uint32_t tuple);
  void add_counts(const Service& service);
  void add_samples(const Service& service);
  std::vector<RemainingScan> list_remaining_scans(std::span<const GranuleMatch> matches);

  const CountScan& scan_;
  const ScanPlan& plan_;
  GranuleScanner& scanner_;
  OpenGranule& granule_;
  Slice& slice_;
  SeriesGrouper& grouper_;
  SeriesWriter& writer_;
  RollupQuery& query_;

  // Of the current rollup.
  TimeRange row_times_;  // Of its time segment.
  bool may_move_rows_ = false;
  std::array<KnownSlot, 256> known_slots_;
  std::vector<SelectedRun> runs_;
  std::vector<Service> services_;
  std::shared_ptr<const columnar::RollupCells> cells_;
  columnar::Buffer<uint64_t> byte_counts_;  // By cell, if the scan counts bytes.
  std::optional<columnar::RollupAggregates> aggregates_;
  FragmentFilter::CellMatches cell_matches_;  // Empty without line filters.
  bool are_levels_in_index_ = false;
  // Those in the time range that may have a match. The tuple of each is its row class.
  columnar::Buffer<columnar::TupleCount> selected_cells_;
  std::vector<KeyName> names_;
  std::optional<TupleColumns> tuples_;
  GranuleMatch tuple_match_;
  size_t tuple_run_ = 0;  // Of tuple_match_. It only advances.
  TupleResults results_;
  columnar::Buffer<columnar::TupleCount> counts_;
  absl::flat_hash_set<columnar::MinuteSlot> cut_slots_;
  columnar::Buffer<columnar::MinuteSlot> scanned_slots_;  // Cut or undecided.
  columnar::ByteBuffer key_;
};

}  // namespace wintrail
