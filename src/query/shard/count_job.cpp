// Counts a shard's matching lines by series and bucket. Each slice fills a table of its own, and adds it to the job's.
// With the count cache, each part's counts are also kept apart until the part is complete, and are then cached.
// The merged parts, which change seldom, are counted in a phase of their own, and their sum is cached too.

#include <array>
#include <mutex>

#include "common/checksum.h"
#include "query/shard/granule_counter.h"
#include "query/shard/plan_pool.h"

namespace wintrail {
namespace {

// Label names repeat, so listing them stops after this many granules, from the newest parts.
constexpr uint64_t kMaxLabelNameGranuleCount = 2000;
// A part that is cheaper to count than this would only evict others from the cache.
constexpr int64_t kMinCachedPartCostNs = 8000;
constexpr uint64_t kCachedPartCostNs = 500;
constexpr uint64_t kCachedByteCostNs = 2;

class CountJob : public ScanJob {
 public:
  CountJob(Slice& slice, ScanContext& context, CountScan scan)
      : context_(context),
        scan_(std::move(scan)),
        plans_(slice, parse_scan_query(scan_)),
        table_(context.memory, context.max_series_count, scan_.accumulation) {
    int64_t length_ns = 0;
    if (scan_.step <= 0s || scan_.range <= 0s ||
        __builtin_sub_overflow(scan_.time_range.max_ns, scan_.time_range.min_ns, &length_ns)) {
      throw_failure(ErrorCode::kBadRequest, "the step and range must be positive, and the time range below 292 years");
    }
    for (const VisiblePart& visible : context.snapshot->parts) {
      const PartSummary& summary = visible.part.summary;
      if (scan_.time_range.overlaps(summary.min_timestamp_ns, summary.max_timestamp_ns)) parts_.push_back(&visible);
    }
    if (context.caches->counts.is_enabled() && scan_.labels.mode != LabelSelection::Mode::kLabelNames) {
      query_hash_ =
          compute_batch_key(encode_value(std::pair(std::pair(scan_.labels, scan_.counts_bytes),
                                                   std::pair(scan_.dialect, scan_.fails_on_error))) +
                                encode_value(std::pair(scan_.accumulation, plans_.get_services())) + context.tenant,
                            scan_.query);
    }
    // A scan that may stop early needs its series in one table.
    caches_parts_ = query_hash_ && scan_.sufficient_series_count == 0;
    if (caches_parts_) start_merged_phase();
  }

  bool run_steps(Slice& slice) override {
    const PlanPool::Lease plan = plans_.lease_plan();
    SliceState state(*this, *plan, slice);
    bool has_more = true;
    while (has_more && !slice.is_over()) has_more = run_step(state);
    leave_part(state);
    const std::scoped_lock lock(table_mutex_);
    table_.add_table(state.table);
    series_count_ = table_.get_series_count();
    return has_more;
  }

  std::optional<SharedBytes> finish_phase(Slice&) override {
    if (const std::optional<CountCache::Key> key = std::exchange(merged_key_, std::nullopt)) {
      cache_counts(*key, table_.encode_counts());
      parts_ = std::move(inserted_parts_);
      return std::nullopt;
    }
    is_truncated_ |=
        scan_.labels.mode == LabelSelection::Mode::kLabelNames && series_count_ >= get_max_label_name_count(context_);
    return SharedBytes(encode_value(CountScanResult{table_.encode_counts(), is_truncated_}));
  }

 private:
  // Where the cache keeps a part's counts, whose buckets are numbered from `first_bucket`.
  struct CacheSlot {
    CountCache::Key key;
    uint64_t first_bucket = 0;
  };

  struct OpenPart {
    OpenPart(ScanContext& context, const VisiblePart& visible, Accumulation accumulation)
        : part(context, visible), table(context.memory, context.max_series_count, accumulation) {}

    ScannedPart part;
    CacheSlot slot;
    std::vector<GranuleMatch> matches;

    // Of the granules that slices have finished and left.
    std::mutex mutex;
    SeriesTable table;
    size_t finished_count = 0;
    int64_t cost_ns = 0;
  };

