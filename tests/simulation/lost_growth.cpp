#include "simulation/lost_growth.h"

#include <absl/strings/match.h>

#include "simulation/convergence.h"
#include "simulation/routed_client.h"

namespace wintrail {
namespace {

constexpr int kMaxAttemptCount = 20;

}  // namespace

void LostGrowth::run_round() {
  const ClusterMap map = cluster_.get_newest_map();
  // Otherwise an interrupted add-shards has left shards to which nothing is routed.
  if (ShardRouter(map).get_shard_count() != map.shards.size()) return;
  injector_.stop_operator();
  cluster_.disable_checks();
  const ShardId added_shard(map.shards.size());
  for (ShardId shard; shard < added_shard; shard = shard + 1) insert_pieces(NodeId(0), shard, common_pieces_);
  cluster_.run_for(5s);
  const StoreImage old_store = cluster_.get_store().get_image();
  ReplicaSet nodes = cluster_.get_nodes();
  const NodeId holder = random_.draw_element(nodes);
  std::erase(nodes, holder);
  if (random_.draw_bool(0.5)) std::ranges::reverse(nodes);

  cluster_.kill_node(nodes[0]);
  if (!cluster_.run_call(add_shards_on_node(cluster_, holder, added_shard.value + 1, 1))) return;
  cluster_.run_for(5s);
  for (ShardId shard; shard <= added_shard; shard = shard + 1) insert_pieces(holder, shard, later_pieces_);
  cluster_.print_trace("fault: only the disk of node {} knows shard {}", holder, added_shard);
  cluster_.count_event("fault lose growth");
  cluster_.cut_power(holder);
  cluster_.replace_disk(nodes[1]);
  cluster_.roll_back_store(random_.draw_bool(0.5) ? old_store : StoreImage());
  for (const NodeId node : nodes) cluster_.start_node(node);
  cluster_.run_for(15s);
  if (random_.draw_bool(0.3)) return return_after_second_loss(holder, nodes, old_store);

  const RestoreConsent consent =
      random_.draw_element({RestoreConsent{}, RestoreConsent{{holder}}, RestoreConsent{.allows_data_loss = true}});
  TaskScope faults;
  // Without consent the command ends after about 2 s, and a give-up after about 7 s.
  faults.spawn_task(start_node_after(holder, random_.draw_duration(0s, random_.draw_bool(0.5) ? 4s : 12s)));
  for (uint64_t count = random_.draw_index(3); count > 0; --count)
    faults.spawn_task(restart_node_after(draw_node(), random_.draw_duration(0s, 9s)));
  if (random_.draw_bool(0.4)) injector_.start_lossless_faults();
  cluster_.run_for(random_.draw_duration(0s, 1s));
  (void)cluster_.run_call(cluster_.restore_logs(random_.draw_element(nodes), consent));
  cluster_.run_for(12s);
  faults.cancel_tasks();
  injector_.stop_faults();
  cluster_.run_for(15s);
  restore_logs({});
  wait_until_solved(cluster_, [&] { return find_problem(!consent.empty()); });
}

// The store loses the give-up, so nothing shows whether the growth was before or after it.
void LostGrowth::return_after_second_loss(NodeId holder, const ReplicaSet& other_nodes, const StoreImage& old_store) {
  const auto get_map = [this](NodeId node) { return cluster_.find_process(node)->directory->get_map(); };
  (void)cluster_.run_call(cluster_.restore_logs(other_nodes[0], {.allows_data_loss = true}));
  cluster_.run_for(5s);
  const std::shared_ptr<const ClusterMap> give_up_map = get_map(other_nodes[0]);
  cluster_.roll_back_store(random_.draw_bool(0.5) ? old_store : StoreImage());
  cluster_.start_node(holder);
  const std::shared_ptr<const ClusterMap> holder_map = get_map(holder);
  cluster_.run_for(15s);
  RestoreConsent consent;
  if (holder_map && get_lineage(*holder_map) != get_lineage(*give_up_map) &&
      holder_map->get_routing_version() > give_up_map->get_routing_version()) {
    cluster_.count_event("keep lineage after a lost growth");
    if (cluster_.run_call(cluster_.restore_logs(draw_node(), {.allows_data_loss = true})) ||
        get_lineage(*get_map(holder)) != get_lineage(*holder_map)) {
      return cluster_.get_checker().report_violation("lineage: node {} has lost its routing without a choice", holder);
    }
    consent.kept_lineages = {get_lineage(random_.draw_bool(0.5) ? *holder_map : *give_up_map).get_id()};
  }
  restore_logs(consent);
  wait_until_solved(cluster_, [&] { return find_problem(/*is_holder_given_up=*/true); });
}

void LostGrowth::insert_pieces(NodeId gateway, ShardId shard, std::set<PieceId>& acknowledged_pieces) {
  for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
    const TestPiece piece = cluster_.make_piece(shard);
    if (cluster_.run_call(cluster_.insert_batch(gateway, {piece}))) acknowledged_pieces.insert(piece.id);
  }
}

Task<> LostGrowth::start_node_after(NodeId node, Duration delay) {
  co_await sleep_for(cluster_.get_clock(), delay);
  cluster_.print_trace("fault: starts node {}", node);
  cluster_.start_node(node);
}

Task<> LostGrowth::restart_node_after(NodeId node, Duration delay) {
  co_await sleep_for(cluster_.get_clock(), delay);
  cluster_.print_trace("fault: kills node {}", node);
  cluster_.kill_node(node);
  co_await start_node_after(node, random_.draw_skewed_duration(8s));
}

// Follows the refusals, as an operator would.
void LostGrowth::restore_logs(RestoreConsent consent) {
  for (int attempt = 1;; ++attempt) {
    const Status status = cluster_.run_call(cluster_.restore_logs(draw_node(), consent));
    cluster_.run_for(3s);
    if (status) return;
    consent.allows_data_loss |= absl::StrContains(status.get_error().message, "--allow-data-loss");
    if (attempt < kMaxAttemptCount) continue;
    return cluster_.get_checker().report_violation("P3: restore-log keeps failing: {}", status.get_error().message);
  }
}

std::optional<std::string> LostGrowth::find_problem(bool is_holder_given_up) {
  const auto visible_pieces = read_cluster_pieces(cluster_);
  if (!visible_pieces) return visible_pieces.get_error().message;
  std::set<PieceId> quarantined_pieces;
  for (const NodeId node : cluster_.get_nodes())
    quarantined_pieces.merge(cluster_.get_checker().list_quarantined_pieces(node));
  const auto has_expired = [&](PieceId id) {
    return !visible_pieces->contains(id) && cluster_.get_tenant_checker().may_have_expired(id);
  };
  for (const PieceId id : common_pieces_) {
    if (visible_pieces->count(id) != 1 && !has_expired(id))
      return fmt::format("piece {} from before the growth is visible {} times", id, visible_pieces->count(id));
  }
  for (const PieceId id : later_pieces_) {
    const size_t count = visible_pieces->count(id);
    if (count != 1 && !has_expired(id) && (count > 1 || !is_holder_given_up || !quarantined_pieces.contains(id)))
      return fmt::format("piece {} from after the growth is visible {} times", id, count);
  }
  return std::nullopt;
}

}  // namespace wintrail
