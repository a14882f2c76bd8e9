#include "simulation/convergence.h"

#include <re2/re2.h>

#include <algorithm>

#include "replica/parts/part_set.h"
#include "shard_state/deletion_fold.h"

namespace wintrail {
namespace {

constexpr Duration kPollInterval = 200ms;

// A deletion waits for paused merges, for a node or a bucket that is down, and for the operator to remove quarantined
// blocks and the objects that no log names.
bool can_complete_deletions(CheckedCluster& cluster) {
  if (cluster.get_bucket().faults.refusal_probability == 1) return false;
  return !cluster.get_newest_map().are_merges_paused && std::ranges::all_of(cluster.get_nodes(), [&](NodeId node) {
    return cluster.find_process(node) != nullptr &&
           std::ranges::none_of(cluster.get_disk(node).list_file_paths(),
                                [](const std::string& path) { return path.starts_with(kQuarantineDirectory); });
  });
}

std::optional<std::string> find_replica_divergence(CheckedCluster& cluster, NodeId node, ShardId shard,
                                                   const ReplicaSet& replicas) {
  const auto head = cluster.get_store_head(shard);
  if (!head) return "has no log in the store";
  const auto status = cluster.get_replica_status(node, shard, StatusDetail::kParts);
  if (!status) return status.get_error().message;
  if (status->state != ReplicaState::kActive || !status->accepts_inserts) return "is not active";
  if (!status->problem.empty()) return status->problem;
  if (status->epoch != head->epoch || status->position != head->point.position) return "is not at the store's head";
  if (cluster.get_options().has_coordinators && !cluster.has_store_evidence(node, shard))
    return "has no evidence in the store";
  const ShardRouter& router = cluster.find_process(node)->batch_router->get_router();
  if (status->confirmed_routing.fence_version != router.get_fence_version(shard)) return "has not confirmed its fence";
  if (status->routing.change_version > router.get_version()) return "has a routing change that the map lacks";
  if (status->pending_part_count > 0) return "has pending parts";
  if (status->has_pending_deletion && can_complete_deletions(cluster) &&
      !cluster.get_object_checker().has_unreferenced_object(shard, head->point))
    return "has a pending deletion";
  if (!have_same_nodes(status->replicas, replicas)) return "has another replica set than the map";
  const auto first_status = cluster.get_replica_status(replicas.front(), shard, StatusDetail::kParts);
  if (status->parts != first_status->parts) return "has other parts than the first replica";

  const DurableReplica& durable = cluster.get_checker().get_inventory().get_replica(node, shard);
  if (durable.head != head->point) return "has no durable log up to the head";
  const std::set durable_parts(durable.parts.begin(), durable.parts.end());
  for (const LoggedPart& part : status->parts) {
    if (!durable_parts.contains({part.id, part.summary.checksum})) return "has no intact " + format_part_name(part);
    if (part.mask && !durable_parts.contains({part.mask->file_id, part.mask->checksum})) {
      return "has no intact mask of " + format_part_name(part);
    }
  }
  return std::nullopt;
}

bool is_retirement_record(const ClusterOptions& options, const std::string& path, std::string_view contents) {
  static const RE2 kPattern(fmt::format(R"({}/retired-(\d+)-\d+-\d+)", kDataDirectory));
  uint32_t shard = 0;
  return contents.empty() && RE2::FullMatch(path, kPattern, &shard) && shard < options.get_max_shard_count();
}

std::optional<std::string> find_garbage(CheckedCluster& cluster,
                                        const std::map<NodeId, std::vector<std::string>>& old_paths) {
  const ClusterMap map = cluster.get_newest_map();
  for (const auto& [node, paths] : old_paths) {
    std::set<std::string> expected_paths{fmt::format("{}/cluster_map", kDataDirectory)};
    for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
      const auto status = cluster.get_replica_status(node, shard, StatusDetail::kFiles);
      if (!status || !contains_node(map.shards[shard.value].replicas, node)) continue;
      expected_paths.insert(get_shard_directory(shard) + "/log");
      for (const PartFileStatus& file : status->files) {
        if (std::ranges::count(status->parts, file.id, &LoggedPart::id) > 0 ||
            list_mask_files(status->parts).contains(file.id))
          expected_paths.insert(file.path);
      }
    }
    for (const std::string& path : paths) {
      const auto contents = cluster.get_disk(node).find_contents(path);
      if (contents && !expected_paths.contains(path) && !path.starts_with(kQuarantineDirectory) &&
          path.find("/inferred_retirements") == std::string::npos &&
          !is_retirement_record(cluster.get_options(), path, *contents))
        return fmt::format("node {} keeps {}", node, path);
    }
  }
  const uint64_t retention = cluster.get_options().replica.log_retention_entries;
  const size_t max_key_count = 3 + map.shards.size() * (3 + retention + retention / 16 + 8);
  const size_t key_count = cluster.get_store().get_image().size();
  if (key_count > max_key_count)
    return fmt::format("the store has {} keys; at most {} expected", key_count, max_key_count);
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_divergence(CheckedCluster& cluster, std::optional<NodeId> absent_node) {
  cluster.get_checker().check_disks();
  const ClusterMap map = cluster.get_newest_map();
  for (const NodeId node : cluster.get_nodes()) {
    const NodeProcess* const process = cluster.find_process(node);
    if (node != absent_node &&
        (process == nullptr || *process->directory->get_map() != map || process->directory->is_store_behind())) {
      return fmt::format("node {} and the store do not both have the newest cluster map", node);
    }
  }
  if (map.is_rebalancing) return "a rebalance has not ended";
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const ShardPlacement& placement = map.shards[shard.value];
    if (!placement.retiring_replicas.empty()) return fmt::format("shard {} has an unfinished move", shard);
    for (const NodeId node : placement.replicas) {
      if (const auto problem = find_replica_divergence(cluster, node, shard, placement.replicas)) {
        return fmt::format("shard {} on node {}: {}", shard, node, *problem);
      }
    }
    for (const NodeId node : cluster.get_nodes()) {
      if (!contains_node(placement.replicas, node) && cluster.get_replica_status(node, shard)) {
        return fmt::format("node {} keeps its retired replica of shard {}", node, shard);
      }
    }
  }
  return cluster.get_checker().find_unrecovered_block(cluster.get_newest_map());
}

bool check_garbage_collection(CheckedCluster& cluster) {
  std::map<NodeId, std::vector<std::string>> old_paths;
  for (const NodeId node : cluster.get_nodes()) {
    if (cluster.find_process(node) != nullptr) old_paths[node] = cluster.get_disk(node).list_file_paths();
  }
  const auto find_problem = [&] { return find_garbage(cluster, old_paths); };
  for (uint64_t count = 0; count < 2 * kMergeStagePositions && find_problem(); ++count) {
    for (ShardId shard; shard.value < ShardRouter(cluster.get_newest_map()).get_shard_count(); shard = shard + 1) {
      const NodeId writer = cluster.get_newest_map().shards[shard.value].replicas.front();
      (void)cluster.run_call(cluster.insert_at_writer(writer, cluster.make_piece(shard)));
    }
  }
  return wait_until_solved(cluster, find_problem);
}

bool wait_until_solved(CheckedCluster& cluster, const std::function<std::optional<std::string>()>& find_problem,
                       Duration timeout) {
  const TimePoint deadline = cluster.get_time() + timeout;
  while (!cluster.get_checker().get_violation()) {
    const auto problem = find_problem();
    if (!problem) return true;
    if (cluster.get_time() >= deadline) {
      cluster.get_checker().report_violation("P3: after {} s, {}", convert_to_seconds(timeout), *problem);
    }
    cluster.run_for(kPollInterval);
  }
  return false;
}

Result<std::vector<PieceId>> read_shard_pieces(CheckedCluster& cluster, NodeId node, ShardId shard,
                                               ReadRequirement requirement) {
  const SnapshotResult snapshot = cluster.run_call(cluster.read_shard(node, shard, requirement));
  return capture_failure([&] {
    std::vector<PieceId> pieces;
    for (const VisiblePart& visible : (*snapshot)->parts) {
      const auto contents = cluster.find_part_contents(node, visible);
      if (!contents) throw_failure(ErrorCode::kNotFound, "part {} is missing", format_part_name(visible.part));
      std::ranges::copy(read_part_pieces(*contents, visible.mask.get()), std::back_inserter(pieces));
    }
    return pieces;
  });
}

Result<std::multiset<PieceId>> read_cluster_pieces(CheckedCluster& cluster) {
  const ClusterMap map = cluster.get_newest_map();
  std::multiset<PieceId> all_pieces;
  for (ShardId shard; shard.value < ShardRouter(map).get_shard_count(); shard = shard + 1) {
    const auto pieces = read_shard_pieces(cluster, map.shards[shard.value].replicas.front(), shard);
    if (!pieces) return pieces.get_error();
    all_pieces.insert(pieces->begin(), pieces->end());
  }
  return all_pieces;
}

std::string describe_replicas(CheckedCluster& cluster) {
  constexpr std::array kStateNames = {"starting", "active", "lost"};
  const ClusterMap map = cluster.get_newest_map();
  std::string text;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const ShardPlacement& placement = map.shards[shard.value];
    const StoreHead head = cluster.get_store_head(shard).value_or(StoreHead{});
    text += fmt::format("shard {}: store at {} of epoch {}; map {} of epoch {} has replicas [{}], retiring [{}]{}\n",
                        shard, head.point.position, head.epoch, map.version, map.epoch,
                        fmt::join(placement.replicas, " "), fmt::join(placement.retiring_replicas, " "),
                        placement.absent_replica ? fmt::format(", absent {}", placement.absent_replica->node) : "");
    for (const NodeId node : cluster.get_nodes()) {
      const auto status = cluster.get_replica_status(node, shard);
      text += !status ? fmt::format("  {}\n", status.get_error().message)
                      : fmt::format("  node {}: {}, epoch {}, log {}, visible {}, replicas [{}], {} pending; {}\n",
                                    node, kStateNames.at(static_cast<size_t>(status->state)), status->epoch,
                                    status->log_position, status->position, fmt::join(status->replicas, " "),
                                    status->pending_part_count, status->problem);
    }
  }
  return text;
}

}  // namespace wintrail
