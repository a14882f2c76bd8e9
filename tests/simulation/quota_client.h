// Runs set-quota, and charges batches to the quota as a gateway does.
#pragma once

#include "simulation/checked_cluster.h"

namespace wintrail {

class QuotaClient {
 public:
  QuotaClient(CheckedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  // Runs until it is cancelled. A batch that was charged and not acknowledged may be partly stored, so its gateway must
  // not refuse its retry.
  Task<> generate_calls(TaskScope& calls);
  // Sets a quota and exceeds it at every node. The cluster must accept about that rate. Call this after convergence.
  void check_accepted_rate();

 private:
  Task<Status> set_quota(NodeId node, std::optional<uint64_t> bytes_per_second);
  Task<> change_quota();
  Task<> send_batch();
  Task<Status> charge_with_retry(bool is_acknowledged, NodeProcess& process);
  Task<> flood_gateway(NodeId node, uint64_t& accepted_bytes);

  CheckedCluster& cluster_;
  SeededRandom random_;
  uint32_t batch_count_ = 0;
};

}  // namespace wintrail
