#include "cli/command_line.h"

// Read by jemalloc, and overridden by MALLOC_CONF. See journal/allocator.md.
// - oversize_threshold: by default, buffers of 8 MiB or more are unmapped when freed, and fault in again on reuse.
// - narenas: a buffer freed by one thread pool is reused by the others, instead of staying resident in each arena.
// - background_thread: an idle node returns its free pages too.
extern "C" {
const char* malloc_conf =
    "oversize_threshold:0,narenas:4,dirty_decay_ms:10000,muzzy_decay_ms:0,background_thread:true,"
    "max_background_threads:1";
}

int main(int argument_count, char** arguments) { return wintrail::run_command_line(argument_count, arguments); }
