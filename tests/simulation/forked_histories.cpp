#include "simulation/forked_histories.h"

#include <absl/strings/match.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/convergence.h"
#include "simulation/routed_client.h"

namespace wintrail {
namespace {

constexpr int kMaxAttemptCount = 12;

Task<> run_in_background(Task<Status> call) { (void)co_await call; }

}  // namespace

void ForkedHistories::run_round() {
  const ClusterMap map = cluster_.get_newest_map();
  if (list_present_nodes(map).size() < cluster_.get_nodes().size()) return;
  injector_.stop_operator();
  cluster_.disable_checks();
  cluster_.run_for(2s);
  const auto pieces = read_cluster_pieces(cluster_);
  if (!pieces) return cluster_.get_checker().report_violation("P3: a read fails: {}", pieces.get_error().message);
  common_pieces_ = *pieces;
  first_new_piece_ = cluster_.make_piece().id;
  std::map<NodeId, DiskImage> old_disks;
  for (const NodeId node : cluster_.get_nodes()) old_disks[node] = cluster_.get_disk(node).take_image();
  const StoreImage old_store = cluster_.get_store().get_image();
  ReplicaSet replicas = map.shards[0].replicas;
  const NodeId witness = random_.draw_element(replicas);
  std::erase(replicas, witness);
  const NodeId first_absent_node = random_.draw_element(replicas);

  restart_cluster(first_absent_node, random_.draw_bool(0.5) ? old_store : StoreImage());
  History first = create_history(first_absent_node);
  if (has_failed()) return;
  record_uncopied_pieces(witness);
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    // A log that the first history has not extended is a prefix of the second's, and follows it.
    const bool may_be_prefix = shard != ShardId(0) && std::ranges::none_of(first.pieces, [&](const auto& acknowledged) {
                                 return acknowledged.piece.shard == shard;
                               });
    if (may_be_prefix || !contains_node(map.shards[shard.value].replicas, witness)) first.lost_shards.insert(shard);
  }
  std::erase_if(first.pieces,
                [&](const auto& acknowledged) { return first.lost_shards.contains(acknowledged.piece.shard); });

  // Unless every other holder of the first give-up loses it, the second descends from it.
  const bool is_incomparable = random_.draw_bool(0.7);
  for (const NodeId node : cluster_.get_nodes()) {
    if (is_incomparable && node != witness) cluster_.replace_disk(node, old_disks[node]);
  }
  restart_cluster(witness, random_.draw_bool(0.5) ? old_store : StoreImage());
  History second = create_history(witness);
  if (has_failed()) return;
  if (cluster_.get_options().tiering_age && random_.draw_bool(0.5)) run_with_empty_disk(witness);

  cluster_.print_trace("fault: node {} returns with lineage {:016x}", witness, first.id);
  cluster_.count_event(is_incomparable ? "fault incomparable give-ups" : "fault successive give-ups");
  if (random_.draw_bool(0.6))
    restart_cluster(std::nullopt, random_.draw_element({first.store_image, second.store_image, StoreImage()}));
  cluster_.start_node(witness);
  cluster_.run_for(random_.draw_duration(0s, 10s));
  inject_faults(std::nullopt);

  RestoreConsent consent;
  if (is_incomparable) {
    check_refusal(witness, first, second);
    if (random_.draw_bool(0.5)) std::swap(first, second);
    consent.kept_lineages = {second.id};
    cluster_.count_event("keep lineage");
    if (random_.draw_bool(0.5)) inject_faults(consent);
    if (is_removed(witness)) {
      cluster_.count_event("keep lineage on a removed node");
      (void)cluster_.run_call(cluster_.restore_logs(witness, consent));
    }
  }
  restore_logs(consent, std::nullopt);
  give_up_lost_parts();
  if (!wait_until_solved(cluster_, [&] { return find_problem(second, first); })) return;
  check_positions(second, first);
  if (cluster_.get_options().tiering_age) check_resumed_collection(second, first);
}

