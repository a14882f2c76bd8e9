// What a bucket keeps of unwrapped samples. Payloads merge in any order, and lose nothing that their range aggregations
// need, so that even a percentile is exact. Readers throw Failure(kCorrupt).
//
//   kDistribution   See distribution.h.
//   kSequence       Pairs of a SampleKey and a value. A reply has only the timestamp of each key.
//   The others      The fields of a SampleSummary that the accumulation uses.
#pragma once

#include <span>
#include <string>

#include "query/bucket_log.h"
#include "query/memory_charge.h"

namespace wintrail {

// Orders samples as LineKey orders the lines of a shard. Only a shard's tables and caches have more than the timestamp.
// In a reply, samples with one timestamp have the order of their payloads, and a gateway merges replies by shard.
struct SampleKey {
  int64_t timestamp_ns = 0;
  uint64_t block = 0;
  // In the part. One scan reads all rows that are equal in timestamp and block, so no merge comes between them.
  uint32_t granule = 0;
  uint32_t row = 0;

  auto operator<=>(const SampleKey&) const = default;
};

struct SampleSummary {
  uint64_t count = 0;
  double value = 0;               // The sum, minimum, maximum, first or last value, or the mean for kVariance.
  double squared_deviations = 0;  // For kVariance.
  SampleKey key;                  // For kFirst and kLast.

  // Of two samples with one key, that of `other` counts as the later.
  void merge(Accumulation accumulation, const SampleSummary& other);
  void add_value(Accumulation accumulation, double sample, SampleKey sample_key = {});
  void add_repeated_value(Accumulation accumulation, double sample, uint64_t repeat_count);
  // `keys` is read only if needs_timestamps(accumulation).
  void add_values(Accumulation accumulation, std::span<const double> values, std::span<const SampleKey> keys);
};

struct TimedValue {
  SampleKey key;
  double value = 0;
};

std::string encode_summary(Accumulation accumulation, const SampleSummary& summary);
SampleSummary decode_summary(Accumulation accumulation, std::string_view payload);

std::string encode_sequence(std::span<const double> values, std::span<const SampleKey> keys);

// Returns the samples of kSequence `entries` of a reply, in order. `charge` counts them.
std::vector<TimedValue> read_reply_sequence(std::span<const BucketEntry> entries, MemoryCharge& charge,
                                            const CancellationFlag& is_cancelled);

// Converts a shard's encoded counts to those of its reply.
std::string resolve_tied_samples(std::string counts, Accumulation accumulation, QueryMemory& memory,
                                 const CancellationFlag& is_cancelled);

// `entries` must not be empty. Decoded distributions are charged to the thread's WorkGuard.
std::string merge_payloads(Accumulation accumulation, std::span<const BucketEntry> entries,
                           const CancellationFlag& is_cancelled);

}  // namespace wintrail
