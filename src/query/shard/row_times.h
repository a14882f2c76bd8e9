// The timestamps of a count's matching rows, by series. They give its counts in any buckets without a scan.
#pragma once

#include <string>
#include <vector>

#include "query/encoded_counts.h"
#include "query/messages.h"
#include "query/series_map.h"
#include "query/shard/time_ranges.h"

namespace wintrail {

class RowTimes {
 public:
  // What a series weighs, in rows.
  static constexpr uint64_t kSeriesWeight = 16;

  // Has the rows of `previous`, if that is not null, in `times`, and those of `added_counts`, which are encoded counts
  // with a bucket for each nanosecond from the start of `times`.
  RowTimes(TimeRanges times, const RowTimes* previous, std::string_view added_counts,
           const CancellationFlag& is_cancelled);

  // Returns the get_weight() of the rows of encoded counts.
  static uint64_t weigh_counts(std::string_view counts);

  // It has every matching row of these times.
  const TimeRanges& get_times() const { return times_; }
  uint64_t get_weight() const { return weight_; }
  uint64_t get_byte_count() const { return weight_ * sizeof(int64_t); }
  // Returns the encoded counts of the rows in the buckets of `scan`.
  std::string count_rows(const CountScan& scan, const CancellationFlag& is_cancelled) const;

 private:
  TimeRanges times_;
  SeriesMap<std::vector<int64_t>> series_;  // Each ascends.
  uint64_t weight_ = 0;
};

}  // namespace wintrail