// The collection of everything that has become obsolete in the round takes no line away.
void ForkedHistories::check_resumed_collection(const History& kept, const History& rejected) {
  if (const Status status = cluster_.run_call(cluster_.resume_collection(draw_node(std::nullopt))); !status)
    return cluster_.get_checker().report_violation("P3: resume-collection fails: {}", status.get_error().message);
  cluster_.count_event("resume collection after two give-ups");
  cluster_.run_for(10s);
  wait_until_solved(cluster_, [&] { return find_problem(kept, rejected); });
}

// If only that replica keeps the chosen log, its parts are lost, and the other replicas append or quarantine their
// copies.
void ForkedHistories::record_uncopied_pieces(NodeId witness) {
  for (ShardId shard; shard.value < cluster_.get_options().get_max_shard_count(); shard = shard + 1) {
    const auto status = cluster_.get_replica_status(witness, shard);
    if (!status || status->pending_part_count == 0) continue;
    for (const ModelBlock& block : cluster_.get_checker().get_model(shard).get_blocks())
      uncopied_pieces_.insert(block.pieces.begin(), block.pieces.end());
  }
}

// Every node answers the collector meanwhile, although the given-up disk can still return.
void ForkedHistories::run_with_empty_disk(NodeId node) {
  cluster_.print_trace("fault: node {} runs with an empty disk", node);
  cluster_.count_event("fault replace given-up disk");
  const DiskImage image = cluster_.get_disk(node).take_image();
  const auto earlier_objects = cluster_.get_bucket().objects;
  cluster_.replace_disk(node);
  cluster_.start_node(node);
  cluster_.run_for(20s);
  for (const auto& [name, object] : earlier_objects) {
    if (!cluster_.get_bucket().objects.contains(name) && !is_announcement(name))
      cluster_.get_checker().report_violation("objects: {} is deleted although a given-up disk can return", name);
  }
  cluster_.replace_disk(node, image);
}

NodeId ForkedHistories::draw_node(std::optional<NodeId> excluded_node) {
  ReplicaSet nodes = cluster_.get_nodes();
  std::erase(nodes, excluded_node);
  return random_.draw_element(nodes);
}

bool ForkedHistories::is_removed(NodeId node) {
  return !contains_node(list_present_nodes(*cluster_.find_process(draw_node(node))->directory->get_map()), node);
}

Lineage ForkedHistories::get_node_lineage(NodeId node) const {
  return get_lineage(*cluster_.find_process(node)->directory->get_map());
}

void ForkedHistories::restart_cluster(std::optional<NodeId> absent_node, const StoreImage& store_image) {
  cluster_.print_trace("fault: every node and the store restart");
  // Either give-up can have the later time, on any number of clocks.
  const Duration offset = random_.draw_element<Duration>({0s, -1h, 1h});
  for (const NodeId node : cluster_.get_nodes()) {
    cluster_.cut_power(node);
    cluster_.set_wall_clock_offset(node, random_.draw_bool(0.8) ? offset : 0s);
  }
  cluster_.roll_back_store(store_image);
  for (const NodeId node : cluster_.get_nodes()) {
    if (node != absent_node) cluster_.start_node(node);
  }
  cluster_.run_for(12s);
}

ForkedHistories::History ForkedHistories::create_history(NodeId absent_node) {
  restore_logs({{absent_node}}, absent_node);
  // The histories then differ in their epochs and restore counts, either way.
  for (uint64_t count = random_.draw_index(3); count > 0 && !has_failed(); --count) {
    restart_cluster(absent_node, {});
    restore_logs({{absent_node}}, absent_node);
  }
  if (has_failed()) return {};
  History history{get_node_lineage(draw_node(absent_node)).get_id()};
  const ClusterMap map = cluster_.get_newest_map();
  for (uint64_t count = random_.draw_index(6); count > 0; --count) {
    const TestPiece piece = cluster_.make_piece(ShardId(random_.draw_index(cluster_.get_options().shard_count)));
    const InsertReplies replies = cluster_.run_call(cluster_.insert_batch(draw_node(absent_node), {piece}));
    if (replies) history.pieces.push_back({piece, replies->front().position});
  }
  if (const uint32_t max_count = cluster_.get_options().max_shard_count; max_count > 0 && random_.draw_bool(0.6)) {
    const auto count = static_cast<uint32_t>(random_.draw_integer(map.shards.size(), max_count));
    (void)cluster_.run_call(add_shards_on_node(cluster_, draw_node(absent_node), count, random_.draw_integer(1, 2)));
  }
  cluster_.run_for(5s);
  history.store_image = cluster_.get_store().get_image();
  return history;
}

