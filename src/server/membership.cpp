#include "server/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "coordination/placement.h"
#include "net/socket.h"

namespace wintrail {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kStoreTimeout = 2s;
// Successful reads, kRetryInterval apart, that must find a challenge unanswered.
constexpr int kChallengeReadCount = 5;
// Exists once another process has taken this node's name, and holds its peer address.
constexpr const char* kSupersededFileName = "superseded_by";
// Exists from before this node registers a new address until the old process's map lease has ended.
constexpr const char* kMovedFileName = "address_changed";

// A shard's acknowledgements count on its replicas being on different machines.
Status check_machine(const ClusterMap& map, NodeId node, const std::string& machine) {
  const NodeRecord& record = map.nodes.at(node.value);
  if (record.machine == machine) return Ok{};
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const ShardPlacement& placement = map.shards[shard.value];
    ReplicaSet replicas = placement.replicas;
    if (placement.absent_replica) replicas.push_back(placement.absent_replica->node);
    for (const NodeId peer : replicas) {
      if (map.nodes[peer.value].machine != machine || !contains_node(replicas, node)) continue;
      return make_error(ErrorCode::kConflict,
                        "{0} cannot move to machine {1}, where {2} has another replica of shard {3}; start it with "
                        "--machine {4}, and drain one of the two",
                        record.name, machine, map.nodes[peer.value].name, shard, record.machine);
    }
  }
  return Ok{};
}

Task<bool> accepts_connections(EventLoop& loop, std::string address) {
  try {
    co_await connect_socket(loop, parse_host_and_port(address), loop.get_time() + kConnectTimeout);
    co_return true;
  } catch (const Failure&) {
    co_return false;
  }
}

std::string format_challenge_key(NodeId node) { return fmt::format("name_challenges/{}", node); }

// Writes a key that a running process of `node` deletes. It waits for the store, as a registration would.
Task<bool> is_challenge_answered(Runtime& runtime, KeyValueStore& store, NodeId node) {
  const std::string key = format_challenge_key(node);
  while (!co_await store.execute_transaction({.puts = {{key, "1"}}}, kStoreTimeout)) {
    spdlog::warn("waiting for the store, to learn whether another process still runs under this node's name");
    co_await sleep_for(runtime, kRetryInterval);
  }
  for (int read_count = 0; read_count < kChallengeReadCount;) {
    co_await sleep_for(runtime, kRetryInterval);
    const auto result = co_await store.execute_transaction({.reads = {{key}}}, kStoreTimeout);
    if (!result) continue;
    if (result->reads.at(0).empty()) co_return true;
    ++read_count;
  }
  co_return false;
}

Task<> try_map_update(Runtime& runtime, ClusterDirectory& directory, std::function<void(ClusterMap&)> change) {
  const Status status = co_await directory.update_map(std::move(change));
  if (status) co_return;
  spdlog::warn("cannot register this node in the cluster map yet: {}", status.get_error().message);
  co_await sleep_for(runtime, kRetryInterval);
}

}  // namespace

Task<Result<NodeId>> join_cluster(Runtime& runtime, ClusterDirectory& directory, NodeRecord record,
                                  bool has_new_data_directory) {
  const auto has_map = [&] { return directory.get_map() != nullptr; };
  while (!co_await directory.get_change_signal().wait_until(runtime.get_time() + 10s, has_map)) {
    spdlog::warn("waiting for the cluster map; check the coordinators, --store-endpoints and --cluster-id");
  }
  for (;;) {
    const std::shared_ptr<const ClusterMap> map = directory.get_map();
    const Result<NodeId> node = capture_failure([&] { return find_node(*map, record.name); });
    if (node) co_return node;
    if (!has_new_data_directory && std::ranges::count(map->nodes, record.name, &NodeRecord::name) > 0) {
      co_return make_error(ErrorCode::kConflict, "{} {}; empty its data directory to rejoin", record.name,
                           kRemovalNotice);
    }
    co_await try_map_update(runtime, directory, [&](ClusterMap& new_map) { add_node(new_map, record); });
  }
}

Task<Status> wait_for_displacement(ClusterDirectory& directory, NodeId node, NodeRecord record) {
  const auto has_later_id = [&] {
    return std::ranges::any_of(directory.get_map()->nodes | std::views::drop(node.value + 1),
                               [&](const NodeRecord& other) {
                                 return other.name == record.name && other.peer_address == record.peer_address &&
                                        other.state != NodeState::kRemoved;
                               });
  };
  const auto get_owner_name = [&] { return directory.get_map()->nodes.at(node.value).name; };
  co_await directory.get_change_signal().wait_until(kNoDeadline,
                                                    [&] { return get_owner_name() != record.name || has_later_id(); });
  co_return make_error(
      ErrorCode::kConflict, "{} started as node {} of an old cluster map, but that id belongs to {}; start it again",
      record.name, node, get_owner_name() == record.name ? "its removed predecessor" : get_owner_name());
}

