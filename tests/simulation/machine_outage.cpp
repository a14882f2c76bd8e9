#include "simulation/machine_outage.h"

#include "coordination/placement.h"
#include "simulation/convergence.h"

namespace wintrail {
namespace {

// Beyond SelfRepairOptions::temporary_replica_after. Every call to a silent node takes its whole timeout here.
constexpr Duration kMaxJoinTime = 25s;
constexpr int kMaxInsertAttemptCount = 4;

}  // namespace

void MachineOutage::run_round() {
  const std::optional<SelfRepairOptions>& repair = cluster_.get_options().repair;
  const ClusterMap old_map = cluster_.get_newest_map();
  if (!repair || repair->repair_after < 10min || list_present_nodes(old_map).size() <= 3) return;
  cluster_.count_event("machine outage");
  const ReplicaSet& replicas = old_map.shards[0].replicas;
  const TestPiece old_piece = cluster_.make_piece();
  insert_piece(replicas.front(), old_piece);
  cluster_.run_for(2s);
  if (has_failed()) return;
  const NodeId absent_node = random_.draw_element(replicas);
  const auto old_status = cluster_.get_replica_status(absent_node, {}, StatusDetail::kParts);

  stop_node(absent_node);
  if (!wait_until_solved(
          cluster_, [&] { return find_missing_voter(absent_node); }, repair->temporary_replica_after + kMaxJoinTime)) {
    return;
  }
  const ReplicaSet voters = cluster_.get_newest_map().shards[0].replicas;
  for (uint64_t count = random_.draw_index(4); count > 0; --count)
    insert_piece(random_.draw_element(voters), cluster_.make_piece());
  cluster_.run_for(random_.draw_duration(2s, 6s));
  if (const auto problem = find_missing_voter(absent_node)) cluster_.get_checker().report_violation("P3: {}", *problem);
  if (has_failed()) return;
  check_history_is_postponed(voters.back(), old_status->parts);
  const bool has_second_failure = random_.draw_bool(0.7);
  if (has_second_failure) survive_second_failure(old_piece);

  for (const NodeId node : cluster_.get_nodes()) cluster_.start_node(node);
  if (!wait_until_solved(cluster_, [&] { return find_divergence(cluster_); })) return;
  for (ShardId shard; shard.value < old_map.shards.size(); shard = shard + 1) {
    if (cluster_.get_newest_map().shards[shard.value].replicas != old_map.shards[shard.value].replicas)
      cluster_.get_checker().report_violation("placement: shard {} has other replicas after an outage", shard);
  }
}

void MachineOutage::stop_node(NodeId node) {
  cluster_.print_trace("fault: node {} stays away", node);
  random_.draw_bool(0.5) ? cluster_.cut_power(node) : cluster_.kill_node(node);
}

void MachineOutage::insert_piece(NodeId gateway, const TestPiece& piece) {
  for (int attempt = 1; !has_failed(); ++attempt) {
    const InsertReplies replies = cluster_.run_call(cluster_.insert_batch(gateway, {piece}));
    if (replies) return;
    if (attempt == kMaxInsertAttemptCount) {
      cluster_.get_checker().report_violation("P3: piece {} is not acknowledged beside two voters: {}", piece.id,
                                              replies.get_error().message);
    }
    cluster_.run_for(1s);
  }
}

std::optional<std::string> MachineOutage::find_missing_voter(NodeId absent_node) const {
  const ClusterMap map = cluster_.get_newest_map();
  if (!map.shards[0].is_absent_replica(absent_node))
    return fmt::format("no temporary replica of shard 0 stands in for node {}", absent_node);
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    for (const NodeId node : map.shards[shard.value].replicas) {
      const auto status = cluster_.get_replica_status(node, shard);
      if (!status || !status->is_voting) return fmt::format("node {} does not vote in shard {}", node, shard);
    }
  }
  return std::nullopt;
}

void MachineOutage::check_history_is_postponed(NodeId temporary_node, const std::vector<LoggedPart>& old_parts) {
  const auto status = cluster_.get_replica_status(temporary_node, {}, StatusDetail::kFiles);
  for (const LoggedPart& part : old_parts) {
    if (std::ranges::count(status->files, part.id, &PartFileStatus::id) > 0) {
      cluster_.get_checker().report_violation("placement: the temporary replica on node {} has copied the old part {}",
                                              temporary_node, format_part_name(part));
    }
  }
}

void MachineOutage::survive_second_failure(const TestPiece& old_piece) {
  cluster_.count_event("machine outage with a second failure");
  ReplicaSet survivors = cluster_.get_newest_map().shards[0].replicas;
  const NodeId temporary_node = survivors.back();
  const NodeId failed_node = random_.draw_element(survivors);
  std::erase(survivors, failed_node);
  stop_node(failed_node);
  insert_piece(random_.draw_element(survivors), cluster_.make_piece());
  insert_piece(random_.draw_element(survivors), old_piece);
  if (failed_node == temporary_node) return cluster_.run_for(random_.draw_duration(0s, 12s));
  wait_until_solved(cluster_, [&]() -> std::optional<std::string> {
    if (cluster_.run_call(cluster_.read_shard(temporary_node, {}))) return std::nullopt;
    return fmt::format("the temporary replica on node {} lacks history that only one other has", temporary_node);
  });
}

}  // namespace wintrail
