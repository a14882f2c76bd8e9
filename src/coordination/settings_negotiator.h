// Sets the fields of the cluster map that depend on every node: the format version, and the first retention.
// Every node runs one instance. For the event loop thread.
//
// The first node in the map asks all the others, and changes the map only if all answer in one round. No answer is
// stored, because a node may be downgraded again until the last one has been upgraded.
#pragma once

#include <functional>

#include "coordination/cluster_directory.h"
#include "rpc/network.h"

namespace wintrail {

struct NodeSettings {
  uint32_t max_format_version = 1;
  Duration retention{};
};

struct NodeSettingsRequest {
  static constexpr MessageType kType = MessageType::kNodeSettings;
  using Reply = NodeSettings;

  // Every node reads `format_version`, so the map may be raised to it once all have answered this request.
  bool prepares_raise = false;
  // The map after the change, so that nodes need not wait for their next poll.
  std::optional<ClusterMap> map;
  uint32_t format_version = kPreviousClusterFormatVersion;
};

// Fails unless ClusterMap::has_supported_format. Then no lines are inserted, read or deleted until the raise.
Status check_format_version(const ClusterMap& map);

class SettingsNegotiator {
 public:
  // Starts at once. `directory` must have a map, and the referenced objects outlive this one. `mark_data_directory`
  // runs on a worker thread, and makes binaries that do not read kClusterFormatVersion refuse this node's data
  // directory.
  SettingsNegotiator(NodeId local_node, Runtime& runtime, Network& network, ClusterDirectory& directory,
                     Duration configured_retention, std::function<void()> mark_data_directory);

 private:
  Task<Result<NodeSettings>> answer_request(NodeSettingsRequest request);
  Task<> mark_data_directory();
  bool are_settings_final() const;
  Task<> run_rounds();
  Task<Status> negotiate_settings();
  Task<Result<NodeSettings>> request_settings(NodeId node, NodeSettingsRequest request);
  // Yields the longest retention, or the first failure.
  Task<Result<NodeSettings>> request_all_settings(std::vector<NodeId> nodes, NodeSettingsRequest request);

  NodeId local_node_;
  Runtime& runtime_;
  Network& network_;
  ClusterDirectory& directory_;
  Duration configured_retention_;
  std::function<void()> mark_data_directory_;
  std::optional<NodeId> last_failed_node_;
  TaskScope tasks_;
};

}  // namespace wintrail
