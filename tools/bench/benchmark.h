// Runs one generator's share of a benchmark.
//
// Inserts run on several threads and queries on one more, each with its own event loop and connections. The calling
// thread samples the servers, prints progress and audits.
#pragma once

#include "bench/cpu_sampler.h"
#include "bench/query_load.h"
#include "bench/senders.h"

namespace wintrail::bench {

struct BenchmarkOptions {
  GatewayOptions gateways;
  std::string ca_file;
  // Supplies the URLs, unless `gateways` has some, and the processes whose CPU time counts.
  std::string cluster_directory;

  // Zero starts as soon as possible.
  int64_t start_ns = 0;
  // What the generator's clock was set to at the program's start. Zero leaves it at the system's time.
  int64_t clock_start_ns = 0;
  Duration duration = 60s;
  // How long server CPU still counts after the last response, so that it includes the merges that the load caused.
  Duration settle_time = 0s;
  // For inserts. Zero derives it from the rate.
  uint32_t thread_count = 0;
  bool has_faults = false;
  Duration progress_interval = 10s;

  WorkloadOptions workload;
  // Replaces the workload.
  std::vector<std::string> input_paths;
  SenderOptions senders;
  InsertOptions inserts;
  // Only generator 0 sends the storm.
  double storm_lines_per_second = 0;
  Surge storm;
  // The rate is that of all generators together.
  QueryLoadOptions queries;
  LedgerOptions ledger;
};

// SIGINT and SIGTERM end the load early; the audit still runs. Throws Failure.
Measurements run_benchmark(BenchmarkOptions options);

}  // namespace wintrail::bench