// Follows the refusals, as an operator would.
void ForkedHistories::restore_logs(RestoreConsent consent, std::optional<NodeId> absent_node) {
  for (int attempt = 1; !has_failed(); ++attempt) {
    may_quarantine_logs_ |= consent.allows_data_loss && !consent.kept_lineages.empty();
    const Status status = cluster_.run_call(cluster_.restore_logs(draw_node(absent_node), consent));
    cluster_.run_for(3s);
    if (status) return;
    consent.allows_data_loss |= attempt > 2 && absl::StrContains(status.get_error().message, "--allow-data-loss");
    if (attempt == kMaxAttemptCount)
      cluster_.get_checker().report_violation("P3: restore-log keeps failing: {}", status.get_error().message);
  }
}

// The store may have returned to the first history, whose parts in a shard without the witness are gone.
void ForkedHistories::give_up_lost_parts() {
  cluster_.run_for(10s);
  const bool has_loss = absl::StrContains(describe_replicas(cluster_), "cannot obtain part");
  if (has_loss) restore_logs({.allows_data_loss = true}, std::nullopt);
}

// With `consent`, a restore-log runs among the faults.
void ForkedHistories::inject_faults(std::optional<RestoreConsent> consent) {
  TaskScope calls;
  injector_.start_lossless_faults();
  if (consent) calls.spawn_task(run_in_background(cluster_.restore_logs(draw_node(std::nullopt), *consent)));
  cluster_.run_for(random_.draw_duration(0s, 12s));
  injector_.stop_faults();
  cluster_.run_for(15s);
}

// Until the operator has chosen, neither history replaces the other.
void ForkedHistories::check_refusal(NodeId witness, const History& first, const History& second) {
  PromiseChecker& checker = cluster_.get_checker();
  // No other node can call a removed one, so the operator sends the choice to it.
  if (is_removed(witness)) return;
  const Status status =
      cluster_.run_call(cluster_.restore_logs(draw_node(std::nullopt), {.allows_data_loss = random_.draw_bool(0.5)}));
  for (const GiveUpId id : {first.id, second.id}) {
    if (status || !absl::StrContains(status.get_error().message, fmt::format("{:016x}", id)))
      checker.report_violation("lineage: restore-log does not offer {:016x}: {}", id,
                               status ? "it succeeds" : status.get_error().message);
  }
  for (const NodeId node : cluster_.get_nodes()) {
    if (get_node_lineage(node).get_id() != (node == witness ? first.id : second.id))
      checker.report_violation("lineage: node {} has adopted a map that does not descend from its own", node);
  }
  const auto checkpoint = cluster_.run_call(cluster_.run_on_node<Checkpoint>(witness, [witness](NodeProcess& process) {
    return call_node(*process.network, witness, ReadCheckpointRequest{});
  }));
  if (!checkpoint || find_history_id(checkpoint->state.epoch_starts) != first.id)
    checker.report_violation("lineage: node {} has replaced its log by one that does not descend from it", witness);
  // The witness cannot know whether the other history's later lines are the live ones.
  if (cluster_.get_store().get_image().contains("map") &&
      cluster_.find_process(witness)->directory->is_store_behind() &&
      !cluster_.find_process(draw_node(witness))->directory->is_store_behind() &&
      read_shard_pieces(cluster_, witness, {}, {.allows_stale = true})) {
    checker.report_violation("lineage: node {} answers although the store has another history", witness);
  }
}

