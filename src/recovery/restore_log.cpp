#include "recovery/restore_log.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "coordination/placement.h"
#include "coordination/routing.h"
#include "recovery/branch_recovery.h"
#include "recovery/history_selection.h"
#include "recovery/map_restore.h"
#include "recovery/restore_decision.h"
#include "replica/log/give_up.h"
#include "replica/log/initial_log.h"
#include "replica/log/log_messages.h"
#include "rpc/paged_reply.h"

namespace wintrail {
namespace {

constexpr Duration kFenceTimeout = 5s;
// A node that has only just started must not be taken for a lost one.
constexpr Duration kAbsenceTime = 2s;
constexpr Duration kFirstLogTimeout = 5s;
constexpr Duration kReductionTimeout = 30s;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kMaxConcurrentShards = 16;

// What a shard needs. A preview changes nothing.
struct ShardPreview {
  ShardRestoreReport report;
  bool needs_restore = false;
  bool is_give_up = false;
  // A give-up may lose routing changes, which only a restore of every shard makes harmless.
  bool may_lose_routing = false;
  // Those of the logs that the cluster map does not descend from.
  std::vector<HeldLineage> unknown_lineages;
  // The nodes that have answered with a log.
  ReplicaSet log_holders;
};

// Collects what decide_restore needs, and carries its decision out. Its coroutines throw Failure.
class ShardRestore {
 public:
  // `give_up_id` is that of this run of restore-log.
  ShardRestore(NodeEnvironment environment, ShardId shard, RestoreConsent consent, GiveUpId give_up_id)
      : environment_(environment),
        shard_(shard),
        consent_(std::move(consent)),
        give_up_id_(give_up_id),
        store_(environment.store, shard) {}

  Task<ShardPreview> preview_restore() {
    const bool has_recorded_give_up = get_lineage(*environment_.directory.get_map()).has_kept(give_up_id_);
    co_await survey_shard({.shard = shard_, .may_give_up = !consent_.empty() && !has_recorded_give_up});
    const ClusterMap& map = *survey_.map;
    ShardPreview preview{{shard_}};
    for (const auto& [node, report] : survey_.reports) {
      if (report.checkpoint.epoch != Epoch(0)) preview.log_holders.push_back(node);
      const Lineage lineage = find_log_lineage(report.checkpoint.state.epoch_starts);
      // If the node's map has it, this run has missed that map, and is refused.
      if (!get_lineage(map).descends_from(lineage) && get_lineage(map).descends_from(report.map_lineage))
        preview.unknown_lineages.push_back({lineage, get_node_name(map, node)});
      preview.may_lose_routing |= contradicts_routing(map, report.checkpoint.state.routing);
      preview.is_give_up |=
          shard_ == ShardId(0) && map.has_supported_format() && !check_give_up_recorded(report.checkpoint.state, map);
    }
    const Result<RestoreDecision> decision = co_await decide_shard(/*is_fenced=*/false);
    preview.may_lose_routing |= shard_ == ShardId(0) && (!decision || decision->may_lose_entries);
    if (!decision) {
      preview.report.error = decision.get_error().message;
      preview.is_give_up = false;
      co_return preview;
    }
    preview.report = make_unchanged_report(*decision);
    preview.needs_restore = decision->action != RestoreAction::kKeepStoreLog || decision->needs_start;
    preview.is_give_up |= decision->is_give_up;
    co_return preview;
  }

  Task<ShardRestoreReport> run_restore() {
    // A fence stops the shard until the restore succeeds, so it is set only if the restore is needed and possible.
    co_await survey_shard({shard_});
    const RestoreDecision decision = *co_await decide_shard(/*is_fenced=*/false);
    check_give_up_id(decision);
    if (decision.action == RestoreAction::kRewriteLog) co_return co_await rewrite_log(decision.epoch);
    const ShardRestoreReport report = decision.action == RestoreAction::kCreateEmptyLog
                                          ? co_await create_empty_log(decision.epoch)
                                          : make_unchanged_report(decision);
    if (!decision.needs_start) co_return report;
    co_await wait_for_log();
    ShardRestoreReport start_report = co_await run_restore();
    start_report.is_restored |= report.is_restored;
    co_return start_report;
  }

