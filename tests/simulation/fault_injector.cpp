#include "simulation/fault_injector.h"

#include <absl/strings/match.h>

#include "coordination/placement.h"
#include "simulation/convergence.h"
#include "simulation/routed_client.h"

namespace wintrail {
namespace {

constexpr Duration kMaxStall = 4s;

// Does nothing if the rules of ShardPlacement forbid the move.
void move_if_allowed(ClusterMap& map, ReplicaMove move) {
  const ShardPlacement& placement = get_placement(map, move.shard);
  if (move.target.value >= map.nodes.size() || map.nodes[move.target.value].state == NodeState::kRemoved) return;
  if (move.is_temporary && placement.is_absent_replica(move.target)) return;
  const bool replaces_absent_replica = !move.is_temporary && placement.is_absent_replica(move.source);
  if (replaces_absent_replica) {
    if (move.target == move.source) return;
    move.source = placement.incoming_replica;
  }
  if (contains_node(placement.replicas, move.source) &&
      (!contains_node(placement.replicas, move.target) || (replaces_absent_replica && move.target == move.source)) &&
      (!placement.is_moving() || placement.incoming_replica == move.source)) {
    start_move(map, move);
  }
}

// Only the wall clocks tell whether a shard has forgotten the keys of a retry that is older than the window.
bool may_share_clocks(const ClusterOptions& options) {
  return options.replica.deduplication_time == ReplicaOptions().deduplication_time;
}

}  // namespace

FaultInjector::FaultInjector(CheckedCluster& cluster, uint64_t seed)
    : cluster_(cluster),
      random_(seed),
      wrong_clock_node_(draw_node()),
      are_clocks_shared_(may_share_clocks(cluster.get_options()) && SeededRandom(seed + 1).draw_bool(0.4)),
      disk_images_(cluster.get_nodes().size()) {
  const double share = random_.draw_element({0.15, 0.3, 0.6, 1.0});
  for (const FaultKind& kind : std::initializer_list<FaultKind>{
           {"degrade network", &FaultInjector::degrade_network},
           {"block links", &FaultInjector::block_links},
           {"isolate node", &FaultInjector::isolate_node},
           {"swap lagging node", &FaultInjector::swap_lagging_node},
           {"crash", &FaultInjector::crash_now},
           {"crash between file operations", &FaultInjector::crash_between_file_operations},
           {"strike after append", &FaultInjector::strike_after_next_append},
           {"cut all power", &FaultInjector::cut_all_power},
           {"pause", &FaultInjector::pause_node},
           {"jump clock", &FaultInjector::jump_clock},
           {"delay work", &FaultInjector::delay_work},
           {"fail disk operations", &FaultInjector::fail_disk_operations},
           {"fill disk", &FaultInjector::fill_disk},
           {"degrade store", &FaultInjector::degrade_store},
           {"damage store values", &FaultInjector::damage_store_values},
           {"lose quorum", &FaultInjector::lose_quorum},
           {"cut off store", &FaultInjector::cut_off_store},
           {"toggle merges", &FaultInjector::toggle_merges},
           {"move replica", &FaultInjector::move_replica},
           {"move replica temporarily", &FaultInjector::move_replica_temporarily},
           {"stop node for long", &FaultInjector::stop_node_for_long},
           {"regroup shards", &FaultInjector::regroup_shards},
           {"join node", &FaultInjector::join_node},
           {"remove node", &FaultInjector::remove_node},
           {"run restore-log", &FaultInjector::run_restore_log}}) {
    if (random_.draw_bool(share)) kinds_.push_back(kind);
  }
}

void FaultInjector::start_round() {
  operator_tasks_.cancel_tasks();
  verified_incarnation_ = has_formed_ ? find_incarnation() : std::nullopt;
  if (absent_node_) cluster_.start_node(*std::exchange(absent_node_, {}));
  is_round_running_ = true;
  is_store_lost_ = is_store_damaged_ = has_given_up_ = has_added_shards_ = false;
  unfinished_restore_count_ = 0;
  lost_node_ = draw_node();
  loss_ =
      random_.draw_element({RoundLoss::kNone, RoundLoss::kMachine, RoundLoss::kMachine, RoundLoss::kStoreAndMachine,
                            RoundLoss::kStoreRollback, RoundLoss::kRollbackAndMachine, RoundLoss::kRollbackAndMachine});
  given_up_node_ = may_lose_store() && random_.draw_bool(0.3) ? std::optional(draw_node()) : std::nullopt;
  round_tasks_.spawn_task(save_images());
  round_tasks_.spawn_task(inject_faults(kinds_, random_.draw_element<Duration>({300ms, 1s, 3s})));
  // Giving up a healthy node can lose a fence, like any other acknowledged entry.
  if (cluster_.get_options().max_shard_count > 0 && given_up_node_.value_or(lost_node_) == lost_node_) {
    round_tasks_.spawn_task(
        inject_faults({{"change routing", &FaultInjector::change_routing}}, random_.draw_element<Duration>({1s, 4s})));
  }
  if (may_lose_machine()) {
    disk_losses_ = {{"wipe disk", &FaultInjector::wipe_disk},
                    {"restore old disk", &FaultInjector::restore_old_disk},
                    {"damage files", &FaultInjector::damage_files},
                    {"damage log", &FaultInjector::damage_log}};
    // A given-up machine and another that never returns would be two losses.
    if (given_up_node_.value_or(lost_node_) == lost_node_) {
      disk_losses_.push_back({"lose machine", &FaultInjector::lose_machine});
    }
    if (random_.draw_bool(0.7)) disk_losses_ = {random_.draw_element(disk_losses_)};
  }
  is_replacing_replicas_ = may_lose_machine() && !given_up_node_ && !removed_node_ &&
                           cluster_.get_nodes().size() >= 5 && random_.draw_bool(0.5);
  if (is_replacing_replicas_) {
    round_tasks_.spawn_task(revive_replaced_replicas());
    return;
  }
  if (may_lose_machine() && may_lose_store() && random_.draw_bool(0.5)) {
    round_tasks_.spawn_task(random_.draw_bool(0.3) ? fork_last_block() : hide_acknowledged_entries());
    return;
  }
  if (may_lose_machine()) round_tasks_.spawn_task(inject_faults(disk_losses_, 5s));
  if (may_lose_store()) {
    const char* const name = loss_ == RoundLoss::kStoreAndMachine ? "wipe store" : "roll back store";
    round_tasks_.spawn_task(inject_faults({{name, &FaultInjector::lose_store}}, 5s));
  }
}

void FaultInjector::start_lossless_faults() {
  is_round_running_ = true;
  loss_ = RoundLoss::kNone;
  given_up_node_.reset();
  round_tasks_.spawn_task(inject_faults(kinds_, random_.draw_element<Duration>({300ms, 1s, 3s})));
}

void FaultInjector::stop_round() {
  stop_faults();
  operator_tasks_.spawn_task(repair_as_operator());
}

void FaultInjector::stop_faults() {
  cluster_.print_trace("faults stop");
  is_round_running_ = false;
  has_formed_ = true;
  has_long_outage_ = false;
  round_tasks_.cancel_tasks();
  cluster_.set_entry_observer({});
  cluster_.get_network().set_conditions({});
  cluster_.get_network().unblock_links();
  cluster_.get_store().set_conditions({});
  cluster_.get_store().set_damage_probability(0);
  cluster_.get_store().set_quorum(true);
  cluster_.get_store().reconnect_nodes();
  for (const NodeId node : cluster_.get_nodes()) {
    MemoryFileSystem& disk = cluster_.get_disk(node);
    if (!disk.is_halted()) disk.resume_operations();
    disk.set_fault_hook({});
    free_disk(node);
    cluster_.set_work_delays(node, {});
    cluster_.set_wall_clock_offset(node, 0s);
    cluster_.resume_node(node);
    if (node != absent_node_) cluster_.start_node(node);
  }
}

Task<> FaultInjector::inject_faults(std::vector<FaultKind> kinds, Duration mean_gap) {
  while (!kinds.empty()) {
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2 * mean_gap));
    const FaultKind& kind = random_.draw_element(kinds);
    cluster_.print_trace("fault: {}", kind.name);
    cluster_.count_event(fmt::format("fault {}", kind.name));
    (this->*kind.inject)();
  }
}

