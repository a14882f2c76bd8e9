#include "recovery/restore_log.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "coordination/log_store.h"
#include "coordination/placement.h"
#include "coordination/routing.h"
#include "recovery/map_restore.h"
#include "replica/log/give_up.h"
#include "replica/log/initial_log.h"
#include "replica/log/log_messages.h"

namespace wintrail {
namespace {

constexpr Duration kFenceTimeout = 5s;
// A node that has only just started must not be taken for a lost one.
constexpr Duration kAbsenceTime = 2s;
constexpr Duration kFirstLogTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kMaxConcurrentShards = 16;
// Less than the time between two give-ups, each of which follows the loss of a machine.
constexpr Duration kMaxClockDifference = 1min;

// Returns the changes up to the last fence that `map` lacks, or none unless all of them can be restored. Lines are
// stored under those versions, so no other change may take them, even if shard 0 has lost them too.
std::vector<RoutingChange> list_restorable_changes(const ClusterMap& map, const RoutingState& routing) {
  if (routing.get_fence_version() <= map.get_routing_version() || !routing.last_fence_change) return {};
  const ptrdiff_t earlier_count = routing.get_fence_version().value - map.get_routing_version().value - 1;
  if (earlier_count > std::ssize(routing.earlier_changes)) return {};
  std::vector changes(routing.earlier_changes.end() - earlier_count, routing.earlier_changes.end());
  changes.push_back(*routing.last_fence_change);
  if (std::ranges::max(changes, {}, &RoutingChange::shard_count).shard_count > map.shards.size()) return {};
  return changes;
}

// True if `map` gives a version up to the last fence another change, or lacks one that cannot be restored.
bool contradicts_routing(const ClusterMap& map, const RoutingState& routing) {
  size_t version = routing.get_fence_version().value;
  if (version > map.routing_changes.size() && list_restorable_changes(map, routing).empty()) return true;
  if (!routing.last_fence_change) return false;
  std::vector<RoutingChange> changes = routing.earlier_changes;
  changes.push_back(*routing.last_fence_change);
  for (; version > 0 && !changes.empty(); --version, changes.pop_back()) {
    if (version <= map.routing_changes.size() && changes.back() != map.routing_changes[version - 1]) return true;
  }
  return false;
}

// Restores one shard. Its coroutines throw Failure.
class ShardRestore {
 public:
  ShardRestore(NodeEnvironment environment, ShardId shard, RestoreConsent consent)
      : environment_(environment), shard_(shard), consent_(std::move(consent)), store_(environment.store, shard) {}

