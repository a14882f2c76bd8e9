#include "runtime/cpu.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>
#include <fstream>
#include <thread>

#include "common/file_descriptor.h"

namespace wintrail {

std::optional<size_t> read_core_quota(const std::filesystem::path& mount_point, const std::filesystem::path& group) {
  std::optional<size_t> core_count;
  for (std::filesystem::path path = group.relative_path();; path = path.parent_path()) {
    size_t quota = 0;
    size_t period = 0;
    // A group without a limit has "max" for its quota.
    if (std::ifstream(mount_point / path / "cpu.max") >> quota >> period && quota > 0 && period > 0) {
      core_count = std::min(core_count.value_or(SIZE_MAX), (quota + period - 1) / period);
    }
    if (path.empty()) return core_count;
  }
}

size_t count_usable_cores() {
  cpu_set_t cores;
  size_t core_count = sched_getaffinity(0, sizeof cores, &cores) == 0
                          ? static_cast<size_t>(CPU_COUNT(&cores))
                          : std::max(1U, std::thread::hardware_concurrency());
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::"))
      core_count = std::min(core_count, read_core_quota("/sys/fs/cgroup", line.substr(3)).value_or(SIZE_MAX));
  }
  return core_count;
}

double measure_machine_load() {
  static const FileDescriptor file(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  static const auto core_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  std::array<char, 128> buffer{};
  const std::string_view text(buffer.data(), std::max<ssize_t>(0, pread(file.get(), buffer.data(), buffer.size(), 0)));
  // Three averages precede "RUNNABLE/TOTAL".
  const size_t end = text.find('/');
  if (end == std::string_view::npos) return 0;
  int runnable_count = 0;
  std::from_chars(text.data() + (text.rfind(' ', end) + 1), text.data() + end, runnable_count);
  return runnable_count / core_count;
}

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace wintrail