Task<> FaultInjector::run_later(Duration delay, std::function<void()> action) {
  co_await sleep_for(cluster_.get_clock(), delay);
  action();
}

void FaultInjector::undo_later(std::function<void()> undo) {
  const auto max_delay = random_.draw_element<Duration>({50ms, 1s, 3s, 10s});
  round_tasks_.spawn_task(run_later(random_.draw_duration(0s, max_delay), std::move(undo)));
}

NodeId FaultInjector::draw_node() {
  const NodeId node = random_.draw_element(cluster_.get_nodes());
  cluster_.print_trace("fault: selects node {}", node);
  return node;
}

void FaultInjector::start_node_later(NodeId node) {
  const auto start_node = [this, node] {
    cluster_.print_trace("fault: starts node {}", node);
    if (node != absent_node_) cluster_.start_node(node);
  };
  if (is_round_running_) return undo_later(start_node);
  start_node();
}

void FaultInjector::crash_node(NodeId node) {
  const bool cuts_power = random_.draw_bool(0.5);
  cluster_.print_trace("fault: {} node {}", cuts_power ? "cuts the power of" : "kills", node);
  cuts_power ? cluster_.cut_power(node) : cluster_.kill_node(node);
  start_node_later(node);
}

void FaultInjector::degrade_network() {
  cluster_.get_network().set_conditions({.max_delay = random_.draw_element<Duration>({1ms, 20ms, 200ms}),
                                         .loss_probability = random_.draw_element({0.0, 0.02, 0.2}),
                                         .duplication_probability = random_.draw_element({0.0, 0.2}),
                                         .stall_probability = random_.draw_element({0.0, 0.02, 0.2}),
                                         .max_stall = kMaxStall});
  if (random_.draw_bool(0.5)) undo_later([this] { cluster_.get_network().set_conditions({}); });
}

