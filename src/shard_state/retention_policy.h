// Decides which of a shard's parts have expired. No I/O.
#pragma once

#include <span>

#include "common/time.h"
#include "shard_state/logged_part.h"

namespace wintrail {

// A wrong clock may delay an expiry by this fraction of the retention.
inline constexpr int kRetentionPrecision = 64;

struct ExpiryEvidence {
  // The wall clocks of two machines. Each decision holds by both, since either may be wrong.
  int64_t own_time_ns = 0;
  int64_t peer_time_ns = 0;
  // The blocks up to this one have existed for the whole retention, by a monotonic clock.
  BlockNumber last_aged_block;
};

// Returns the longest prefix of `parts`, which are in block order, that may be dropped.
//
// An insert time in the future came from a wrong clock, so such a part expires with the next one, or by
// `last_aged_block`, which holds after that time has passed too. Other parts never expire with a later one: an insert
// time far in the past would drop them all.
std::span<const LoggedPart> select_expired_parts(std::span<const LoggedPart> parts, Duration retention,
                                                 const ExpiryEvidence& evidence);

struct PartTotals {
  uint64_t part_count = 0;
  uint64_t row_count = 0;
  uint64_t byte_count = 0;

  PartTotals& operator+=(const PartTotals& other);
};

PartTotals sum_parts(std::span<const LoggedPart> parts);

}  // namespace wintrail
