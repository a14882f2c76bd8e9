#include "query/sample_payload.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "query/distribution.h"

namespace wintrail {
namespace {

// The low bytes of a round number are zero, so its reversed bytes make a short varint.
void append_double(std::string& output, double value) {
  encoding::append_varint(output, __builtin_bswap64(std::bit_cast<uint64_t>(value)));
}

double read_double(columnar::ByteReader& input) {
  return std::bit_cast<double>(__builtin_bswap64(input.read_varint()));
}

int64_t read_timestamp(columnar::ByteReader& input) {
  return static_cast<int64_t>(columnar::decode_zigzag(input.read_varint()));
}

Distribution sum_distributions(std::span<const BucketEntry> entries, const CancellationFlag& is_cancelled) {
  if (entries.size() == 1) return decode_distribution(entries[0].get_payload(), is_cancelled);
  const size_t middle = entries.size() / 2;
  return merge_distributions(sum_distributions(entries.first(middle), is_cancelled),
                             sum_distributions(entries.subspan(middle), is_cancelled), is_cancelled);
}

}  // namespace

void SampleSummary::merge(Accumulation accumulation, const SampleSummary& other) {
  if (other.count == 0) return;
  const uint64_t total_count = count + other.count;
  if (count == 0 || (accumulation == Accumulation::kFirst && other.timestamp_ns < timestamp_ns) ||
      (accumulation == Accumulation::kLast && other.timestamp_ns >= timestamp_ns)) {
    *this = other;
  } else if (accumulation == Accumulation::kSum) {
    value += other.value;
  } else if (accumulation == Accumulation::kMin) {
    value = other.value < value || std::isnan(value) ? other.value : value;
  } else if (accumulation == Accumulation::kMax) {
    value = other.value > value || std::isnan(value) ? other.value : value;
  } else if (accumulation == Accumulation::kVariance) {
    // Chan's formula, which unlike a sum of squares stays accurate for a small spread around a large mean.
    const double difference = other.value - value;
    const double weight = static_cast<double>(other.count) / static_cast<double>(total_count);
    squared_deviations += other.squared_deviations + (difference * difference * static_cast<double>(count) * weight);
    value += difference * weight;
  }
  count = total_count;
}

void SampleSummary::add_value(Accumulation accumulation, double sample, int64_t sample_timestamp_ns) {
  // The deviation of an infinite value from itself is NaN.
  merge(accumulation, {1, sample, std::isfinite(sample) ? 0 : NAN, sample_timestamp_ns});
}

void SampleSummary::add_values(Accumulation accumulation, std::span<const double> values,
                               std::span<const int64_t> timestamps) {
  if (accumulation == Accumulation::kSum) {
    return merge(accumulation, {values.size(), std::accumulate(values.begin(), values.end(), 0.0)});
  }
  for (size_t index = 0; index < values.size(); ++index) {
    add_value(accumulation, values[index], needs_timestamps(accumulation) ? timestamps[index] : 0);
  }
}

std::string encode_summary(Accumulation accumulation, const SampleSummary& summary) {
  std::string payload;
  encoding::append_varint(payload, summary.count);
  append_double(payload, summary.value);
  if (accumulation == Accumulation::kVariance) append_double(payload, summary.squared_deviations);
  if (needs_timestamps(accumulation)) encoding::append_value(payload, summary.timestamp_ns);
  return payload;
}

SampleSummary decode_summary(Accumulation accumulation, std::string_view payload) {
  columnar::ByteReader input(payload);
  return {input.read_varint(), read_double(input), accumulation == Accumulation::kVariance ? read_double(input) : 0,
          needs_timestamps(accumulation) ? read_timestamp(input) : 0};
}

std::string encode_sequence(std::span<const double> values, std::span<const int64_t> timestamps) {
  std::string payload;
  for (size_t index = 0; index < values.size(); ++index) {
    encoding::append_value(payload, timestamps[index]);
    append_double(payload, values[index]);
  }
  return payload;
}

void read_sequence(std::string_view payload, std::vector<TimedValue>& samples) {
  columnar::ByteReader input(payload);
  do {
    samples.push_back({read_timestamp(input), read_double(input)});
  } while (!input.empty());
}

std::string merge_payloads(Accumulation accumulation, std::span<const BucketEntry> entries,
                           const CancellationFlag& is_cancelled) {
  if (accumulation == Accumulation::kDistribution) {
    return encode_distribution(sum_distributions(entries, is_cancelled), is_cancelled);
  }
  if (accumulation == Accumulation::kSequence) {
    std::string payload;
    for (const BucketEntry& entry : entries) payload.append(entry.get_payload());
    return payload;
  }
  SampleSummary summary;
  for (const BucketEntry& entry : entries)
    summary.merge(accumulation, decode_summary(accumulation, entry.get_payload()));
  return encode_summary(accumulation, summary);
}

}  // namespace wintrail
