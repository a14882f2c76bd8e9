#include "server/outage_monitor.h"

#include "io/tcp_network.h"
#include "replica/replica_status.h"

namespace wintrail {
namespace {

constexpr Duration kCheckInterval = 1s;
// Peers close a silent connection after this long.
constexpr Duration kMinPauseTime = 3s;
constexpr Duration kReconnectionTimePerNode = 40ms;
// With fewer nodes the handshakes take no noticeable time.
constexpr size_t kMinNodeCount = 24;
constexpr size_t kSampleNodeCount = 8;

}  // namespace

OutageMonitor::OutageMonitor(NodeId node, Runtime& runtime, Network& network, const ClusterDirectory& directory)
    : node_(node),
      runtime_(runtime),
      network_(network),
      directory_(directory),
      last_check_time_(runtime.get_time()),
      reconnected_time_(last_check_time_) {
  tasks_.spawn_task(watch_for_outages());
}

Status OutageMonitor::check_connections() const {
  if (runtime_.get_time() >= reconnected_time_ && !is_interrupted()) return Ok{};
  return make_error(ErrorCode::kReplicaStarting,
                    "this node was paused or cut off, and is not yet connected to the other nodes again");
}

Task<> OutageMonitor::watch_for_outages() {
  while (true) {
    co_await sleep_for(runtime_, kCheckInterval);
    if (is_interrupted()) {
      const Duration reconnection_time = kReconnectionTimePerNode * std::ssize(directory_.get_map()->nodes);
      reconnected_time_ = runtime_.get_time() + std::min(kCheckInterval + reconnection_time, kMaxConnectingTime);
    }
    last_check_time_ = runtime_.get_time();
    if (directory_.has_quorum()) continue;
    // Without a quorum the node refuses inserts at once, so nothing else would call its peers.
    for (const NodeId node : select_sample_nodes()) tasks_.spawn_task(call_sample_node(node));
  }
}

// Neither a store without a quorum nor a lost site counts by itself, or every node would be unready at once.
bool OutageMonitor::is_interrupted() const {
  const size_t node_count = directory_.get_map()->nodes.size();
  if (node_count < kMinNodeCount) return false;
  if (runtime_.get_time() - last_check_time_ >= kMinPauseTime) return true;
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
