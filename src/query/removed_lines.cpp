#include "query/removed_lines.h"

#include <algorithm>

namespace wintrail {

Position find_tenant_mask_position(const Snapshot& snapshot, std::string_view tenant) {
  const auto mask = snapshot.tenant_mask_positions.find(get_tenant_slot(tenant));
  return mask == snapshot.tenant_mask_positions.end() ? Position() : mask->second;
}

void describe_removable_lines(const Snapshot& snapshot, std::string_view tenant, ShardQueryReply& reply) {
  reply.first_block = snapshot.blocks.first;
  // The oldest parts expire first, so their bounds are the most precise.
  for (size_t part_count = 1; part_count <= snapshot.parts.size(); part_count *= 2) {
    const VisiblePart& visible = snapshot.parts[part_count - 1];
    reply.timestamp_bounds.push_back({visible.part.blocks.last, visible.running_max_timestamp_ns});
  }
  reply.tenant_mask_position = find_tenant_mask_position(snapshot, tenant);
}

std::optional<SnapshotState> RemovedLines::find_first_state(ShardId shard) const {
  const auto known = shards_.find(shard);
  return known == shards_.end() ? std::nullopt : std::optional(known->second.state);
}

void RemovedLines::add_reply(ShardId shard, int64_t min_unread_ns, const ShardQueryReply& reply) {
  const SnapshotState state{reply.position, reply.first_block, reply.tenant_mask_position};
  const Shard& known = shards_.try_emplace(shard, state, reply.timestamp_bounds).first->second;
  has_deletion_ |= reply.tenant_mask_position > known.state.tenant_mask_position;
  if (reply.first_block <= known.state.first_block) return;
  const auto bound =
      std::ranges::lower_bound(known.timestamp_bounds, reply.first_block - 1, {}, &TimestampBound::last_block);
  const int64_t timestamp_ns = bound == known.timestamp_bounds.end() ? INT64_MAX : bound->max_timestamp_ns;
  if (timestamp_ns >= min_unread_ns) {
    expired_timestamp_ns_ = std::max(expired_timestamp_ns_.value_or(INT64_MIN), timestamp_ns);
  }
}

}  // namespace wintrail
