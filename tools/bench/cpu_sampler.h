// The CPU time of the server processes on this machine, from /proc.
#pragma once

#include <sys/types.h>

#include <optional>

#include "bench/measurements.h"

namespace wintrail::bench {

struct ProcessStatus {
  std::string name;
  pid_t group = 0;
  uint64_t start_tick = 0;
  uint64_t cpu_ticks = 0;
  uint64_t resident_pages = 0;
};

// Parses the text of /proc/PID/stat.
std::optional<ProcessStatus> parse_process_status(std::string_view text);

struct ClusterProcess {
  std::string role;
  pid_t pid = 0;
  std::string url;
};

// Reads `directory`/cluster.json. Throws Failure(kBadRequest).
std::vector<ClusterProcess> read_cluster_processes(const std::string& directory);

struct CpuSamplerOptions {
  // Selects the process groups in this directory's cluster.json, which is read again for each sample.
  std::string cluster_directory;
  // Selects every process with one of these names, which serve as their roles.
  std::vector<std::string> process_names;
};

// A process that exits keeps the CPU time of its last sample.
class CpuSampler {
 public:
  explicit CpuSampler(CpuSamplerOptions options) : options_(std::move(options)) {}

  // Identifies the machine and the selection.
  std::string get_name() const;
  CpuSample take_sample();

 private:
  struct Usage {
    std::string role;
    uint64_t cpu_ticks = 0;
  };

  CpuSamplerOptions options_;
  std::map<pid_t, std::string> group_roles_;
  // By process id and start time, because ids are reused.
  std::map<std::pair<pid_t, uint64_t>, Usage> processes_;
};

}  // namespace wintrail::bench
