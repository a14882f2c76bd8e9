// Counts a window that slides by arbitrary times, such as one that ends now. Its bounds cut every cached bucket that
// they reach, so the timestamps of its matching rows are cached instead: all of them if they are few, or else, for an
// instant query, those near its two ends. Other windows go through their buckets. See journal/query-result-cache.md.

#include <bit>

#include "common/checksum.h"
#include "query/count_merger.h"
#include "query/shard/count_job.h"
#include "query/window_buckets.h"

namespace wintrail {
namespace {

// Adding a part's rows to this many takes about a millisecond.
constexpr uint64_t kMaxRowWeight = 200'000;
constexpr uint64_t kCacheBytesPerMaxRow = 128;
// The cached times are whole cells, and move by one at a time.
constexpr int64_t kMinCellsPerWindow = 16;
constexpr int64_t kEdgeCellCount = 3;
// After its rows have turned out too many, a query's estimate of them falls by one part in this many with each run.
constexpr uint64_t kWeightDecayDivisor = 64;

class UnalignedCountJob : public ScanJob {
 public:
  UnalignedCountJob(Slice& slice, CountScan scan) : context_(slice.context), scan_(std::move(scan)) {
    const BatchKey query_hash = hash_count_query(context_, PlanPool(slice, parse_scan_query(scan_)), scan_);
    key_ = compute_batch_key("row times", encode_value(make_window_key(context_, query_hash, scan_)));
    if (!context_.reads_clock) cached_ = find_cached_window(context_, key_);
    if (cached_) history_ = cached_->history;
    if (cached_ && cached_->origin.is_prefix_of(*context_.snapshot)) row_times_ = cached_->row_times;
    const int64_t shift_ns = std::abs(window_.min_ns - std::exchange(history_.start_ns, window_.min_ns));
    if (cached_ && (shift_ns > 0 || row_times_) && shift_ns <= length_ns_ / 4) select_times();
    times_.empty() ? start_buckets(slice) : start_row_times(slice);
  }

  bool run_steps(Slice& slice) override {
    return !has_too_many_rows_ && job_ && run_within_limits([&] { return job_->run_steps(slice); });
  }

  std::optional<SharedBytes> finish_phase(Slice& slice) override {
    std::optional<SharedBytes> result;
    if (job_ && !has_too_many_rows_)
      run_within_limits([&] { return (result = job_->finish_phase(slice)).has_value(); });
    const SharedBytes counts = result ? decode_value<CountScanResult>(*result).counts : SharedBytes();
    if (result && is_scanning_times_) add_row_times(counts.get_view());
    if (has_too_many_rows_.exchange(false)) {
      history_.row_weight = 4 * std::max(history_.row_weight, max_weight_);
      start_buckets(slice);
      return std::nullopt;
    }
    if (job_ && !result) return std::nullopt;
    if (!std::exchange(is_scanning_times_, false)) return finish_counts(counts);
    if (!middle_) return finish_counts({});
    const Duration length(middle_->max_ns - middle_->min_ns + 1);
    job_ = make_bucket_count_job(slice, make_inner_scan(*middle_, length, length));
    return std::nullopt;
  }

 private:
  CountScan make_inner_scan(TimeRange time_range, Duration step, Duration range) const {
    CountScan scan = scan_;
    std::tie(scan.time_range, scan.step, scan.range) = std::tuple(time_range, step, range);
    return scan;
  }

  // Timestamps only prepare for later windows, so their size must not fail this one.
  template <class Function>
  bool run_within_limits(Function function) {
    try {
      return function();
    } catch (const Failure& failure) {
      const ErrorCode code = failure.get_error().code;
      if (!is_scanning_times_ || (code != ErrorCode::kLimitExceeded && code != ErrorCode::kOverloaded)) throw;
      has_too_many_rows_ = true;
      return false;
    }
  }

  // Sets times_ and middle_, unless the rows are expected to be too many.
  void select_times() {
    const int64_t max_cell_ns = kSecondNs * std::bit_floor<uint64_t>(length_ns_ / kMinCellsPerWindow / kSecondNs);
    if (max_cell_ns == 0) return;
    // A layout is kept until it is clearly too large, because a change scans the window again.
    const auto is_affordable = [&](int64_t cell_ns, int64_t covered_ns) {
      const bool is_current = row_times_ && cell_ns == history_.cell_ns;
      return __int128{history_.row_weight} * covered_ns <= __int128{max_weight_} * length_ns_ / (is_current ? 1 : 2);
    };
    const bool has_middle = row_times_ && row_times_->get_times().size() > 1;
    const bool is_whole = !has_middle && is_affordable(max_cell_ns, length_ns_);
    int64_t cell_ns = has_middle ? history_.cell_ns : max_cell_ns;
    if (!is_whole) {
      if (WindowBuckets(scan_).find_bucket(window_.min_ns).max_ns < window_.max_ns) return;
      while (cell_ns >= kSecondNs && !is_affordable(cell_ns, kEdgeCellCount * cell_ns)) cell_ns /= 2;
      if (cell_ns < kSecondNs) return;
    }
    history_.cell_ns = cell_ns;
    const int64_t start_ns = window_.min_ns - (window_.min_ns % cell_ns);
    const int64_t last_cell_ns = start_ns + (length_ns_ / cell_ns * cell_ns);
    times_ = {{start_ns, last_cell_ns + (2 * cell_ns)}};
    if (is_whole) return;
    // Like aligned windows, it ends on a whole second. That is within the window, which does not end just before one.
    middle_ = {start_ns + cell_ns + 1, last_cell_ns};
    times_ = subtract_ranges(times_, {*middle_});
  }

