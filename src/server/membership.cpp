#include "server/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordination/placement.h"

namespace wintrail {
namespace {

constexpr Duration kRetryInterval = 1s;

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

Task<Status> maintain_membership(Runtime& runtime, ClusterDirectory& directory, NodeId node, NodeRecord record) {
  const auto get_stored_record = [&] { return directory.get_map()->nodes.at(node.value); };
  // restore-log removes a node whose id another fork of the map gave to a different name.
  const auto is_removed = [&] {
    return get_stored_record().state == NodeState::kRemoved || get_stored_record().name != record.name;
  };
  const auto has_other_address = [&] { return get_stored_record().peer_address != record.peer_address; };
  // The saved map may predate another process's registration, which would then pass for one after this start.
  while (!is_removed() && !co_await directory.refresh_map()) co_await sleep_for(runtime, kRetryInterval);
  while (!is_removed() && (has_other_address() || get_stored_record().url != record.url)) {
    co_await try_map_update(runtime, directory, [&](ClusterMap& map) {
      if (map.nodes.at(node.value).name != record.name) return;
      map.nodes.at(node.value).peer_address = record.peer_address;
      map.nodes.at(node.value).url = record.url;
    });
  }
  co_await directory.get_change_signal().wait_until(kNoDeadline, [&] { return is_removed() || has_other_address(); });
  if (is_removed()) co_return Ok{};
  co_return make_error(ErrorCode::kConflict, "another process has registered as {} at {}", record.name,
                       get_stored_record().peer_address);
}

}  // namespace wintrail
