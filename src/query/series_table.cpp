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

BucketCounts& SeriesTable::get_counts(std::string_view key) {
  const auto [entry, is_new] = series_.try_emplace(absl::string_view(key.data(), key.size()));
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

void SeriesTable::add_to_counts(BucketCounts& counts, BucketCount count) {
  auto* const entry = counts.empty() || counts.back().bucket < count.bucket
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

void SeriesTable::add_count(std::string_view key, BucketCount count) { add_to_counts(get_counts(key), count); }

void SeriesTable::add_table(SeriesTable& other) {
  if (series_.size() < other.series_.size()) {
    series_.swap(other.series_);
    std::swap(used_bytes_, other.used_bytes_);
    std::swap(charged_bytes_, other.charged_bytes_);
  }
  for (const auto& [key, added_counts] : other.series_) {
    BucketCounts& counts = get_counts(key);
    for (const BucketCount& count : added_counts) add_to_counts(counts, count);
  }
  other.clear();
}

void SeriesTable::add_encoded_counts(std::string_view encoded, uint64_t first_bucket) {
  const SharedBytes no_buffer;
  for (encoding::Decoder input(no_buffer, encoded, 0); !input.empty();) {
    BucketCounts& counts = get_counts(input.read_view());
    for (auto bucket_count = input.read<uint64_t>(); bucket_count > 0; --bucket_count) {
      add_to_counts(counts, {first_bucket + input.read<uint64_t>(), input.read<uint64_t>()});
    }
  }
}

std::string SeriesTable::encode_counts(uint64_t first_bucket) const {
  std::string encoded;
  for (const auto& [key, counts] : series_) {
    encoding::append_value(encoded, key);
    encoding::append_varint(encoded, counts.size());
    for (const BucketCount& count : counts) {
      encoding::append_varint(encoded, count.bucket - first_bucket);
      encoding::append_varint(encoded, count.count);
    }
  }
  return encoded;
}

std::vector<SeriesCounts> SeriesTable::take_series() {
  std::vector<SeriesCounts> series;
  series.reserve(series_.size());
  for (auto& [key, counts] : series_) series.push_back({key, std::move(counts)});
  clear();
  return series;
}

void SeriesTable::clear() {
  series_.clear();
  used_bytes_ = 0;
  if (charged_bytes_ > 0) memory_.release_bytes(std::exchange(charged_bytes_, 0));
}

}  // namespace wintrail
