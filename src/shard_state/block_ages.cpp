#include "shard_state/block_ages.h"

#include <algorithm>
#include <tuple>

#include "shard_state/shard_state.h"

namespace wintrail {
namespace {

// The error of an age that is too low for kRetentionPrecision to apply.
constexpr Duration kMinSampleInterval = 100ms;
// Amortizes the cost of remove_dense_observations.
constexpr size_t kObservationsPerRemoval = 64;

}  // namespace

void BlockAges::record_progress(Position position, BlockNumber last_block, TimePoint now) {
  observations_.push_back({position, last_block, now});
  if (observations_.size() >= next_removal_count_) remove_dense_observations(now);
}

void BlockAges::merge_samples(const AgeSamples& samples, TimePoint now) {
  std::vector<Observation> all = std::move(observations_);
  for (const AgeSample& sample : samples) all.push_back({sample.position, sample.last_block, now - sample.age});
  std::ranges::sort(all, {},
                    [](const Observation& entry) { return std::tie(entry.time, entry.position, entry.last_block); });
  observations_.clear();
  for (Observation observation : all) {
    if (!observations_.empty()) {
      const Observation& earlier = observations_.back();
      if (observation.position <= earlier.position && observation.last_block <= earlier.last_block) continue;
      observation.position = std::max(observation.position, earlier.position);
      observation.last_block = std::max(observation.last_block, earlier.last_block);
    }
    observations_.push_back(observation);
  }
  remove_dense_observations(now);
}

AgeSamples BlockAges::make_samples(TimePoint now) const {
  AgeSamples samples;
  for (const Observation& observation : observations_)
    samples.push_back({observation.position, observation.last_block, now - observation.time});
  return samples;
}

AgeSample BlockAges::find_aged_sample(Duration min_age, TimePoint now) const {
  const auto end = std::ranges::partition_point(
      observations_, [&](const Observation& observation) { return now - observation.time >= min_age; });
  if (end == observations_.begin()) return {};
  const Observation& observation = *std::prev(end);
  return {observation.position, observation.last_block, now - observation.time};
}

// The blocks of a removed observation take the time of the next one. They all came after the previous one, which
// bounds the error however often this is repeated.
void BlockAges::remove_dense_observations(TimePoint now) {
  size_t kept_count = 0;
  for (const Observation& observation : observations_) {
    const Duration max_error = std::max(kMinSampleInterval, (now - observation.time) / kRetentionPrecision);
    if (kept_count >= 2 && observation.time - observations_[kept_count - 2].time <= max_error) --kept_count;
    observations_[kept_count++] = observation;
  }
  observations_.resize(kept_count);
  next_removal_count_ = kept_count + kObservationsPerRemoval;
}

AgeSamples estimate_block_ages(const ShardState& state, int64_t unix_time_ns) {
  if (state.parts.empty()) return {};
  int64_t logged_time_ns = state.parts.back().max_insert_time_ns;
  if (!state.epoch_starts.empty() && state.epoch_starts.back().position == state.head.position)
    logged_time_ns =
        std::max(logged_time_ns, Duration(std::chrono::milliseconds(state.epoch_starts.back().unix_time_ms)).count());
  const int64_t end_time_ns = std::min(unix_time_ns, logged_time_ns);
  AgeSamples samples;
  for (const LoggedPart& part : state.parts) {
    if (part.max_insert_time_ns > end_time_ns) continue;
    const Duration age(end_time_ns - part.max_insert_time_ns);
    // An insert time far in the past must not age the parts before it.
    samples.push_back({Position(0), part.blocks.last, samples.empty() ? age : std::min(age, samples.back().age)});
  }
  return samples;
}

}  // namespace wintrail