  // With `is_dry_run`, it only throws its refusal, and is_restored says whether acknowledged entries may be lost.
  Task<ShardRestoreReport> run_restore(bool is_dry_run) {
    // A fence stops the shard until the restore succeeds, so it is set only if the restore is needed and possible.
    co_await collect_reports({shard_});
    // With fewer than two replicas running, an empty log would serve nothing.
    const auto answer_count = std::ranges::count_if(get_placement(*environment_.directory.get_map(), shard_).replicas,
                                                    [this](NodeId node) { return reports_.contains(node); });
    if (!has_log() && (!is_routed() || (consent_.allows_data_loss && answer_count >= 2))) {
      if (is_dry_run) co_return ShardRestoreReport{shard_};
      const ShardRestoreReport report = co_await create_missing_log();
      const bool has_consent = consent_.allows_data_loss || !consent_.given_up_nodes.empty();
      if (is_routed() || answer_count != 2 || !has_consent) co_return report;
      // The two replicas take the empty log, and would then wait for the third.
      co_await wait_for_log();
      ShardRestoreReport start_report = co_await run_restore(/*is_dry_run=*/false);
      start_report.is_restored |= report.is_restored;
      co_return start_report;
    }
    if (!has_log()) (co_await check_seeded(store_, environment_.directory.get_map(), shard_)).throw_if_error();
    const RestorePlan preview = make_plan();
    const bool is_matching = co_await does_store_match();
    const std::optional<StoreHead> head = (*co_await store_.read_head_value()).head;
    const LogChain chain(reports_.at(preview.get_source()).checkpoint);
    is_store_log_initial_ = is_matching && head && head->point == chain.get_state().head &&
                            is_initial_log(chain, *environment_.directory.get_map());
    // Only a StartEpoch can record the consent to the loss of a part.
    const bool accepts_lost_part = consent_.allows_data_loss && !preview.check_kept_parts();
    if (is_matching && head && !accepts_lost_part && !is_waiting_for_missing_node(preview)) {
      co_return ShardRestoreReport{
          shard_, false, head->epoch, head->point.position, "", find_give_up_time(chain.get_state())};
    }
    check_consent(preview);
    const Result<Duration> clock_offset = find_agreed_clock_offset();
    if (!clock_offset && (consent_.allows_data_loss || !preview.list_missing_nodes().empty()))
      throw Failure(clock_offset.get_error());
    if (is_dry_run) co_return ShardRestoreReport{shard_, may_give_up_move(preview)};

    const Epoch epoch = std::max(get_highest_epoch(), head ? head->epoch : Epoch(0)) + 1;
    co_await collect_reports({shard_, epoch});
    if (auto parts = make_plan().list_key_parts(); !parts.empty()) {
      co_await collect_reports({shard_, epoch, std::move(parts)});
    }
    const RestorePlan plan = make_plan();
    check_consent(plan);
    const HeadValue replaced = *co_await store_.read_head_value();
    if (reports_.at(plan.get_source()).checkpoint.epoch >= epoch || get_highest_epoch() > epoch ||
        (replaced.head && replaced.head->epoch >= epoch)) {
      throw_failure(ErrorCode::kConflict, "another restore-log is running");
    }
    Checkpoint checkpoint = plan.make_checkpoint(
        epoch, environment_.directory.get_map()->format_version >= 2, consent_.allows_data_loss,
        (Duration(environment_.runtime.get_unix_time_ns()) + (clock_offset ? *clock_offset : 0s)) / 1ms);
    if (const RoutingState& routing = checkpoint.state.routing;
        !list_restorable_changes(*environment_.directory.get_map(), routing).empty()) {
      const auto restore_routing = [&routing](ClusterMap& map) {
        std::ranges::move(list_restorable_changes(map, routing), std::back_inserter(map.routing_changes));
      };
      (co_await environment_.directory.update_map(restore_routing)).throw_if_error();
    }
    // Otherwise the shard would take this map for one from before its last fence.
    if (const uint32_t count = checkpoint.state.routing.fence_restore_count;
        count > environment_.directory.get_map()->restore_count) {
      const auto raise_count = [count](ClusterMap& map) { map.restore_count = std::max(map.restore_count, count); };
      (co_await environment_.directory.update_map(raise_count)).throw_if_error();
    }
    co_await place_sources(plan);
    const Position position = checkpoint.state.head.position;
    const uint64_t give_up_time_ms = find_give_up_time(checkpoint.state);
    (co_await store_.replace_log(replaced.bytes, std::move(checkpoint), make_evidence())).throw_if_error();
    spdlog::warn("shard {}: restored the log of node {} as epoch {}, at position {}", shard_, plan.get_source(), epoch,
                 position);
    co_return ShardRestoreReport{shard_, true, epoch, position, "", give_up_time_ms};
  }

 private:
  // If not, add-shards was interrupted, and the shard has never held a line.
  bool is_routed() const { return shard_.value < ShardRouter(*environment_.directory.get_map()).get_shard_count(); }

