#pragma once

#include <span>
#include <string>
#include <vector>

#include "query/memory_charge.h"
#include "query/messages.h"
#include "query/series_index.h"
#include "query/value_accumulator.h"

namespace wintrail {

struct BucketRange {
  uint64_t first = 0;
  uint64_t end = UINT64_MAX;
};

// Counts, or accumulated samples, by series and bucket. For one thread at a time. Adding throws Failure past the series
// or memory limit.
class SeriesTable {
 public:
  // Dense, from 0. Valid until the table takes part in add_table or is emptied.
  using SeriesId = uint32_t;

  // `memory` must outlive the table.
  SeriesTable(QueryMemory& memory, uint64_t max_series_count, Accumulation accumulation = Accumulation::kCount)
      : memory_(memory), max_series_count_(max_series_count), accumulation_(accumulation) {}
  SeriesTable(const SeriesTable&) = delete;

  // Adds the series if it is new. A series that gets no bucket is left out of the encoding.
  SeriesId find_series(std::string_view key);
  // For kCount.
  void add_count(SeriesId series, BucketCount count) { find_cell(series, count.bucket) += count.count; }
  void add_count(std::string_view key, BucketCount count) { add_count(find_series(key), count); }
  // For the other accumulations. `timestamps` is read only if needs_timestamps(accumulation).
  void add_values(SeriesId series, uint64_t bucket, std::span<const double> values,
                  std::span<const int64_t> timestamps);

  // Empties `other`, which must have the same memory and accumulation.
  void add_table(SeriesTable& other);
  // Adds those buckets of a result of encode_counts whose encoded number is in `range`, with `first_bucket` added to
  // each, modulo 2^64.
  void add_encoded_counts(std::string_view encoded, uint64_t first_bucket = 0, BucketRange range = {});
  // For each series, its key, its bucket count, and each bucket less `first_bucket` with its count or accumulator.
  std::string encode_counts(uint64_t first_bucket = 0) const;

  size_t get_series_count() const { return contents_.cells.size(); }
  uint64_t get_byte_count() const { return contents_.charge.get_byte_count(); }
  bool contains_series(std::string_view key) const { return contents_.keys.contains_key(key); }
  std::string_view get_key(SeriesId series) const { return contents_.keys.get_key(series); }
  // Replaces `cells` with those of `series`, sorted by bucket.
  void read_cells(SeriesId series, std::vector<BucketCount>& cells) const;
  // Unless the accumulation is kCount, a cell's count stands for this.
  const ValueAccumulator& get_accumulator(BucketCount cell) const { return contents_.accumulators.at(cell.count - 1); }
  void clear();

 private:
  struct Contents {
    MemoryCharge charge;
    SeriesIndex keys;
    // By series. Unless the accumulation is kCount, a count is 1 more than an index of `accumulators`.
    std::vector<BucketCounts> cells;
    std::vector<ValueAccumulator> accumulators;
  };

  // A new cell is 0.
  uint64_t& find_cell(SeriesId series, uint64_t bucket);
  // Calls change(accumulator), and charges for its growth.
  template <class Change>
  void change_accumulator(SeriesId series, uint64_t bucket, Change change);

  QueryMemory& memory_;
  uint64_t max_series_count_;
  Accumulation accumulation_;
  Contents contents_{MemoryCharge(memory_)};
};

}  // namespace wintrail