void FaultInjector::block_links() {
  for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
    const NodeId sender = draw_node();
    cluster_.get_network().block_link(sender, draw_node());
  }
  undo_later([this] { cluster_.get_network().unblock_links(); });
}

void FaultInjector::isolate_node() {
  const NodeId node = draw_node();
  const uint64_t directions = random_.draw_integer(1, 3);
  for (const NodeId other : cluster_.get_nodes()) {
    if ((directions & 1) != 0) cluster_.get_network().block_link(node, other);
    if ((directions & 2) != 0) cluster_.get_network().block_link(other, node);
  }
  undo_later([this] { cluster_.get_network().unblock_links(); });
}

// One node misses entries, and comes back just as another goes, so that the two that remain know different things.
void FaultInjector::swap_lagging_node() {
  const NodeId lagging_node = draw_node();
  cluster_.kill_node(lagging_node);
  undo_later([this, lagging_node] {
    crash_node(draw_node());
    if (lagging_node != absent_node_) cluster_.start_node(lagging_node);
    if (loss_ == RoundLoss::kNone || random_.draw_bool(0.5)) return;
    cluster_.print_trace("fault: the round's loss follows");
    if (may_lose_machine()) (this->*random_.draw_element(disk_losses_).inject)();
    if (may_lose_store()) lose_store();
  });
}

void FaultInjector::crash_between_file_operations() {
  const NodeId node = draw_node();
  cluster_.get_disk(node).halt_after(
      random_.draw_index(30), [this, node] { cluster_.halt_and_crash(node, [this, node] { crash_node(node); }); });
}

// The proposer is hit between the store's commit and its reply, where the outcome is in doubt.
void FaultInjector::strike_after_next_append() {
  cluster_.set_entry_observer([this, is_armed = true](NodeId node, ShardId, const LogEntry&) mutable {
    if (!std::exchange(is_armed, false)) return;
    round_tasks_.spawn_task(run_later(random_.draw_skewed_duration(5ms), [this, node] {
      if (may_lose_machine() && node == lost_node_ && random_.draw_bool(0.5)) return wipe_disk();
      if (random_.draw_bool(0.5)) return crash_node(node);
      cluster_.pause_node(node);
      undo_later([this, node] { cluster_.resume_node(node); });
    }));
  });
}

void FaultInjector::cut_all_power() {
  for (const NodeId node : cluster_.get_nodes()) {
    cluster_.cut_power(node);
    start_node_later(node);
  }
  if (are_clocks_shared_ && random_.draw_bool(0.5)) jump_clock();
}

