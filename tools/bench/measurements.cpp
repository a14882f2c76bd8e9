#include "bench/measurements.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/describe/class.hpp>
#include <boost/json.hpp>

#include "bench/clock.h"
#include "common/result.h"

namespace wintrail::bench {

BOOST_DESCRIBE_STRUCT(TimelineSecond, (), (acknowledged_line_count, latencies))
BOOST_DESCRIBE_STRUCT(CpuSample, (), (time_ns, cpu_seconds, max_resident_bytes))
BOOST_DESCRIBE_STRUCT(StorageSample, (),
                      (time_ns, shard_count, part_count, pending_part_count, log_entry_count, row_count, byte_count))
BOOST_DESCRIBE_STRUCT(Measurements, (),
                      (start_ns, load_end_ns, end_ns, has_faults, generator_cpu_seconds, counters, latencies, timeline,
                       cpu_samples, storage_samples, problems))

void tag_invoke(boost::json::value_from_tag /*tag*/, boost::json::value& value, Series series) {
  value = kSeriesNames[static_cast<size_t>(series)];
}

Series tag_invoke(boost::json::value_to_tag<Series> /*tag*/, const boost::json::value& value) {
  const auto* name = std::ranges::find(kSeriesNames, std::string_view(value.as_string()));
  if (name == kSeriesNames.end()) throw std::invalid_argument("unknown series");
  return static_cast<Series>(name - kSeriesNames.begin());
}

// Boost.JSON 1.81 writes a map whose keys are not strings as an array of pairs, but cannot read it back.
template <class Key, class Value>
  requires(!std::is_same_v<Key, std::string>)
std::map<Key, Value> tag_invoke(boost::json::value_to_tag<std::map<Key, Value>> /*tag*/,
                                const boost::json::value& value) {
  const auto pairs = boost::json::value_to<std::vector<std::pair<Key, Value>>>(value);
  return {pairs.begin(), pairs.end()};
}

void tag_invoke(boost::json::value_from_tag /*tag*/, boost::json::value& value, const Histogram& histogram) {
  value = {{"counts", boost::json::value_from(histogram.counts)}, {"max_us", histogram.max_us}};
}

Histogram tag_invoke(boost::json::value_to_tag<Histogram> /*tag*/, const boost::json::value& value) {
  return {tag_invoke(boost::json::value_to_tag<decltype(Histogram::counts)>(), value.at("counts")),
          value.at("max_us").to_number<uint64_t>()};
}

namespace {

constexpr int kTotalSignificantBits = 10;
// Coarser, so that the timeline of an hour stays small. It overstates a latency by at most 1.6%.
constexpr int kTimelineSignificantBits = 7;
constexpr size_t kMaxProblemsPerCounter = 5;
constexpr int64_t kFormatVersion = 1;

void merge_latencies(Latencies& target, const Latencies& source) {
  for (const auto& [series, histogram] : source) target[series].merge_from(histogram);
}

}  // namespace

Histogram Measurements::get_latencies(std::initializer_list<Series> selection) const {
  Histogram merged;
  for (const Series series : selection) {
    if (const auto found = latencies.find(series); found != latencies.end()) merged.merge_from(found->second);
  }
  return merged;
}

void Measurements::merge_from(const Measurements& other) {
  // A CPU sampler's measurements have no time range.
  if (other.start_ns != 0) start_ns = start_ns == 0 ? other.start_ns : std::min(start_ns, other.start_ns);
  load_end_ns = std::max(load_end_ns, other.load_end_ns);
  end_ns = std::max(end_ns, other.end_ns);
  has_faults |= other.has_faults;
  generator_cpu_seconds += other.generator_cpu_seconds;
  std::ranges::transform(counters, other.counters, counters.begin(), std::plus());
  merge_latencies(latencies, other.latencies);
  for (const auto& [second, entry] : other.timeline) {
    timeline[second].acknowledged_line_count += entry.acknowledged_line_count;
    merge_latencies(timeline[second].latencies, entry.latencies);
  }
  for (const auto& [sampler, samples] : other.cpu_samples) {
    if (samples.size() > cpu_samples[sampler].size()) cpu_samples[sampler] = samples;
  }
  if (other.storage_samples.size() > storage_samples.size()) storage_samples = other.storage_samples;
  problems.insert(problems.end(), other.problems.begin(), other.problems.end());
}

void Measurements::restrict_to_window(Duration from, Duration until) {
  const int64_t first_second = (start_ns + from.count()) / kSecondNs;
  const int64_t end_second = (start_ns + std::min(until.count(), load_end_ns - start_ns)) / kSecondNs;
  if (first_second >= end_second) throw_failure(ErrorCode::kBadRequest, "--from and --until select none of the load");
  start_ns = first_second * kSecondNs;
  load_end_ns = end_ns = end_second * kSecondNs;
  std::erase_if(timeline, [&](const auto& entry) { return entry.first < first_second || entry.first >= end_second; });
  std::erase_if(storage_samples, [&](const StorageSample& sample) { return sample.time_ns > end_ns; });
  latencies.clear();
  uint64_t line_count = 0;
  for (const auto& [second, entry] : timeline) {
    line_count += entry.acknowledged_line_count;
    merge_latencies(latencies, entry.latencies);
  }
  const uint64_t total_line_count =
      std::exchange(counters[static_cast<size_t>(Counter::kAcknowledgedLines)], line_count);
  uint64_t& byte_count = counters[static_cast<size_t>(Counter::kAcknowledgedBytes)];
  byte_count = static_cast<double>(byte_count) * line_count / std::max<uint64_t>(total_line_count, 1);
}

boost::json::value convert_to_json(const Measurements& measurements) {
  return {{"version", kFormatVersion}, {"data", boost::json::value_from(measurements)}};
}

Measurements convert_to_measurements(const boost::json::value& value) {
  try {
    if (value.at("version") != kFormatVersion) throw std::invalid_argument("unknown version");
    return boost::json::value_to<Measurements>(value.at("data"));
  } catch (const std::exception& exception) {
    throw_failure(ErrorCode::kBadRequest, "invalid measurements: {}", exception.what());
  }
}

void Recorder::add_count(Counter counter, uint64_t amount) {
  const std::lock_guard lock(mutex_);
  measurements_.counters[static_cast<size_t>(counter)] += amount;
}

void Recorder::record_latency(Series series, int64_t due_ns, int64_t end_ns) {
  const Duration latency(end_ns - due_ns);
  const std::lock_guard lock(mutex_);
  measurements_.latencies[series].add_latency(latency, kTotalSignificantBits);
  measurements_.timeline[due_ns / kSecondNs].latencies[series].add_latency(latency, kTimelineSignificantBits);
}

void Recorder::record_acknowledgement(uint64_t line_count, uint64_t byte_count, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  measurements_.counters[static_cast<size_t>(Counter::kAcknowledgedLines)] += line_count;
  measurements_.counters[static_cast<size_t>(Counter::kAcknowledgedBytes)] += byte_count;
  measurements_.timeline[now_ns / kSecondNs].acknowledged_line_count += line_count;
}

void Recorder::record_problem(Counter counter, uint64_t amount, std::string_view description) {
  if (amount == 0) return;
  const std::lock_guard lock(mutex_);
  measurements_.counters[static_cast<size_t>(counter)] += amount;
  if (++problem_counts_[counter] > kMaxProblemsPerCounter) return;
  measurements_.problems.push_back(fmt::format("{}: {}", kCounterNames[static_cast<size_t>(counter)], description));
  spdlog::warn("{}", measurements_.problems.back());
}

}  // namespace wintrail::bench
