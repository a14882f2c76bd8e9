#include "query/sample_payload.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "query/distribution.h"
#include "query/encoded_counts.h"
#include "query/work_guard.h"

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

void append_row_order(std::string& output, const SampleKey& key) {
  for (const uint64_t number : {key.block, uint64_t{key.granule}, uint64_t{key.row}})
    encoding::append_varint(output, number);
}

void read_row_order(columnar::ByteReader& input, SampleKey& key) {
  key.block = input.read_varint();
  key.granule = input.read_varint();
  key.row = input.read_varint();
}

// Without `has_row_order`, samples with one timestamp keep their order.
std::vector<TimedValue> read_sorted_samples(std::span<const BucketEntry> entries, bool has_row_order,
                                            MemoryCharge& charge, const CancellationFlag& is_cancelled) {
  // Each varint has one byte without the high bit.
  size_t varint_count = 0;
  for (const BucketEntry& entry : entries) {
    varint_count += std::ranges::count_if(entry.get_payload(), [](uint8_t byte) { return byte < 0x80; });
  }
  const size_t sample_count = varint_count / (has_row_order ? 5 : 2);
  charge.add_bytes(sample_count * sizeof(TimedValue));
  std::vector<TimedValue> samples;
  samples.reserve(sample_count);
  for (const BucketEntry& entry : entries) {
    columnar::ByteReader input(entry.get_payload());
    do {
      SampleKey key{read_timestamp(input), samples.size()};
      if (has_row_order) read_row_order(input, key);
      samples.push_back({key, read_double(input)});
    } while (!input.empty());
  }
  std::ranges::sort(samples, {}, [&](const TimedValue& sample) -> const SampleKey& {
    check_cancellation(is_cancelled);
    return sample.key;
  });
  return samples;
}

std::string make_reply_payload(const BucketEntry& entry, Accumulation accumulation, QueryMemory& memory,
                               const CancellationFlag& is_cancelled) {
  if (accumulation != Accumulation::kSequence) {
    SampleSummary summary = decode_summary(accumulation, entry.get_payload());
    summary.key = {summary.key.timestamp_ns};
    return encode_summary(accumulation, summary);
  }
  std::string payload;
  MemoryCharge charge(memory);
  for (const auto& [key, value] : read_sorted_samples({&entry, 1}, /*has_row_order=*/true, charge, is_cancelled)) {
    encoding::append_value(payload, key.timestamp_ns);
    append_double(payload, value);
  }
  return payload;
}

Distribution sum_distributions(std::span<const BucketEntry> entries, const CancellationFlag& is_cancelled) {
  if (entries.size() == 1) {
    WorkGuard::reserve_bytes(estimate_distribution_bytes(entries[0].get_payload()));
    return decode_distribution(entries[0].get_payload(), is_cancelled);
  }
  const size_t middle = entries.size() / 2;
  const Distribution left = sum_distributions(entries.first(middle), is_cancelled);
  const Distribution right = sum_distributions(entries.subspan(middle), is_cancelled);
  WorkGuard::reserve_bytes((left.size() + right.size()) * sizeof(ValueCount));
  return merge_distributions(left, right, is_cancelled);
}

// Late rows and refreshes add a few values to each of many large distributions.
std::string merge_encoded_distributions(std::span<const BucketEntry> entries, const CancellationFlag& is_cancelled) {
  constexpr size_t kMinSizeRatio = 2;
  const auto largest = std::ranges::max_element(entries, {}, &BucketEntry::count);
  uint64_t other_bytes = 0;
  for (const BucketEntry& entry : entries) other_bytes += &entry == &*largest ? 0 : entry.count;
  if (entries.size() == 1 || kMinSizeRatio * other_bytes > largest->count)
    return encode_distribution(sum_distributions(entries, is_cancelled), is_cancelled);
  std::vector<BucketEntry> others(entries.begin(), largest);
  others.insert(others.end(), largest + 1, entries.end());
  const Distribution added = sum_distributions(others, is_cancelled);
  WorkGuard::reserve_bytes((2 * (largest->count + other_bytes)) + (added.size() * sizeof(ValueCount)));
  std::optional<std::string> sum = insert_into_distribution(largest->get_payload(), added, is_cancelled);
  return sum ? *std::move(sum) : encode_distribution(sum_distributions(entries, is_cancelled), is_cancelled);
}

}  // namespace