void FaultInjector::pause_node() {
  const NodeId node = draw_node();
  cluster_.pause_node(node);
  undo_later([this, node] { cluster_.resume_node(node); });
}

void FaultInjector::jump_clock() {
  const auto max_jump = random_.draw_element<Duration>({10s, 2h, std::chrono::days(60)});
  const Duration offset = random_.draw_duration(0s, 2 * max_jump) - max_jump;
  for (const NodeId node : cluster_.get_nodes()) {
    if (are_clocks_shared_ || node == wrong_clock_node_) cluster_.set_wall_clock_offset(node, offset);
  }
  if (are_clocks_shared_) cluster_.count_event("jump of all clocks");
}

void FaultInjector::delay_work() {
  const NodeId node = draw_node();
  cluster_.set_work_delays(node, {.max_delay = random_.draw_element<Duration>({1ms, 30ms, 300ms}),
                                  .stall_probability = random_.draw_element({0.0, 0.05, 0.3}),
                                  .max_stall = kMaxStall});
  if (random_.draw_bool(0.5)) undo_later([this, node] { cluster_.set_work_delays(node, {}); });
}

void FaultInjector::fail_disk_operations() {
  MemoryFileSystem& disk = cluster_.get_disk(draw_node());
  const uint64_t operations = random_.draw_bits();
  const double probability = random_.draw_element({0.05, 0.3, 1.0});
  disk.set_fault_hook([=, this](FileOperation operation, const std::string& path) -> std::optional<ErrorCode> {
    if ((operations >> static_cast<int>(operation) & 1) == 0 || !random_.draw_bool(probability)) return std::nullopt;
    cluster_.print_trace("fault: fails operation {} on {}", static_cast<int>(operation), path);
    return ErrorCode::kDiskFailure;
  });
  undo_later([&disk] { disk.set_fault_hook({}); });
}

void FaultInjector::fill_disk() {
  const NodeId node = draw_node();
  cluster_.get_checker().record_full_disk(node);
  MemoryFileSystem& disk = cluster_.get_disk(node);
  disk.set_capacity(disk.get_used_bytes() +
                    random_.draw_index(2 * cluster_.get_options().replica.reserved_disk_bytes + 1));
  undo_later([this, node] { free_disk(node); });
}

void FaultInjector::free_disk(NodeId node) {
  cluster_.get_disk(node).set_capacity(std::nullopt);
  cluster_.get_checker().record_freed_disk(node);
}

void FaultInjector::degrade_store() {
  cluster_.get_store().set_conditions({.max_delay = random_.draw_element<Duration>({1ms, 30ms, 300ms}),
                                       .request_loss_probability = random_.draw_element({0.0, 0.3}),
                                       .reply_loss_probability = random_.draw_element({0.0, 0.3, 0.95}),
                                       .stall_probability = random_.draw_element({0.0, 0.1, 0.9}),
                                       .max_stall = 3 * kMaxStall});
  undo_later([this] { cluster_.get_store().set_conditions({}); });
}

void FaultInjector::damage_store_values() {
  is_store_damaged_ = true;
  cluster_.get_store().set_damage_probability(random_.draw_element({0.02, 0.3}));
  undo_later([this] { cluster_.get_store().set_damage_probability(0); });
}

void FaultInjector::lose_quorum() {
  cluster_.get_store().set_quorum(false);
  undo_later([this] { cluster_.get_store().set_quorum(true); });
}

void FaultInjector::cut_off_store() {
  cluster_.get_store().cut_off_node(draw_node());
  undo_later([this] { cluster_.get_store().reconnect_nodes(); });
}

void FaultInjector::toggle_merges() {
  const bool is_paused = random_.draw_bool(0.5);
  round_tasks_.spawn_task(update_map([is_paused](ClusterMap& map) { map.are_merges_paused = is_paused; }));
}

void FaultInjector::move_any_replica(bool is_temporary) {
  const ClusterMap map = cluster_.get_newest_map();
  const ShardId shard(random_.draw_index(map.shards.size()));
  const ShardPlacement& placement = map.shards[shard.value];
  const NodeId source =
      random_.draw_element(random_.draw_bool(0.5) ? placement.replicas : placement.list_permanent_replicas());
  const ReplicaMove move{shard, source, draw_node(), is_temporary};
  if (move.target != absent_node_)
    round_tasks_.spawn_task(update_map([move](ClusterMap& stored_map) { move_if_allowed(stored_map, move); }));
}

