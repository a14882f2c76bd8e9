// Disturbs a ModeledCluster under ordinary load, prints what the ordinary clients saw in each phase, and checks it.
#pragma once

#include <list>

#include "load_simulation/modeled_clients.h"

namespace wintrail {

struct LoadOptions {
  // Divides the numbers of machines, nodes, shards and clients, so that each machine keeps its load.
  void shrink_cluster(uint32_t divisor);

  ModeledClusterOptions cluster;
  uint32_t agent_count = 4000;        // Each sends 125 kB a second, which is 500 lines of 250 bytes.
  uint32_t storm_client_count = 750;  // Each sends 1 MB of one service a second.
  uint32_t queries_per_second = 500;
  uint32_t batch_factor = 1;  // Multiplies the size of the agents' batches, and divides their count.
  bool prints_timeline = false;
};

// For the ordinary clients' requests that were due in one phase.
struct PhaseLimits {
  Duration insert_p99 = Duration::max();
  Duration insert_maximum = Duration::max();
  Duration query_p99 = Duration::max();
  uint64_t failed_query_count = UINT64_MAX;
  // The bytes acknowledged to all clients during the phase, relative to the ordinary load. It is the mean over windows
  // of the phase's length that start up to one part interval earlier.
  double min_goodput = 0;
};

class LoadScenario {
 public:
  static constexpr uint64_t kAgentBatchBytes = 125'000;

  explicit LoadScenario(const LoadOptions& options, bool keeps_connections = true);

  const LoadOptions& get_options() const { return options_; }
  ModeledCluster& get_cluster() { return cluster_; }
  ClientGroup& start_clients(ClientGroupOptions group);
  void run_phase(std::string name, Duration duration, PhaseLimits limits);
  // Lets the last phase's requests finish, prints the report, and exits with status 1 if a limit was exceeded.
  [[noreturn]] void exit_with_report();

 private:
  struct Phase {
    std::string name;
    PhaseLimits limits;
    TimePoint start_time;
    TimePoint end_time;
    Duration cpu_time{};
    uint64_t call_count = 0;
    uint64_t part_count = 0;
    uint64_t conflict_count = 0;
  };

  std::vector<const ClientGroup*> list_ordinary_groups() const;
  void print_timeline() const;
  // Returns false if a limit was exceeded.
  bool report_phase(const Phase& phase) const;

  LoadOptions options_;
  ModeledCluster cluster_;
  std::list<ClientGroup> groups_;
  const ClientGroup& readers_;
  std::vector<Phase> phases_;
};

}  // namespace wintrail
