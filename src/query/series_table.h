#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "query/bucket_log.h"
#include "query/distribution.h"
#include "query/memory_charge.h"
#include "query/sample_payload.h"
#include "query/series_map.h"

namespace wintrail {

// Counts, or accumulated samples, by series and bucket. For one thread at a time. Its functions throw Failure past the
// memory limit, and soon after `is_cancelled` is set. After that, the table is only fit to be cleared.
class SeriesTable {
 public:
  // Dense, from 0. Valid until the table takes part in add_table or is emptied.
  using SeriesId = uint32_t;
  static constexpr size_t kMaxBatchSize = 64;

  // `memory` and `is_cancelled` must outlive the table.
  SeriesTable(QueryMemory& memory, const CancellationFlag& is_cancelled,
              Accumulation accumulation = Accumulation::kCount)
      : memory_(memory), is_cancelled_(is_cancelled), accumulation_(accumulation) {}
  SeriesTable(const SeriesTable&) = delete;

  // Adds the series if it is new. A series that gets no bucket is left out of the encoding.
  SeriesId find_series(std::string_view key);
  // The same for a batch of up to kMaxBatchSize keys, which is several times faster in a large table.
  void find_series(std::span<const std::string_view> keys, std::span<SeriesId> series);
  // For kCount.
  void add_count(SeriesId series, BucketCount count) {
    open_bucket(series, count.bucket);
    contents_.series[series].open_count += count.count;
  }
  void add_count(std::string_view key, BucketCount count) { add_count(find_series(key), count); }
  // For the other accumulations. `keys` is read only if needs_timestamps(accumulation).
  void add_values(SeriesId series, uint64_t bucket, std::span<const double> values, std::span<const SampleKey> keys);
  // The same for at least one sample, unless needs_timestamps(accumulation).
  void add_distribution(SeriesId series, uint64_t bucket, const Distribution& distribution);

  // Empties `other`, which must have the same memory and accumulation.
  void add_table(SeriesTable& other);
  // Adds a result of encode_counts, with `first_bucket` added to each bucket.
  void add_encoded_counts(std::string_view encoded, uint64_t first_bucket = 0);
  // See encoded_counts.h.
  std::string encode_counts();

  size_t get_series_count() const { return contents_.series.size(); }
  uint64_t get_byte_count() const { return contents_.charge.get_byte_count(); }
  bool contains_series(std::string_view key) const { return contents_.series.contains_key(key); }
  std::string_view get_key(SeriesId series) const { return contents_.series.get_key(series); }
  void clear();

 private:
  static constexpr uint64_t kNoBucket = UINT64_MAX;

  // The bucket that was added to last stays outside the log, so a series of one bucket allocates nothing.
  struct SeriesState {
    uint64_t open_bucket = kNoBucket;
    uint64_t open_count = 0;
    std::unique_ptr<BucketLog> log;
  };

  struct Contents {
    MemoryCharge charge;
    SeriesMap<SeriesState> series;
    // The samples of each series' open bucket: for kDistribution, and for the accumulations of a SampleSummary.
    std::vector<std::vector<double>> open_values;
    std::vector<SampleSummary> open_summaries;
  };

  // Completes and charges the series from `first` on, which are new.
  void finish_new_series(SeriesId first);
  void open_bucket(SeriesId series, uint64_t bucket) {
    if (contents_.series[series].open_bucket == bucket) return;
    close_bucket(series);
    contents_.series[series].open_bucket = bucket;
  }
  void close_bucket(SeriesId series);
  // The payload is valid until the next call.
  BucketEntry make_open_entry(SeriesId series);
  // Returns the series' log, with the capacity for `byte_count` more bytes.
  BucketLog& reserve_log(SeriesId series, size_t byte_count);
  void append_entry(SeriesId series, const BucketEntry& entry);
  void add_log(SeriesId series, std::string_view log, uint64_t first_bucket);
  // Sorted by bucket, which may repeat. Valid until the next call of a non-const function.
  std::span<const BucketEntry> read_entries(SeriesId series);
  // Returns all of the series as a compact log, which is valid until the next call of a non-const function.
  std::string_view make_compact_log(SeriesId series);

  QueryMemory& memory_;
  const CancellationFlag& is_cancelled_;
  Accumulation accumulation_;
  Contents contents_{MemoryCharge(memory_)};
  // Buffers that calls reuse.
  std::vector<BucketEntry> entries_;
  std::vector<BucketEntry> added_entries_;
  std::string open_payload_;
  BucketLog compact_log_;
};

}  // namespace wintrail