// As by an observer whose survey is out of date: the source may be running, and its peers may not.
void FaultInjector::move_replica_temporarily() {
  if (cluster_.get_options().repair) move_any_replica(/*is_temporary=*/true);
}

// For long enough that temporary replicas join, and meet the round's other faults.
void FaultInjector::stop_node_for_long() {
  if (!cluster_.get_options().repair || std::exchange(has_long_outage_, true)) return;
  const NodeId node = draw_node();
  random_.draw_bool(0.5) ? cluster_.cut_power(node) : cluster_.kill_node(node);
  round_tasks_.spawn_task(run_later(random_.draw_duration(4s, 15s), [this, node] {
    has_long_outage_ = false;
    start_node_later(node);
  }));
}

// The cluster is too small for copysets, so the rebalance gets a random plan instead.
void FaultInjector::regroup_shards() {
  if (!cluster_.get_options().repair || is_replacing_replicas_) return;
  const ClusterMap map = cluster_.get_newest_map();
  const ShardId shard(random_.draw_index(map.shards.size()));
  ReplicaSet planned_replicas;
  for (ReplicaSet nodes = list_present_nodes(map); planned_replicas.size() < 3;) {
    planned_replicas.push_back(random_.draw_element(nodes));
    std::erase(nodes, planned_replicas.back());
  }
  round_tasks_.spawn_task(update_map([=](ClusterMap& stored_map) {
    if (shard.value >= stored_map.shards.size() || stored_map.nodes.size() < map.nodes.size()) return;
    stored_map.is_rebalancing = true;
    stored_map.shards[shard.value].planned_replicas = planned_replicas;
  }));
}

void FaultInjector::join_node() {
  if (const NodeId node = cluster_.get_nodes().back(); node != absent_node_) cluster_.start_node(node);
}

void FaultInjector::remove_node() {
  if (cluster_.get_nodes().size() < 5 || is_replacing_replicas_) return;
  if (!removed_node_) removed_node_ = draw_node();
  round_tasks_.spawn_task(update_map([node = *removed_node_](ClusterMap& map) {
    const auto holds_replica = [node](const ShardPlacement& shard) {
      return contains_node(shard.replicas, node) || contains_node(shard.retiring_replicas, node);
    };
    if (map.nodes.size() >= 5 && std::ranges::none_of(map.shards, holds_replica)) {
      map.nodes[node.value].state = NodeState::kRemoved;
    }
  }));
}

// Returns once `source` neither holds shard 0 nor is retiring from it.
Task<> FaultInjector::complete_move(NodeId source, ReplicaSet excluded_nodes) {
  while (true) {
    const ShardPlacement placement = cluster_.get_newest_map().shards[0];
    if (!contains_node(placement.replicas, source) && placement.retiring_replicas.empty()) co_return;
    const ReplicaMove move{ShardId(0), source, draw_node()};
    if (contains_node(placement.list_permanent_replicas(), source) && !contains_node(excluded_nodes, move.target)) {
      co_await update_map([move](ClusterMap& map) { move_if_allowed(map, move); });
    }
    co_await sleep_for(cluster_.get_clock(), 200ms);
  }
}

void FaultInjector::run_restore_log() { round_tasks_.spawn_task(attempt_restore()); }

void FaultInjector::change_routing() { routing_tasks_.spawn_task(attempt_routing_change()); }

Task<> FaultInjector::attempt_routing_change() {
  const NodeId node = draw_node();
  const uint32_t max_count = cluster_.get_options().max_shard_count;
  const auto count = static_cast<uint32_t>(random_.draw_integer(1, max_count));
  const auto group_size = static_cast<uint32_t>(random_.draw_integer(1, 2));
  const std::string& service = random_.draw_element(kRoutedServices);
  const bool adds_shards = random_.draw_bool(0.5);
  has_added_shards_ |= adds_shards;
  const Status status =
      co_await (adds_shards ? add_shards_on_node(cluster_, node, count, group_size)
                            : spread_service_on_node(cluster_, node, service, ShardId(count), group_size));
  cluster_.print_trace("operator: routing change on node {}: {}", node, status ? "done" : status.get_error().message);
}

