#pragma once

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace wintrail {

// Zeros if the program does not use jemalloc.
struct AllocatorStatistics {
  uint64_t live_bytes = 0;  // Includes the caches of the allocator's threads.
  uint64_t free_bytes = 0;  // Resident pages that are held for reuse.
};

uint64_t read_resident_bytes();
// Takes jemalloc's locks, so it is for worker threads.
AllocatorStatistics read_allocator_statistics();

// The free pages that a node keeps after a purge interval in which it used `cpu_time`.
uint64_t compute_max_free_bytes(Duration cpu_time);

// Returns jemalloc's free pages to the kernel periodically while the node is quiet, and whenever there are many,
// because main.cpp turns off its own gradual release. Never finishes, unless the program uses another allocator.
// For `phase`, see ClusterDirectory::get_tick_phase.
Task<> release_free_memory(Runtime& runtime, Duration phase = 0s);

}  // namespace wintrail
