// How long a shard's blocks have existed at least, by monotonic clocks. No I/O. See journal/wall-clocks.md.
#pragma once

#include <vector>

#include "common/time.h"
#include "shard_state/logged_part.h"

namespace wintrail {

struct ShardState;

// Sampling, or a wrong clock, may delay an expiry by this fraction of the retention.
inline constexpr int kRetentionPrecision = 64;

// A log had reached `position` and `last_block` at least `age` ago.
struct AgeSample {
  Position position;
  BlockNumber last_block;
  Duration age{};

  bool operator==(const AgeSample&) const = default;
};

// The form that is stored and sent. Oldest first.
using AgeSamples = std::vector<AgeSample>;

// Each age is a lower bound: it omits any time in which no replica that has passed it on was running.
class BlockAges {
 public:
  BlockAges() = default;
  BlockAges(const AgeSamples& samples, TimePoint now) { merge_samples(samples, now); }

  // The log has reached `position` and `last_block` by `now`.
  void record_progress(Position position, BlockNumber last_block, TimePoint now);
  // Keeps the higher age of each block. `samples` must be of the same hash chain.
  void merge_samples(const AgeSamples& samples, TimePoint now);
  AgeSamples make_samples(TimePoint now) const;
  // Returns the newest sample that is at least `min_age` old. Without one, its position and block are 0.
  AgeSample find_aged_sample(Duration min_age, TimePoint now) const;

 private:
  struct Observation {
    Position position;
    BlockNumber last_block;
    TimePoint time;
  };

  void remove_dense_observations(TimePoint now);

  // Ascending in every field.
  std::vector<Observation> observations_;
  size_t next_removal_count_ = 0;
};

// For a log that has no measured ages, because it is from a backup or an earlier release. A clock that is fast now
// must not age its parts. So the ages end at the last insert or at the restore that ends the log, or at `unix_time_ns`
// if that is earlier.
AgeSamples estimate_block_ages(const ShardState& state, int64_t unix_time_ns);

}  // namespace wintrail