  // True if the map is from a restore after the last fence of `report` and contradicts its routing, and another log
  // agrees with the map and has an epoch that this one lacks.
  bool is_abandoned_by_map(const LogReport& report) const {
    const ClusterMap& map = *environment_.directory.get_map();
    const ShardState& state = report.checkpoint.state;
    if (state.routing.fence_restore_count >= map.restore_count || !contradicts_routing(map, state.routing))
      return false;
    const auto is_unknown = [&](const EpochStart& start) { return std::ranges::count(state.epoch_starts, start) == 0; };
    return std::ranges::any_of(reports_ | std::views::values, [&](const LogReport& other) {
      const ShardState& other_state = other.checkpoint.state;
      return !other_state.epoch_starts.empty() && is_unknown(other_state.epoch_starts.back()) &&
             !contradicts_routing(map, other_state.routing);
    });
  }

  // Maps and logs are ranked apart, so after two give-ups the best log may be from the other history than the map, and
  // no request could use it. It then counts as an empty one, and its holder recovers its blocks like any other branch.
  RestorePlan make_plan() const {
    RestorePlan plan(reports_);
    const auto is_current_and_abandoned = [this](const LogReport& report) {
      return !report.provenance.last_current_position && is_abandoned_by_map(report);
    };
    // Two current replicas prove that their log is the live one, whatever the map says.
    if (!is_abandoned_by_map(reports_.at(plan.get_source())) ||
        std::ranges::count_if(reports_ | std::views::values, is_current_and_abandoned) >= 2) {
      return plan;
    }
    std::map<NodeId, LogReport> reports = reports_;
    for (LogReport& report : reports | std::views::values) {
      if (is_abandoned_by_map(report)) report.checkpoint = {};
    }
    return RestorePlan(std::move(reports));
  }

  // Only their times order two give-ups of which neither saw the other's log, so no single clock may date one. Yields
  // what to add to this node's clock.
  Result<Duration> find_agreed_clock_offset() const {
    const ClusterMap& map = *environment_.directory.get_map();
    std::vector<std::pair<std::string, Duration>> clocks{{map.nodes.at(environment_.node.value).machine, 0s}};
    for (const auto& [node, offset] : clock_offsets_) {
      if (node.value < map.nodes.size()) clocks.emplace_back(map.nodes[node.value].machine, offset);
    }
    Result<Duration> result = Duration();
    for (const auto& [machine, offset] : clocks) {
      for (const auto& [other_machine, other_offset] : clocks) {
        if (machine == other_machine) continue;
        if (std::chrono::abs(offset - other_offset) <= kMaxClockDifference) return offset;
        result =
            make_error(ErrorCode::kConflict,
                       "the clocks of machines {} and {} differ by more than {} s, and a give-up needs two that "
                       "agree; correct the wrong clock, and repeat the command",
                       std::min(machine, other_machine), std::max(machine, other_machine), kMaxClockDifference / 1s);
      }
    }
    return result;
  }

  bool has_log() const {
    return std::ranges::any_of(reports_, [](const auto& pair) { return pair.second.checkpoint.epoch != Epoch(0); });
  }

  Task<ShardRestoreReport> create_missing_log() {
    const HeadValue replaced = *co_await store_.read_head_value();
    const std::optional<StoreHead>& head = replaced.head;
    if (head && head->epoch >= get_highest_epoch() && head->point.position == Position(0)) {
      co_return ShardRestoreReport{shard_, false, head->epoch};
    }
    // An earlier restore may have fenced the replicas, and its source may have lost its log since.
    const Epoch epoch =
        is_routed()
            ? std::max({environment_.directory.get_map()->epoch, get_highest_epoch(), head ? head->epoch : Epoch(0)}) +
                  1
            : std::max({Epoch(1), get_highest_epoch(), head ? head->epoch + 1 : Epoch(0)});
    const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
    if (shard_.value >= map->shards.size())
      throw_failure(ErrorCode::kConflict, "the cluster map changed during the restore");
    ReplicaSet missing_nodes = map->shards[shard_.value].replicas;
    std::erase_if(missing_nodes, [this](NodeId node) { return reports_.contains(node); });
    check_missing_nodes(missing_nodes);
    std::optional<StoreEvidence> evidence;
    if (is_routed()) {
      co_await collect_reports({shard_, epoch});
      if (has_log()) throw_failure(ErrorCode::kConflict, "a replica has found its log; run restore-log again");
      evidence = make_evidence();
    }
    (co_await store_.reset_log(*map, epoch, replaced.bytes, evidence)).throw_if_error();
    co_return ShardRestoreReport{shard_, true, epoch};
  }

