// What this generator has sent and what the cluster has acknowledged, in enough detail to bound every answer: a correct
// one contains all that was acknowledged before the query began, and nothing but what was sent before it ended.
//
// Memory grows with services times minutes, not with lines. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>

#include "bench/batch.h"
#include "bench/clock.h"
#include "bench/random.h"
#include "bench/recent_lines.h"

namespace wintrail::bench {

// Bucket n holds the timestamps in ((n - 1) * kBucketNs, n * kBucketNs], as a LogQL range of one minute does.
// All bounds are later by LedgerOptions::window_offset.
using Bucket = int64_t;
inline constexpr int64_t kBucketNs = 60 * kSecondNs;
inline Bucket get_bucket(int64_t time_ns) { return (time_ns / kBucketNs) + (time_ns % kBucketNs > 0 ? 1 : 0); }

// Both ends are inclusive.
struct BucketRange {
  Bucket first = 0;
  Bucket last = 0;
  int64_t offset_ns = 0;

  int64_t get_bucket_end_ns(Bucket bucket) const { return (bucket * kBucketNs) + offset_ns; }
  int64_t get_start_ns() const { return get_bucket_end_ns(first - 1) + 1; }
  int64_t get_end_ns() const { return get_bucket_end_ns(last) + 1; }
};

struct LineCounts {
  std::array<uint32_t, kLevelNames.size() + 1> by_level{};
  std::array<uint32_t, kSearchTerms.size()> by_search_term{};
  std::array<uint32_t, kDurationBoundsMs.size() + 1> by_duration_class{};
  std::array<uint32_t, kHostClassCount> errors_by_host_class{};
  std::array<uint32_t, kRouteCount> server_errors_by_route{};

  uint64_t get_total() const;
  uint32_t get_level_count(Level level) const { return by_level[static_cast<size_t>(level)]; }
};
using BucketCounts = std::vector<std::pair<Bucket, LineCounts>>;

enum class LineFilter : uint8_t { kAll, kErrorsWithSearchTerm, kTrackedCustomer };

struct SentLine {
  int64_t timestamp_ns;
  uint32_t message_hash;
  // Acknowledged before the query began, and not expired.
  bool is_required;
};

struct SentLines {
  std::vector<SentLine> lines;
  // `lines` is complete only from this timestamp on.
  int64_t floor_ns = 0;
};

struct LedgerOptions {
  // The cluster's retention, if lines may expire during the run; otherwise zero.
  Duration retention{};
  // False if the cluster may hold lines of the same services from elsewhere, so that answers have no upper bound.
  bool knows_all_lines = true;
  // True if no two lines are identical.
  bool has_distinct_lines = true;
  // From each whole minute to the bound of a bucket, and so of a window. Whole milliseconds.
  Duration window_offset{};
};

class Ledger {
 public:
  explicit Ledger(LedgerOptions options = {});
  ~Ledger();

  // Returns std::nullopt if the table of services is full.
  std::optional<ServiceIndex> add_service(std::string_view name);
  std::optional<ServiceIndex> find_service(std::string_view name) const;
  const std::string& get_service_name(ServiceIndex service) const;
  // kNone until a line with a request has been sent.
  RequestFormat get_request_format(ServiceIndex service) const;
  ServiceIndex get_service_count() const { return service_count_; }
  // Samples by recent traffic. Returns std::nullopt if nothing was sent.
  std::optional<ServiceIndex> draw_service(Random& random) const;

  // Must be called before the batch's first byte leaves.
  BatchId record_sent(const Batch& batch, int64_t now_ns);
  // The cheap part of record_acknowledged, which may precede it: makes the batch's lines required in log queries.
  void mark_acknowledged(BatchId id, int64_t now_ns) { history_.acknowledge_batch(id, now_ns); }
  void record_acknowledged(BatchId id, const Batch& batch, int64_t now_ns);
  // For a batch whose every attempt was refused, and which will not be sent again.
  void record_refused(const Batch& batch);

  // Leaves out the buckets that may have begun to expire.
  BucketCounts get_acknowledged_counts(ServiceIndex service, BucketRange range, int64_t now_ns) const;
  BucketCounts get_sent_counts(ServiceIndex service, BucketRange range) const;
  // Returns the lines with a timestamp in [start_ns, end_ns).
  SentLines get_sent_lines(ServiceIndex service, LineFilter filter, int64_t start_ns, int64_t end_ns,
                           int64_t query_start_ns) const;
  std::set<Bucket> get_buckets() const;
  BucketRange make_range(Bucket first, Bucket last) const { return {first, last, options_.window_offset.count()}; }
  // The hour up to the newest timestamp that was not in the future when it was sent.
  BucketRange get_last_hour() const;

  // A uniform sample of the acknowledged lines that have not expired, as they were sent.
  std::vector<std::string> get_sampled_lines(int64_t now_ns) const;
  std::optional<std::string> draw_sampled_line(Random& random, int64_t now_ns) const;

  bool knows_all_lines() const { return knows_all_lines_; }
  bool has_distinct_lines() const { return options_.has_distinct_lines; }

 private:
  struct ServiceState;
  struct SampledLine {
    std::string text;
    int64_t sent_ns;
  };

  Bucket find_bucket(int64_t timestamp_ns) const { return get_bucket(timestamp_ns - options_.window_offset.count()); }
  template <class Function>
  void visit_records(const Batch& batch, Function update_service);
  void sample_services(const Batch& batch);
  void sample_line(const Batch& batch, int64_t sent_ns);
  // Lines that were first sent at or before the result may expire before a query that starts now ends.
  int64_t get_expiry_ns(int64_t now_ns) const;

  const LedgerOptions options_;
  std::atomic<bool> knows_all_lines_;
  std::atomic<int64_t> newest_timestamp_ns_ = 0;
  BatchHistory history_;

  // Never resized, so that readers need no lock for the entries below service_count_.
  std::vector<std::unique_ptr<ServiceState>> services_;
  std::atomic<ServiceIndex> service_count_ = 0;
  std::vector<std::atomic<ServiceIndex>> sampled_services_;
  std::atomic<uint64_t> sent_line_count_ = 0;

  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string_view, ServiceIndex> service_indexes_;
  std::vector<SampledLine> sampled_lines_;
  uint64_t acknowledged_line_count_ = 0;
  Random random_{1};
};

}  // namespace wintrail::bench
