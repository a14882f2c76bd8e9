// A rollup counts whole minutes, so it cannot divide one between two buckets. It adds such a minute to the bucket that
// has more of it. Only the shorter rest is then scanned, and its rows are moved to their own bucket. Until the scan
// ends, they are in buckets with indexes that no query has. See journal/stored-rollups.md.
#pragma once

#include <string>

#include "query/cancellation.h"
#include "query/messages.h"

namespace wintrail {

// The neighbouring bucket in which a rollup has already counted the rows of a scan.
enum class RowSource : uint8_t { kNone, kPreviousBucket, kNextBucket };

// Only these can be subtracted exactly, and only a complete scan moves all rows.
inline bool can_move_rows(const CountScan& scan) {
  return scan.sufficient_series_count == 0 && (scan.accumulation == Accumulation::kDistribution ||
                                               (scan.accumulation == Accumulation::kCount && !scan.counts_bytes));
}

// Two buckets that cover a minute are so long that a query has far fewer than this many.
inline constexpr unsigned kMovedBucketShift = 40;

// Returns what is added to the index of a bucket for the rows from `source`.
inline uint64_t get_moved_bucket_offset(RowSource source) { return static_cast<uint64_t>(source) << kMovedBucketShift; }

// Returns encoded `counts` with each moved row in its own bucket, and no longer in its source.
std::string apply_moved_rows(std::string_view counts, Accumulation accumulation, const CancellationFlag& is_cancelled);

}  // namespace wintrail