  Task<> wait_for_log() {
    for (const TimePoint deadline = environment_.runtime.get_time() + kFirstLogTimeout; !has_log();) {
      if (environment_.runtime.get_time() >= deadline)
        throw_failure(ErrorCode::kNotEnoughReplicas, "no replica has read the new log yet; repeat the command");
      co_await sleep_for(environment_.runtime, kRetryDelay);
      co_await collect_reports({shard_});
    }
  }

  // Replicas rebuild only from the nodes that the map lists, so a retired node that they need becomes a retiring one.
  Task<> place_sources(const RestorePlan& plan) {
    const ReplicaSet sources = plan.list_other_sources(list_placed_nodes());
    if (sources.empty()) co_return;
    const ReplicaSet& logged_nodes = reports_.at(plan.get_source()).checkpoint.state.replicas;
    const auto add_sources = [&](ClusterMap& map) {
      if (shard_.value >= map.shards.size()) return;
      ShardPlacement& placement = map.shards[shard_.value];
      for (const NodeId source : sources) {
        if (source.value >= map.nodes.size() || contains_node(placement.replicas, source) ||
            contains_node(placement.retiring_replicas, source)) {
          continue;
        }
        // The incoming replica ends the move once it holds every part.
        if (placement.retiring_replicas.empty()) {
          placement.incoming_replica = std::ranges::max(placement.replicas, {}, [&](NodeId node) {
            return std::pair(!contains_node(logged_nodes, node), reports_.contains(node));
          });
        }
        placement.retiring_replicas.push_back(source);
      }
    };
    (co_await environment_.directory.update_map(add_sources)).throw_if_error();
  }

  Task<Ok> collect_report(NodeId node, FenceLogRequest request) {
    Runtime& runtime = environment_.runtime;
    const TimePoint deadline = runtime.get_time() + (consent_.given_up_nodes.contains(node) ? 0s : kAbsenceTime);
    while (true) {
      auto reply = co_await call_node(environment_.network, node, request, {.timeout = kFenceTimeout});
      const ErrorCode code = reply ? ErrorCode::kInternal : reply.get_error().code;
      const bool lacks_replica =
          reply ? reply->run_id == 0 && reply->retirement != EpochPosition() : code == ErrorCode::kNotReplica;
      // A node opens its replica of an added shard once it has saved the map. A give-up starts only those that it
      // names.
      const bool is_opening = lacks_replica && !consent_.given_up_nodes.empty() && runtime.get_time() < deadline &&
                              contains_node(get_placement(*environment_.directory.get_map(), shard_).replicas, node);
      if ((reply || lacks_replica) && !is_opening) {
        LogReport& report = reports_[node] = reply ? std::move(*reply) : LogReport{};
        if (report.unix_time_ns != 0) clock_offsets_[node] = Duration(report.unix_time_ns - runtime.get_unix_time_ns());
        // A node without a replica may have retired, and then the placed nodes hold what it confirmed.
        if (lacks_replica) report.predecessors = list_placed_nodes();
      } else if (is_opening || runtime.get_time() < deadline) {
        co_await sleep_for(runtime, kRetryDelay);
        continue;
      } else if (code == ErrorCode::kReplicaStarting || code == ErrorCode::kDiskFailure) {
        node_errors_ += fmt::format("node {}: {}; ", node, reply.get_error().message);
      }
      co_return Ok{};
    }
  }

  ReplicaSet list_placed_nodes() const {
    const ShardPlacement placement = get_placement(*environment_.directory.get_map(), shard_);
    ReplicaSet nodes = placement.replicas;
    std::ranges::copy(placement.retiring_replicas, std::back_inserter(nodes));
    return nodes;
  }