 private:
  ShardRestoreReport make_unchanged_report(const RestoreDecision& decision) const {
    const StoreHead head = survey_.store_head.head.value_or(StoreHead{decision.epoch});
    return {shard_, false, head.epoch, head.point.position};
  }

  Task<Result<RestoreDecision>> decide_shard(bool is_fenced) {
    Result<RestoreDecision> decision = decide_restore(survey_, consent_, is_fenced);
    if (decision || has_log()) co_return decision;
    const Status seeded = co_await check_seeded(store_, survey_.map, shard_);
    co_return seeded ? decision.get_error() : seeded.get_error();
  }

  // No two histories of a shard may begin under one id, so a give-up needs the record that this run has made.
  void check_give_up_id(const RestoreDecision& decision) const {
    if (decision.is_give_up && get_lineage(*survey_.map).get_id() != give_up_id_)
      throw_failure(ErrorCode::kConflict,
                    "the shard has changed, or another restore-log is running; repeat the command");
  }

  // The answers hold everything that the replicas will ever confirm before `request.epoch`.
  Task<RestoreDecision> fence_replicas(FenceLogRequest request, RestoreAction expected_action) {
    co_await survey_shard(request);
    RestoreDecision decision = *co_await decide_shard(/*is_fenced=*/true);
    check_give_up_id(decision);
    if (decision.action != expected_action)
      throw_failure(ErrorCode::kConflict, "a replica has found or lost its log; run restore-log again");
    const std::optional<StoreHead>& head = survey_.store_head.head;
    const auto has_entered_epoch = [&](const auto& pair) { return pair.second.checkpoint.epoch >= request.epoch; };
    if (std::ranges::any_of(survey_.reports, has_entered_epoch) || survey_.get_highest_epoch() > request.epoch ||
        (head && head->epoch >= request.epoch))
      throw_failure(ErrorCode::kConflict, "another restore-log is running");
    co_return decision;
  }

  Task<ShardRestoreReport> rewrite_log(Epoch epoch) {
    RestoreDecision decision = co_await fence_replicas({shard_, epoch}, RestoreAction::kRewriteLog);
    if (auto parts = decision.plan->list_key_parts(); !parts.empty())
      decision = co_await fence_replicas({shard_, epoch, std::move(parts)}, RestoreAction::kRewriteLog);
    RestorePlan& plan = *decision.plan;
    co_await reduce_overlapping_parts(plan);
    Checkpoint checkpoint = plan.make_checkpoint(
        {.epoch = epoch,
         .lineage = survey_.map->has_supported_format() ? get_lineage(*survey_.map) : Lineage(),
         .allows_data_loss = consent_.allows_data_loss,
         .has_rejected_history = decision.has_rejected_history,
         .unix_time_ms = static_cast<uint64_t>(Duration(environment_.runtime.get_unix_time_ns()) / 1ms),
         .has_tenant_indexes = survey_.map->has_newest_format()});
    co_await restore_routing(checkpoint.state.routing);
    co_await place_sources(plan);
    const Position position = checkpoint.state.head.position;
    (co_await store_.replace_log(survey_.store_head.bytes, std::move(checkpoint), make_evidence())).throw_if_error();
    spdlog::warn("shard {}: restored the log of node {} as epoch {}, at position {}", shard_, plan.get_source(), epoch,
                 position);
    co_return ShardRestoreReport{shard_, true, epoch, position};
  }

  // Every holder writes the same file, so that the lines keep their number of copies.
  Task<> reduce_overlapping_parts(RestorePlan& plan) {
    for (const OverlappingPart& overlapping : plan.list_overlapping_parts()) {
      const ReducePartRequest request{shard_, overlapping.part, overlapping.stored_keys,
                                      PartId(environment_.runtime.draw_random()), hash_tenants(overlapping.received)};
      for (const NodeId node : overlapping.holders) {
        auto reduced = co_await call_node(environment_.network, node, request, {.timeout = kReductionTimeout});
        if (*reduced) plan.replace_overlapping_part(overlapping, std::move(**reduced));
      }
    }
  }

