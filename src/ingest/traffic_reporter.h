// Tells the SpreadController once a second how many bytes this gateway has sent for each service.
// For the event loop thread.
#pragma once

#include <span>

#include "flow_control/node_environment.h"
#include "replica/routing/routing_messages.h"

namespace wintrail {

class TrafficReporter {
 public:
  explicit TrafficReporter(NodeEnvironment environment);

  // Each of `service_hashes` stands for `byte_count` bytes.
  void record_samples(std::span<const uint64_t> service_hashes, uint64_t byte_count);

 private:
  Task<> send_reports();

  NodeEnvironment environment_;
  // Service hashes and byte counts. A map would be out of the cache at each sample.
  std::vector<std::pair<uint64_t, uint64_t>> samples_;
  TaskScope tasks_;
};

}  // namespace wintrail
