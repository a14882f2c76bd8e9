// Counts a shard's matching lines by series and bucket. With the window cache, it starts from the cached counts, scans
// only what they lack, and caches the sum.

#include "query/shard/count_job.h"

#include <absl/cleanup/cleanup.h>

#include <bit>
#include <mutex>
#include <thread>

#include "common/checksum.h"
#include "part/service_key.h"
#include "query/count_merger.h"
#include "query/encoded_counts.h"
#include "query/patterns/signature_limits.h"
#include "query/shard/granule_counter.h"
#include "query/shard/summary_counter.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// Label names repeat, so listing them stops after this many granules, from the newest parts.
constexpr uint64_t kMaxLabelNameGranuleCount = 2000;
// Slices that run at one time have a table each. One of this size is added to the job's, which bounds the memory that
// repeats between them.
constexpr uint64_t kMaxSliceTableBytes = uint64_t{16} << 20;
constexpr uint64_t kEncodedCountBytes = 3;
// After this much work, the counts of the finished parts are cached, so that the repetition of a query that was
// cancelled or timed out continues from them.
constexpr int64_t kCheckpointCostNs = 100'000'000;
// A slice takes consecutive granules, which share their buckets and their prefetching, but leaves most to the others.
constexpr size_t kMaxClaimedGranuleCount = 128;
constexpr size_t kClaimsPerScope = 4;
constexpr size_t kMaxPrefetchedPartCount = 64;
// After this much work on summaries, a job leaves the other parts' to later queries.
constexpr int64_t kMaxSummaryCostNs = 20'000'000;

class CountJob : public ScanJob {
 public:
  CountJob(Slice& slice, CountScan scan, std::optional<std::vector<PartScope>> scopes, bool builds_summary)
      : context_(slice.context), scan_(std::move(scan)), plans_(slice, parse_scan_query(scan_)) {
    int64_t length_ns = 0;
    if (scan_.step <= 0s || scan_.range <= 0s ||
        __builtin_sub_overflow(scan_.time_range.max_ns, scan_.time_range.min_ns, &length_ns)) {
      throw_failure(ErrorCode::kBadRequest, "the step and range must be positive, and the time range below 292 years");
    }
    if (!builds_summary) summary_labels_ = SummaryLabels::select_labels(context_, scan_, *plans_.lease_plan());
    if (context_.caches->counts.is_enabled() && !lists_label_names() && !context_.reads_clock && !builds_summary)
      query_hash_ = hash_count_query(context_, plans_, scan_);
    if (scopes) {
      scopes_.assign(scopes->rbegin(), scopes->rend());
      return;
    }
    if (query_hash_ && !may_stop_early(scan_)) start_from_cache();
    if (window_ && !window_->cached_bucket_map.empty() && !context_.counted_granules)
      context_.counted_granules.emplace();
    list_scopes();
  }

  bool run_steps(Slice& slice) override {
    try {
      return count_scopes(slice);
    } catch (const Failure& failure) {
      // Buckets that only prepare for later windows must not fail this one.
      const ErrorCode code = failure.get_error().code;
      if (!window_ || are_result_buckets_planned() ||
          (code != ErrorCode::kLimitExceeded && code != ErrorCode::kOverloaded))
        throw;
      needs_restart_ = true;
      return false;
    }
  }

  std::optional<SharedBytes> finish_phase(Slice&) override {
    const WorkGuard guard(context_.memory, context_.is_cancelled);
    if (needs_restart_.exchange(false)) {
      table_->clear();
      idle_tables_.clear();
      pending_.clear();
      pending_rollups_.clear();
      pending_summaries_.clear();
      window_.reset();
      list_scopes();
      return std::nullopt;
    }
    if (!scopes_.empty() && !is_truncated_) {
      cache_window(encode_counts(), scopes_.back().part->part.blocks.first - 1);
      checkpoint_cost_ns_ = cost_ns_ + kCheckpointCostNs;
      return std::nullopt;
    }
    is_truncated_ |= lists_label_names() && table_->get_series_count() >= get_max_label_name_count(context_);
    std::string counts = encode_counts();
    return encode_result(window_ ? cache_window(std::move(counts), context_.snapshot->blocks.last) : std::move(counts));
  }

 private:
  using IdleTable = std::pair<std::thread::id, std::unique_ptr<SeriesTable>>;

