#pragma once

#include "io/runtime.h"
#include "io/task.h"

namespace wintrail {

// Periodically returns jemalloc's free pages to the kernel, because main.cpp turns off its own gradual release. Never
// finishes, unless the program uses another allocator.
Task<> release_free_memory(Runtime& runtime);

}  // namespace wintrail
