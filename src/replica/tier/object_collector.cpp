#include "replica/tier/object_collector.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "coordination/map_ancestry.h"
#include "coordination/placement.h"
#include "replica/tier/cluster_announcer.h"
#include "replica/tier/object_work.h"
#include "shard_state/log_report.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr size_t kMaxBatchCount = 64;
// That many mean an outage, in which each further request may take its whole timeout.
constexpr size_t kMaxConsecutiveFailureCount = 3;
constexpr Duration kRetryDelay = 3s;
// Each replica waits this much longer than the one before it, whose credentials may be bad.
constexpr Duration kTakeoverDelay = 10s;
// A shorter wait for a node is no problem of the shard: the status already shows that node.
constexpr Duration kMaxUnreportedWait = 10min;
constexpr Duration kListTimeout = 10s;
constexpr Duration kListingInterval = 10s;

ObjectAddress get_directory(const ObjectAddress& object) {
  return {object.location, object.name.substr(0, object.name.rfind('/'))};
}

// Those of the target parts and the pending upload.
std::set<ObjectAddress> list_needed_objects(const ShardState& state) {
  std::set<ObjectAddress> addresses;
  for (const LoggedPart& part : state.parts) {
    if (part.remote_object) addresses.insert(part.remote_object->address);
  }
  if (state.tier.pending_upload) addresses.insert(state.tier.pending_upload->address);
  return addresses;
}

std::set<ObjectAddress> list_logged_objects(const ShardState& state) {
  std::set<ObjectAddress> addresses = list_needed_objects(state);
  for (const ObsoleteObject& object : state.tier.obsolete_objects) addresses.insert(object.address);
  return addresses;
}

// The directories of the shards that `map` lacks. `sizes` lists the cluster's directory: a bucket yields its objects,
// and a file system its subdirectories.
std::set<ObjectAddress> list_removed_shard_directories(const ClusterMap& map, const std::string& location,
                                                       const ObjectSizes& sizes) {
  std::set<ObjectAddress> directories;
  for (const auto& [name, byte_count] : sizes) {
    uint32_t index = 0;
    const auto parsed = std::from_chars(name.data() + name.find('/') + 1, name.data() + name.size(), index);
    if (parsed.ec == std::errc() && index >= map.shards.size())
      directories.insert(get_shard_objects_address(map, location, ShardId(index)));
  }
  return directories;
}

}  // namespace

Status check_collection(const NodeContext& context, GiveUpId lineage_id) {
  const ClusterMap& map = *context.directory.get_map();
  if (get_lineage(map).get_id() != lineage_id)
    return make_error(ErrorCode::kLogDiverged, "its history is from another give-up");
  if (!is_collection_suspended(map)) return context.directory.check_lineage();
  return make_error(ErrorCode::kConflict,
                    "a given-up disk may still need the obsolete objects; once each such disk has returned or is "
                    "erased, run: wintrail admin resume-collection");
}

ObjectCollector::ObjectCollector(ShardCore& core, Quorum& quorum) : core_(core), quorum_(quorum) {
  tasks_.spawn_task(collect_objects());
}

Task<Result<ListUnusedObjectsRequest::Reply>> ObjectCollector::serve_list(NodeId sender,
                                                                          ListUnusedObjectsRequest request) {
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
  // A log can outlive every map that records its give-up.
  if (!get_lineage(*core_.context.directory.get_map()).descends_from(find_log_lineage(state.epoch_starts)))
    co_return make_error(ErrorCode::kLogDiverged, "the cluster map lacks a give-up; run wintrail admin restore-log");
  const auto is_missing = [this](const LoggedPart& part) { return core_.parts.is_missing(part); };
  std::set<PartId> ids;
  for (const ObsoleteObject& object : state.tier.obsolete_objects) {
    if (object.position <= position && !file_ids->contains(object.id) &&
        std::ranges::none_of(find_target_parts(state, object.blocks), is_missing)) {
      ids.insert(object.id);
    }
  }
  co_return std::optional(std::move(ids));
}