  struct OpenPart {
    const columnar::RollupDirectory& load_rollups() {
      if (!rollups) rollups = part.reader->load_rollup_directory();
      return *rollups;
    }

    // Returns step(), and adds its cost to `demand`.
    auto run_step(const Slice& slice, auto step) const {
      const absl::Cleanup add_cost = [&, remaining_ns = slice.remaining_ns] {
        if (demand) demand->cost_ns.fetch_add(remaining_ns - slice.remaining_ns, std::memory_order_relaxed);
      };
      return step();
    }

    ScannedPart part;
    std::shared_ptr<SummaryDemand> demand;  // Set if a summary could replace the scan.
    std::shared_ptr<const columnar::RollupDirectory> rollups;
  };

  struct OpenScope {
    PartScope scope;
    std::shared_ptr<const OpenPart> source;
    std::vector<GranuleMatch> matches;
    SearchHints hints;
  };

  // Granules that no slice has started.
  struct PendingGranules {
    std::shared_ptr<const OpenScope> open;
    std::span<const GranuleMatch> matches;
    uint32_t first_row = 0;
  };

  // It takes one step, which leaves some of its granules pending.
  struct PendingRollup {
    PartScope scope;
    std::shared_ptr<const OpenPart> source;
    RollupMatches candidates;
    std::shared_ptr<DeferredMatches> deferred;  // If set, it has the matches of `candidates`.
  };

  // The scope is opened again when the builder has finished.
  struct PendingSummary {
    PartScope scope;
    std::unique_ptr<SummaryBuilder> builder;
  };

  // What one slice counts with.
  struct Counters : GranuleCounter {
    using GranuleCounter::GranuleCounter;
    Slice& get_slice() { return get_scanner().get_granule().get_slice(); }

    std::optional<SummaryCounter> summaries;
  };

  bool lists_label_names() const { return scan_.labels.mode == LabelSelection::Mode::kLabelNames; }
  bool are_result_buckets_planned() const {
    return window_->result_bucket_map.back() + 1 == window_->result_bucket_map.size();
  }
  std::unique_ptr<SeriesTable> make_table() const {
    return std::make_unique<SeriesTable>(context_.memory, context_.is_cancelled, scan_.accumulation);
  }

  std::string encode_counts() {
    std::string counts = table_->encode_counts();
    return has_moved_rows_ ? apply_moved_rows(counts, scan_.accumulation, context_.is_cancelled) : std::move(counts);
  }

  SharedBytes encode_result(std::string counts) const {
    counts = resolve_tied_samples(std::move(counts), scan_.accumulation, context_.memory, context_.is_cancelled);
    return encode_count_result(SharedBytes(std::move(counts)), is_truncated_);
  }

  void start_from_cache() {
    window_key_ = make_window_key(context_, *query_hash_, scan_);
    cached_ = find_cached_window(context_, window_key_);
    window_ = plan_window(scan_, *context_.snapshot, cached_.get());
  }

  void list_scopes() {
    scopes_ = window_ ? std::move(window_->scopes) : std::vector<PartScope>();
    if (!window_) {
      for (const VisiblePart& visible : context_.snapshot->find_parts_since(scan_.time_range.min_ns))
        add_part_scope(scopes_, {&visible, scan_.time_range});
    }
    // A table appends the buckets of older parts first most cheaply.
    if (!may_stop_early(scan_)) std::ranges::reverse(scopes_);
  }

  // Takes the scanned counts of the blocks up to `last_block`, and returns all their counts in the query's buckets.
  std::string cache_window(std::string counts, BlockNumber last_block) {
    const bool reuses_counts = !window_->cached_bucket_map.empty();
    if (reuses_counts)
      counts = renumber_buckets(cached_->counts, scan_.accumulation, window_->cached_bucket_map, counts,
                                context_.is_cancelled);
    std::string result =
        are_result_buckets_planned()
            ? counts
            : renumber_buckets(counts, scan_.accumulation, window_->result_bucket_map, {}, context_.is_cancelled);
    ResultCache<CachedWindow>& cache = context_.caches->windows;
    CachedWindow window{ResultOrigin(*context_.snapshot, scan_.time_range.min_ns), window_->history};
    window.origin.blocks.last = last_block;
    window.history.max_cost_ns = std::max<int64_t>(window.history.max_cost_ns, cost_ns_);
    const uint64_t result_bucket_count = WindowBuckets(scan_).find_bucket(scan_.time_range.max_ns).index + 1;
    if (scan_.accumulation != Accumulation::kCount) {
      window.history.bytes_per_bucket = result.size() / result_bucket_count;
    } else if (const uint64_t byte_count = kEncodedCountBytes * table_->get_series_count();
               !reuses_counts || byte_count > window.history.bytes_per_bucket) {
      window.history.bytes_per_bucket = byte_count;
    }
    // Larger counts would evict most others.
    is_cacheable_ = counts.size() <= cache.get_capacity_bytes() / 2;
    if (is_cacheable_) {
      window.bounds = window_->bounds;
      window.counts = std::move(counts);
      window.counts.shrink_to_fit();
    }
    cache.insert_value(window_key_, std::move(window));
    return result;
  }