Task<Status> maintain_membership(Runtime& runtime, ClusterDirectory& directory, NodeId node, NodeRecord record,
                                 FileSystem& file_system, std::string data_directory) {
  const auto get_stored_record = [&] { return directory.get_map()->nodes.at(node.value); };
  const auto is_removed = [&] { return get_stored_record().state == NodeState::kRemoved; };
  const auto get_location = [](const NodeRecord& value) {
    return std::tuple(value.peer_address, value.url, value.machine, value.site);
  };
  const auto has_other_address = [&] { return get_stored_record().peer_address != record.peer_address; };
  const std::string moved_path = fmt::format("{}/{}", data_directory, kMovedFileName);
  const bool has_moved = static_cast<bool>(capture_failure([&] { read_whole_file(file_system, moved_path); }));
  if (has_moved) directory.set_replica_start_time(runtime.get_time() + ClusterDirectory::kMapLeaseTime);
  if (has_other_address()) directory.set_replica_start_time(kNoDeadline);
  // The saved map may predate another process's registration, which would then pass for one after this start.
  while (!is_removed() && !co_await directory.refresh_map()) co_await sleep_for(runtime, kRetryInterval);
  const bool may_supersede_process = !is_removed() && has_other_address();
  if (may_supersede_process) {
    directory.set_replica_start_time(kNoDeadline);
    const Status status = capture_failure([&] { replace_file(file_system, data_directory, kMovedFileName, ""); });
    if (!status) co_return status;
  }
  while (!is_removed() && get_location(get_stored_record()) != get_location(record)) {
    if (const Status status = check_machine(*directory.get_map(), node, record.machine); !status) co_return status;
    co_await try_map_update(runtime, directory, [&](ClusterMap& map) {
      NodeRecord& stored_record = map.nodes.at(node.value);
      if (stored_record.name != record.name || !check_machine(map, node, record.machine)) return;
      std::tie(stored_record.peer_address, stored_record.url, stored_record.machine, stored_record.site) =
          get_location(record);
    });
  }
  const auto is_superseded = [&] {
    const NodeRecord& stored_record = directory.get_map()->nodes.at(node.value);
    return stored_record.name == record.name && (is_removed() || stored_record.peer_address != record.peer_address);
  };
  const bool awaits_lease = may_supersede_process || has_moved;
  const TimePoint start_time = runtime.get_time() + (awaits_lease ? ClusterDirectory::kMapLeaseTime : 0s);
  directory.set_replica_start_time(start_time);
  if (awaits_lease && !co_await directory.get_change_signal().wait_until(start_time, is_superseded)) {
    std::ignore = capture_failure([&] { file_system.remove_path(moved_path); });
  }
  co_await directory.get_change_signal().wait_until(kNoDeadline, is_superseded);
  if (is_removed()) co_return Ok{};
  const std::string address = get_stored_record().peer_address;
  // It blocks, so that the process serves nothing more. A disk failure must not delay the exit.
  std::ignore = capture_failure([&] { replace_file(file_system, data_directory, kSupersededFileName, address); });
  co_return make_error(ErrorCode::kConflict, "another process has registered as {} at {}", record.name, address);
}

Task<Status> check_not_superseded(EventLoop& loop, ClusterDirectory& directory, KeyValueStore& store, NodeId node,
                                  FileSystem& file_system, std::string data_directory) {
  const std::string path = fmt::format("{}/{}", data_directory, kSupersededFileName);
  if (!capture_failure([&] { read_whole_file(file_system, path); })) co_return Ok{};
  (void)co_await directory.refresh_map();
  const std::shared_ptr<const ClusterMap> map = directory.get_map();
  const std::string& address = map->nodes.at(node.value).peer_address;
  // The other process may have been given a name of its own since.
  const bool is_address_reused = std::ranges::any_of(list_present_nodes(*map), [&](NodeId other) {
    return other != node && map->nodes[other.value].peer_address == address;
  });
  if (!is_address_reused &&
      (co_await accepts_connections(loop, address) || co_await is_challenge_answered(loop, store, node))) {
    co_return make_error(ErrorCode::kConflict,
                         "another process has registered under this node's name, and is running at {}; stop it first, "
                         "or delete {} to take the name back",
                         address, path);
  }
  co_return capture_failure([&] { file_system.remove_path(path); });
}

Task<> answer_name_challenges(ClusterDirectory& directory, KeyValueStore& store, NodeId node) {
  const std::string key = format_challenge_key(node);
  while (true) {
    co_await directory.wait_for_tick();
    const auto result = co_await store.execute_transaction(
        {.reads = {{key}}, .max_delay = ClusterDirectory::kPollDelay}, kStoreTimeout);
    if (result && !result->reads.at(0).empty())
      (void)co_await store.execute_transaction({.deletions = {{key}}}, kStoreTimeout);
  }
}

}  // namespace wintrail
