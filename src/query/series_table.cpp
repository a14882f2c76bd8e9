#include "query/series_table.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr uint64_t kSeriesOverheadBytes = 128;
// The shared counters are atomic, so they are updated in steps.
constexpr uint64_t kChargeStepBytes = uint64_t{16} << 10;

}  // namespace

void SeriesTable::charge_bytes(uint64_t byte_count) {
  used_bytes_ += byte_count;
  if (used_bytes_ < charged_bytes_ + kChargeStepBytes) return;
  memory_.add_bytes(used_bytes_ - std::exchange(charged_bytes_, used_bytes_));
}

std::vector<BucketCount>& SeriesTable::get_counts(const std::string& key) {
  const auto [entry, is_new] = series_.try_emplace(key);
  if (is_new) {
    if (series_.size() > max_series_count_) {
      throw_failure(ErrorCode::kLimitExceeded,
                    "the query has more than the limit of {} series; aggregate with sum by (...) over fewer labels",
                    max_series_count_);
    }
    charge_bytes(kSeriesOverheadBytes + key.size());
  }
  return entry->second;
}

void SeriesTable::add_to_counts(std::vector<BucketCount>& counts, BucketCount count) {
  const auto entry = counts.empty() || counts.back().bucket < count.bucket
                         ? counts.end()
                         : std::ranges::lower_bound(counts, count.bucket, {}, &BucketCount::bucket);
  if (entry != counts.end() && entry->bucket == count.bucket) {
    entry->count += count.count;
    return;
  }
  const size_t old_capacity = counts.capacity();
  counts.insert(entry, count);
  charge_bytes((counts.capacity() - old_capacity) * sizeof count);
}

void SeriesTable::add_count(const std::string& key, BucketCount count) { add_to_counts(get_counts(key), count); }

void SeriesTable::add_series(std::vector<SeriesCounts> series) {
  for (SeriesCounts& added : series) {
    std::vector<BucketCount>& counts = get_counts(added.key);
    if (counts.empty()) {
      counts = std::move(added.counts);
      charge_bytes(counts.capacity() * sizeof(BucketCount));
    } else {
      for (const BucketCount& count : added.counts) add_to_counts(counts, count);
    }
  }
}

std::vector<SeriesCounts> SeriesTable::take_series() {
  std::vector<SeriesCounts> series;
  series.reserve(series_.size());
  for (auto& [key, counts] : series_) series.push_back({key, std::move(counts)});
  series_.clear();
  used_bytes_ = 0;
  memory_.release_bytes(std::exchange(charged_bytes_, 0));
  return series;
}

}  // namespace wintrail
