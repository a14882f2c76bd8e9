#pragma once

#include "query/encoded_counts.h"
#include "query/memory_charge.h"

namespace wintrail {

// Returns the encoded CountScanResult for `counts`, which come from SeriesTable::encode_counts, in a form that the
// sender of `scan` can read.
SharedBytes encode_count_result(SharedBytes counts, bool is_truncated);

// Sums the results of one CountScan, of any shards and in any order. It keeps them encoded, and sums them as they are
// read. Large results are summed early, so that its memory follows the number of series and not that of the shards. For
// one thread at a time. Its functions throw Failure for a corrupt result, past the memory limit, and soon after
// `is_cancelled` is set.
class CountMerger {
 public:
  // The arguments must outlive the merger.
  CountMerger(const CountScan& scan, QueryMemory& memory, const CancellationFlag& is_cancelled)
      : scan_(scan), memory_(memory), is_cancelled_(is_cancelled) {}

  // Takes an encoded CountScanResult, of either format version. Shares its bytes, and counts them against the memory.
  void add_result(const SharedBytes& encoded_result);
  // Returns the sum as one encoded CountScanResult.
  SharedBytes encode_result();
  // Series whose keys become equal are then summed like those of different shards.
  void remove_empty_labels();
  void visit_series(SeriesVisitor visit) const;
  void clear();

  // True if a shard stopped early.
  bool is_truncated() const { return is_truncated_; }

 private:
  std::vector<std::string_view> list_encodings() const;
  void merge_results();

  const CountScan& scan_;
  QueryMemory& memory_;
  const CancellationFlag& is_cancelled_;
  std::vector<SharedBytes> encodings_;
  MemoryCharge charge_{memory_};
  uint64_t merged_byte_count_ = 0;
  bool is_truncated_ = false;
};

}  // namespace wintrail