Task<> FaultInjector::update_map(std::function<void(ClusterMap&)> change) {
  (void)co_await cluster_.update_map(draw_node(), std::move(change));
}

Task<> FaultInjector::attempt_restore() {
  RestoreConsent consent;
  if (given_up_node_) consent.given_up_nodes = {*given_up_node_};
  has_given_up_ = given_up_node_.has_value();
  ++unfinished_restore_count_;
  if (co_await cluster_.restore_logs(draw_node(), consent)) --unfinished_restore_count_;
}

// A give-up that was interrupted can be incomparable with the next. The operator keeps the one that restored a shard.
GiveUpId FaultInjector::choose_lineage() {
  cluster_.count_event("keep lineage after an interrupted give-up");
  Lineage chosen = cluster_.get_last_restored_lineage();
  for (const NodeId node : cluster_.get_nodes()) {
    const NodeProcess* const process = cluster_.find_process(node);
    if (process != nullptr && get_lineage(*process->directory->get_map()).descends_from(chosen))
      chosen = get_lineage(*process->directory->get_map());
  }
  return chosen.get_id();
}

// Does what the manual tells an operator to do, and nothing else.
Task<> FaultInjector::repair_as_operator() {
  bool must_choose_lineage = false;
  for (int failure_count = 0;;) {
    bool needs_restore = false;
    for (const NodeId node : cluster_.get_nodes()) {
      const NodeProcess* const process = cluster_.find_process(node);
      needs_restore |= process != nullptr && process->directory->is_store_behind();
      for (ShardId shard; shard.value < cluster_.get_options().get_max_shard_count(); shard = shard + 1) {
        const auto status = cluster_.get_replica_status(node, shard);
        needs_restore |= status && status->problem.find("restore-log") != std::string::npos;
      }
    }
    // While the store has kept its data and its quorum, the loss of a machine must need no command but the move.
    // A round that loses no data must need no command at all, even after an outage of the store.
    // An external store is never evidence.
    const bool has_lost_evidence =
        may_lose_machine() && (!cluster_.get_options().has_coordinators || find_incarnation() != verified_incarnation_);
    // Damaged reads need no command either, but can end a restore-log after its fence, which must then be repeated.
    const bool must_repeat_restore = is_store_damaged_ && unfinished_restore_count_ > 0;
    if (needs_restore && (is_store_lost_ || must_repeat_restore || has_given_up_ || has_lost_evidence)) {
      RestoreConsent consent;
      if (absent_node_) consent.given_up_nodes = {*absent_node_};
      // Replicas that the loss struck before their first start had ended count as empty. The checker excuses nothing.
      consent.allows_data_loss = (!verified_incarnation_ || has_added_shards_) && failure_count > 4;
      if (must_choose_lineage) consent.kept_lineages = {choose_lineage()};
      const Status status = co_await cluster_.restore_logs(draw_node(), consent);
      must_choose_lineage = !status && absl::StrContains(status.get_error().message, "--keep-lineage");
      failure_count += status ? 0 : 1;
    }
    if (!needs_restore && cluster_.get_newest_map().is_expiry_suspended) {
      co_await update_map([](ClusterMap& map) {
        if (std::exchange(map.is_expiry_suspended, false)) map.retention_version = get_next_retention_version(map);
      });
    }
    if (!needs_restore && cluster_.get_options().tiering_age && is_collection_suspended(cluster_.get_newest_map()))
      (void)co_await cluster_.resume_collection(draw_node());
    if (absent_node_ && failure_count > 3) {
      cluster_.print_trace("operator: starts a new machine as node {}", *absent_node_);
      cluster_.start_node(*std::exchange(absent_node_, {}));
    }
    if (absent_node_) {
      co_await update_map([source = *absent_node_](ClusterMap& map) {
        // Self-repair does this only after SelfRepairOptions::repair_after.
        map.is_rebalancing = false;
        for (ShardPlacement& shard : map.shards) shard.planned_replicas.clear();
        for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
          for (NodeId target; target.value < map.nodes.size(); target = target + 1) {
            move_if_allowed(map, {shard, source, target});
          }
        }
      });
    }
    co_await sleep_for(cluster_.get_clock(), 2s);
  }
}

}  // namespace wintrail