  // Granules that no slice has started.
  struct PendingGranules {
    std::shared_ptr<OpenPart> part;
    std::span<const GranuleMatch> matches;
    bool tries_groups = false;
    uint32_t first_row = 0;
  };

  struct SliceState {
    SliceState(const CountJob& job, const ScanPlan& plan, Slice& running_slice)
        : slice(running_slice),
          table(job.context_.memory, job.context_.max_series_count, job.scan_.accumulation),
          part_table(job.context_.memory, job.context_.max_series_count, job.scan_.accumulation),
          counter(job.scan_, plan, slice, job.caches_parts_ ? part_table : table, job.query_hash_) {}

    Slice& slice;
    SeriesTable table;
    // What the slice has counted in `part` since it entered it.
    SeriesTable part_table;
    GranuleCounter counter;
    std::shared_ptr<OpenPart> part;
    size_t granule_count = 0;
    int64_t remaining_ns_at_entry = 0;
  };

  void start_merged_phase() {
    const auto inserted = std::ranges::partition(
        parts_, [](const VisiblePart* visible) { return visible->part.blocks.first != visible->part.blocks.last; });
    if (inserted.begin() - parts_.begin() < 2) return;
    inserted_parts_.assign(inserted.begin(), inserted.end());
    parts_.erase(inserted.begin(), inserted.end());
    std::string slots;
    for (const VisiblePart* visible : parts_) {
      const CacheSlot slot = find_cache_slot(visible->part);
      encoding::append_value(slots, std::pair(std::get<BatchKey>(slot.key), visible->part.id));
      encoding::append_value(slots, slot.first_bucket);
    }
    const CountCache::Key key{compute_batch_key(encode_value(*query_hash_), slots), PartId(), CountCache::kMergedParts,
                              0};
    if (const std::optional<std::string> cached = context_.caches->counts.find_value(key)) {
      table_.add_encoded_counts(*cached);
      parts_ = std::move(inserted_parts_);
    } else {
      merged_key_ = key;
    }
  }

  void cache_counts(const CountCache::Key& key, std::string counts) {
    if (counts.size() <= CountCache::kMaxPartValueBytes) context_.caches->counts.insert_value(key, std::move(counts));
  }

  bool has_enough(const SeriesTable& slice_table) const {
    const uint64_t series_count = std::max<uint64_t>(series_count_, slice_table.get_series_count());
    if (scan_.labels.mode == LabelSelection::Mode::kLabelNames)
      return granule_count_ >= kMaxLabelNameGranuleCount || series_count >= get_max_label_name_count(context_);
    return scan_.sufficient_series_count > 0 && series_count >= scan_.sufficient_series_count;
  }

  bool run_step(SliceState& state) {
    std::unique_lock lock(queue_mutex_);
    if (pending_.empty() && parts_.empty()) return false;
    is_truncated_ = is_truncated_ || has_enough(state.table);
    if (is_truncated_) return false;
    if (pending_.empty()) {
      const VisiblePart& visible = *parts_.back();
      parts_.pop_back();
      lock.unlock();
      open_part(visible, state);
      return true;
    }
    PendingGranules& pending = pending_.back();
    const GranuleGroup group = pending.tries_groups
                                   ? state.counter.get_index_counter().find_first_group(pending.matches)
                                   : pending.matches.first(1);
    std::shared_ptr<OpenPart> other_part = pending.part != state.part ? pending.part : nullptr;
    const uint32_t first_row = pending.first_row;
    pending.matches = pending.matches.subspan(group.size());
    if (pending.matches.empty()) pending_.pop_back();
    ++granule_count_;
    lock.unlock();
    if (other_part) enter_part(std::move(other_part), state);
    if (group.size() == 1) {
      // The entry of a part with one granule makes that of the granule redundant.
      const bool uses_cache = !caches_parts_ || state.part->matches.size() > 1;
      if (const auto next_row = state.counter.count_granule(state.part->part, group.front(), first_row, uses_cache)) {
        const PendingGranules remainder{state.part, group, /*tries_groups=*/false, *next_row};
        leave_part(state);
        lock.lock();
        pending_.push_back(remainder);
        return true;
      }
    } else if (!state.counter.get_index_counter().count_from_templates(state.part->part, group)) {
      lock.lock();
      pending_.push_back({state.part, group, /*tries_groups=*/false});
      return true;
    }
    state.granule_count += group.size();
    return true;
  }

