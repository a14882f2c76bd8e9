#include "server/outage_monitor.h"

#include "io/tcp_network.h"

namespace wintrail {
namespace {

constexpr Duration kCheckInterval = 1s;
// Peers close a silent connection after this long.
constexpr Duration kMinPauseTime = 3s;
constexpr Duration kReconnectionTimePerNode = 40ms;
// With fewer nodes the handshakes take no noticeable time.
constexpr size_t kMinNodeCount = 24;

}  // namespace

OutageMonitor::OutageMonitor(Runtime& runtime, Network& network, const ClusterDirectory& directory)
    : runtime_(runtime),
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
  }
}

// Neither a store without a quorum nor a lost site counts by itself, or every node would be unready at once.
bool OutageMonitor::is_interrupted() const {
  const size_t node_count = directory_.get_map()->nodes.size();
  if (node_count < kMinNodeCount) return false;
  if (runtime_.get_time() - last_check_time_ >= kMinPauseTime) return true;
  if (directory_.has_quorum()) return false;
  size_t unresponsive_count = 0;
  for (NodeId node; node.value < node_count; node = node + 1)
    unresponsive_count += network_.is_responsive(node) ? 0 : 1;
  return unresponsive_count >= node_count / 4;
}

}  // namespace wintrail
