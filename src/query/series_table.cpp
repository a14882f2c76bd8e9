#include "query/series_table.h"

#include <algorithm>
#include <array>

#include "query/distribution.h"
#include "query/encoded_counts.h"
#include "query/sort_key.h"

namespace wintrail {
namespace {

// Values are counted in batches. All series share the first limit, so that their batches stay in the CPU's cache.
constexpr size_t kMaxOpenValueCount = size_t{1} << 18;
constexpr size_t kMinBatchValueCount = 128;
constexpr size_t kMaxBatchValueCount = size_t{1} << 16;
// A log of counts of this size may be a single entry.
constexpr size_t kShortLogBytes = 8;

}  // namespace

SeriesTable::SeriesId SeriesTable::find_series(std::string_view key) {
  const SeriesId first = get_series_count();
  const SeriesId series = contents_.series.insert_key(key);
  if (series == first) finish_new_series(first);
  return series;
}

void SeriesTable::find_series(std::span<const std::string_view> keys, std::span<SeriesId> series) {
  static_assert(kMaxBatchSize <= SeriesMap<SeriesState>::kMaxBatchSize);
  const SeriesId first = get_series_count();
  contents_.series.insert_keys(keys, series);
  if (get_series_count() > first) finish_new_series(first);
}

void SeriesTable::finish_new_series(SeriesId first) {
  uint64_t byte_count = 0;
  for (SeriesId series = first; series < get_series_count(); ++series) {
    byte_count += SeriesMap<SeriesState>::get_entry_byte_count(get_key(series));
    if (accumulation_ == Accumulation::kDistribution) {
      contents_.open_values.emplace_back();
      byte_count += sizeof(std::vector<double>);
    } else if (accumulation_ != Accumulation::kCount && accumulation_ != Accumulation::kSequence) {
      contents_.open_summaries.emplace_back();
      byte_count += sizeof(SampleSummary);
    }
  }
  contents_.charge.add_bytes(byte_count);
}

void SeriesTable::add_values(SeriesId series, uint64_t bucket, std::span<const double> values,
                             std::span<const SampleKey> keys) {
  if (values.empty()) return;
  if (accumulation_ == Accumulation::kSequence) {
    const std::string payload = encode_sequence(values, keys);
    return append_entry(series, {bucket, payload.size(), payload.data()});
  }
  open_bucket(series, bucket);
  if (accumulation_ != Accumulation::kDistribution) {
    return contents_.open_summaries[series].add_values(accumulation_, values, keys);
  }
  std::vector<double>& batch = contents_.open_values[series];
  const size_t old_capacity = batch.capacity();
  batch.insert(batch.end(), values.begin(), values.end());
  contents_.charge.add_bytes((batch.capacity() - old_capacity) * sizeof(double));
  const size_t max_size = std::clamp(kMaxOpenValueCount / get_series_count(), kMinBatchValueCount, kMaxBatchValueCount);
  if (batch.size() < max_size) return;
  close_bucket(series);
  if (batch.capacity() > 4 * max_size)
    contents_.charge.remove_bytes(std::exchange(batch, {}).capacity() * sizeof(double));
}

void SeriesTable::add_distribution(SeriesId series, uint64_t bucket, const Distribution& distribution) {
  if (accumulation_ == Accumulation::kDistribution) {
    close_bucket(series);
    const std::string payload = encode_distribution(distribution, is_cancelled_);
    return append_entry(series, {bucket, payload.size(), payload.data()});
  }
  open_bucket(series, bucket);
  for (const auto [key, count] : distribution)
    contents_.open_summaries[series].add_repeated_value(accumulation_, get_sort_key_value(key), count);
}

BucketEntry SeriesTable::make_open_entry(SeriesId series) {
  const SeriesState& state = contents_.series[series];
  if (accumulation_ == Accumulation::kCount) return {state.open_bucket, state.open_count};
  open_payload_ = accumulation_ == Accumulation::kDistribution
                      ? encode_distribution(count_values(contents_.open_values[series]), is_cancelled_)
                      : encode_summary(accumulation_, contents_.open_summaries[series]);
  return {state.open_bucket, open_payload_.size(), open_payload_.data()};
}

void SeriesTable::close_bucket(SeriesId series) {
  SeriesState& state = contents_.series[series];
  if (state.open_bucket == kNoBucket) return;
  append_entry(series, make_open_entry(series));
  state.open_bucket = kNoBucket;
  state.open_count = 0;
  if (!contents_.open_values.empty()) contents_.open_values[series].clear();
  if (!contents_.open_summaries.empty()) contents_.open_summaries[series] = {};
}

BucketLog& SeriesTable::reserve_log(SeriesId series, size_t byte_count) {
  std::unique_ptr<BucketLog>& log = contents_.series[series].log;
  if (!log) {
    log = std::make_unique<BucketLog>();
    contents_.charge.add_bytes(sizeof(BucketLog) + log->get_capacity());
  }
  const size_t old_capacity = log->get_capacity();
  if (log->get_bytes().size() + byte_count <= old_capacity) return *log;
  if (!log->is_compact()) {
    entries_.clear();
    read_log_entries(log->get_bytes(), accumulation_, entries_);
    sort_entries(entries_, accumulation_);
    BucketLog merged(old_capacity);
    merged.append_merged_entries(entries_, accumulation_, is_cancelled_);
    *log = std::move(merged);
  }
  // The next compaction follows at least as many new bytes as this one has kept, which bounds their total cost.
  if (const size_t capacity = (2 * log->get_bytes().size()) + byte_count; capacity > log->get_capacity()) {
    log->set_capacity(capacity);
  }
  contents_.charge.add_bytes(log->get_capacity() - old_capacity);
  return *log;
}

void SeriesTable::append_entry(SeriesId series, const BucketEntry& entry) {
  reserve_log(series, entry.get_max_encoded_size()).append_entry(entry);
}

void SeriesTable::add_log(SeriesId series, std::string_view log, uint64_t first_bucket) {
  const bool is_count = accumulation_ == Accumulation::kCount;
  if (first_bucket == 0 && (!is_count || log.size() > kShortLogBytes)) {
    close_bucket(series);
    return reserve_log(series, log.size()).append_log(log);
  }
  added_entries_.clear();
  read_log_entries(log, accumulation_, added_entries_);
  for (const BucketEntry& entry : added_entries_) {
    if (is_count) {
      add_count(series, {first_bucket + entry.bucket, entry.count});
    } else {
      close_bucket(series);
      append_entry(series, {first_bucket + entry.bucket, entry.count, entry.payload});
    }
  }
}

void SeriesTable::add_table(SeriesTable& other) {
  if (get_series_count() < other.get_series_count()) std::swap(contents_, other.contents_);
  std::array<SeriesId, kMaxBatchSize> batch;
  for (SeriesId other_series = 0; other_series < other.get_series_count(); ++other_series) {
    check_cancellation(is_cancelled_);
    if (other_series % kMaxBatchSize == 0) {
      std::array<std::string_view, kMaxBatchSize> keys;
      const size_t count = std::min(kMaxBatchSize, other.get_series_count() - other_series);
      for (size_t index = 0; index < count; ++index) keys[index] = other.get_key(other_series + index);
      find_series(std::span(keys).first(count), batch);
    }
    const SeriesId series = batch[other_series % kMaxBatchSize];
    const SeriesState& state = other.contents_.series[other_series];
    if (state.log || accumulation_ != Accumulation::kCount) {
      add_log(series, other.make_compact_log(other_series), 0);
    } else if (state.open_bucket != kNoBucket) {
      add_count(series, {state.open_bucket, state.open_count});
    }
  }
  other.clear();
}

void SeriesTable::add_encoded_counts(std::string_view encoded, uint64_t first_bucket) {
  visit_encoded_series(encoded, [&](std::string_view key, std::string_view log) {
    check_cancellation(is_cancelled_);
    add_log(find_series(key), log, first_bucket);
  });
}

std::string_view SeriesTable::make_compact_log(SeriesId series) {
  const SeriesState& state = contents_.series[series];
  if (state.log) close_bucket(series);
  if (state.log && state.log->is_compact()) return state.log->get_bytes();
  compact_log_.clear();
  compact_log_.append_merged_entries(read_entries(series), accumulation_, is_cancelled_);
  return compact_log_.get_bytes();
}

std::string SeriesTable::encode_counts() {
  std::string encoded;
  for (SeriesId series = 0; series < get_series_count(); ++series) {
    check_cancellation(is_cancelled_);
    append_encoded_series(encoded, get_key(series), make_compact_log(series));
  }
  return sort_encoded_series(std::move(encoded), is_cancelled_);
}

std::span<const BucketEntry> SeriesTable::read_entries(SeriesId series) {
  const SeriesState& state = contents_.series[series];
  entries_.clear();
  if (state.log) read_log_entries(state.log->get_bytes(), accumulation_, entries_);
  sort_entries(entries_, accumulation_);
  if (state.open_bucket != kNoBucket) {
    entries_.insert(std::ranges::upper_bound(entries_, state.open_bucket, {}, &BucketEntry::bucket),
                    make_open_entry(series));
  }
  return entries_;
}

void SeriesTable::clear() { std::exchange(contents_, {MemoryCharge(memory_)}); }

}  // namespace wintrail