Task<> ObjectCollector::collect_objects() {
  NodeContext& context = core_.context;
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    std::vector<ObsoleteObject> objects = list_due_objects();
    if (objects.empty()) {
      wait_reason_.clear();
      problem_.clear();
      continue;
    }
    const TimePoint report_time = obsolete_times_.at(objects.front().id) + kMaxUnreportedWait;
    Status status = co_await keep_unused_objects(objects);
    bool has_other_cluster = false;
    if (status && !objects.empty()) {
      status = co_await check_sole_cluster(context);
      has_other_cluster = !status && status.get_error().code == ErrorCode::kConflict;
    }
    const bool is_deleting = status && !objects.empty();
    if (is_deleting) {
      // Objects that the storage refuses to delete must not keep the others out of the batch.
      std::ranges::rotate(objects,
                          objects.begin() + static_cast<ptrdiff_t>(context.runtime.draw_random() % objects.size()));
      objects.resize(std::min(objects.size(), kMaxBatchCount));
      status = co_await delete_objects(std::move(objects));
    }
    wait_reason_ = status ? "" : fmt::format("cannot delete an obsolete object: {}", status.get_error().message);
    const bool needs_operator = is_deleting || has_other_cluster ||
                                is_collection_suspended(*context.directory.get_map()) ||
                                context.get_time() >= report_time;
    set_problem(needs_operator ? wait_reason_ : "");
    if (!is_deleting || !status) co_await sleep_for(context.runtime, kRetryDelay);
  }
}

void ObjectCollector::set_problem(std::string problem) {
  if (problem_.empty() && !problem.empty()) spdlog::warn("shard {}: {}", core_.shard, problem);
  problem_ = std::move(problem);
}

std::vector<ObsoleteObject> ObjectCollector::list_due_objects() {
  const TimePoint now = core_.context.get_time();
  const std::map<PartId, TimePoint> known_times = std::exchange(obsolete_times_, {});
  const size_t rank = core_.get_rank();
  std::vector<ObsoleteObject> objects;
  if (rank == core_.context.get_placement(core_.shard).replicas.size()) return objects;
  for (const ObsoleteObject& object : core_.log.get_state().tier.obsolete_objects) {
    const TimePoint time = obsolete_times_[object.id] =
        known_times.contains(object.id) ? known_times.at(object.id) : now;
    // A write that arrives after the deletion leaves an object that no log names.
    const Duration write_timeout = object.is_write_final ? 0s : core_.context.options.late_write_timeout;
    if (now >= time + write_timeout + (static_cast<int>(rank) * kTakeoverDelay)) objects.push_back(object);
  }
  return objects;
}

// Every node is asked, because a former replica, or one that a rollback has hidden, may hold a log that a restore
// keeps.
Task<Status> ObjectCollector::keep_unused_objects(std::vector<ObsoleteObject>& objects) {
  const ShardLog& log = core_.log;
  const std::shared_ptr<const ClusterMap> map = core_.context.directory.get_map();
  const GiveUpId lineage_id = get_lineage(*map).get_id();
  if (const Status status = check_collection(core_.context, lineage_id); !status) co_return status;
  if (const Status status = core_.check_proposal(); !status) co_return status;
  const auto get_membership = [&] {
    return std::tuple(log.get_generation(), log.get_epoch(), list_logged_nodes(log.get_state()));
  };
  const auto membership = get_membership();
  const ReplicaSet& replicas = std::get<ReplicaSet>(membership);
  ReplicaSet nodes = replicas;
  std::ranges::copy_if(list_storage_nodes(*map), std::back_inserter(nodes),
                       [&](NodeId node) { return !contains_node(replicas, node); });
  std::ranges::partition(nodes, [this](NodeId node) { return node == failed_node_; });
  for (const NodeId node : nodes) {
    const ListUnusedObjectsRequest request{core_.shard, log.make_request_exchange(node), lineage_id};
    auto reply = co_await call_node(core_.context.network, node, request, {.timeout = kListTimeout});
    if (reply && !*reply && contains_node(replicas, node)) reply = make_error(ErrorCode::kNotReplica, "it has no log");
    if (!reply) {
      failed_node_ = node;
      co_return make_error(reply.get_error().code, "{} may still need it: {}",
                           node.value < map->nodes.size() ? map->nodes[node.value].name : "a replica",
                           reply.get_error().message);
    }
    if (*reply) std::erase_if(objects, [&](const ObsoleteObject& object) { return !(*reply)->contains(object.id); });
    if (objects.empty()) break;
  }
  failed_node_.reset();
  if (membership == get_membership()) co_return Ok{};
  co_return make_error(ErrorCode::kConflict, "the log or the replicas have changed");
}

