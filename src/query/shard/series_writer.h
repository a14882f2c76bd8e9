#pragma once

#include <array>
#include <optional>
#include <vector>

#include "query/series_table.h"
#include "query/shard/window_plan.h"
#include "query/window_buckets.h"
#include "query/work_guard.h"

namespace wintrail {

// Adds the rows of one bucket at a time to a table, and remembers the series of each group of rows.
class SeriesWriter {
 public:
  // The arguments must outlive the writer. Bucket i is [bounds[i], bounds[i + 1]), or without bounds that of the scan.
  SeriesWriter(const CountScan& scan, std::span<const int64_t> bounds, Slice& slice, SeriesTable& table)
      : buckets_(scan), bounds_(bounds), slice_(slice), table_(table) {}

  SeriesTable& get_table() const { return table_; }
  // The time range of the rows that are being counted.
  TimeRange get_time_range() const { return time_range_; }
  // With `times`, which must outlive the calls that follow, what is added to a bucket outside them is dropped.
  void set_time_range(TimeRange time_range, const TimeRanges* times, RowSource row_source) {
    bucket_offset_ = get_moved_bucket_offset(row_source);
    time_range_ = time_range;
    times_ = times;
    check_bucket();
  }

  bool may_count_times(int64_t min_timestamp_ns, int64_t max_timestamp_ns) const {
    return time_range_.overlaps(min_timestamp_ns, max_timestamp_ns) &&
           (times_ == nullptr || overlaps_ranges(*times_, min_timestamp_ns, max_timestamp_ns));
  }

  // `bucket` is a result of get_bucket.
  void set_bucket(const WindowBuckets::Bucket& bucket) {
    bucket_ = bucket;
    check_bucket();
  }
  const WindowBuckets::Bucket& get_bucket() const { return bucket_; }
  void enter_bucket(int64_t timestamp_ns) {
    if (timestamp_ns >= bucket_.min_ns && timestamp_ns <= bucket_.max_ns) return;
    if (bounds_.empty()) {
      bucket_ = buckets_.find_bucket(timestamp_ns);
      return;
    }
    uint64_t index = bucket_.index + 1;
    if (timestamp_ns < bounds_[index] || timestamp_ns >= bounds_[index + 1]) {
      index = std::ranges::upper_bound(bounds_, timestamp_ns) - bounds_.begin() - 1;
    }
    bucket_ = {index, bounds_[index], bounds_[index + 1] - 1};
    check_bucket();
  }
  // Returns true if all timestamps between the two are in the time range and in one bucket, which it enters.
  bool enter_only_bucket(int64_t min_timestamp_ns, int64_t max_timestamp_ns) {
    if (!time_range_.contains(min_timestamp_ns, max_timestamp_ns)) return false;
    enter_bucket(min_timestamp_ns);
    return max_timestamp_ns <= bucket_.max_ns;
  }

  // Changes with each reset_groups.
  uint32_t get_generation() const { return generation_; }
  // Forgets the series of all groups.
  void reset_groups(size_t group_count) {
    ++generation_;
    if (groups_.size() < group_count) groups_.resize(group_count);
  }

  void reset_group(uint32_t group) { groups_[group].generation = generation_ - 1; }

  // make_key() returns the key of the group's series.
  template <class MakeKey>
  void find_series(uint32_t group, MakeKey make_key) {
    if (groups_[group].generation == generation_) return;
    groups_[group] = {generation_, table_.find_series(make_key())};
    slice_.add_cost(kSeriesCostNs);
  }

