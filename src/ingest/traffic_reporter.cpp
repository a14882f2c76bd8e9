#include "ingest/traffic_reporter.h"

namespace wintrail {

TrafficReporter::TrafficReporter(NodeEnvironment environment) : environment_(environment) {
  tasks_.spawn_task(send_reports());
}

void TrafficReporter::record_samples(std::span<const uint64_t> service_hashes, uint64_t byte_count) {
  for (const uint64_t service_hash : service_hashes) report_.service_bytes[service_hash] += byte_count;
}

// A lost report only delays a decision.
Task<> TrafficReporter::send_reports() {
  while (true) {
    co_await environment_.directory.wait_for_tick();
    const ServiceTrafficRequest report = std::exchange(report_, {});
    const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
    if (report.service_bytes.empty() || map->format_version < 2) continue;
    const ReplicaSet& replicas = map->shards.front().replicas;
    const auto node =
        std::ranges::find_if(replicas, [this](NodeId replica) { return environment_.network.is_responsive(replica); });
    if (node != replicas.end()) (void)co_await call_node(environment_.network, *node, report);
  }
}

}  // namespace wintrail
