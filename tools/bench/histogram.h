#pragma once

#include <cstdint>
#include <map>

#include "common/time.h"

namespace wintrail::bench {

// A mergeable latency histogram, in microseconds. Quantiles are rounded up, so they never understate a latency.
struct Histogram {
  // Keeps `significant_bits` bits of the latency: 10 bits overstate it by at most 0.2%.
  void add_latency(Duration latency, int significant_bits);
  void merge_from(const Histogram& other);

  uint64_t get_count() const;
  // Returns zero for an empty histogram. A `fraction` of 1 gives the exact maximum.
  double get_quantile_ms(double fraction) const;

  // By the highest latency of each bin.
  std::map<uint64_t, uint64_t> counts;
  uint64_t max_us = 0;
};

}  // namespace wintrail::bench
