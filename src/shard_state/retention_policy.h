// Decides which of a shard's parts have expired. No I/O.
#pragma once

#include <span>

#include "common/time.h"
#include "shard_state/block_ages.h"

namespace wintrail {

struct ExpiryEvidence {
  // The wall clocks of two machines. Each decision holds by both, since either may be wrong.
  int64_t own_time_ns = 0;
  int64_t peer_time_ns = 0;
  // The blocks up to this one have existed for the whole retention, by a monotonic clock.
  BlockNumber last_aged_block;
};

// Returns the longest prefix of `parts`, which are in block order, that has expired by `evidence`.
//
// An insert time in the future came from a wrong clock, so such a part expires with the next one, or by
// `last_aged_block`, which holds after that time has passed too. Other parts never expire with a later one: an insert
// time far in the past would drop them all.
std::span<const LoggedPart> select_expired_parts(std::span<const LoggedPart> parts, Duration retention,
                                                 const ExpiryEvidence& evidence);

// Returns those of select_expired_parts that may be dropped. Wall clocks can be wrong together, so a part must also end
// by `last_measured_block`, the last one that BlockAges shows to have existed for `retention`. Such a part needs no
// wall clock if its insert time is in the future.
std::span<const LoggedPart> select_proven_parts(std::span<const LoggedPart> parts, Duration retention,
                                                ExpiryEvidence evidence, BlockNumber last_measured_block);

// Returns a prefix that includes whatever select_proven_parts yields on any replica whose ages are at most `ages`. It
// also has the parts that have expired at `unix_time_ns`, because their ages may be about to catch up.
std::span<const LoggedPart> preview_expired_parts(std::span<const LoggedPart> parts, Duration retention,
                                                  int64_t unix_time_ns, const AgeSamples& ages);

struct PartTotals {
  uint64_t part_count = 0;
  uint64_t row_count = 0;
  uint64_t byte_count = 0;

  PartTotals& operator+=(const PartTotals& other);
};

PartTotals sum_parts(std::span<const LoggedPart> parts);

}  // namespace wintrail