  // The kept log's nodes that have not answered, and those that must answer for one of its nodes and have not.
  ReplicaSet list_missing_nodes(const RestorePlan& plan) const {
    ReplicaSet nodes = plan.list_missing_nodes();
    for (const NodeId logged_node : list_logged_nodes(reports_.at(plan.get_source()).checkpoint.state)) {
      if (!reports_.contains(logged_node)) continue;
      for (const NodeId node : reports_.at(logged_node).predecessors) {
        if (!reports_.contains(node) && !contains_node(nodes, node)) nodes.push_back(node);
      }
    }
    return nodes;
  }

  Task<> collect_reports(FenceLogRequest request) {
    reports_.clear();
    node_errors_.clear();
    std::set<NodeId> asked_nodes;
    TaskGroup<Ok> calls(environment_.runtime);
    ReplicaSet nodes = list_placed_nodes();
    do {
      // A log may name replicas that the map no longer lists.
      for (const auto& [node, report] : reports_) {
        std::ranges::copy(list_logged_nodes(report.checkpoint.state), std::back_inserter(nodes));
      }
      // A fork of the map may not name the replicas that a node has retired for.
      if (calls.empty() && has_log()) std::ranges::copy(list_missing_nodes(make_plan()), std::back_inserter(nodes));
      if (calls.empty() && (has_unexplained_retirement() || (has_log() && may_give_up_move(make_plan())))) {
        std::ranges::copy(list_storage_nodes(), std::back_inserter(nodes));
      }
      for (const NodeId node : std::exchange(nodes, {})) {
        if (asked_nodes.insert(node).second) calls.spawn_task(collect_report(node, request));
      }
    } while (co_await calls.wait_for_result());
  }

  bool has_unexplained_retirement() const {
    return has_log() ? make_plan().find_later_retirement().has_value()
                     : std::ranges::any_of(reports_,
                                           [](const auto& pair) { return pair.second.retirement != EpochPosition(); });
  }

  Epoch get_highest_epoch() const {
    Epoch epoch;
    for (const auto& [node, report] : reports_)
      epoch = std::max({epoch, report.checkpoint.epoch, report.fenced_epoch, report.retirement.epoch});
    return epoch;
  }

  // The store is read after the replicas, so a healthy one is never behind them.
  Task<bool> does_store_match() const {
    for (const auto& [node, report] : reports_) {
      const ChainPoint point = report.checkpoint.state.head;
      const LogSlice slice = *co_await store_.read_entries_after(point.position);
      if (!slice.head || slice.head->epoch < get_highest_epoch() ||
          !slice.head->is_epoch_confirmed(get_highest_epoch()))
        co_return false;
      const ChainRelation relation = slice.relate_point(point);
      if (report.checkpoint.epoch == slice.head->epoch &&
          (relation == ChainRelation::kAhead || relation == ChainRelation::kForked)) {
        co_return false;
      }
    }
    co_return true;
  }

  ReplicaSet list_storage_nodes() const {
    const ClusterMap& map = *environment_.directory.get_map();
    ReplicaSet nodes = list_present_nodes(map);
    std::erase_if(nodes, [&](NodeId node) { return map.nodes[node.value].is_gateway_only; });
    return nodes;
  }

  // A given-up voter and one whose disk is old may have moved the shard. Any node may then hold a later log and map.
  bool may_give_up_move(const RestorePlan& plan) const {
    return !consent_.given_up_nodes.empty() && !list_missing_nodes(plan).empty() && count_current_voters(plan) < 2;
  }

  ptrdiff_t count_current_voters(const RestorePlan& plan) const {
    return std::ranges::count_if(get_voters(reports_.at(plan.get_source()).checkpoint.state), [this](NodeId node) {
      const auto report = reports_.find(node);
      return report != reports_.end() && report->second.checkpoint.epoch != Epoch(0) &&
             !report->second.provenance.last_current_position;
    });
  }

