// Samples the InsertPieceReply::preceding_block of each shard, so that a later piece can prove without a clock or a
// round trip that its writer has forgotten no key since. For the event loop thread.
#pragma once

#include <vector>

#include "replica/insert/insert_messages.h"

namespace wintrail {

class PrecedingBlocks {
 public:
  explicit PrecedingBlocks(Duration deduplication_time)
      : assumed_retry_age_(get_assumed_retry_age(deduplication_time)),
        sample_interval_(get_retry_age_margin(deduplication_time) / 4) {}

  void record_block(ShardId shard, EpochBlock block, TimePoint now) {
    if (shard.value >= shards_.size()) shards_.resize(shard.value + 1);
    auto& [earlier, latest] = shards_[shard.value];
    const TimePoint time = now - assumed_retry_age_;
    if (time >= latest.time + sample_interval_) earlier = std::exchange(latest, {block, time});
  }

  // Returns a block that the shard had before `origin_time`. Without such a sample, that is block 0.
  EpochBlock find_block(ShardId shard, TimePoint origin_time) const {
    if (shard.value >= shards_.size()) return {};
    const auto& [earlier, latest] = shards_[shard.value];
    if (latest.time <= origin_time) return latest.block;
    return earlier.time <= origin_time ? earlier.block : EpochBlock();
  }

 private:
  struct Sample {
    EpochBlock block;
    TimePoint time = TimePoint::min();
  };

  Duration assumed_retry_age_;
  // A request that has waited for up to an interval finds a sample, which is up to two intervals old.
  Duration sample_interval_;
  std::vector<std::pair<Sample, Sample>> shards_;  // Indexed by shard.
};

}  // namespace wintrail
