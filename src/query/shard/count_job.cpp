// Counts a shard's matching lines by series and bucket. Each slice fills a table of its own, and adds it to the job's.

#include <mutex>

#include "query/shard/granule_counter.h"
#include "query/shard/plan_pool.h"

namespace wintrail {
namespace {

// Label names repeat, so listing them stops after this many granules, from the newest parts.
constexpr uint64_t kMaxLabelNameGranuleCount = 2000;

class CountJob : public ScanJob {
 public:
  CountJob(ScanContext& context, CountScan scan)
      : context_(context),
        scan_(std::move(scan)),
        plans_(scan_.query),
        table_(context.memory, context.max_series_count) {
    int64_t length_ns = 0;
    if (scan_.step <= 0s || scan_.range <= 0s ||
        __builtin_sub_overflow(scan_.time_range.max_ns, scan_.time_range.min_ns, &length_ns)) {
      throw_failure(ErrorCode::kBadRequest, "the step and range must be positive, and the time range below 292 years");
    }
    for (const VisiblePart& visible : context.snapshot->parts) {
      const PartSummary& summary = visible.part.summary;
      if (scan_.time_range.overlaps(summary.min_timestamp_ns, summary.max_timestamp_ns)) parts_.push_back(&visible);
    }
  }

  bool run_steps(Slice& slice) override {
    SeriesTable table(context_.memory, context_.max_series_count);
    const PlanPool::Lease plan = plans_.lease_plan();
    GranuleCounter counter(scan_, *plan, slice, table);
    bool has_more = true;
    while (has_more && !slice.is_over()) has_more = run_step(counter, table);
    const std::scoped_lock lock(table_mutex_);
    table_.add_series(table.take_series());
    series_count_ = table_.get_series_count();
    return has_more;
  }

  std::optional<SharedBytes> finish_phase() override {
    return SharedBytes(encode_value(CountScanResult{table_.take_series(), is_truncated_}));
  }

 private:
  struct OpenPart {
    OpenPart(ScanContext& context, const VisiblePart& visible) : part(context, visible) {}

    ScannedPart part;
    std::vector<GranuleMatch> matches;
    size_t started_count = 0;
  };

  bool has_enough(const SeriesTable& slice_table) const {
    if (scan_.labels.mode == LabelSelection::Mode::kLabelNames) return granule_count_ >= kMaxLabelNameGranuleCount;
    return scan_.sufficient_series_count > 0 &&
           std::max<uint64_t>(series_count_, slice_table.get_series_count()) >= scan_.sufficient_series_count;
  }

  bool run_step(GranuleCounter& counter, const SeriesTable& slice_table) {
    std::unique_lock lock(queue_mutex_);
    if (open_parts_.empty() && parts_.empty()) return false;
    is_truncated_ = is_truncated_ || has_enough(slice_table);
    if (is_truncated_) return false;
    if (open_parts_.empty()) {
      const auto opened = std::make_shared<OpenPart>(context_, *parts_.back());
      parts_.pop_back();
      lock.unlock();
      if (counter.count_from_histogram(opened->part)) return true;
      opened->matches = counter.find_candidate_granules(opened->part);
      lock.lock();
      if (!opened->matches.empty()) open_parts_.push_back(opened);
      return true;
    }
    const std::shared_ptr<OpenPart> open = open_parts_.back();
    const GranuleMatch& match = open->matches[open->started_count++];
    if (open->started_count == open->matches.size()) open_parts_.pop_back();
    ++granule_count_;
    lock.unlock();
    counter.count_granule(open->part, match);
    return true;
  }

  ScanContext& context_;
  CountScan scan_;
  PlanPool plans_;

  std::mutex queue_mutex_;
  std::vector<const VisiblePart*> parts_;  // Not opened yet.
  std::vector<std::shared_ptr<OpenPart>> open_parts_;
  uint64_t granule_count_ = 0;
  bool is_truncated_ = false;

  std::mutex table_mutex_;
  SeriesTable table_;
  std::atomic<uint64_t> series_count_ = 0;
};

}  // namespace

std::unique_ptr<ScanJob> make_count_job(ScanContext& context, CountScan scan) {
  return std::make_unique<CountJob>(context, std::move(scan));
}

}  // namespace wintrail
