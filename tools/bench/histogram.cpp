#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace wintrail::bench {

void Histogram::add_latency(Duration latency, int significant_bits) {
  const uint64_t latency_us = std::chrono::ceil<std::chrono::microseconds>(std::max(latency, Duration{})).count();
  const int dropped_bits = std::max(static_cast<int>(std::bit_width(latency_us)) - significant_bits, 0);
  ++counts[latency_us | ((uint64_t{1} << dropped_bits) - 1)];
  max_us = std::max(max_us, latency_us);
}

void Histogram::merge_from(const Histogram& other) {
  for (const auto& [limit_us, count] : other.counts) counts[limit_us] += count;
  max_us = std::max(max_us, other.max_us);
}

uint64_t Histogram::get_count() const {
  uint64_t total = 0;
  for (const auto& [limit_us, count] : counts) total += count;
  return total;
}

double Histogram::get_quantile_ms(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * get_count()));
  uint64_t cumulative_count = 0;
  for (const auto& [limit_us, count] : counts) {
    cumulative_count += count;
    if (cumulative_count >= rank) return std::min(limit_us, max_us) / 1000.0;
  }
  return 0;
}

}  // namespace wintrail::bench
