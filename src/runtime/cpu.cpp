#include "runtime/cpu.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <thread>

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

void set_thread_time_slice(Duration time_slice) {
  // The sched_attr of sched_setattr(2), whose header conflicts with <sched.h> before glibc 2.41.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice_value;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = time_slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace wintrail
