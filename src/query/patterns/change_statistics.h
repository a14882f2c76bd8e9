// Tests of whether two counts differ by more than chance. Evidence is a log-likelihood ratio: on steady traffic of
// independent lines, a value above x has a probability of about exp(-x).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace wintrail {

// The evidence that `count` and `other_count` do not have the ratio `expected_ratio`, which is positive.
inline double compute_ratio_evidence(double count, double other_count, double expected_ratio) {
  const auto compute_term = [](double observed, double expected) {
    return observed == 0 ? 0 : observed * std::log(observed / expected);
  };
  const double expected_other_count = (count + other_count) / (1 + expected_ratio);
  return compute_term(count, expected_other_count * expected_ratio) + compute_term(other_count, expected_other_count);
}

// The evidence that the shares `count / total` and `other_count / other_total` differ. Both totals are positive.
inline double compute_share_evidence(double count, double total, double other_count, double other_total) {
  return compute_ratio_evidence(count, other_count, total / other_total) +
         compute_ratio_evidence(total - count, other_total - other_count, total / other_total);
}

// True if the ratio of `count` to `baseline_count` is far from that of the other lines.
inline bool is_outlying_count(uint64_t count, uint64_t baseline_count, uint64_t other_count,
                              uint64_t other_baseline_count) {
  constexpr double kMinFactor = 4;
  constexpr double kMinEvidence = 12;
  const double ratio = static_cast<double>(other_count + 1) / static_cast<double>(other_baseline_count + 1);
  const auto observed = static_cast<double>(count);
  const double expected = ratio * static_cast<double>(baseline_count);
  return std::max(observed, expected) >= kMinFactor * std::min(observed, expected) &&
         compute_ratio_evidence(observed, static_cast<double>(baseline_count), ratio) >= kMinEvidence;
}

}  // namespace wintrail