  Task<ShardRestoreReport> create_empty_log(Epoch epoch) {
    std::optional<StoreEvidence> evidence;
    if (shard_.value < ShardRouter(*survey_.map).get_shard_count()) {
      co_await fence_replicas({shard_, epoch}, RestoreAction::kCreateEmptyLog);
      evidence = make_evidence();
    }
    (co_await store_.reset_log(*survey_.map, epoch, survey_.store_head.bytes, evidence)).throw_if_error();
    co_return ShardRestoreReport{shard_, true, epoch};
  }

  bool has_log() const {
    return std::ranges::any_of(survey_.reports,
                               [](const auto& pair) { return pair.second.checkpoint.epoch != Epoch(0); });
  }

  Task<> wait_for_log() {
    const TimePoint deadline = environment_.runtime.get_time() + kFirstLogTimeout;
    while (!(*decide_restore(survey_, consent_)).plan) {
      if (environment_.runtime.get_time() >= deadline)
        throw_failure(ErrorCode::kNotEnoughReplicas, "no replica has read the new log yet; repeat the command");
      co_await sleep_for(environment_.runtime, kRetryDelay);
      co_await survey_shard({shard_});
    }
  }

  Task<> restore_routing(RoutingState routing) {
    const ClusterMap& known_map = *environment_.directory.get_map();
    if (list_restorable_changes(known_map, routing).empty() && routing.fence_restore_count <= known_map.restore_count)
      co_return;
    const auto add_routing = [&routing](ClusterMap& map) {
      std::ranges::move(list_restorable_changes(map, routing), std::back_inserter(map.routing_changes));
      // Otherwise the shard would take this map for one from before its last fence.
      raise_restore_count(map, routing.fence_restore_count);
    };
    (co_await environment_.directory.update_map(add_routing)).throw_if_error();
  }

  // Replicas rebuild only from the nodes that the map lists, so a retired node that they need becomes a retiring one.
  Task<> place_sources(const RestorePlan& plan) {
    const ReplicaSet sources = plan.list_other_sources(survey_.list_placed_nodes());
    if (sources.empty()) co_return;
    const ReplicaSet& logged_nodes = plan.get_kept_chain().get_state().replicas;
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
            return std::pair(!contains_node(logged_nodes, node), survey_.reports.contains(node));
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
      auto reply = co_await call_node_paged(runtime, environment_.network, node, request, {.timeout = kFenceTimeout});
      const ErrorCode code = reply ? ErrorCode::kInternal : reply.get_error().code;
      const bool lacks_replica =
          reply ? reply->run_id == 0 && reply->retirement != EpochPosition() : code == ErrorCode::kNotReplica;
      // A node opens its replica of an added shard once it has saved the map. A give-up starts only those that it
      // names.
      const bool is_opening = lacks_replica && !consent_.given_up_nodes.empty() && runtime.get_time() < deadline &&
                              contains_node(get_placement(*environment_.directory.get_map(), shard_).replicas, node);
      if ((reply || lacks_replica) && !is_opening) {
        LogReport& report = survey_.reports[node] = reply ? std::move(*reply) : LogReport{};
        // A node without a replica may have retired, and then the placed nodes hold what it confirmed.
        if (lacks_replica) report.predecessors = survey_.list_placed_nodes();
      } else if (is_opening || runtime.get_time() < deadline) {
        co_await sleep_for(runtime, kRetryDelay);
        continue;
      } else if (code == ErrorCode::kReplicaStarting || code == ErrorCode::kDiskFailure) {
        survey_.node_errors[node] = reply.get_error().message;
      }
      co_return Ok{};
    }
  }

  Task<> survey_shard(FenceLogRequest request) {
    ClusterDirectory& directory = environment_.directory;
    survey_ = {.shard = shard_, .map = directory.get_map(), .is_store_matching = survey_.is_store_matching};
    std::set<NodeId> asked_nodes;
    TaskGroup<Ok> calls(environment_.runtime);
    do {
      for (const NodeId node : list_required_nodes(survey_, consent_, /*has_all_answers=*/calls.empty())) {
        if (asked_nodes.insert(node).second) calls.spawn_task(collect_report(node, request));
      }
    } while (co_await calls.wait_for_result());
    // No store has the epoch of a fence.
    if (request.epoch == Epoch(0)) survey_.is_store_matching = co_await does_store_match();
    survey_.store_head = *co_await store_.read_head_value();
    // A routing change that has only just been made must not be taken for a lost one.
    const auto is_ahead_of_map = [&](const auto& pair) {
      const RoutingProgress progress = pair.second.checkpoint.state.routing.get_progress();
      return std::max(progress.fence_version, progress.change_version) > directory.get_map()->get_routing_version();
    };
    if (std::ranges::any_of(survey_.reports, is_ahead_of_map)) (co_await directory.refresh_map()).throw_if_error();
    survey_.map = directory.get_map();
  }