void SampleSummary::merge(Accumulation accumulation, const SampleSummary& other) {
  if (other.count == 0) return;
  const uint64_t total_count = count + other.count;
  if (count == 0 || (accumulation == Accumulation::kFirst && other.key < key) ||
      (accumulation == Accumulation::kLast && other.key >= key)) {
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

void SampleSummary::add_value(Accumulation accumulation, double sample, SampleKey sample_key) {
  // The deviation of an infinite value from itself is NaN.
  merge(accumulation, {1, sample, std::isfinite(sample) ? 0 : NAN, sample_key});
}

void SampleSummary::add_repeated_value(Accumulation accumulation, double sample, uint64_t repeat_count) {
  const double total = accumulation == Accumulation::kSum ? sample * static_cast<double>(repeat_count) : sample;
  merge(accumulation, {repeat_count, total, std::isfinite(sample) ? 0 : NAN});
}

void SampleSummary::add_values(Accumulation accumulation, std::span<const double> values,
                               std::span<const SampleKey> keys) {
  if (accumulation == Accumulation::kSum) {
    return merge(accumulation, {values.size(), std::accumulate(values.begin(), values.end(), 0.0)});
  }
  for (size_t index = 0; index < values.size(); ++index) {
    add_value(accumulation, values[index], needs_timestamps(accumulation) ? keys[index] : SampleKey());
  }
}

std::string encode_summary(Accumulation accumulation, const SampleSummary& summary) {
  std::string payload;
  encoding::append_varint(payload, summary.count);
  append_double(payload, summary.value);
  if (accumulation == Accumulation::kVariance) append_double(payload, summary.squared_deviations);
  if (needs_timestamps(accumulation)) encoding::append_value(payload, summary.key.timestamp_ns);
  if (summary.key.block != 0) append_row_order(payload, summary.key);
  return payload;
}

SampleSummary decode_summary(Accumulation accumulation, std::string_view payload) {
  columnar::ByteReader input(payload);
  SampleSummary summary{input.read_varint(), read_double(input)};
  if (accumulation == Accumulation::kVariance) summary.squared_deviations = read_double(input);
  if (needs_timestamps(accumulation)) summary.key.timestamp_ns = read_timestamp(input);
  if (!input.empty()) read_row_order(input, summary.key);
  return summary;
}

std::string encode_sequence(std::span<const double> values, std::span<const SampleKey> keys) {
  std::string payload;
  for (size_t index = 0; index < values.size(); ++index) {
    encoding::append_value(payload, keys[index].timestamp_ns);
    append_row_order(payload, keys[index]);
    append_double(payload, values[index]);
  }
  return payload;
}

std::vector<TimedValue> read_reply_sequence(std::span<const BucketEntry> entries, MemoryCharge& charge,
                                            const CancellationFlag& is_cancelled) {
  return read_sorted_samples(entries, /*has_row_order=*/false, charge, is_cancelled);
}

std::string resolve_tied_samples(std::string counts, Accumulation accumulation, QueryMemory& memory,
                                 const CancellationFlag& is_cancelled) {
  if (!needs_timestamps(accumulation)) return counts;
  std::string resolved;
  std::vector<BucketEntry> entries;
  BucketLog resolved_log;
  visit_encoded_series(counts, [&](std::string_view key, std::string_view log) {
    check_cancellation(is_cancelled);
    entries.clear();
    resolved_log.clear();
    read_log_entries(log, accumulation, entries);
    for (const BucketEntry& entry : entries) {
      const std::string payload = make_reply_payload(entry, accumulation, memory, is_cancelled);
      resolved_log.append_entry({entry.bucket, payload.size(), payload.data()});
    }
    append_encoded_series(resolved, key, resolved_log.get_bytes());
  });
  return resolved;
}

std::string merge_payloads(Accumulation accumulation, std::span<const BucketEntry> entries,
                           const CancellationFlag& is_cancelled) {
  if (accumulation == Accumulation::kDistribution) return merge_encoded_distributions(entries, is_cancelled);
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
