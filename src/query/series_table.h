#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "query/messages.h"
#include "query/query_memory.h"

namespace wintrail {

// Counts by series and bucket. For one thread at a time. Adding throws Failure past the series or memory limit.
class SeriesTable {
 public:
  // `memory` must outlive the table.
  SeriesTable(QueryMemory& memory, uint64_t max_series_count) : memory_(memory), max_series_count_(max_series_count) {}
  SeriesTable(const SeriesTable&) = delete;
  ~SeriesTable() { memory_.release_bytes(charged_bytes_); }

  void add_count(std::string_view key, BucketCount count);
  // Empties `other`, which must count against the same memory.
  void add_table(SeriesTable& other);
  // Adds the result of encode_counts, with `first_bucket` added to each bucket.
  void add_encoded_counts(std::string_view encoded, uint64_t first_bucket = 0);
  // For each series, its key, its bucket count, and each bucket less `first_bucket` with its count.
  std::string encode_counts(uint64_t first_bucket = 0) const;

  size_t get_series_count() const { return series_.size(); }
  bool contains_series(const std::string& key) const { return series_.contains(key); }
  // Empties the table. The series are in no particular order.
  std::vector<SeriesCounts> take_series();

 private:
  BucketCounts& get_counts(std::string_view key);
  void clear();
  void add_to_counts(BucketCounts& counts, BucketCount count);
  void charge_bytes(uint64_t byte_count);

  QueryMemory& memory_;
  uint64_t max_series_count_;
  absl::flat_hash_map<std::string, BucketCounts> series_;
  uint64_t used_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
};

}  // namespace wintrail
