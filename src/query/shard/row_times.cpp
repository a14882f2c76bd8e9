#include "query/shard/row_times.h"

#include <algorithm>

#include "query/window_buckets.h"

namespace wintrail {
namespace {

std::span<const int64_t> select_times(std::span<const int64_t> times_ns, TimeRange range) {
  return {std::ranges::lower_bound(times_ns, range.min_ns), std::ranges::upper_bound(times_ns, range.max_ns)};
}

uint64_t weigh_series(std::string_view key, uint64_t row_count) {
  return RowTimes::kSeriesWeight + (key.size() / sizeof(int64_t)) + row_count;
}

}  // namespace

RowTimes::RowTimes(TimeRanges times, const RowTimes* previous, std::string_view added_counts,
                   const CancellationFlag& is_cancelled)
    : times_(std::move(times)) {
  for (uint32_t series = 0; previous != nullptr && series < previous->series_.size(); ++series) {
    for (const TimeRange range : times_) {
      const std::span<const int64_t> kept = select_times(previous->series_[series], range);
      if (kept.empty()) continue;
      std::vector<int64_t>& times_ns = series_[series_.insert_key(previous->series_.get_key(series))];
      times_ns.insert(times_ns.end(), kept.begin(), kept.end());
    }
  }
  std::vector<int64_t> added;
  visit_merged_series({&added_counts, 1}, Accumulation::kCount, is_cancelled,
                      [&](std::string_view key, std::span<const BucketEntry> entries) {
                        added.clear();
                        for (const BucketEntry& entry : entries)
                          added.insert(added.end(), entry.count, times_[0].min_ns + static_cast<int64_t>(entry.bucket));
                        std::vector<int64_t>& times_ns = series_[series_.insert_key(key)];
                        std::vector<int64_t> merged(times_ns.size() + added.size());
                        std::ranges::merge(times_ns, added, merged.begin());
                        times_ns = std::move(merged);
                      });
  for (uint32_t series = 0; series < series_.size(); ++series)
    weight_ += weigh_series(series_.get_key(series), series_[series].size());
}

uint64_t RowTimes::weigh_counts(std::string_view counts) {
  uint64_t weight = 0;
  std::vector<BucketEntry> entries;
  visit_encoded_series(counts, [&](std::string_view key, std::string_view log) {
    entries.clear();
    read_log_entries(log, Accumulation::kCount, entries);
    weight += weigh_series(key, 0);
    for (const BucketEntry& entry : entries) weight += entry.count;
  });
  return weight;
}

std::string RowTimes::count_rows(const CountScan& scan, const CancellationFlag& is_cancelled) const {
  const WindowBuckets buckets(scan);
  std::string counts;
  BucketLog log;
  for (uint32_t series = 0; series < series_.size(); ++series, log.clear()) {
    for (std::span<const int64_t> times_ns = select_times(series_[series], scan.time_range); !times_ns.empty();) {
      const WindowBuckets::Bucket bucket = buckets.find_bucket(times_ns[0]);
      const size_t count = count_leading_times(times_ns, bucket.max_ns);
      log.append_entry({bucket.index, count});
      times_ns = times_ns.subspan(count);
    }
    append_encoded_series(counts, series_.get_key(series), log.get_bytes());
  }
  return sort_encoded_series(std::move(counts), is_cancelled);
}

}  // namespace wintrail