  Task<bool> does_store_match() const {
    const Epoch highest_epoch = survey_.get_highest_epoch();
    for (const auto& [node, report] : survey_.reports) {
      const ChainPoint point = report.checkpoint.state.head;
      const LogSlice slice = *co_await store_.read_entries_after(point.position);
      if (!slice.head || slice.head->epoch < highest_epoch || !slice.head->is_epoch_confirmed(highest_epoch))
        co_return false;
      const ChainRelation relation = slice.relate_point(point);
      if (report.checkpoint.epoch == slice.head->epoch &&
          (relation == ChainRelation::kAhead || relation == ChainRelation::kForked)) {
        co_return false;
      }
    }
    co_return true;
  }

  StoreEvidence make_evidence() const {
    StoreEvidence evidence{.incarnation =
                               environment_.directory.get_store_lease().get_incarnation().value_or(StoreIncarnation())};
    for (const auto& [node, report] : survey_.reports) evidence.restored_run_ids.push_back(report.run_id);
    evidence.addresses = compute_address_checksums(*environment_.directory.get_map(), survey_.list_placed_nodes());
    return evidence;
  }

  NodeEnvironment environment_;
  ShardId shard_;
  RestoreConsent consent_;
  GiveUpId give_up_id_;
  LogStore store_;
  ShardSurvey survey_;
};

// One run of restore-log. Its coroutines throw Failure.
class ClusterRestore {
 public:
  ClusterRestore(NodeEnvironment environment, RestoreConsent consent)
      : environment_(environment),
        consent_(std::move(consent)),
        give_up_id_(environment.runtime.draw_random() | 1),
        permits_(environment.runtime, kMaxConcurrentShards) {}

  Task<std::vector<ShardRestoreReport>> run_restore() {
    const Epoch previous_epoch = co_await preview_cluster();
    if (find_late_node()) co_await preview_cluster();
    if (const auto node = find_late_node()) {
      throw_failure(ErrorCode::kConflict, "{} has sent its log but not its cluster map; repeat the command",
                    get_node_name(*environment_.directory.get_map(), *node));
    }
    if (co_await adopt_log_lineages()) co_await visit_shards(&ClusterRestore::preview_shard);
    const bool is_give_up = has_preview(&ShardPreview::is_give_up);
    // The record outranks the maps of the absent machines, so their routing changes must be lost in every shard or
    // none.
    if (!consent_.given_up_nodes.empty() && !consent_.allows_data_loss &&
        has_preview(&ShardPreview::may_lose_routing) && has_error())
      co_return list_reports();
    if (is_give_up && !has_recorded_give_up()) {
      Lineage lineage = get_lineage(*environment_.directory.get_map());
      lineage.kept_ids.push_back(give_up_id_);
      (co_await record_lineage(environment_, consent_, std::move(lineage))).throw_if_error();
    }
    if (has_recorded_give_up()) (co_await publish_lineage(environment_, consent_)).throw_if_error();
    co_await visit_shards(&ClusterRestore::restore_shard);
    const std::vector<ShardRestoreReport> reports = list_reports();
    if (previous_epoch != Epoch(0) && std::ranges::any_of(reports, &ShardRestoreReport::is_restored)) {
      // The map is all that knows a shard's epoch once its logs are lost.
      const Epoch shard_epoch = std::ranges::max(reports, {}, &ShardRestoreReport::epoch).epoch;
      (co_await record_restore(environment_, std::max(previous_epoch + 1, shard_epoch), !has_error())).throw_if_error();
    }
    co_return reports;
  }

 private:
  using ShardStep = Task<> (ClusterRestore::*)(ShardId shard);

