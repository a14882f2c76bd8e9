// What the operating system reports about this process's CPUs.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

#include "common/time.h"

namespace wintrail {

// The cores of the affinity mask, or fewer under a control group's quota. More running threads would use up the quota
// early in each period, and the kernel would then stop the event loop with them.
size_t count_usable_cores();
// The lowest quota, in whole cores, of the version 2 control group `group` and its ancestors under `mount_point`.
std::optional<size_t> read_core_quota(const std::filesystem::path& mount_point, const std::filesystem::path& group);

// Sets the calling thread's time slice; 0 selects the default. Since Linux 6.12, a thread that wakes preempts one with
// a longer slice, also across control groups. Older kernels ignore it.
void set_thread_time_slice(Duration time_slice);

Duration read_thread_cpu_time();

}  // namespace wintrail
