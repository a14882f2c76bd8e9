// The raw data of a run. Those of several generators and CPU samplers merge into the data of one run.
#pragma once

#include <array>
#include <boost/json/value.hpp>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "bench/histogram.h"

namespace wintrail::bench {

// Latencies count from the time when a request was due.
enum class Series : uint8_t {
  kInsert,
  kInsertGatewayFailed,
  kStormInsert,
  kNewestLines,
  kNewestErrors,
  kLevelCounts,
  kSubstringCount,
  kTopErrors,
  kIdLookup,
  kErrorsByHost,
  kStatusByRoute,
  kCustomerLines,
  kTopStatuses,
  kPercentile,
  kFullScan,
  kQueryGatewayFailed,
  kQueryRefused,  // Answered with status 503, which also counts as a failed query.
  kGeneratorLag,  // From the time when a batch was due to its first attempt.
};
inline constexpr std::array<std::string_view, 18> kSeriesNames = {"insert",          "insert_gateway_failed",
                                                                  "storm_insert",    "newest_lines",
                                                                  "newest_errors",   "level_counts",
                                                                  "substring_count", "top_errors",
                                                                  "id_lookup",       "errors_by_host",
                                                                  "status_by_route", "customer_lines",
                                                                  "top_statuses",    "percentile",
                                                                  "full_scan",       "query_gateway_failed",
                                                                  "query_refused",   "generator_lag"};

enum class Counter : uint8_t {
  kAcknowledgedLines,
  kAcknowledgedBytes,
  kDeduplicatedLines,
  kUncheckedLines,
  kUnacknowledgedLines,  // Due, but given up or never sent.
  kUnacknowledgedStormLines,
  kRetries,
  kRefusals,  // Responses with status 503.
  kCheckedAnswers,
  kWrongAnswers,
  kFailedQueries,
  kAuditedLines,
  kAuditedSamples,
  kLostLines,
  kDuplicatedLines,
  kFailedAudits,
};
inline constexpr std::array<std::string_view, 16> kCounterNames = {"acknowledged_lines",
                                                                   "acknowledged_bytes",
                                                                   "deduplicated_lines",
                                                                   "unchecked_lines",
                                                                   "unacknowledged_lines",
                                                                   "unacknowledged_storm_lines",
                                                                   "retries",
                                                                   "refusals",
                                                                   "checked_answers",
                                                                   "wrong_answers",
                                                                   "failed_queries",
                                                                   "audited_lines",
                                                                   "audited_samples",
                                                                   "lost_lines",
                                                                   "duplicated_lines",
                                                                   "failed_audits"};

using Latencies = std::map<Series, Histogram>;

struct TimelineSecond {
  // By the second in which the response arrived.
  uint64_t acknowledged_line_count = 0;
  // By the second in which the request was due.
  Latencies latencies;
};

struct CpuSample {
  int64_t time_ns = 0;
  // Cumulative, by role.
  std::map<std::string, double> cpu_seconds;
  // Of the largest node.
  uint64_t max_resident_bytes = 0;
};

// Sums over the shards. Pending parts count for each replica, the rest for one.
struct StorageSample {
  int64_t time_ns = 0;
  uint64_t shard_count = 0;
  uint64_t part_count = 0;
  uint64_t pending_part_count = 0;
  uint64_t log_entry_count = 0;
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
};

struct Measurements {
  uint64_t get_counter(Counter counter) const { return counters[static_cast<size_t>(counter)]; }
  Histogram get_latencies(std::initializer_list<Series> selection) const;
  void merge_from(const Measurements& other);
  // Keeps the latencies, acknowledgements, CPU time and storage samples of the whole seconds from `from` until `until`
  // after the start. The other counters have no timeline, and still cover the whole run. Throws Failure(kBadRequest).
  void restrict_to_window(Duration from, Duration until);

  int64_t start_ns = 0;
  // When no more requests fell due.
  int64_t load_end_ns = 0;
  // When the last request had ended and background work had settled. Server CPU counts until then.
  int64_t end_ns = 0;
  bool has_faults = false;
  double generator_cpu_seconds = 0;
  std::array<uint64_t, kCounterNames.size()> counters{};
  Latencies latencies;
  std::map<int64_t, TimelineSecond> timeline;  // By Unix second.
  // By sampler, so that a machine that two generators sampled counts once.
  std::map<std::string, std::vector<CpuSample>> cpu_samples;
  std::vector<StorageSample> storage_samples;
  // The first few of each kind.
  std::vector<std::string> problems;
};

boost::json::value convert_to_json(const Measurements& measurements);
// Throws Failure(kBadRequest).
Measurements convert_to_measurements(const boost::json::value& value);

// Collects measurements from several threads.
class Recorder {
 public:
  void add_count(Counter counter, uint64_t amount = 1);
  void record_latency(Series series, int64_t due_ns, int64_t end_ns);
  void record_acknowledgement(uint64_t line_count, uint64_t byte_count, int64_t now_ns);
  // Adds `amount` to `counter`, and prints and keeps the first few descriptions for each counter.
  void record_problem(Counter counter, uint64_t amount, std::string_view description);

  // Calls `function` with the measurements, under the lock.
  template <class Function>
  auto access_measurements(Function function) {
    const std::lock_guard lock(mutex_);
    return function(measurements_);
  }

 private:
  std::mutex mutex_;
  Measurements measurements_;
  std::map<Counter, size_t> problem_counts_;
};

}  // namespace wintrail::bench