  bool count_scopes(Slice& slice) {
    const int64_t initial_remaining_ns = slice.remaining_ns;
    std::unique_ptr<SeriesTable> table = take_table();
    const PlanPool::Lease plan = plans_.lease_plan();
    SeriesWriter writer(scan_, window_ ? std::span(window_->bounds) : std::span<int64_t>(), slice, *table);
    Counters counter(scan_, *plan, slice, writer, rollup_query_, query_hash_);
    if (summary_labels_) counter.summaries.emplace(*summary_labels_, scan_, counter.get_scanner(), writer);
    PendingGranules claimed;  // The counter refers to its scope between steps.
    bool has_more = true;
    while (has_more && !slice.is_over()) has_more = run_step(counter, table->get_series_count(), claimed);
    if (!claimed.matches.empty()) push_pending(claimed);
    cost_ns_ += initial_remaining_ns - slice.remaining_ns;

    const std::scoped_lock lock(table_mutex_);
    if (may_stop_early(scan_) || !has_more || table->get_byte_count() > kMaxSliceTableBytes) {
      table_->add_table(*table);
      for (; !has_more && !idle_tables_.empty(); idle_tables_.pop_back())
        table_->add_table(*idle_tables_.back().second);
      series_count_ = table_->get_series_count();
      if (plan->reads_signatures) check_signature_series_count(series_count_);
    } else {
      idle_tables_.emplace_back(std::this_thread::get_id(), std::move(table));
    }
    return has_more;
  }

  std::unique_ptr<SeriesTable> take_table() {
    const std::scoped_lock lock(table_mutex_);
    if (idle_tables_.empty()) return make_table();
    // This thread's last table is still in its core's cache.
    const auto own = std::ranges::find(idle_tables_, std::this_thread::get_id(), &IdleTable::first);
    if (own != idle_tables_.end()) std::swap(*own, idle_tables_.back());
    std::unique_ptr<SeriesTable> table = std::move(idle_tables_.back().second);
    idle_tables_.pop_back();
    return table;
  }

  bool has_enough(uint64_t slice_series_count) const {
    const uint64_t series_count = std::max<uint64_t>(series_count_, slice_series_count);
    if (lists_label_names())
      return granule_count_ >= kMaxLabelNameGranuleCount || series_count >= get_max_label_name_count(context_);
    return scan_.sufficient_series_count > 0 && series_count >= scan_.sufficient_series_count;
  }

  bool needs_checkpoint(const VisiblePart& next) const {
    return window_ && is_cacheable_ && cost_ns_ >= checkpoint_cost_ns_ && &next != last_opened_part_ &&
           (window_->cached_bucket_map.empty() || next.part.blocks.first > cached_->origin.blocks.last);
  }

  // `claimed` has the granules that the slice has taken from pending_ and not counted yet.
  bool run_step(Counters& counter, uint64_t slice_series_count, PendingGranules& claimed) {
    if (claimed.matches.empty()) return claim_granules(counter, slice_series_count, claimed);
    const OpenScope& open = *claimed.open;
    const std::span match = std::exchange(claimed.matches, claimed.matches.subspan(1)).first(1);
    counter.set_scope(open.scope);
    const std::optional<uint32_t> next_row = open.source->run_step(counter.get_slice(), [&] {
      return counter.count_granule(open.source->part, match[0], claimed.first_row, open.hints);
    });
    if (next_row) push_pending({claimed.open, match, *next_row});
    return true;
  }

