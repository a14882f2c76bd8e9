#include "replica/restore_log.h"

#include <spdlog/spdlog.h>

#include <set>

#include "coordination/log_store.h"
#include "replica/log_messages.h"
#include "replication/restore_plan.h"

namespace wintrail {
namespace {

constexpr Duration kFenceTimeout = 5s;
// A node that has only just started must not be taken for a lost one.
constexpr Duration kAbsenceTime = 2s;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kMaxConcurrentShards = 16;

struct CollectedLogs {
  std::map<NodeId, LogChain> chains;
  Epoch max_fenced_epoch;
  // From a node that is running and has the replica, but cannot read or write its log now.
  std::optional<Error> error;
};

Task<Ok> collect_log(NodeEnvironment environment, NodeId node, FenceLogRequest request, CollectedLogs& logs) {
  const TimePoint deadline = environment.runtime.get_time() + kAbsenceTime;
  auto reply = co_await call_node(environment.network, node, request, {.timeout = kFenceTimeout});
  while (!reply && environment.runtime.get_time() < deadline) {
    co_await sleep_for(environment.runtime, kRetryDelay);
    reply = co_await call_node(environment.network, node, request, {.timeout = kFenceTimeout});
  }
  if (!reply &&
      (reply.get_error().code == ErrorCode::kReplicaStarting || reply.get_error().code == ErrorCode::kDiskFailure)) {
    logs.error =
        make_error(ErrorCode::kNotEnoughReplicas, "node {} may hold acknowledged entries; repair or stop it: {}", node,
                   reply.get_error().message);
  }
  (void)capture_failure([&] {
    logs.chains.emplace(node, LogChain(reply->checkpoint));
    logs.max_fenced_epoch = std::max(logs.max_fenced_epoch, reply->fenced_epoch);
  });
  co_return Ok{};
}

Task<CollectedLogs> collect_logs(NodeEnvironment environment, ShardId shard, Epoch fence_epoch) {
  const ShardPlacement placement = environment.directory.get_map()->shards.at(shard.value);
  CollectedLogs logs;
  std::set<NodeId> asked_nodes;
  TaskGroup<Ok> calls(environment.runtime);
  ReplicaSet nodes = placement.replicas;
  std::ranges::copy(placement.retiring_replicas, std::back_inserter(nodes));
  do {
    // A log may name replicas that the map has forgotten.
    for (const auto& [node, chain] : logs.chains)
      std::ranges::copy(chain.get_state().replicas, std::back_inserter(nodes));
    for (const NodeId node : std::exchange(nodes, {})) {
      if (asked_nodes.insert(node).second) calls.spawn_task(collect_log(environment, node, {shard, fence_epoch}, logs));
    }
  } while (co_await calls.wait_for_result());
  co_return logs;
}

Result<NodeId> select_chain(const CollectedLogs& logs, bool allows_data_loss) {
  if (logs.error && !allows_data_loss) return *logs.error;
  return select_restored_chain(logs.chains, allows_data_loss);
}

// The store is read after the replicas, so a healthy one is never behind them.
Task<Result<bool>> does_store_match(const LogStore& store, const CollectedLogs& logs) {
  bool is_matching = true;
  for (const auto& [node, chain] : logs.chains) {
    const auto slice = co_await store.read_entries_after(chain.get_state().head.position);
    if (!slice) co_return slice.get_error();
    if (!slice->head || slice->head->epoch < std::max(chain.get_epoch(), logs.max_fenced_epoch)) co_return false;
    const ChainRelation relation = slice->relate_point(chain.get_state().head);
    is_matching &= chain.get_epoch() < slice->head->epoch ||
                   (relation != ChainRelation::kAhead && relation != ChainRelation::kForked);
  }
  co_return is_matching;
}

Task<Status> restore_shard(NodeEnvironment environment, bool allows_data_loss, ShardRestoreReport& report) {
  const LogStore store(environment.store, report.shard);
  CollectedLogs logs = co_await collect_logs(environment, report.shard, Epoch(0));
  // A fence stops the shard until the restore succeeds, so it is set only if the restore is needed and possible.
  if (const auto node = select_chain(logs, allows_data_loss); !node) co_return node.get_error();
  const auto is_matching = co_await does_store_match(store, logs);
  if (!is_matching) co_return is_matching.get_error();
  auto head = co_await store.read_head(0s);
  if (!head) co_return head.get_error();
  if (*is_matching && *head) {
    report.epoch = (*head)->epoch;
    report.position = (*head)->point.position;
    co_return Ok{};
  }

  Epoch epoch = std::max(logs.max_fenced_epoch, *head ? (*head)->epoch : Epoch(0));
  for (const auto& [node, chain] : logs.chains) epoch = std::max(epoch, chain.get_epoch());
  epoch = epoch + 1;
  logs = co_await collect_logs(environment, report.shard, epoch);
  const auto node = select_chain(logs, allows_data_loss);
  if (!node) co_return node.get_error();
  Checkpoint checkpoint = logs.chains.at(*node).make_checkpoint();
  head = co_await store.read_head(0s);
  if (!head) co_return head.get_error();
  if (checkpoint.epoch >= epoch || logs.max_fenced_epoch > epoch || (*head && (*head)->epoch >= epoch)) {
    co_return make_error(ErrorCode::kConflict, "another restore-log is running");
  }
  checkpoint.epoch = report.epoch = epoch;
  report.position = checkpoint.state.head.position;
  if (const Status status = co_await store.replace_log(*head, std::move(checkpoint)); !status) co_return status;
  spdlog::warn("shard {}: restored position {} from node {} as epoch {}", report.shard, report.position, *node, epoch);
  report.is_restored = true;
  co_return Ok{};
}

Task<ShardRestoreReport> report_restore(NodeEnvironment environment, ShardId shard, bool allows_data_loss,
                                        Semaphore& permits) {
  const auto permit = co_await permits.acquire_permit();
  ShardRestoreReport report{shard};
  const Status status = co_await restore_shard(environment, allows_data_loss, report);
  if (!status) report.error = status.get_error().message;
  co_return report;
}

}  // namespace

Task<Result<std::vector<ShardRestoreReport>>> restore_log(NodeEnvironment environment, bool allows_data_loss) {
  co_await collect_cluster_maps(environment);
  const auto known_map = environment.directory.get_map();
  if (const Status status = co_await environment.directory.restore_map(); !status) co_return status.get_error();
  co_await collect_cluster_maps(environment);
  std::vector<ShardRestoreReport> reports(environment.directory.get_map()->shards.size());
  Semaphore permits(environment.runtime, kMaxConcurrentShards);
  TaskGroup<ShardRestoreReport> shards(environment.runtime);
  for (uint32_t index = 0; index < reports.size(); ++index) {
    shards.spawn_task(report_restore(environment, ShardId(index), allows_data_loss, permits));
  }
  while (auto report = co_await shards.wait_for_result()) reports[report->shard.value] = *report;
  if (known_map && std::ranges::any_of(reports, &ShardRestoreReport::is_restored)) {
    // A rollback can leave the map intact, and the cluster's epoch must show that restore too.
    const Status status = co_await environment.directory.update_map(
        [epoch = known_map->epoch + 1](ClusterMap& map) { map.epoch = std::max(map.epoch, epoch); });
    if (!status) co_return status.get_error();
    co_await collect_cluster_maps(environment);
  }
  co_return reports;
}

Task<> collect_cluster_maps(NodeEnvironment environment) {
  const auto map = environment.directory.get_map();
  if (!map) co_return;
  const ClusterMapRequest request{*map};
  TaskGroup<Result<ClusterMap>> calls(environment.runtime);
  for (uint32_t index = 0; index < map->nodes.size(); ++index) {
    if (map->nodes[index].state != NodeState::kRemoved) {
      calls.spawn_task(call_node(environment.network, NodeId(index), request));
    }
  }
  while (auto reply = co_await calls.wait_for_result()) {
    if (*reply) environment.directory.adopt_map(std::move(**reply));
  }
}

}  // namespace wintrail
