#pragma once

#include "replica/shard_core.h"

namespace wintrail {

// Tells which of a shard's target parts are due for their upload, at the time of its construction.
class UploadPolicy {
 public:
  explicit UploadPolicy(const ShardCore& core) {
    if (const std::optional<TierSetting>& setting = core.context.directory.get_map()->tiering) {
      max_insert_time_ns_ = core.log.get_time_bounds().min_time_ns - setting->min_age.count();
      last_aged_block_ = core.log.find_aged_sample(setting->min_age).last_block;
    }
  }

  // A masked part is rewritten first, and a part without rows is smaller than its stub.
  bool is_due(const LoggedPart& part) const {
    return (part.max_insert_time_ns < max_insert_time_ns_ || part.blocks.last <= last_aged_block_) &&
           !part.remote_object && !part.mask && part.summary.row_count > 0;
  }

 private:
  int64_t max_insert_time_ns_ = INT64_MIN;
  // For the parts whose insert time is from a fast clock.
  BlockNumber last_aged_block_;
};

}  // namespace wintrail
