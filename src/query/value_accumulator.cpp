#include "query/value_accumulator.h"

#include <bit>
#include <cmath>
#include <numeric>

namespace wintrail {
namespace {

// The low bytes of a round number are zero, so its reversed bytes make a short varint.
void append_double_bits(std::string& output, uint64_t bits) {
  encoding::append_varint(output, __builtin_bswap64(bits));
}
uint64_t read_double_bits(encoding::Decoder& input) { return __builtin_bswap64(input.read<uint64_t>()); }

void append_double(std::string& output, double value) { append_double_bits(output, std::bit_cast<uint64_t>(value)); }
double read_double(encoding::Decoder& input) { return std::bit_cast<double>(read_double_bits(input)); }

}  // namespace

void ValueAccumulator::Summary::merge(Accumulation accumulation, const Summary& other) {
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

void ValueAccumulator::Summary::add_value(Accumulation accumulation, double sample, int64_t sample_timestamp_ns) {
  // The deviation of an infinite value from itself is NaN.
  merge(accumulation, {1, sample, std::isfinite(sample) ? 0 : NAN, sample_timestamp_ns});
}

ValueAccumulator::Samples& ValueAccumulator::get_samples() {
  if (!samples_) samples_ = std::make_unique<Samples>();
  return *samples_;
}

void ValueAccumulator::add_values(Accumulation accumulation, std::span<const double> values,
                                  std::span<const int64_t> timestamps) {
  if (accumulation == Accumulation::kSum) {
    summary_.merge(accumulation, {values.size(), std::accumulate(values.begin(), values.end(), 0.0)});
  } else if (accumulation == Accumulation::kDistribution) {
    ValueCounts& counts = get_samples().counts;
    for (const double value : values) ++counts[std::bit_cast<uint64_t>(value)];
  } else if (accumulation == Accumulation::kSequence) {
    std::vector<TimedValue>& sequence = get_samples().sequence;
    for (size_t index = 0; index < values.size(); ++index) sequence.push_back({timestamps[index], values[index]});
  } else {
    for (size_t index = 0; index < values.size(); ++index) {
      summary_.add_value(accumulation, values[index], needs_timestamps(accumulation) ? timestamps[index] : 0);
    }
  }
}

void ValueAccumulator::merge(Accumulation accumulation, ValueAccumulator other) {
  summary_.merge(accumulation, other.summary_);
  if (!samples_ || (other.samples_ && other.samples_->counts.size() > samples_->counts.size())) {
    samples_.swap(other.samples_);
  }
  if (!other.samples_) return;
  for (const auto [bits, count] : other.samples_->counts) samples_->counts[bits] += count;
  samples_->sequence.insert(samples_->sequence.end(), other.samples_->sequence.begin(), other.samples_->sequence.end());
}

void ValueAccumulator::append_encoding(Accumulation accumulation, std::string& output) const {
  if (accumulation == Accumulation::kDistribution) {
    encoding::append_varint(output, samples_->counts.size());
    for (const auto [bits, count] : samples_->counts) {
      append_double_bits(output, bits);
      encoding::append_varint(output, count);
    }
  } else if (accumulation == Accumulation::kSequence) {
    encoding::append_varint(output, samples_->sequence.size());
    for (const auto [timestamp_ns, value] : samples_->sequence) {
      encoding::append_value(output, timestamp_ns);
      append_double(output, value);
    }
  } else {
    encoding::append_varint(output, summary_.count);
    append_double(output, summary_.value);
    if (accumulation == Accumulation::kVariance) append_double(output, summary_.squared_deviations);
    if (needs_timestamps(accumulation)) encoding::append_value(output, summary_.timestamp_ns);
  }
}

void ValueAccumulator::merge_encoding(Accumulation accumulation, encoding::Decoder& input) {
  auto count = input.read<uint64_t>();
  if (count == 0) throw_failure(ErrorCode::kCorrupt, "an encoded accumulator has no samples");
  if (accumulation == Accumulation::kDistribution) {
    for (ValueCounts& counts = get_samples().counts; count > 0; --count) {
      const uint64_t bits = read_double_bits(input);
      counts[bits] += input.read<uint64_t>();
    }
  } else if (accumulation == Accumulation::kSequence) {
    for (auto& sequence = get_samples().sequence; count > 0; --count) {
      sequence.push_back({input.read<int64_t>(), read_double(input)});
    }
  } else {
    summary_.merge(accumulation,
                   {count, read_double(input), accumulation == Accumulation::kVariance ? read_double(input) : 0,
                    needs_timestamps(accumulation) ? input.read<int64_t>() : 0});
  }
}

uint64_t ValueAccumulator::count_further_varints(Accumulation accumulation, uint64_t first_varint) {
  if (accumulation == Accumulation::kDistribution || accumulation == Accumulation::kSequence) return 2 * first_varint;
  return accumulation == Accumulation::kVariance || needs_timestamps(accumulation) ? 2 : 1;
}

uint64_t ValueAccumulator::get_allocated_bytes() const {
  if (!samples_) return 0;
  return sizeof(Samples) + (samples_->counts.capacity() * (sizeof(ValueCounts::value_type) + 1)) +
         (samples_->sequence.capacity() * sizeof(TimedValue));
}

}  // namespace wintrail