  // Sets `claimed`, or counts the next rollup, or opens the next scope. Returns false if the phase has no step left.
  bool claim_granules(Counters& counter, uint64_t slice_series_count, PendingGranules& claimed) {
    std::unique_lock lock(queue_mutex_);
    if (needs_restart_ ||
        (pending_.empty() && pending_rollups_.empty() && pending_summaries_.empty() && scopes_.empty()))
      return false;
    is_truncated_ = is_truncated_ || has_enough(slice_series_count);
    if (is_truncated_) return false;
    if (pending_.empty() && !pending_rollups_.empty()) {
      PendingRollup rollup = std::move(pending_rollups_.back());
      pending_rollups_.pop_back();
      lock.unlock();
      const std::shared_ptr<const OpenPart> source = rollup.source;
      source->run_step(counter.get_slice(), [&] { count_rollup(std::move(rollup), counter); });
      return true;
    }
    if (pending_.empty() && !pending_summaries_.empty()) {
      PendingSummary summary = std::move(pending_summaries_.back());
      pending_summaries_.pop_back();
      lock.unlock();
      build_summary(std::move(summary), counter);
      return true;
    }
    if (pending_.empty()) {
      const PartScope scope = scopes_.back();
      if (needs_checkpoint(*scope.part)) return false;
      const bool is_new_part = std::exchange(last_opened_part_, scope.part) != scope.part;
      scopes_.pop_back();
      lock.unlock();
      open_scope(scope, counter, is_new_part);
      return true;
    }
    PendingGranules& pending = pending_.back();
    const size_t count = may_stop_early(scan_)
                             ? 1
                             : std::clamp<size_t>(pending.matches.size() / kClaimsPerScope, 1, kMaxClaimedGranuleCount);
    claimed = pending;
    claimed.matches = pending.matches.first(count);
    pending.matches = pending.matches.subspan(count);
    if (pending.matches.empty()) pending_.pop_back();
    ++granule_count_;
    return true;
  }

  // Counts what the part's summary decides, and scans the rest.
  void open_scope(const PartScope& scope, Counters& counter, bool is_new_part) {
    const VisiblePart& visible = *scope.part;
    if (!summary_labels_ || visible.mask || visible.part.is_remote() || !scope.blocks.contains(visible.part.blocks))
      return scan_scope(scope, counter, nullptr);
    const BatchKey key = summary_labels_->make_cache_key(visible.part.id);
    if (const std::shared_ptr<const CachedSummary> cached = context_.caches->summaries.refresh_value(key)) {
      counter.set_scope(scope);
      std::vector<PartScope> remaining;
      for (const TimeRange range : counter.summaries->count_table(*cached->table))
        add_part_scope(remaining, {scope.part, range, scope.blocks, scope.times});
      for (const PartScope& other : remaining) scan_scope(other, counter, nullptr);
      return;
    }
    const std::shared_ptr<const CachedDemand> known = context_.caches->summary_demands.refresh_value(key);
    const std::shared_ptr<SummaryDemand> demand = known ? known->demand : CachedDemand().demand;
    if (!known) context_.caches->summary_demands.insert_value(key, {demand});
    demand->scan_count += is_new_part ? 1 : 0;
    std::unique_ptr<SummaryBuilder> builder = is_new_part && summary_cost_ns_ < kMaxSummaryCostNs
                                                  ? SummaryBuilder::start_builder(*summary_labels_, visible, demand)
                                                  : nullptr;
    builder ? build_summary({scope, std::move(builder)}, counter) : scan_scope(scope, counter, demand);
  }

  void build_summary(PendingSummary summary, Counters& counter) {
    Slice& slice = counter.get_slice();
    const int64_t initial_remaining_ns = slice.remaining_ns;
    const bool has_more = summary.builder->run_steps(slice);
    summary_cost_ns_ += initial_remaining_ns - slice.remaining_ns;
    if (!has_more) return open_scope(summary.scope, counter, /*is_new_part=*/false);
    const std::scoped_lock lock(queue_mutex_);
    pending_summaries_.push_back(std::move(summary));
  }

  void scan_scope(const PartScope& scope, Counters& counter, std::shared_ptr<SummaryDemand> demand) {
    if (GranuleScanner& scanner = counter.get_scanner();
        GranuleScanner::searches_ids(scanner.get_plan()) && scanner.is_ruled_out_by_ids(*scope.part)) {
      return;
    }
    const auto source = std::make_shared<OpenPart>(ScannedPart(context_, *scope.part), std::move(demand));
    source->run_step(counter.get_slice(), [&] { list_steps(scope, source, counter); });
  }

