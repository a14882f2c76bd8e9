#include "replica/removal/deletion_verifier.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "replica/log/give_up.h"
#include "replica/membership/replica_seeder.h"
#include "shard_state/deletion_fold.h"

namespace wintrail {
namespace {

constexpr Duration kVerifyTimeout = 10s;

}  // namespace

std::vector<DirectoryEntry> list_durable_entries(FileSystem& file_system, const std::string& path) {
  auto entries = capture_failure([&] { return file_system.list_directory(path); });
  if (!entries && entries.get_error().code == ErrorCode::kNotFound) return {};
  file_system.sync_directory(path);
  return *std::move(entries);
}

Task<Status> verify_node_files(NodeContext& context, ShardId shard, bool has_replica) {
  const Status status =
      co_await run_work(context.runtime, WorkClass::kTransfer,
                        [&file_system = context.file_system, shards_path = context.shards_directory,
                         data_path = context.data_directory, map = context.directory.get_map(), shard, has_replica] {
                          remove_restore_downloads(file_system, data_path);
                          for (const DirectoryEntry& entry : list_durable_entries(file_system, shards_path)) {
                            if (ShardId other; absl::SimpleAtoi(entry.name, &other.value) &&
                                               (other == shard ? !has_replica : may_be_given_up(*map, other)))
                              throw_failure(ErrorCode::kConflict, "it still has the directory of a former replica");
                          }
                        });
  if (!status) co_return status;
  co_return co_await context.recovery->verify_quarantine(shard);
}

void DeletionVerifier::start_if_due() {
  if (!core_.log.get_state().deletion_log.is_pending() || tasks_.get_task_count() > 0 || core_.get_rank() > 0) return;
  const std::optional<Position> position = find_rewritten_position(core_.log.get_state());
  if (position && *position <= core_.log.get_quorum_durable_position())
    tasks_.spawn_task(complete_deletions(*position));
}

// The position stays fixed, so that later deletions cannot postpone the completion.
Task<> DeletionVerifier::complete_deletions(Position position) {
  const uint64_t generation = core_.log.get_generation();
  const Position rewrite_position = core_.log.get_position();
  const absl::Cleanup forget_failure = [this] { failed_node_.reset(); };
  while (core_.check_proposal() && generation == core_.log.get_generation() && core_.get_rank() == 0) {
    if (!co_await verify_nodes(position) || !co_await verify_objects(position, rewrite_position)) {
      co_await core_.context.tick.wait_for_notification(kNoDeadline);
      continue;
    }
    if (generation == core_.log.get_generation() &&
        co_await quorum_.propose_entry(core_.log.get_state().head,
                                       {.type = EntryType::kCompleteDeletion, .deletion = {{.position = position}}})) {
      spdlog::info("shard {}: no file holds a line that was deleted up to position {}", core_.shard, position);
    }
    co_return;
  }
}

// Every node is asked, because a former replica keeps its files until it learns that it was replaced. The node that
// failed last comes first, so that waiting for it takes one request a round.
Task<Status> DeletionVerifier::verify_nodes(Position position) {
  const std::shared_ptr<const ClusterMap> map = core_.context.directory.get_map();
  ReplicaSet nodes = core_.log.get_state().replicas;
  for (NodeId node; node.value < map->nodes.size(); node = node + 1) {
    if (!contains_node(nodes, node)) nodes.push_back(node);
  }
  std::ranges::partition(nodes, [this](NodeId node) { return node == failed_node_; });
  for (const NodeId node : nodes) {
    const NodeRecord record = node.value < map->nodes.size() ? map->nodes[node.value] : NodeRecord{};
    if (record.state == NodeState::kRemoved || record.is_gateway_only) continue;
    const VerifyDeletionRequest request{core_.shard, core_.log.make_request_exchange(node), position};
    const Status status = co_await call_node(core_.context.network, node, request, {.timeout = kVerifyTimeout});
    if (status) continue;
    failed_node_ = node;
    failure_ = fmt::format("{}: {}", record.name, status.get_error().message);
    co_return status;
  }
  co_return Ok{};
}

// Every logged object with a deleted row was obsolete at `rewrite_position`.
Task<Status> DeletionVerifier::verify_objects(Position position, Position rewrite_position) {
  const Status status = co_await collector_.verify_absence(position, rewrite_position);
  if (status) co_return status;
  failed_node_ = core_.context.node;
  failure_ = status.get_error().message;
  co_return status;
}

Task<Status> DeletionVerifier::serve_verify(NodeId sender, VerifyDeletionRequest request) {
  const auto lock = co_await check_lock_.acquire_permit();
  Status status = Ok{};
  // An exchange with itself would count this machine's clock as a peer's.
  if (sender != core_.context.node) status = co_await core_.follower.catch_up_with(sender, request.log);
  if (status) status = core_.log.check_participation();
  if (!status) co_return status;
  core_.min_stage_position = std::max(core_.min_stage_position, request.position);

  const uint64_t generation = core_.log.get_generation();
  auto file_ids = co_await core_.directory.list_file_ids();
  if (!file_ids) co_return file_ids.get_error();
  if (generation != core_.log.get_generation()) co_return make_error(ErrorCode::kReplicaLost, "its log was replaced");
  if (!check_ || check_->generation != generation || check_->position < request.position) {
    check_ = FileCheck{generation, request.position, *file_ids};
  }
  const ShardState& state = core_.log.get_state();
  std::set<PartId>& suspect_ids = check_->suspect_ids;
  std::erase_if(suspect_ids, [&](PartId id) { return !file_ids->contains(id); });
  for (const LoggedPart& part : state.parts) suspect_ids.erase(part.id);
  for (const auto& [id, file] : list_mask_files(state.parts)) suspect_ids.erase(id);
  if (suspect_ids.empty()) co_return Ok{};
  co_return make_error(ErrorCode::kConflict, "it has yet to delete {} older files", suspect_ids.size());
}

std::string DeletionVerifier::describe_pending_work() const {
  if (failed_node_) return failure_;
  const auto part_count =
      std::ranges::count_if(core_.log.get_state().parts, [](const LoggedPart& part) { return part.mask.has_value(); });
  const std::shared_ptr<const ClusterMap> map = core_.context.directory.get_map();
  std::vector<std::string> causes;
  if (part_count > 0) {
    causes.push_back(fmt::format("{} parts await their rewrite{}", part_count,
                                 map->are_merges_paused ? ", and merges are paused" : ""));
    if (std::string loss = core_.object_scrubber.describe_loss(); !loss.empty()) causes.push_back(std::move(loss));
    if (const std::string& problem = merger_.get_rewrite_problem(); !problem.empty()) {
      causes.push_back(fmt::format("{}: {}", map->nodes.at(core_.context.node.value).name, problem));
    }
  }
  if (const Status status = core_.check_proposal(); !status) {
    causes.push_back(fmt::format("{}: {}", map->nodes.at(core_.context.node.value).name, status.get_error().message));
  }
  // A gateway asks another replica only after the first has failed.
  if (const ReplicaSet& replicas = get_placement(*map, core_.shard).replicas;
      !replicas.empty() && replicas.front() != core_.context.node) {
    causes.push_back(
        fmt::format("{}: it runs the check of all files, and does not answer or lacks a current part or mask",
                    map->nodes.at(replicas.front().value).name));
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

}  // namespace wintrail
