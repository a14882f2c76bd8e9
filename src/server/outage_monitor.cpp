#include "server/outage_monitor.h"

#include "replica/replica_status.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

constexpr Duration kCheckInterval = 1s;
// In a smaller cluster, a node that reaches no peer is as likely to be the last one running.
constexpr size_t kMinNodeCount = 24;
constexpr size_t kSampleNodeCount = 8;

}  // namespace

OutageMonitor::OutageMonitor(NodeId node, Runtime& runtime, Network& network, const ClusterDirectory& directory)
    : node_(node), runtime_(runtime), network_(network), directory_(directory) {
  tasks_.spawn_task(watch_for_outages());
}

Status OutageMonitor::check_connections() const {
  if (!is_cut_off()) return Ok{};
  return make_error(ErrorCode::kReplicaStarting, "this node reaches neither the store nor the other nodes");
}

Task<> OutageMonitor::watch_for_outages() {
  while (true) {
    co_await sleep_until_next_multiple(runtime_, kCheckInterval);
    if (directory_.has_quorum()) continue;
    // Without a quorum the node refuses inserts at once, so nothing else would call its peers.
    for (const NodeId node : select_sample_nodes()) tasks_.spawn_task(call_sample_node(node));
  }
}

// Neither a store without a quorum nor a lost site counts by itself, or every node would be unready at once.
bool OutageMonitor::is_cut_off() const {
  if (directory_.has_quorum()) return false;
  const std::vector<NodeId> nodes = select_sample_nodes();
  return !nodes.empty() && std::ranges::none_of(nodes, [this](NodeId node) { return network_.is_responsive(node); });
}

// Evenly spaced among the nodes on other machines.
std::vector<NodeId> OutageMonitor::select_sample_nodes() const {
  const std::vector<NodeRecord>& records = directory_.get_map()->nodes;
  if (records.size() < kMinNodeCount || node_.value >= records.size()) return {};
  std::vector<NodeId> candidates;
  for (NodeId node; node.value < records.size(); node = node + 1) {
    const NodeRecord& record = records[node.value];
    if (record.state != NodeState::kRemoved && record.machine != records[node_.value].machine)
      candidates.push_back(node);
  }
  std::vector<NodeId> nodes(std::min(kSampleNodeCount, candidates.size()));
  for (size_t index = 0; index < nodes.size(); ++index)
    nodes[index] = candidates[index * candidates.size() / nodes.size()];
  return nodes;
}

// Any answer will do, also an error.
Task<> OutageMonitor::call_sample_node(NodeId node) {
  (void)co_await call_node(network_, node, ReplicaStatusRequest{});
}

}  // namespace wintrail