std::optional<std::string> ForkedHistories::find_problem(const History& kept, const History& rejected) {
  const ClusterMap map = cluster_.get_newest_map();
  for (const NodeId node : cluster_.get_nodes()) {
    if (!get_node_lineage(node).has_kept(kept.id)) return fmt::format("node {} lacks the kept lineage", node);
  }
  std::set<PieceId> stored_pieces;
  for (ShardId shard; shard.value < ShardRouter(map).get_shard_count(); shard = shard + 1) {
    for (const NodeId node : map.shards[shard.value].replicas) {
      const auto status = cluster_.get_replica_status(node, shard);
      const auto pieces = read_shard_pieces(cluster_, node, shard);
      if (!status || !status->accepts_inserts || !pieces)
        return fmt::format("shard {} does not work on node {}", shard, node);
      if (status->tier.lost_object_count > 0) return status->tier.problem;
      if (status->routing.fence_version > map.get_routing_version())
        return fmt::format("shard {} has a routing that the map lacks", shard);
      stored_pieces.insert(pieces->begin(), pieces->end());
      // Short retentions have passed since, so this also shows that the give-up has suspended the expiry.
      for (const auto& [piece, position] : kept.pieces) {
        if (piece.shard == shard && std::ranges::count(*pieces, piece.id) != 1)
          return fmt::format("node {} lacks or repeats piece {} of the kept history", node, piece.id);
      }
    }
  }
  if (auto problem = find_changed_piece(rejected)) return problem;
  for (const NodeId node : cluster_.get_nodes())
    stored_pieces.merge(cluster_.get_checker().list_quarantined_pieces(node));
  for (const auto& [piece, position] : rejected.pieces) {
    if (!stored_pieces.contains(piece.id))
      return fmt::format("piece {} of the other history is neither stored nor quarantined", piece.id);
  }
  return std::nullopt;
}

// Both histories descend from the one that had common_pieces_, so none of those may vanish, and none may be added.
std::optional<std::string> ForkedHistories::find_changed_piece(const History& rejected) {
  const auto pieces = read_cluster_pieces(cluster_);
  if (!pieces) return pieces.get_error().message;
  for (const auto& [piece, position] : rejected.pieces) {
    if (pieces->count(piece.id) > 1) return fmt::format("piece {} of the other history is repeated", piece.id);
  }
  const bool may_expire = cluster_.get_options().replica.retention < 1h;
  std::set<PieceId> excused_pieces;
  for (const NodeId node : cluster_.get_nodes()) {
    for (const PieceId id : cluster_.get_checker().list_quarantined_pieces(node)) {
      if (may_quarantine_logs_ || uncopied_pieces_.contains(id)) excused_pieces.insert(id);
    }
  }
  for (PieceId id(1); id < first_new_piece_; id = id + 1) {
    const size_t count = pieces->count(id);
    const size_t expected_count = common_pieces_.count(id);
    if (count > expected_count || (count < expected_count && !may_expire &&
                                   !cluster_.get_tenant_checker().may_have_expired(id) && !excused_pieces.contains(id)))
      return fmt::format("piece {} is visible {} times, but {} times before the give-ups", id, count, expected_count);
  }
  return std::nullopt;
}

// A position of the other history is refused, unless that history is an ancestor, or has the shard's only log.
void ForkedHistories::check_positions(const History& kept, const History& rejected) {
  const ClusterMap map = cluster_.get_newest_map();
  for (const auto& [piece, position] : rejected.pieces) {
    const NodeId node = map.shards[piece.shard.value].replicas.front();
    const auto snapshot =
        cluster_.run_call(cluster_.read_shard(node, piece.shard, {.min_position = position, .timeout = 1s}));
    if (snapshot && !kept.lost_shards.contains(piece.shard) && !get_node_lineage(node).has_kept(rejected.id))
      cluster_.get_checker().report_violation("P4: position {} of an abandoned history is accepted", position);
  }
}

}  // namespace wintrail
