#include "recovery/node_recovery.h"

#include "recovery/branch_recovery.h"
#include "recovery/deletion_replay.h"
#include "recovery/given_up_shard.h"
#include "recovery/lost_part_replacer.h"
#include "recovery/quarantine_run.h"
#include "recovery/row_search.h"
#include "replica/log/give_up.h"
#include "replica/replica_registry.h"

namespace wintrail {
namespace {

class ShardComponents final : public ShardRecovery {
 public:
  ShardComponents(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, SnapshotSource& snapshots,
                  BlockQuarantine& quarantine)
      : core_(core),
        quorum_(quorum),
        snapshots_(snapshots),
        quarantine_(quarantine),
        comparison_(core),
        branch_recovery_(core, quorum, deduplicator, comparison_, quarantine),
        lost_part_replacer_(core, quorum, deduplicator),
        deletion_replay_(core, quorum, snapshots, comparison_, quarantine) {}

  Task<std::optional<BranchPoint>> locate_branch(const LogChain& kept) override {
    return comparison_.locate_branch(kept);
  }
  Task<bool> quarantine_given_up_shard() override { return wintrail::quarantine_given_up_shard(core_, quarantine_); }

  Task<Result<bool>> serve_request(NodeId /*sender*/, AppendBlockRequest request) {
    return branch_recovery_.serve_append(std::move(request));
  }
  Task<Result<std::optional<ReducedPart>>> serve_request(NodeId /*sender*/, ReducePartRequest request) {
    return branch_recovery_.serve_reduction(std::move(request));
  }
  Task<Result<BlockDigests>> serve_request(NodeId /*sender*/, CompareBlockRequest request) {
    return comparison_.serve_comparison(std::move(request));
  }
  Task<Result<bool>> serve_request(NodeId sender, CheckLostPartRequest request) {
    return lost_part_replacer_.serve_check(sender, std::move(request));
  }
  Task<Result<RowSearchResult>> serve_request(NodeId /*sender*/, SearchRowsRequest request) {
    return serve_row_search(core_, snapshots_, std::move(request));
  }
  Task<Result<uint64_t>> serve_request(NodeId /*sender*/, FenceRecoveryRequest request) {
    return serve_recovery_fence(core_, quorum_, request.run_id);
  }
  Task<Status> serve_request(NodeId sender, ReplayDeletionRequest request) {
    return deletion_replay_.serve_replay(sender, std::move(request));
  }

 private:
  ShardCore& core_;
  Quorum& quorum_;
  SnapshotSource& snapshots_;
  BlockQuarantine& quarantine_;
  BlockComparison comparison_;
  BranchRecovery branch_recovery_;
  LostPartReplacer lost_part_replacer_;
  DeletionReplay deletion_replay_;
};

template <class Request>
Task<Result<typename Request::Reply>> serve_shard_request(ReplicaRegistry& registry, NodeId sender, Request request) {
  const auto replica = registry.find_open_replica(request.shard);
  if (!replica) co_return replica.get_error();
  co_return co_await static_cast<ShardComponents&>((*replica)->get_recovery())
      .serve_request(sender, std::move(request));
}

template <class... Requests>
void serve_shard_requests(Network& network, ReplicaRegistry& registry) {
  (serve_requests<Requests>(network, std::bind_front(serve_shard_request<Requests>, std::ref(registry))), ...);
}

// Without the filter of a deletion, nobody can tell whether a quarantined block holds a deleted line.
void check_quarantined_files(FileSystem& file_system, const std::string& path,
                             const std::shared_ptr<const ClusterMap>& map, ShardId shard) {
  for (const DirectoryEntry& entry : list_durable_entries(file_system, path)) {
    if (const auto other = parse_quarantined_shard(entry.name);
        other && (*other == shard || may_be_given_up(*map, *other)))
      throw_failure(ErrorCode::kConflict, "recover and remove {}/{}", path, entry.name);
  }
}

class NodeComponents final : public NodeRecovery {
 public:
  explicit NodeComponents(NodeContext& context)
      : context_(context), quarantine_(context, context.data_directory, context.statistics) {}

  std::unique_ptr<ShardRecovery> create_shard_recovery(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator,
                                                       SnapshotSource& snapshots) override {
    return std::make_unique<ShardComponents>(core, quorum, deduplicator, snapshots, quarantine_);
  }

  void start_serving(ReplicaRegistry& registry) override {
    serve_shard_requests<AppendBlockRequest, ReducePartRequest, CompareBlockRequest, CheckLostPartRequest,
                         ReplayDeletionRequest, SearchRowsRequest, FenceRecoveryRequest>(context_.network, registry);
  }

  Task<Status> verify_quarantine(ShardId shard) override {
    return run_work(context_.runtime, WorkClass::kTransfer,
                    std::bind_front(check_quarantined_files, std::ref(context_.file_system), quarantine_.get_path(),
                                    context_.directory.get_map(), shard));
  }

 private:
  NodeContext& context_;
  BlockQuarantine quarantine_;
};

}  // namespace

std::unique_ptr<NodeRecovery> create_node_recovery(NodeContext& context) {
  return std::make_unique<NodeComponents>(context);
}

}  // namespace wintrail
