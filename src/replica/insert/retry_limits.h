// The shares of the deduplication window on which gateways and writers agree. See docs/internals/replication.md.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace wintrail {

// A shard allows for an age that is too low by this much: a retry's way to the gateway, and the drift of clocks.
inline Duration get_retry_age_margin(Duration deduplication_time) { return deduplication_time / 16; }

// Any request may be a retry of this age. The rest of the window is for the margin and for its waits in the cluster.
inline Duration get_assumed_retry_age(Duration deduplication_time) {
  return deduplication_time - std::max(deduplication_time / 8, std::min<Duration>(deduplication_time / 2, 10s));
}

// The time from which a writer must know every batch key, for a request that states `retry_age` at `arrival_time`.
// The client's `upload_time` is no wait in the cluster, so the assumed age counts from the end of the upload.
inline TimePoint get_origin_time(TimePoint arrival_time, Duration retry_age, Duration deduplication_time,
                                 Duration upload_time = 0s) {
  const TimePoint assumed_time = arrival_time + upload_time - get_assumed_retry_age(deduplication_time);
  return retry_age > 0s ? std::min(arrival_time - retry_age, assumed_time) : assumed_time;
}

// True if every shard still knows the keys of this age.
inline bool is_age_in_window(Duration age, Duration deduplication_time) {
  return age + get_retry_age_margin(deduplication_time) <= deduplication_time;
}

}  // namespace wintrail
