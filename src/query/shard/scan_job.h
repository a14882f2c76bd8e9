// A scan of one snapshot, cut into short steps that worker threads run in slices.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "part/reader.h"
#include "query/cancellation.h"
#include "query/messages.h"
#include "query/query_memory.h"
#include "query/shard/alias_search.h"
#include "query/shard/cached_results.h"
#include "query/shard/count_cache.h"
#include "query/shard/fragment_cache.h"
#include "query/shard/granule_budget.h"
#include "query/shard/open_parts.h"
#include "query/shard/result_cache.h"
#include "runtime/runtime.h"
#include "tier/remote_read_scope.h"

namespace wintrail {

struct CachedSummary;
struct CachedDemand;

// What all the queries of a node share.
struct ScanCaches {
  ScanCaches(const QueryOptions& options, FileSystem& file_system)
      : indexes(options.index_cache_bytes),
        fragments(indexes),
        open_parts(indexes, file_system, options),
        lines(options.count_cache_bytes / 4),
        counts(options.count_cache_bytes / 8),
        windows(options.count_cache_bytes / 2),
        summaries(options.index_cache_bytes / 32 * 23),
        summary_demands(options.index_cache_bytes / 32),
        large_granules(options.max_total_memory_bytes / 4) {}

  PartCache indexes;
  FragmentCache fragments;
  OpenParts open_parts;
  ResultCache<CachedLines> lines;
  CountCache counts;
  ResultCache<CachedWindow> windows;
  ResultCache<CachedSummary> summaries;
  ResultCache<CachedDemand> summary_demands;
  GranuleBudget large_granules;
  ResultCache<CachedAliases> aliases{CachedAliases::kCacheBytes};
};

// The request must start again, from a newer snapshot. No other failure of a scan has this code.
inline constexpr ErrorCode kRestartCode = ErrorCode::kReplicaBehind;

// What the jobs of one request share.
struct ScanContext {
  std::shared_ptr<const Snapshot> snapshot;
  std::shared_ptr<ScanCaches> caches;
  uint64_t max_series_count = 0;
  QueryMemory memory;
  std::string tenant;
  logql::LabelRules label_rules = logql::LabelRules::kCurrent;
  bool may_restart = false;  // A job may fail with kRestartCode.
  bool reads_clock = false;  // A repetition may have another result.
  std::atomic<bool> is_cancelled = false;
  std::mutex statistics_mutex;
  ScanStatistics statistics;
  // Set by a job that may scan a granule once on each side of a cached result. It has the granules that `statistics`
  // counts, by part, index and first row.
  std::optional<absl::flat_hash_set<std::tuple<PartId, uint32_t, uint32_t>>> counted_granules;

  // For work within a step that a query or a row can make long.
  void check_cancellation() const { wintrail::check_cancellation(is_cancelled); }
};

// One turn on a worker thread. It ends when its estimated cost or its thread's CPU time reaches `length`. A simulation
// has only the former, and repeats exactly; with cold caches the latter is many times larger.
struct Slice {
  static constexpr int64_t kClockReadPeriodNs = 500;

  ScanContext& context;
  const Runtime& runtime;
  const Duration length;
  const TimePoint start_time = runtime.get_time();
  const Duration start_cpu_time = runtime.get_thread_cpu_time();
  int64_t remaining_ns = length.count();
  int64_t remaining_ns_at_clock_read = remaining_ns;
  uint64_t scanned_row_count = 0;  // Of decoded granules, whatever their tenants.
  ScanStatistics statistics;
  // The part to blame if a read fails.
  std::optional<PartId> current_part;
  // What OpenGranule::keep_decoded_columns has kept decoded on this thread.
  std::shared_ptr<const PartReader> kept_part;
  const Granule* kept_granule = nullptr;

  // If set, the slice ends with the step that has waited for object storage, so that more slices can join.
  const RemoteReadScope* const remote_reads = RemoteReadScope::find_current();

  bool has_waited() const { return remote_reads != nullptr && remote_reads->has_waited; }
  void add_cost(uint64_t nanoseconds) { remaining_ns -= static_cast<int64_t>(nanoseconds); }
  Duration get_cpu_time() const { return runtime.get_thread_cpu_time() - start_cpu_time; }
  bool is_over() {
    if (remaining_ns <= 0 || has_waited() || context.is_cancelled.load(std::memory_order_relaxed)) return true;
    // A step that uses only the index costs a few clock reads. Reading the CPU time is even a system call.
    if (remaining_ns_at_clock_read - remaining_ns < kClockReadPeriodNs) return false;
    remaining_ns_at_clock_read = remaining_ns;
    return runtime.get_time() - start_time >= length && get_cpu_time() >= length;
  }
};

// Every method may throw Failure, after which the job is abandoned.
class ScanJob {
 public:
  virtual ~ScanJob() = default;

  // Runs steps of the current phase until the slice is over, and returns true, or until none is left to start.
  // Several threads may call this at a time.
  virtual bool run_steps(Slice& slice) = 0;
  // Called alone, once every step of the phase has finished. Returns the encoded result, or starts another phase.
  virtual std::optional<SharedBytes> finish_phase(Slice& slice) = 0;
};

// The context of `slice` must outlive the job.
std::unique_ptr<ScanJob> make_log_job(Slice& slice, LogScan scan);
std::unique_ptr<ScanJob> make_count_job(Slice& slice, CountScan scan);

}  // namespace wintrail