  void list_steps(const PartScope& scope, const std::shared_ptr<OpenPart>& source, GranuleCounter& counter) {
    if (!may_stop_early(scan_)) prefetch_cold_parts(source->part, counter.get_scanner().get_granule().get_slice());
    counter.set_scope(scope);
    if (counter.get_index_counter().count_from_histogram(source->part)) return;
    std::vector<GranuleMatch> matches = find_unsummarized_granules(scope, source, counter);
    if (const TimeRanges* times = scope.times.get()) {
      const auto overlaps = [&](const ServiceRun& run) {
        return overlaps_ranges(*times, run.min_timestamp_ns, run.max_timestamp_ns);
      };
      std::erase_if(matches, [&](const GranuleMatch& match) { return std::ranges::none_of(match.runs, overlaps); });
    }
    if (!matches.empty() && counter.get_rollup_counter().is_useful(scope) &&
        !are_granules_in_stub(source->part.reader->get_file(), matches)) {
      push_rollups({scope, source}, take_rollup_matches(source->load_rollups(), matches), counter);
    }
    push_scope({scope, source, std::move(matches)});
  }

  // Returns the candidate granules, except for those of a time segment whose rollups it has made pending.
  std::vector<GranuleMatch> find_unsummarized_granules(const PartScope& scope, const std::shared_ptr<OpenPart>& source,
                                                       GranuleCounter& counter) {
    const ScannedPart& part = source->part;
    GranuleScanner& scanner = counter.get_scanner();
    scanner.get_granule().get_slice().current_part = part.logged.id;
    const std::optional<uint32_t> summarized = counter.get_rollup_counter().select_summarized_segment(part, scope);
    if (!summarized || !source->load_rollups().is_complete)
      return scanner.find_candidate_granules(part, scope.time_range);
    std::vector<RollupMatches> groups;
    for (const columnar::RollupEntry& entry : source->rollups->rollups) {
      if (entry.segment_index == *summarized && get_key_tenant(entry.first_service) == context_.tenant)
        groups.push_back({&entry});
    }
    push_rollups(
        {scope, source, {}, std::make_shared<DeferredMatches>(*source->rollups, *summarized, scope.time_range)},
        std::move(groups), counter);
    std::vector<GranuleMatch> matches;
    for (uint32_t segment = 0; segment < part.logged.summary.segments.size(); ++segment) {
      if (segment != *summarized)
        std::ranges::move(scanner.find_candidate_granules(part, scope.time_range, segment),
                          std::back_inserter(matches));
    }
    return matches;
  }

  // `common` lacks only the candidates.
  void push_rollups(const PendingRollup& common, std::vector<RollupMatches> groups, GranuleCounter& counter) {
    if (groups.size() > 1) counter.get_rollup_counter().prefetch_rollups(common.source->part, groups);
    const std::scoped_lock lock(queue_mutex_);
    for (RollupMatches& group : groups) pending_rollups_.emplace_back(common).candidates = std::move(group);
  }

  // After a failover nothing is in the page cache, and each part would wait for the disk several times in a row.
  void prefetch_cold_parts(const ScannedPart& current, Slice& slice) {
    slice.current_part = current.logged.id;
    if (current.logged.is_remote() || !current.reader->prefetch_footer()) return;
    std::vector<const VisiblePart*> next_parts;
    {
      const std::scoped_lock lock(queue_mutex_);
      for (auto scope = scopes_.rbegin(); scope != scopes_.rend() && next_parts.size() < kMaxPrefetchedPartCount;
           ++scope) {
        if (next_parts.empty() || next_parts.back() != scope->part) next_parts.push_back(scope->part);
      }
    }
    std::vector<ScannedPart> small_parts;
    if (is_unmerged(current.logged)) small_parts.push_back(current);
    for (const VisiblePart* visible : next_parts) {
      if (visible->part.is_remote() || &visible->part == &current.logged) continue;
      slice.current_part = visible->part.id;
      const ScannedPart part(context_, *visible);
      if (part.reader->prefetch_footer() && is_unmerged(part.logged)) small_parts.push_back(part);
    }
    for (const ScannedPart& part : small_parts) {
      slice.current_part = part.logged.id;
      part.reader->prefetch_index();
    }
  }

