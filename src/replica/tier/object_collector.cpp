#include "replica/tier/object_collector.h"

#include <spdlog/spdlog.h>

#include "replica/tier/object_work.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr size_t kMaxBatchCount = 64;
constexpr Duration kRetryDelay = 3s;
constexpr Duration kListTimeout = 10s;
constexpr Duration kListingInterval = 10s;

ObjectAddress get_directory(const ObjectAddress& object) {
  return {object.location, object.name.substr(0, object.name.rfind('/'))};
}

// Those of the target parts, the pending upload and the obsolete objects.
std::set<ObjectAddress> list_logged_objects(const ShardState& state) {
  std::set<ObjectAddress> addresses;
  for (const LoggedPart& part : state.parts) {
    if (part.remote_object) addresses.insert(part.remote_object->address);
  }
  if (state.tier.pending_upload) addresses.insert(state.tier.pending_upload->address);
  for (const ObsoleteObject& object : state.tier.obsolete_objects) addresses.insert(object.address);
  return addresses;
}

}  // namespace

ObjectCollector::ObjectCollector(ShardCore& core, Quorum& quorum) : core_(core), quorum_(quorum) {
  tasks_.spawn_task(collect_objects());
}

Task<Result<std::set<PartId>>> ObjectCollector::serve_list(NodeId sender, ListUnusedObjectsRequest request) {
  Status status = Ok{};
  // An exchange with itself would count this machine's clock as a peer's.
  if (sender != core_.context.node) status = co_await core_.follower.catch_up_with(sender, request.log);
  if (!status) co_return status.get_error();
  const uint64_t generation = core_.log.get_generation();
  // Every writer of a stub that was obsolete by then precedes the listing.
  const Position position = std::min(request.log.head.position, core_.log.get_durable_position());
  const auto file_ids = co_await core_.directory.list_file_ids();
  if (!file_ids) co_return file_ids.get_error();
  if (status = core_.check_proposal(); !status) co_return status.get_error();
  if (generation != core_.log.get_generation() || request.log.epoch != core_.log.get_epoch())
    co_return make_error(ErrorCode::kReplicaLost, "the log of shard {} was replaced", core_.shard);
  const ShardState& state = core_.log.get_state();
  const auto is_missing = [this](const LoggedPart& part) { return core_.parts.is_missing(part); };
  std::set<PartId> ids;
  for (const ObsoleteObject& object : state.tier.obsolete_objects) {
    if (object.position <= position && !file_ids->contains(object.id) &&
        std::ranges::none_of(find_target_parts(state, object.blocks), is_missing)) {
      ids.insert(object.id);
    }
  }
  co_return ids;
}

Task<> ObjectCollector::collect_objects() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    std::vector<ObsoleteObject> objects = list_due_objects();
    if (objects.empty()) {
      problem_.clear();
      continue;
    }
    if (co_await keep_unused_objects(objects) && !objects.empty()) {
      objects.resize(std::min(objects.size(), kMaxBatchCount));
      const Status status = co_await delete_objects(std::move(objects));
      const std::string problem = status ? "" : "cannot delete an obsolete object: " + status.get_error().message;
      if (std::exchange(problem_, problem).empty() && !status) spdlog::warn("shard {}: {}", core_.shard, problem);
      if (status) continue;
    }
    co_await sleep_for(core_.context.runtime, kRetryDelay);
  }
}

std::vector<ObsoleteObject> ObjectCollector::list_due_objects() {
  const ShardState& state = core_.log.get_state();
  std::vector<ObsoleteObject> objects;
  if (state.tier.obsolete_objects.empty()) obsolete_times_.clear();
  if (state.tier.obsolete_objects.empty() || core_.get_rank() > 0) return objects;
  const TimePoint now = core_.context.get_time();
  for (const ObsoleteObject& object : state.tier.obsolete_objects) {
    // A write that arrives after the deletion leaves an object that no log names.
    if (!object.is_uncommitted ||
        now >= obsolete_times_.try_emplace(object.id, now).first->second + core_.context.options.late_write_timeout) {
      objects.push_back(object);
    }
  }
  return objects;
}

