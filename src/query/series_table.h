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

  void add_count(const std::string& key, BucketCount count);
  void add_series(std::vector<SeriesCounts> series);

  size_t get_series_count() const { return series_.size(); }
  bool contains_series(const std::string& key) const { return series_.contains(key); }
  // Empties the table. The series are in no particular order.
  std::vector<SeriesCounts> take_series();

 private:
  std::vector<BucketCount>& get_counts(const std::string& key);
  void add_to_counts(std::vector<BucketCount>& counts, BucketCount count);
  void charge_bytes(uint64_t byte_count);

  QueryMemory& memory_;
  uint64_t max_series_count_;
  absl::flat_hash_map<std::string, std::vector<BucketCount>> series_;
  uint64_t used_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
};

}  // namespace wintrail
