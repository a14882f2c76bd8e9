// The actions of wintrail-bench's subcommands. All throw Failure.
#pragma once

#include "bench/benchmark.h"
#include "cli/commands.h"

namespace wintrail::bench {

struct ReportOptions {
  std::string json_path;
  // Makes a missed limit fail the command, as a wrong answer always does.
  bool enforces_limits = false;
};

// Prints the report of `measurements` and writes its JSON form.
ExitCode publish_report(Measurements measurements, const ReportOptions& options);

struct MergeOptions {
  std::vector<std::string> paths;
  // Times from the start of the run. A zero `until` is the end of the load.
  Duration from{};
  Duration until{};
};

ExitCode merge_reports(const MergeOptions& merge, const ReportOptions& options);

// Samples until `duration` has passed or a signal arrives. `json_path` is rewritten every few seconds, so that it
// survives the sampler's death.
ExitCode sample_server_cpu(const CpuSamplerOptions& options, Duration duration, const std::string& json_path);

struct GenerateOptions {
  WorkloadOptions workload{.service_prefix = "svc"};
  uint64_t line_count = 1'000'000;
  // Spaces the timestamps; the output is not paced.
  double lines_per_second = 100'000;
  // Zero makes the last timestamp the current time.
  int64_t start_ns = 0;
  uint64_t seed = 1;
};

// Writes NDJSON to standard output.
ExitCode generate_lines(const GenerateOptions& options);

}  // namespace wintrail::bench
