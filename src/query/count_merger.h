#pragma once

#include "query/series_table.h"

namespace wintrail {

// Returns the encoded CountScanResult for `counts`, which come from SeriesTable::encode_counts, in a form that the
// sender of `scan` can read.
SharedBytes encode_count_result(const CountScan& scan, std::string counts, bool is_truncated);

// Sums the results of one CountScan, of any shards and in any order. It holds each series once, however many results
// have it. For one thread at a time, and throws what a SeriesTable throws.
class CountMerger {
 public:
  // The arguments must outlive the merger.
  CountMerger(const CountScan& scan, QueryMemory& memory, const CancellationFlag& is_cancelled)
      : scan_(scan), table_(memory, is_cancelled, scan.accumulation) {}

  // Takes an encoded CountScanResult, of either format version.
  void add_result(const SharedBytes& encoded_result);
  // Returns the sum as one encoded CountScanResult.
  SharedBytes encode_result() { return encode_count_result(scan_, table_.encode_counts(), is_truncated_); }

  SeriesTable& get_table() { return table_; }
  // True if a shard stopped early.
  bool is_truncated() const { return is_truncated_; }

 private:
  const CountScan& scan_;
  SeriesTable table_;
  bool is_truncated_ = false;
};

}  // namespace wintrail