  // True if the shard will start by itself, once its nodes have opened their replicas.
  bool is_first_start_pending(const RestorePlan& plan) const {
    return is_store_log_initial_ && !plan.find_later_retirement() &&
           have_same_nodes(reports_.at(plan.get_source()).checkpoint.state.replicas, list_placed_nodes());
  }

  bool is_waiting_for_missing_node(const RestorePlan& plan) const {
    const auto lacks_evidence = [](const auto& pair) { return pair.second.lacks_evidence; };
    return count_current_voters(plan) < 2 &&
           (!list_missing_nodes(plan).empty() ||
            (std::ranges::any_of(reports_, lacks_evidence) && !is_first_start_pending(plan)));
  }

  void check_missing_nodes(const ReplicaSet& nodes) const {
    const auto is_given_up = [this](NodeId node) { return consent_.given_up_nodes.contains(node); };
    if (consent_.allows_data_loss || std::ranges::all_of(nodes, is_given_up)) return;
    throw_failure(ErrorCode::kNotEnoughReplicas, "{}{}", node_errors_,
                  describe_missing_nodes(*environment_.directory.get_map(), nodes));
  }

  void check_consent(const RestorePlan& plan) const {
    if (consent_.allows_data_loss) return;
    ReplicaSet nodes = list_missing_nodes(plan);
    for (const NodeId node : may_give_up_move(plan) ? list_storage_nodes() : ReplicaSet()) {
      if (!reports_.contains(node) && !contains_node(nodes, node)) nodes.push_back(node);
    }
    check_missing_nodes(nodes);
    // A wrong clock can make the map the abandoned one, and then make_plan drops the live log.
    if (const NodeId best_node = RestorePlan(reports_).get_source(); best_node != plan.get_source()) {
      const ClusterMap& map = *environment_.directory.get_map();
      throw_failure(ErrorCode::kNotEnoughReplicas,
                    "the cluster map and the log of {} are from different give-ups, and disagree on the routing; "
                    "--allow-data-loss keeps the log of {}, and may quarantine the other's later lines",
                    map.nodes.at(best_node.value).name, map.nodes.at(plan.get_source().value).name);
    }
    if (const auto node = plan.find_later_retirement(); node && is_routed()) {
      throw_failure(ErrorCode::kNotEnoughReplicas,
                    "{} retired from shard {} after the end of every log that answered; start the nodes that took the "
                    "shard over, or pass --allow-data-loss",
                    environment_.directory.get_map()->nodes.at(node->value).name, shard_);
    }
    // The logs of a new shard stay incomplete until all three replicas have met.
    if (is_routed() && (!is_store_log_initial_ || nodes.empty())) plan.check_log_count().throw_if_error();
    if (nodes.empty()) return;
    plan.check_kept_parts().throw_if_error();
    const ClusterMap& map = *environment_.directory.get_map();
    const RoutingState& routing = reports_.at(plan.get_source()).checkpoint.state.routing;
    if (routing.get_fence_version() > map.get_routing_version() && list_restorable_changes(map, routing).empty()) {
      throw_failure(
          ErrorCode::kNotEnoughReplicas,
          "the log has routing version {}, which the cluster map lacks; start every node that still exists and "
          "repeat the command, or pass --allow-data-loss",
          routing.get_fence_version());
    }
  }

  StoreEvidence make_evidence() const {
    StoreEvidence evidence{.incarnation =
                               environment_.directory.get_store_lease().get_incarnation().value_or(StoreIncarnation())};
    for (const auto& [node, report] : reports_) evidence.restored_run_ids.push_back(report.run_id);
    evidence.addresses = compute_address_checksums(*environment_.directory.get_map(), list_placed_nodes());
    return evidence;
  }

