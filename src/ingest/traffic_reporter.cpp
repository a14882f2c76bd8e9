#include "ingest/traffic_reporter.h"

namespace wintrail {

TrafficReporter::TrafficReporter(NodeEnvironment environment) : environment_(environment) {
  tasks_.spawn_task(send_reports());
}

void TrafficReporter::record_samples(std::span<const uint64_t> service_hashes, uint64_t byte_count) {
  for (const uint64_t service_hash : service_hashes) samples_.emplace_back(service_hash, byte_count);
}

// A lost report only delays a decision.
Task<> TrafficReporter::send_reports() {
  while (true) {
    co_await environment_.directory.wait_for_tick();
    ServiceTrafficRequest report;
    std::ranges::sort(samples_);
    for (const auto& [service_hash, byte_count] : std::exchange(samples_, {})) {
      report.service_bytes.try_emplace(report.service_bytes.end(), service_hash)->second += byte_count;
    }
    const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
    if (report.service_bytes.empty()) continue;
    const ReplicaSet& replicas = map->shards.front().replicas;
    const auto node =
        std::ranges::find_if(replicas, [this](NodeId replica) { return environment_.network.is_responsive(replica); });
    if (node != replicas.end()) (void)co_await call_node(environment_.network, *node, report);
  }
}

}  // namespace wintrail
