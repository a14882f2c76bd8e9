// What a query found in a range of blocks and times. Merges change neither, so a dashboard's refresh reads only newer
// blocks and the times that the cached result does not cover. See journal/query-result-cache.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "query/shard/row_times.h"

namespace wintrail {

// The blocks that a result was computed from.
struct ResultOrigin {
  // The result depends on no row before `start_ns`.
  ResultOrigin(const Snapshot& snapshot, int64_t start_ns)
      : history_id(snapshot.history_id),
        blocks(snapshot.blocks),
        mask_position(snapshot.get_mask_position()),
        min_timestamp_ns(start_ns) {}

  // True if `snapshot` has the same rows in these blocks and times, and no earlier blocks.
  bool is_prefix_of(const Snapshot& snapshot) const {
    return history_id == snapshot.history_id && blocks.first == snapshot.blocks.first &&
           blocks.last <= snapshot.blocks.last && snapshot.has_same_masks(mask_position, min_timestamp_ns);
  }

  uint64_t history_id;
  BlockRange blocks;
  Position mask_position;
  int64_t min_timestamp_ns;
};

// How a query has moved and what it has cost, from which its next windows are predicted.
struct WindowHistory {
  int64_t start_ns = 0;
  int64_t shift_ns = 0;  // The last advance of start_ns, or 0.
  bool is_shift_irregular = false;
  uint32_t unaligned_count = 0;  // Advances that were no multiple of the step.
  int64_t max_cost_ns = 0;
  uint64_t bytes_per_bucket = 0;
  // For a window at arbitrary times: the expected RowTimes::get_weight() of all its rows, and the unit of its times.
  uint64_t row_weight = 0;
  int64_t cell_ns = 0;
};

struct CachedWindow {
  uint64_t get_byte_count() const {
    return (bounds.capacity() * sizeof(int64_t)) + counts.capacity() + (row_times ? row_times->get_byte_count() : 0);
  }

  ResultOrigin origin;
  WindowHistory history;
  // Bucket i is [bounds[i], bounds[i + 1]). Empty if the counts were too large to keep.
  std::vector<int64_t> bounds;
  std::string counts;                         // From SeriesTable::encode_counts.
  std::shared_ptr<const RowTimes> row_times;  // Instead of buckets and counts; see unaligned_count_job.cpp.
};

struct CachedLines {
  uint64_t get_byte_count() const { return result.size(); }

  ResultOrigin origin;
  TimeRange time_range;  // The result has every matching line of these times.
  SharedBytes result;    // An encoded LogScanResult, newest line first.
};

}  // namespace wintrail
