#include "bench/cpu_sampler.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "bench/clock.h"
#include "bench/files.h"
#include "common/result.h"

namespace wintrail::bench {

std::optional<ProcessStatus> parse_process_status(std::string_view text) {
  // The name is in parentheses and may contain any character.
  const size_t name_start = text.find('(');
  const size_t name_end = text.rfind(')');
  if (name_end == std::string_view::npos || name_start >= name_end) return std::nullopt;
  ProcessStatus status{.name = std::string(text.substr(name_start + 1, name_end - name_start - 1))};
  std::istringstream fields{std::string(text.substr(name_end + 1))};
  const auto skip_fields = [&fields](int count) -> std::istream& {
    for (std::string field; count > 0; --count) fields >> field;
    return fields;
  };
  uint64_t system_ticks = 0;
  skip_fields(2) >> status.group;
  skip_fields(8) >> status.cpu_ticks >> system_ticks;
  skip_fields(6) >> status.start_tick;
  skip_fields(1) >> status.resident_pages;
  status.cpu_ticks += system_ticks;
  return fields ? std::optional(status) : std::nullopt;
}

std::vector<ClusterProcess> read_cluster_processes(const std::string& directory) {
  const std::string path = directory + "/cluster.json";
  const boost::json::value description = read_json_file(path);
  try {
    std::vector<ClusterProcess> processes;
    for (const boost::json::value& process : description.at("processes").as_array()) {
      const boost::json::value* pid = process.as_object().if_contains("pid");
      const boost::json::value* url = process.as_object().if_contains("url");
      processes.push_back({.role = std::string(process.at("role").as_string()),
                           .pid = pid != nullptr && pid->is_number() ? pid->to_number<pid_t>() : 0,
                           .url = url != nullptr ? std::string(url->as_string()) : ""});
    }
    return processes;
  } catch (const std::exception& exception) {
    throw_failure(ErrorCode::kBadRequest, "{} does not describe a cluster: {}", path, exception.what());
  }
}

std::string CpuSampler::get_name() const {
  std::array<char, 256> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  // Machines from one image may share a host name.
  const std::string boot_id = read_text_file("/proc/sys/kernel/random/boot_id");
  return fmt::format("{}:{:.8}:{}", host_name.data(), boot_id, options_.cluster_directory);
}

CpuSample CpuSampler::take_sample() {
  if (!options_.cluster_directory.empty()) {
    if (const auto processes = capture_failure([&] { return read_cluster_processes(options_.cluster_directory); })) {
      group_roles_.clear();
      for (const ClusterProcess& process : *processes) {
        if (process.pid > 0) group_roles_[process.pid] = process.role;
      }
    }
  }
  CpuSample sample{.time_ns = get_now_ns()};
  // If no file descriptor is free, the sample repeats the last one and the next makes up for it.
  std::error_code error;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc", error)) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (pid <= 0) continue;
    // Skips most processes without the cost of reading their status.
    if (options_.process_names.empty() && !group_roles_.contains(getpgid(pid))) continue;
    const Result<std::string> text = capture_failure([&] { return read_text_file(entry.path() / "stat"); });
    const std::optional<ProcessStatus> status = text ? parse_process_status(*text) : std::nullopt;
    if (!status) continue;
    const auto group = group_roles_.find(status->group);
    if (group == group_roles_.end() && std::ranges::count(options_.process_names, status->name) == 0) continue;
    processes_[{pid, status->start_tick}] = {group != group_roles_.end() ? group->second : status->name,
                                             status->cpu_ticks};
    if (status->name == "etcd") continue;
    sample.max_resident_bytes = std::max<uint64_t>(sample.max_resident_bytes, status->resident_pages * getpagesize());
  }
  for (const auto& [process, usage] : processes_) {
    sample.cpu_seconds[usage.role] += static_cast<double>(usage.cpu_ticks) / sysconf(_SC_CLK_TCK);
  }
  return sample;
}

}  // namespace wintrail::bench