  // Finds the series of `items` in batches, and calls visit(item) for each. An item has a `group`, which no other has,
  // and append_key(keys, item) appends the key of its series.
  template <class Item, class AppendKey, class Visit>
  void visit_groups(std::span<const Item> items, AppendKey append_key, Visit visit) {
    for (constexpr size_t kBatchSize = SeriesTable::kMaxBatchSize; !items.empty();) {
      std::span batch = items.first(std::min(items.size(), kBatchSize));
      std::array<uint32_t, kBatchSize> new_groups;
      std::array<size_t, kBatchSize> key_ends;
      size_t count = 0;
      keys_.clear();
      for (const Item& item : batch) {
        if (groups_[item.group].generation == generation_) continue;
        append_key(keys_, item);
        key_ends[count] = keys_.size();
        new_groups[count++] = item.group;
        if (keys_.size() <= kMaxBatchKeyBytes) continue;
        // The keys, and the table's copies.
        WorkGuard::reserve_bytes(2 * keys_.size());
        batch = batch.first(&item - batch.data() + 1);
        break;
      }
      items = items.subspan(batch.size());
      std::array<std::string_view, kBatchSize> keys;
      for (size_t index = 0, start = 0; index < count; start = key_ends[index++])
        keys[index] = {keys_.data() + start, key_ends[index] - start};
      std::array<SeriesTable::SeriesId, kBatchSize> series;
      table_.find_series(std::span(keys).first(count), series);
      for (size_t index = 0; index < count; ++index) groups_[new_groups[index]] = {generation_, series[index]};
      slice_.add_cost(kSeriesCostNs * count);
      std::ranges::for_each(batch, visit);
    }
  }

  template <class MakeKey>
  void add_count(uint32_t group, MakeKey make_key, uint64_t count) {
    find_series(group, make_key);
    add_count(group, count);
  }

  // These three are for a group whose series has been found.
  void add_count(uint32_t group, uint64_t count) {
    slice_.add_cost(kCellCostNs);
    if (is_bucket_counted_) table_.add_count(groups_[group].series, {bucket_.index + bucket_offset_, count});
    if (recording_) record_count(groups_[group].series, count);
  }
  void add_values(uint32_t group, std::span<const double> values, std::span<const SampleKey> keys) {
    slice_.add_cost(kCellCostNs);
    if (is_bucket_counted_) table_.add_values(groups_[group].series, bucket_.index + bucket_offset_, values, keys);
  }
  void add_distribution(uint32_t group, const Distribution& distribution) {
    slice_.add_cost(kCellCostNs);
    if (is_bucket_counted_) table_.add_distribution(groups_[group].series, bucket_.index, distribution);
  }

  // For a series of get_table().
  void add_series_count(SeriesTable::SeriesId series, uint64_t count) {
    slice_.add_cost(kCellCostNs);
    if (is_bucket_counted_) table_.add_count(series, {bucket_.index, count});
  }

  void start_recording() { recording_.emplace(slice_.context.memory, slice_.context.is_cancelled); }
  // Returns the encoded counts since start_recording, as of bucket 0, unless they have too many series.
  std::optional<std::string> finish_recording() {
    std::optional<std::string> counts = recording_ ? std::optional(recording_->encode_counts()) : std::nullopt;
    recording_.reset();
    return counts;
  }
  void add_recorded_counts(std::string_view counts) {
    if (is_bucket_counted_) table_.add_encoded_counts(counts, bucket_.index);
  }

 private:
  static constexpr uint64_t kSeriesCostNs = 50;
  static constexpr uint64_t kCellCostNs = 10;
  static constexpr size_t kMaxBatchKeyBytes = size_t{1} << 20;
  static constexpr size_t kMaxRecordedSeriesCount = 32;

  struct KnownSeries {
    uint32_t generation = 0;
    SeriesTable::SeriesId series = 0;
  };

  [[gnu::noinline]] void record_count(SeriesTable::SeriesId series, uint64_t count) {
    recording_->add_count(table_.get_key(series), {0, count});
    if (recording_->get_series_count() > kMaxRecordedSeriesCount) recording_.reset();
  }

  void check_bucket() {
    is_bucket_counted_ = times_ == nullptr || overlaps_ranges(*times_, bucket_.min_ns, bucket_.max_ns);
  }

  WindowBuckets buckets_;
  std::span<const int64_t> bounds_;
  TimeRange time_range_;
  const TimeRanges* times_ = nullptr;
  bool is_bucket_counted_ = true;
  uint64_t bucket_offset_ = 0;  // Of scanned rows. Those that move are never recorded.
  Slice& slice_;
  SeriesTable& table_;
  WindowBuckets::Bucket bucket_;
  uint32_t generation_ = 0;
  std::vector<KnownSeries> groups_;
  columnar::ByteBuffer keys_;
  std::optional<SeriesTable> recording_;
};

}  // namespace wintrail
