#pragma once

#include <compare>
#include <cstdint>

#include "common/time.h"

namespace wintrail {

// The cluster map has one, and so has each shard's log, because a rollback of the store must not revive a shorter
// retention. The greater of the two applies.
struct RetentionSetting {
  // 0 for the cluster's first retention, which is not logged.
  uint64_t version = 0;
  Duration duration{};

  auto operator<=>(const RetentionSetting&) const = default;
};

}  // namespace wintrail