  void start_buckets(Slice& slice) {
    is_scanning_times_ = false;
    row_times_.reset();
    job_.reset();
    job_ = make_bucket_count_job(slice, make_inner_scan(window_, scan_.step, scan_.range));
  }

  void start_row_times(Slice& slice) {
    is_scanning_times_ = true;
    context_.counted_granules.emplace();
    const TimeRanges gaps = row_times_ ? subtract_ranges(times_, row_times_->get_times()) : times_;
    std::vector<PartScope> scopes = list_uncached_scopes(*context_.snapshot, times_, gaps,
                                                         row_times_ ? cached_->origin.blocks.last + 1 : BlockNumber(0));

    if (scopes.empty() && row_times_ && gaps.empty() && subtract_ranges(row_times_->get_times(), times_).empty())
      return;
    job_ = make_bucket_count_job(slice, make_inner_scan({times_[0].min_ns, times_.back().max_ns}, 1ns, 1ns),
                                 std::move(scopes));
  }

  void add_row_times(std::string_view counts) {
    has_too_many_rows_ = RowTimes::weigh_counts(counts) > 2 * max_weight_;
    if (has_too_many_rows_) return;
    row_times_ = std::make_shared<const RowTimes>(times_, row_times_.get(), counts, context_.is_cancelled);
    has_too_many_rows_ = row_times_->get_weight() > 2 * max_weight_;
  }

  // `counts` are of the rows that row_times_ lacks.
  SharedBytes finish_counts(SharedBytes counts) {
    if (row_times_) {
      std::string edge_counts = row_times_->count_rows(scan_, context_.is_cancelled);
      const std::array<std::string_view, 2> encodings = {counts.get_view(), edge_counts};
      counts = SharedBytes(middle_ ? merge_encodings(encodings, Accumulation::kCount, context_.is_cancelled)
                                   : std::move(edge_counts));
    }
    const uint64_t weight =
        row_times_ && !middle_ ? row_times_->get_weight() : RowTimes::weigh_counts(counts.get_view());
    history_.row_weight = std::max(weight, history_.row_weight - (history_.row_weight / kWeightDecayDivisor));
    const int64_t min_ns = row_times_ ? times_[0].min_ns : window_.min_ns;
    context_.caches->windows.insert_value(
        key_, {.origin = ResultOrigin(*context_.snapshot, min_ns), .history = history_, .row_times = row_times_});
    return encode_count_result(std::move(counts), /*is_truncated=*/false);
  }

  ScanContext& context_;
  const CountScan scan_;
  const TimeRange window_ = scan_.time_range;
  const int64_t length_ns_ = window_.max_ns - window_.min_ns + 1;
  const uint64_t max_weight_ =
      std::min(kMaxRowWeight, context_.caches->windows.get_capacity_bytes() / kCacheBytesPerMaxRow);
  BatchKey key_;
  std::shared_ptr<const CachedWindow> cached_;
  WindowHistory history_;

  TimeRanges times_;                 // Whose rows are kept as timestamps.
  std::optional<TimeRange> middle_;  // The rest of the window.
  std::shared_ptr<const RowTimes> row_times_;
  std::unique_ptr<ScanJob> job_;  // Null if row_times_ lacks nothing.
  bool is_scanning_times_ = false;
  std::atomic<bool> has_too_many_rows_ = false;
};

}  // namespace

std::unique_ptr<ScanJob> make_count_job(Slice& slice, CountScan scan) {
  slice.context.counted_granules.reset();
  const bool counts_rows = scan.accumulation == Accumulation::kCount && !scan.counts_bytes && !may_stop_early(scan);
  const bool is_unaligned = is_window_cacheable(scan.time_range) && !is_whole_seconds(scan.time_range.max_ns) &&
                            !is_whole_seconds(scan.time_range.max_ns + 1);
  if (counts_rows && is_unaligned && scan.step > 0s && scan.range > 0s && slice.context.caches->counts.is_enabled())
    return std::make_unique<UnalignedCountJob>(slice, std::move(scan));
  return make_bucket_count_job(slice, std::move(scan));
}

}  // namespace wintrail
