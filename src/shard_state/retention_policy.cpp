#include "shard_state/retention_policy.h"

namespace wintrail {

std::span<const LoggedPart> select_expired_parts(std::span<const LoggedPart> parts, Duration retention,
                                                 const ExpiryEvidence& evidence) {
  const auto [earlier_time_ns, later_time_ns] = std::minmax(evidence.own_time_ns, evidence.peer_time_ns);
  size_t expired_count = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    const LoggedPart& part = parts[index];
    const bool is_in_future = part.max_insert_time_ns > later_time_ns;
    if (part.blocks.last <= evidence.last_aged_block ||
        earlier_time_ns - part.max_insert_time_ns >= retention.count()) {
      expired_count = index + 1;
    } else if (!is_in_future) {
      break;
    }
  }
  return parts.first(expired_count);
}

std::span<const LoggedPart> select_proven_parts(std::span<const LoggedPart> parts, Duration retention,
                                                ExpiryEvidence evidence, BlockNumber last_measured_block) {
  const auto end = std::ranges::partition_point(
      parts, [&](const LoggedPart& part) { return part.blocks.last <= last_measured_block; });
  parts = {parts.begin(), end};
  const std::span<const LoggedPart> expired = select_expired_parts(parts, retention, evidence);
  const int64_t later_time_ns = std::max(evidence.own_time_ns, evidence.peer_time_ns);
  return {parts.begin(), std::find_if(parts.begin() + std::ssize(expired), parts.end(), [&](const LoggedPart& part) {
            return part.max_insert_time_ns <= later_time_ns;
          })};
}

std::span<const LoggedPart> preview_expired_parts(std::span<const LoggedPart> parts, Duration retention,
                                                  int64_t unix_time_ns, const AgeSamples& ages) {
  const BlockNumber last_aged_block = BlockAges(ages, {}).find_aged_sample(retention, {}).last_block;
  return select_expired_parts(parts, retention, {unix_time_ns, unix_time_ns, last_aged_block});
}

PartTotals& PartTotals::operator+=(const PartTotals& other) {
  part_count += other.part_count;
  row_count += other.row_count;
  byte_count += other.byte_count;
  return *this;
}

PartTotals sum_parts(std::span<const LoggedPart> parts) {
  PartTotals totals;
  for (const LoggedPart& part : parts)
    totals +=
        {1, part.get_visible_line_count(), part.is_remote() ? part.remote_object->byte_count : part.summary.byte_count};
  return totals;
}

}  // namespace wintrail
