#include "replication/restore_plan.h"

#include <algorithm>
#include <tuple>

namespace wintrail {
namespace {

// Returns the highest position that both chains are known to pass through with the same hash; 0 if there is none.
Position find_shared_position(const LogChain& left, const LogChain& right) {
  const auto is_shared = [&](ChainPoint point) { return right.relate_point(point) == ChainRelation::kContained; };
  if (is_shared(left.get_state().head)) return left.get_state().head.position;
  const auto& entries = left.get_recent_entries();
  for (auto encoded = entries.rbegin(); encoded != entries.rend(); ++encoded) {
    if (is_shared(encoded->entry.previous)) return encoded->entry.previous.position;
  }
  return Position(0);
}

// Acknowledged entries are in two logs. So the best log is the one that shares the most with another, and then the
// longest. Entries of an older epoch were settled by the restore that ended it.
auto rank_chain(NodeId node, const std::map<NodeId, LogChain>& chains) {
  const LogChain& chain = chains.at(node);
  Position shared_position;
  bool is_contested = false;
  for (const auto& [other_node, other] : chains) {
    if (other_node == node || other.get_epoch() != chain.get_epoch()) continue;
    shared_position = std::max(shared_position, find_shared_position(chain, other));
    is_contested |= other.relate_point(chain.get_state().head) == ChainRelation::kForked;
  }
  // A log that is far ahead of the others has no remembered entry in common with them, yet it extends them.
  const Position head = chain.get_state().head.position;
  const bool is_far_ahead = shared_position == Position(0) && !is_contested;
  return std::tuple(chain.get_epoch(), is_far_ahead ? head : shared_position, head);
}

}  // namespace

Result<NodeId> select_restored_chain(const std::map<NodeId, LogChain>& chains, bool allows_data_loss) {
  const auto best =
      std::ranges::max_element(chains, {}, [&](const auto& pair) { return rank_chain(pair.first, chains); });
  if (best == chains.end() || best->second.get_epoch() == Epoch(0)) {
    return make_error(ErrorCode::kNotEnoughReplicas, "no replica that answered has a local log");
  }
  if (allows_data_loss) return best->first;

  const ReplicaSet& replicas = best->second.get_state().replicas;
  size_t answer_count = 0;
  size_t log_count = 0;
  bool has_fork = false;
  for (const auto& [node, chain] : chains) {
    if (!contains_node(replicas, node)) continue;
    ++answer_count;
    log_count += chain.get_epoch() == Epoch(0) ? 0 : 1;
    has_fork |= chain.get_epoch() == best->second.get_epoch() &&
                best->second.relate_point(chain.get_state().head) == ChainRelation::kForked;
  }
  if (answer_count < replicas.size() && log_count < 2) {
    return make_error(ErrorCode::kNotEnoughReplicas,
                      "{} of {} replicas answered, {} with a local log; the others may hold acknowledged entries",
                      answer_count, replicas.size(), log_count);
  }
  if (has_fork && log_count < replicas.size()) {
    return make_error(ErrorCode::kLogDiverged,
                      "two replicas' logs disagree, and only the third replica's log can tell which was acknowledged");
  }
  return best->first;
}

}  // namespace wintrail