  bool has_recorded_give_up() const { return get_lineage(*environment_.directory.get_map()).has_kept(give_up_id_); }
  bool has_preview(bool ShardPreview::* property) const {
    return std::ranges::any_of(previews_ | std::views::values, property);
  }
  bool has_error() const {
    return std::ranges::any_of(previews_, [](const auto& pair) { return !pair.second.report.error.empty(); });
  }

  std::vector<ShardRestoreReport> list_reports() const {
    std::vector<ShardRestoreReport> reports;
    reports.reserve(previews_.size());
    for (const auto& [shard, preview] : previews_) reports.push_back(preview.report);
    return reports;
  }

  // Restores the map, and previews its shards. Yields the cluster's epoch before that.
  Task<Epoch> preview_cluster() {
    MapRestoreResult result = *co_await restore_cluster_map(environment_, consent_, give_up_id_);
    map_source_nodes_.merge(result.source_nodes);
    co_await visit_shards(&ClusterRestore::preview_shard);
    co_return result.previous_epoch;
  }

  // A node that began to answer after the maps were merged. It is not missing, so nothing stops the restore, whose
  // record would then outrank the only map with the newest shards. After a give-up, select_logs checks that.
  std::optional<NodeId> find_late_node() const {
    if (has_recorded_give_up()) return std::nullopt;
    for (const NodeId node : list_present_nodes(*environment_.directory.get_map())) {
      const auto has_log = [node](const auto& pair) { return contains_node(pair.second.log_holders, node); };
      if (!map_source_nodes_.contains(node) && std::ranges::any_of(previews_, has_log)) return node;
    }
    return std::nullopt;
  }

  // A log can outlive every map that records its give-up. Yields true if the map has changed.
  Task<bool> adopt_log_lineages() {
    std::vector<HeldLineage> held{{get_lineage(*environment_.directory.get_map()), "the store"}};
    for (const auto& [shard, preview] : previews_)
      std::ranges::copy(preview.unknown_lineages, std::back_inserter(held));
    if (held.size() == 1) co_return false;
    if (has_recorded_give_up())
      throw_failure(ErrorCode::kConflict, "the logs have a further history; repeat the command");
    (co_await record_lineage(environment_, consent_, *select_lineage(held, consent_, give_up_id_))).throw_if_error();
    co_return true;
  }

  Task<> preview_shard(ShardId shard) {
    ShardRestore restore(environment_, shard, consent_, give_up_id_);
    previews_[shard] = co_await restore.preview_restore();
  }

  Task<> restore_shard(ShardId shard) {
    // A give-up has taken seconds since the preview.
    if (previews_.contains(shard) && !previews_[shard].needs_restore && !has_recorded_give_up()) co_return;
    ShardRestore restore(environment_, shard, consent_, give_up_id_);
    previews_[shard].report = co_await restore.run_restore();
  }

  Task<Ok> visit_shard(ShardStep step, ShardId shard) {
    const auto permit = co_await permits_.acquire_permit();
    try {
      co_await (this->*step)(shard);
    } catch (const Failure& failure) {
      previews_[shard] = {.report = {.shard = shard, .error = failure.what()}, .may_lose_routing = shard == ShardId(0)};
    }
    co_return Ok{};
  }

  Task<> visit_shards(ShardStep step) {
    TaskGroup<Ok> shards(environment_.runtime);
    const size_t shard_count = environment_.directory.get_map()->shards.size();
    for (ShardId shard; shard.value < shard_count; shard = shard + 1) shards.spawn_task(visit_shard(step, shard));
    while (co_await shards.wait_for_result()) {
    }
  }

  NodeEnvironment environment_;
  RestoreConsent consent_;
  GiveUpId give_up_id_;
  Semaphore permits_;
  std::set<NodeId> map_source_nodes_;
  std::map<ShardId, ShardPreview> previews_;
};

}  // namespace

Task<Result<std::vector<ShardRestoreReport>>> restore_log(NodeEnvironment environment, RestoreConsent consent) {
  ClusterRestore restore(environment, std::move(consent));
  try {
    co_return co_await restore.run_restore();
  } catch (const Failure& failure) {
    co_return failure.get_error();
  }
}

}  // namespace wintrail
