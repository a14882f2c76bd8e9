#include "replication/restore_plan.h"

#include <algorithm>
#include <tuple>

namespace wintrail {
namespace {

// Returns the highest point that both chains are known to pass through.
std::optional<ChainPoint> find_shared_point(const LogChain& left, const LogChain& right) {
  const auto is_shared = [&](ChainPoint point) { return right.relate_point(point) == ChainRelation::kContained; };
  if (is_shared(left.get_state().head)) return left.get_state().head;
  const auto& entries = left.get_recent_entries();
  for (auto encoded = entries.rbegin(); encoded != entries.rend(); ++encoded) {
    if (is_shared(encoded->entry.previous)) return encoded->entry.previous;
  }
  return std::nullopt;
}

// Returns the highest point that two voters share in `epoch`. Other nodes follow whatever the store holds, so their
// agreement with a fork means nothing.
std::optional<ChainPoint> find_agreed_point(const std::map<NodeId, LogChain>& chains, Epoch epoch) {
  std::vector<const LogChain*> voters;
  std::optional<ChainPoint> agreed;
  for (const auto& [node, chain] : chains) {
    if (chain.get_epoch() != epoch || !contains_node(get_voters(chain.get_state()), node)) continue;
    for (const LogChain* const other : voters) {
      const auto shared = find_shared_point(chain, *other);
      if (shared && (!agreed || shared->position > agreed->position)) agreed = shared;
    }
    voters.push_back(&chain);
  }
  return agreed;
}

// Acknowledged entries are in two voters' logs, so the best log is the longest that does not contradict what two share.
// Entries of an older epoch were settled by the restore that ended it.
auto rank_chain(const LogChain& chain, const std::map<NodeId, LogChain>& chains) {
  const auto agreed = find_agreed_point(chains, chain.get_epoch());
  const bool is_forked = agreed && chain.relate_point(*agreed) == ChainRelation::kForked;
  return std::tuple(chain.get_epoch(), !is_forked, chain.get_state().head.position);
}

}  // namespace

Result<NodeId> select_restored_chain(const std::map<NodeId, LogChain>& chains, bool allows_data_loss) {
  const auto best =
      std::ranges::max_element(chains, {}, [&](const auto& pair) { return rank_chain(pair.second, chains); });
  if (best == chains.end() || best->second.get_epoch() == Epoch(0)) {
    return make_error(ErrorCode::kNotEnoughReplicas, "no replica that answered has a local log");
  }
  if (allows_data_loss) return best->first;

  const ReplicaSet& replicas = get_voters(best->second.get_state());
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
  // An empty replica proves nothing: its disk may have held the last entries, or may only be unmounted. During a move
  // the incoming one is expected to be empty, and the log of the retiring one stands in for it.
  const auto total_log_count =
      std::ranges::count_if(chains, [](const auto& pair) { return pair.second.get_epoch() != Epoch(0); });
  if (log_count < 2 && (answer_count < replicas.size() || total_log_count < 2)) {
    return make_error(ErrorCode::kNotEnoughReplicas,
                      "{} of {} replicas answered, {} with a local log; the others may have held acknowledged entries, "
                      "which --allow-data-loss gives up",
                      answer_count, replicas.size(), log_count);
  }
  if (has_fork && log_count < replicas.size()) {
    return make_error(ErrorCode::kLogDiverged,
                      "two replicas' logs disagree, and only the third replica's log can tell which was acknowledged");
  }
  return best->first;
}

}  // namespace wintrail
