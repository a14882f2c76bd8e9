#pragma once

#include "io/runtime.h"
#include "io/task.h"

namespace wintrail {

uint64_t read_resident_bytes();

// Returns jemalloc's free pages to the kernel periodically, and whenever there are many, because main.cpp turns off
// its own gradual release. Never finishes, unless the program uses another allocator.
Task<> release_free_memory(Runtime& runtime);

}  // namespace wintrail