  NodeEnvironment environment_;
  ShardId shard_;
  RestoreConsent consent_;
  LogStore store_;
  std::map<NodeId, LogReport> reports_;
  // How far each answering node's clock is ahead of this node's.
  std::map<NodeId, Duration> clock_offsets_;
  // The store matches every report, and has no entry since the bootstrap.
  bool is_store_log_initial_ = false;
  // From the nodes that are running, but cannot read or write their log.
  std::string node_errors_;
};

Task<ShardRestoreReport> restore_shard(NodeEnvironment environment, ShardId shard, RestoreConsent consent,
                                       bool is_dry_run, Semaphore& permits) {
  const auto permit = co_await permits.acquire_permit();
  ShardRestore restore(environment, shard, std::move(consent));
  try {
    co_return co_await restore.run_restore(is_dry_run);
  } catch (const Failure& failure) {
    co_return ShardRestoreReport{.shard = shard, .error = failure.what()};
  }
}

Task<std::vector<ShardRestoreReport>> restore_shards(NodeEnvironment environment, RestoreConsent consent,
                                                     bool is_dry_run) {
  std::vector<ShardRestoreReport> reports(environment.directory.get_map()->shards.size());
  Semaphore permits(environment.runtime, kMaxConcurrentShards);
  TaskGroup<ShardRestoreReport> shards(environment.runtime);
  for (uint32_t index = 0; index < reports.size(); ++index) {
    shards.spawn_task(restore_shard(environment, ShardId(index), consent, is_dry_run, permits));
  }
  while (auto report = co_await shards.wait_for_result()) reports[report->shard.value] = *report;
  co_return reports;
}

bool has_error(const ShardRestoreReport& report) { return !report.error.empty(); }

}  // namespace

Task<Result<std::vector<ShardRestoreReport>>> restore_log(NodeEnvironment environment, RestoreConsent consent) {
  const auto previous_epoch = co_await restore_cluster_map(environment, consent);
  if (!previous_epoch) co_return previous_epoch.get_error();
  // A give-up of shard 0 can lose routing changes, and only a complete restore keeps the absent machine's map from
  // reviving them. Until then no shard may take retries under the older routing.
  if (!consent.given_up_nodes.empty() && !consent.allows_data_loss &&
      environment.directory.get_map()->shards.size() > 1) {
    auto previews = co_await restore_shards(environment, consent, /*is_dry_run=*/true);
    if ((previews.front().is_restored || has_error(previews.front())) && std::ranges::any_of(previews, has_error)) {
      for (ShardRestoreReport& preview : previews) preview.is_restored = false;
      co_return previews;
    }
  }
  const auto reports = co_await restore_shards(environment, consent, /*is_dry_run=*/false);
  const bool is_complete = std::ranges::none_of(reports, has_error);
  const uint32_t min_restore_count =
      convert_to_restore_count(std::ranges::max(reports, {}, &ShardRestoreReport::give_up_time_ms).give_up_time_ms);
  if (std::ranges::any_of(reports, &ShardRestoreReport::is_restored) ||
      (is_complete && environment.directory.get_map()->restore_count < min_restore_count)) {
    // The map is all that knows a shard's epoch once its logs are lost.
    const Epoch shard_epoch = std::ranges::max(reports, {}, &ShardRestoreReport::epoch).epoch;
    const Epoch epoch = *previous_epoch == Epoch(0) ? Epoch(0) : std::max(*previous_epoch, shard_epoch - 1);
    const auto incarnation = environment.directory.get_store_lease().get_incarnation();
    const Status status = co_await record_restore(environment, epoch, is_complete, min_restore_count);
    if (!status) co_return status.get_error();
    const auto is_give_up = [](const ShardRestoreReport& report) {
      return report.is_restored && report.give_up_time_ms != 0;
    };
    if (is_complete && incarnation && std::ranges::any_of(reports, is_give_up) &&
        environment.directory.get_map()->format_version >= 2) {
      co_await environment.directory.record_give_up(*incarnation);
    }
  }
  co_return reports;
}

}  // namespace wintrail