Task<Status> ObjectCollector::keep_unused_objects(std::vector<ObsoleteObject>& objects) {
  const ShardLog& log = core_.log;
  if (const Status status = core_.check_proposal(); !status) co_return status;
  const auto get_membership = [&] {
    return std::tuple(log.get_generation(), log.get_epoch(), list_logged_nodes(log.get_state()));
  };
  const auto membership = get_membership();
  for (const NodeId node : std::get<ReplicaSet>(membership)) {
    const ListUnusedObjectsRequest request{core_.shard, log.make_request_exchange(node)};
    const auto ids = co_await call_node(core_.context.network, node, request, {.timeout = kListTimeout});
    if (!ids) co_return ids.get_error();
    std::erase_if(objects, [&](const ObsoleteObject& object) { return !ids->contains(object.id); });
    if (objects.empty()) break;
  }
  if (membership == get_membership()) co_return Ok{};
  co_return make_error(ErrorCode::kConflict, "the log or the replicas have changed");
}

// However long this pauses, the names stay obsolete in every log, and are never used again.
Task<Status> ObjectCollector::delete_objects(std::vector<ObsoleteObject> objects) {
  NodeContext& context = core_.context;
  const std::string own_prefix = fmt::format("{:016x}-", context.directory.get_map()->cluster_id);
  const auto ids = co_await run_object_work(context.runtime, [client = context.objects, objects, own_prefix] {
    std::vector<PartId> deleted_ids;
    std::optional<ObjectAddress> checked_directory;
    for (const auto& [id, address, blocks, position, is_uncommitted] : objects) {
      deleted_ids.push_back(id);
      // Another cluster may need its own objects, however this log has come to name them.
      if (!address.name.starts_with(own_prefix)) continue;
      if (std::exchange(checked_directory, get_directory(address)) != get_directory(address))
        client->check_marker(address);
      client->remove_object(address, is_uncommitted);
    }
    return deleted_ids;
  });
  if (!ids) co_return ids.get_error();
  for (const PartId id : *ids) obsolete_times_.erase(id);
  (void)co_await quorum_.propose_entry(core_.log.get_state().head,
                                       {.type = EntryType::kConfirmObjectDeletion, .tier = {{.deleted_ids = *ids}}});
  co_return Ok{};
}

Task<Status> ObjectCollector::verify_absence(Position position) {
  const std::vector<ObsoleteObject>& obsolete = core_.log.get_state().tier.obsolete_objects;
  if (!obsolete.empty() && obsolete.front().position <= position) {
    co_return make_error(ErrorCode::kConflict, "{} obsolete objects await their deletion{}{}", obsolete.size(),
                         problem_.empty() ? "" : "; ", problem_);
  }
  if (!listing_status_ && core_.context.get_time() < next_listing_time_) co_return listing_status_;
  listing_status_ = co_await check_listings();
  next_listing_time_ = core_.context.get_time() + kListingInterval;
  co_return listing_status_;
}

// An object that no log names may hold the deleted rows. It may also be the last copy of a history that was given up,
// so only the operator removes it.
Task<Status> ObjectCollector::check_listings() {
  NodeContext& context = core_.context;
  const ShardState& state = core_.log.get_state();
  std::set<ObjectAddress> logged = list_logged_objects(state);
  std::set<ObjectAddress> directories;
  std::ranges::transform(logged, std::inserter(directories, directories.end()), get_directory);
  for (const LoggedPart& lost : state.lost_parts) {
    if (lost.remote_object) directories.insert(get_directory(lost.remote_object->address));
  }
  if (const ClusterMap& map = *context.directory.get_map(); map.tiering)
    directories.insert(get_shard_objects_address(map, map.tiering->location, core_.shard));
  for (const ObjectAddress& directory : directories) {
    const auto sizes = co_await run_object_work(
        context.runtime, [client = context.objects, directory] { return client->list_objects(directory); });
    if (!sizes) co_return sizes.get_error();
    logged.merge(list_logged_objects(state));
    std::vector<std::string> names;
    for (const auto& [name, byte_count] : *sizes) {
      // A directory store writes an object under its name and a suffix.
      if (!logged.contains({directory.location, name.substr(0, name.find('.'))})) names.push_back(name);
    }
    if (names.empty()) continue;
    co_return make_error(ErrorCode::kConflict,
                         "{} has {} objects that the log does not name, and that may hold the lines, such as {}",
                         directory.location, names.size(), names.front());
  }
  co_return Ok{};
}

}  // namespace wintrail
