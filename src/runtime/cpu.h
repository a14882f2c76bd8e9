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

// The machine's runnable threads per core at this instant, the caller included. 0 if the kernel does not say.
double measure_machine_load();

Duration read_thread_cpu_time();

}  // namespace wintrail
