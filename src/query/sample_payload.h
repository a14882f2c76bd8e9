// What a bucket keeps of unwrapped samples. Payloads merge in any order, and lose nothing that their range aggregations
// need, so that even a percentile is exact. Readers throw Failure(kCorrupt).
//
//   kDistribution   See distribution.h.
//   kSequence       Pairs of a timestamp and a value.
//   The others      The fields of a SampleSummary that the accumulation uses.
#pragma once

#include <span>
#include <string>

#include "query/bucket_log.h"

namespace wintrail {

struct SampleSummary {
  uint64_t count = 0;
  double value = 0;               // The sum, minimum, maximum, first or last value, or the mean for kVariance.
  double squared_deviations = 0;  // For kVariance.
  int64_t timestamp_ns = 0;       // For kFirst and kLast.

  // Of two samples with one timestamp, that of `other` counts as the later.
  void merge(Accumulation accumulation, const SampleSummary& other);
  void add_value(Accumulation accumulation, double sample, int64_t sample_timestamp_ns);
  // `timestamps` is read only if needs_timestamps(accumulation).
  void add_values(Accumulation accumulation, std::span<const double> values, std::span<const int64_t> timestamps);
};

struct TimedValue {
  int64_t timestamp_ns = 0;
  double value = 0;
};

std::string encode_summary(Accumulation accumulation, const SampleSummary& summary);
SampleSummary decode_summary(Accumulation accumulation, std::string_view payload);

std::string encode_sequence(std::span<const double> values, std::span<const int64_t> timestamps);
// Appends at least one sample.
void read_sequence(std::string_view payload, std::vector<TimedValue>& samples);

// `entries` must not be empty.
std::string merge_payloads(Accumulation accumulation, std::span<const BucketEntry> entries,
                           const CancellationFlag& is_cancelled);

}  // namespace wintrail