  void count_rollup(PendingRollup rollup, GranuleCounter& counter) {
    counter.set_scope(rollup.scope);
    for (RemainingScan& remaining : counter.get_rollup_counter().count_rollup(
             rollup.source->part, rollup.scope, std::move(rollup.candidates), rollup.deferred.get())) {
      rollup.scope.time_range = remaining.time_range;
      rollup.scope.row_source = remaining.row_source;
      if (remaining.row_source != RowSource::kNone) has_moved_rows_ = true;
      push_scope({rollup.scope, rollup.source, std::move(remaining.matches), std::move(remaining.hints)});
    }
  }

  void push_scope(OpenScope scope) {
    if (scope.matches.empty()) return;
    const auto open = std::make_shared<const OpenScope>(std::move(scope));
    push_pending({open, open->matches});
  }

  void push_pending(PendingGranules pending) {
    const std::scoped_lock lock(queue_mutex_);
    pending_.push_back(std::move(pending));
  }

  ScanContext& context_;
  CountScan scan_;
  PlanPool plans_;
  RollupQuery rollup_query_{plans_.lease_plan()->message_filters};
  std::optional<BatchKey> query_hash_;  // Set if the caches apply.
  std::optional<SummaryLabels> summary_labels_;
  std::atomic<int64_t> summary_cost_ns_ = 0;
  BatchKey window_key_;
  std::shared_ptr<const CachedWindow> cached_;
  std::optional<WindowPlan> window_;
  std::atomic<bool> needs_restart_ = false;
  std::atomic<bool> has_moved_rows_ = false;
  std::atomic<int64_t> cost_ns_ = 0;
  int64_t checkpoint_cost_ns_ = kCheckpointCostNs;
  bool is_cacheable_ = true;

  std::mutex queue_mutex_;
  std::vector<PartScope> scopes_;  // Not opened yet. The next is last.
  const VisiblePart* last_opened_part_ = nullptr;
  std::vector<PendingGranules> pending_;
  std::vector<PendingRollup> pending_rollups_;
  std::vector<PendingSummary> pending_summaries_;
  uint64_t granule_count_ = 0;
  bool is_truncated_ = false;

  std::mutex table_mutex_;
  std::unique_ptr<SeriesTable> table_ = make_table();
  std::vector<IdleTable> idle_tables_;
  std::atomic<uint64_t> series_count_ = 0;
};

}  // namespace

BatchKey hash_count_query(const ScanContext& context, const PlanPool& plans, CountScan scan) {
  scan.time_range = {};
  scan.step = scan.range = {};
  return compute_batch_key(plans.encode_scope(context.tenant), encode_value(scan));
}

BatchKey make_window_key(const ScanContext& context, BatchKey query_hash, const CountScan& scan) {
  // Two panels of one query would otherwise replace each other's buckets.
  const auto length_ns = static_cast<uint64_t>(scan.time_range.max_ns - scan.time_range.min_ns);
  const std::vector<int64_t> shape = {context.snapshot->shard.value, scan.step.count(), scan.range.count(),
                                      static_cast<int64_t>(std::bit_width(length_ns))};
  return compute_batch_key(encode_value(query_hash), encode_value(shape));
}

std::shared_ptr<const CachedWindow> find_cached_window(const ScanContext& context, BatchKey key) {
  std::shared_ptr<const CachedWindow> cached = context.caches->windows.find_value(key);
  if (cached && context.may_restart && cached->origin.history_id == context.snapshot->history_id &&
      cached->origin.blocks.last > context.snapshot->blocks.last) {
    throw_failure(kRestartCode, "a later request has cached the counts of newer blocks");
  }
  return cached;
}

std::unique_ptr<ScanJob> make_bucket_count_job(Slice& slice, CountScan scan,
                                               std::optional<std::vector<PartScope>> scopes) {
  return std::make_unique<CountJob>(slice, std::move(scan), std::move(scopes), /*builds_summary=*/false);
}

std::unique_ptr<ScanJob> make_summary_count_job(Slice& slice, CountScan scan, std::vector<PartScope> scopes) {
  return std::make_unique<CountJob>(slice, std::move(scan), std::move(scopes), /*builds_summary=*/true);
}

}  // namespace wintrail
