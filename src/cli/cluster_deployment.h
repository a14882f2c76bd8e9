// The cluster commands for real machines. They write configuration directories, which the operator copies to the
// machines. All throw Failure.
#pragma once

#include <string>
#include <vector>

#include "backup/restore.h"
#include "cli/cluster_configuration.h"
#include "common/file_descriptor.h"
#include "http/http.h"
#include "runtime/event_loop.h"

namespace wintrail {

inline constexpr size_t kCoordinatorCount = 3;

struct DeploymentOptions {
  std::string directory;
  std::vector<std::string> hosts;
  std::vector<std::string> sites;  // Empty, or one for each host.
  std::vector<std::string> gateway_hosts;
  bool are_nodes_gateway_only = false;
  std::vector<std::string> coordinator_hosts;
  uint32_t nodes_per_host = 1;
  uint32_t shard_count = 12;
  std::optional<uint32_t> shards_per_group;
  uint16_t port = 3100;
  uint16_t peer_port = 3200;
  uint16_t store_port = 3379;
  uint16_t store_peer_port = 3380;
  std::string data_root = "/var/lib/wintrail";
  std::vector<std::string> store_endpoints;
  std::vector<std::string> assignments;
  RestoreOptions restore;
  bool repeats_bootstrap = false;
};

void initialize_deployment(const DeploymentOptions& options);
// Adds options.nodes_per_host nodes on each of options.hosts.
void add_deployment_nodes(const DeploymentOptions& options);
// Moves the coordinator to options.hosts[0].
void replace_deployment_coordinator(const DeploymentOptions& options, const std::string& name);

// A client with the credentials that nodes present to the store.
std::unique_ptr<HttpClient> make_store_client(EventLoop& loop, const ClusterConfiguration& configuration);
Task<Result<HttpResponse>> send_node_request(EventLoop& loop, const ClusterConfiguration& configuration,
                                             std::string name, HttpRequest request);
// Has the running coordinators form their store, and writes the first cluster map. Refuses to do so twice,
// unless `allows_repetition` is set and every node reports that it has no map.
void bootstrap_cluster(EventLoop& loop, ClusterConfiguration& configuration, bool allows_repetition = false);

// A command holds this from before it loads a configuration until it has saved it, or two would give out one name.
FileDescriptor lock_configuration(const std::string& directory);

}  // namespace wintrail
