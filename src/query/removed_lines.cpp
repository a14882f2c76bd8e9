#include "query/removed_lines.h"

#include <algorithm>

namespace wintrail {

void describe_removable_lines(const Snapshot& snapshot, std::string_view tenant, ShardQueryReply& reply) {
  reply.first_block = snapshot.blocks.first;
  // The oldest parts expire first, so their bounds are the most precise.
  for (size_t part_count = 1; part_count <= snapshot.parts.size(); part_count *= 2) {
    const VisiblePart& visible = snapshot.parts[part_count - 1];
    reply.timestamp_bounds.push_back({visible.part.blocks.last, visible.running_max_timestamp_ns});
  }
  const auto mask = snapshot.tenant_mask_positions.find(get_tenant_slot(tenant));
  if (mask != snapshot.tenant_mask_positions.end()) reply.tenant_mask_position = mask->second;
}

void RemovedLines::add_reply(ShardId shard, int64_t min_unread_ns, const ShardQueryReply& reply) {
  if (reply.first_block == BlockNumber(0)) return;  // From an older release.
  const Shard& known =
      shards_.try_emplace(shard, reply.first_block, reply.timestamp_bounds, reply.tenant_mask_position).first->second;
  has_deletion_ |= reply.tenant_mask_position > known.mask_position;
  if (reply.first_block <= known.first_block) return;
  const auto bound =
      std::ranges::lower_bound(known.timestamp_bounds, reply.first_block - 1, {}, &TimestampBound::last_block);
  const int64_t timestamp_ns = bound == known.timestamp_bounds.end() ? INT64_MAX : bound->max_timestamp_ns;
  if (timestamp_ns >= min_unread_ns) {
    expired_timestamp_ns_ = std::max(expired_timestamp_ns_.value_or(INT64_MIN), timestamp_ns);
  }
}

}  // namespace wintrail