  // The key holds only the bucket boundaries that cut the part, so it stays the same while a window slides over it.
  CacheSlot find_cache_slot(const LoggedPart& part) const {
    const int64_t min_ns = std::max(scan_.time_range.min_ns, part.summary.min_timestamp_ns);
    const int64_t max_ns = std::min(scan_.time_range.max_ns, part.summary.max_timestamp_ns);
    const WindowBuckets buckets(scan_);
    const WindowBuckets::Bucket first = buckets.find_bucket(min_ns);
    std::array<int64_t, 5> cuts = {min_ns, max_ns};
    if (first.max_ns < max_ns) {
      // Boundaries repeat with the step, and a step has at most two.
      cuts = {min_ns, max_ns, first.max_ns, std::min(buckets.find_bucket(first.max_ns + 1).max_ns, max_ns),
              scan_.step.count()};
    }
    const BatchKey hash = compute_batch_key(encode_value(*query_hash_), encode_value(cuts));
    return {{hash, part.id, CountCache::kWholePart, 0}, first.index};
  }

  void open_part(const VisiblePart& visible, SliceState& state) {
    const CacheSlot slot = caches_parts_ ? find_cache_slot(visible.part) : CacheSlot{};
    if (const auto cached = caches_parts_ ? context_.caches->counts.find_value(slot.key) : std::nullopt) {
      state.table.add_encoded_counts(*cached, slot.first_bucket);
      return state.slice.add_cost(kCachedPartCostNs + (kCachedByteCostNs * cached->size()));
    }
    const auto opened = std::make_shared<OpenPart>(context_, visible, scan_.accumulation);
    opened->slot = slot;
    enter_part(opened, state);
    if (state.counter.get_index_counter().count_from_histogram(opened->part)) return;
    opened->matches = state.counter.get_scanner().find_candidate_granules(opened->part, scan_.time_range);
    const std::scoped_lock lock(queue_mutex_);
    if (!opened->matches.empty()) pending_.push_back({opened, opened->matches, /*tries_groups=*/true});
  }

  void enter_part(std::shared_ptr<OpenPart> open, SliceState& state) {
    leave_part(state);
    state.part = std::move(open);
    state.remaining_ns_at_entry = state.slice.remaining_ns;
  }

  // The slice that leaves a part last caches its counts.
  void leave_part(SliceState& state) {
    const std::shared_ptr<OpenPart> open = std::exchange(state.part, nullptr);
    const size_t granule_count = std::exchange(state.granule_count, 0);
    if (!open || !caches_parts_) return;
    const std::scoped_lock lock(open->mutex);
    open->table.add_table(state.part_table);
    open->cost_ns += state.remaining_ns_at_entry - state.slice.remaining_ns;
    open->finished_count += granule_count;
    if (open->finished_count < open->matches.size() || (granule_count == 0 && !open->matches.empty())) return;
    if (open->cost_ns >= kMinCachedPartCostNs) {
      cache_counts(open->slot.key, open->table.encode_counts(open->slot.first_bucket));
    }
    state.table.add_table(open->table);
  }

  ScanContext& context_;
  CountScan scan_;
  PlanPool plans_;
  std::optional<BatchKey> query_hash_;  // Set if the cache applies.
  bool caches_parts_ = false;
  // Set during the phase of the merged parts.
  std::optional<CountCache::Key> merged_key_;
  std::vector<const VisiblePart*> inserted_parts_;

  std::mutex queue_mutex_;
  std::vector<const VisiblePart*> parts_;  // Not opened yet.
  std::vector<PendingGranules> pending_;
  uint64_t granule_count_ = 0;
  bool is_truncated_ = false;

  std::mutex table_mutex_;
  SeriesTable table_;
  std::atomic<uint64_t> series_count_ = 0;
};

}  // namespace

std::unique_ptr<ScanJob> make_count_job(Slice& slice, CountScan scan) {
  return std::make_unique<CountJob>(slice, slice.context, std::move(scan));
}

}  // namespace wintrail
