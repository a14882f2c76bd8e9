// What one bucket keeps of the samples of one series. Accumulators merge in any order, and lose nothing that their
// range aggregations need, so that even a percentile is exact. Each call must pass the same Accumulation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/encoding.h"
#include "query/messages.h"

namespace wintrail {

class ValueAccumulator {
 public:
  // By the bits of a value.
  using ValueCounts = absl::flat_hash_map<uint64_t, uint64_t>;
  struct TimedValue {
    int64_t timestamp_ns = 0;
    double value = 0;
  };
  // All that the accumulations other than kDistribution and kSequence keep.
  struct Summary {
    uint64_t count = 0;
    double value = 0;               // The sum, minimum, maximum, first or last value, or the mean for kVariance.
    double squared_deviations = 0;  // For kVariance.
    int64_t timestamp_ns = 0;       // For kFirst and kLast.

    // Of two samples with one timestamp, that of `other` counts as the later.
    void merge(Accumulation accumulation, const Summary& other);
    void add_value(Accumulation accumulation, double sample, int64_t sample_timestamp_ns);
  };

  // `timestamps` is read only if needs_timestamps(accumulation).
  void add_values(Accumulation accumulation, std::span<const double> values, std::span<const int64_t> timestamps);
  void merge(Accumulation accumulation, ValueAccumulator other);

  void append_encoding(Accumulation accumulation, std::string& output) const;
  // Merges the result of append_encoding. Throws Failure(kCorrupt).
  void merge_encoding(Accumulation accumulation, encoding::Decoder& input);
  // An encoding is a sequence of varints. Returns how many follow the first.
  static uint64_t count_further_varints(Accumulation accumulation, uint64_t first_varint);

  const Summary& get_summary() const { return summary_; }
  const ValueCounts& get_value_counts() const { return samples_->counts; }
  // In no particular order.
  const std::vector<TimedValue>& get_sequence() const { return samples_->sequence; }
  uint64_t get_allocated_bytes() const;

 private:
  struct Samples {
    ValueCounts counts;
    std::vector<TimedValue> sequence;
  };

  Samples& get_samples();

  Summary summary_;
  std::unique_ptr<Samples> samples_;
};

}  // namespace wintrail