// However long this pauses, the names stay obsolete in every log, and are never used again.
Task<Status> ObjectCollector::delete_objects(std::vector<ObsoleteObject> objects) {
  NodeContext& context = core_.context;
  const std::string own_prefix = fmt::format("{:016x}-", context.directory.get_map()->cluster_id);
  const ShardState& state = core_.log.get_state();
  const std::set<ObjectAddress> needed = list_needed_objects(state);
  for (const ObsoleteObject& object : objects) {
    if (needed.contains(object.address))
      co_return make_error(ErrorCode::kInternal, "the log still names the obsolete object {}", object.address.name);
  }
  const auto outcome = co_await run_object_work(context.runtime, [client = context.objects, objects, own_prefix] {
    std::pair<std::vector<PartId>, Status> result{{}, Ok{}};
    auto& [deleted_ids, last_failure] = result;
    std::optional<ObjectAddress> checked_directory;
    size_t failure_count = 0;
    for (const ObsoleteObject& object : objects) {
      const Status status = capture_failure([&] {
        // Another cluster may need its own objects, however this log has come to name them.
        if (!object.address.name.starts_with(own_prefix)) return;
        if (checked_directory != get_directory(object.address)) client->check_marker(object.address);
        checked_directory = get_directory(object.address);
        client->remove_object(object.address, object.is_uncommitted);
      });
      if (status) deleted_ids.push_back(object.id);
      if (!status) last_failure = status;
      failure_count = status ? 0 : failure_count + 1;
      if (failure_count == kMaxConsecutiveFailureCount) break;
    }
    return result;
  });
  if (!outcome) co_return outcome.get_error();
  if (!outcome->first.empty()) {
    (void)co_await quorum_.propose_entry(
        state.head, {.type = EntryType::kConfirmObjectDeletion, .tier = {{.deleted_ids = outcome->first}}});
  }
  co_return outcome->second;
}

Task<Status> ObjectCollector::verify_absence(Position deletion_position, Position rewrite_position) {
  // A pending upload's source has no deleted row. So the wait for a later upload's write delays no earlier deletion.
  const auto count = std::ranges::count_if(core_.log.get_state().tier.obsolete_objects, [&](const auto& object) {
    return object.position <= (object.is_uncommitted ? deletion_position : rewrite_position);
  });
  if (count > 0) {
    co_return make_error(ErrorCode::kConflict, "{} obsolete objects await their deletion{}{}", count,
                         wait_reason_.empty() ? "" : "; ", wait_reason_);
  }
  if (!listing_status_ && core_.context.get_time() < next_listing_time_) co_return listing_status_;
  listing_status_ = co_await check_listings();
  next_listing_time_ = core_.context.get_time() + kListingInterval;
  co_return listing_status_;
}

Task<Result<ListObjectsRequest::Reply>> ObjectCollector::list_directory(ObjectAddress directory) {
  const auto sizes = co_await list_objects(core_.context, directory);
  if (sizes) co_return sizes;
  for (const NodeId peer : core_.log.list_peers()) {
    auto peer_sizes = co_await call_node(core_.context.network, peer, ListObjectsRequest{directory},
                                         {.timeout = kListTimeout, .is_bulk = true});
    if (peer_sizes) co_return peer_sizes;
  }
  co_return sizes;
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
  if (const std::shared_ptr<const ClusterMap> map = context.directory.get_map(); map->tiering) {
    const ObjectAddress own_directory = get_shard_objects_address(*map, map->tiering->location, core_.shard);
    directories.insert(own_directory);
    // No log is left of a shard that a give-up has removed, so shard 0 answers for its objects.
    if (core_.shard == ShardId(0) && get_lineage(*map).get_id() != GiveUpId()) {
      const auto sizes = co_await list_directory(get_directory(own_directory));
      if (!sizes) co_return sizes.get_error();
      directories.merge(list_removed_shard_directories(*map, own_directory.location, *sizes));
    }
  }
  for (const ObjectAddress& directory : directories) {
    const auto sizes = co_await list_directory(directory);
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
