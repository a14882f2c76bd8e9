#include "cli/command_line.h"

// Read by jemalloc, and overridden by MALLOC_CONF. See journal/allocator.md.
// - oversize_threshold, dirty_decay_ms: by default, freed buffers are unmapped and fault in again at each reuse, even
//   under steady load. A node returns them in release_free_memory instead.
// - narenas: a buffer freed by one thread pool is reused by the others, instead of staying resident in each arena.
// - thp: rows wait a second in hundreds of megabytes, and huge pages spare their readers most TLB misses.
// - tcache_gc_incr_bytes: by default each large buffer triggers a trim of the thread's cache of small objects.
// - tcache_nslots_small_max, lg_tcache_nslots_mul: a query of all shards creates thousands of coroutine frames at once.
extern "C" {
const char* malloc_conf =
    "oversize_threshold:0,dirty_decay_ms:-1,muzzy_decay_ms:0,narenas:2,thp:always,tcache_gc_incr_bytes:16777216,"
    "tcache_nslots_small_max:2048,lg_tcache_nslots_mul:3";
}

int main(int argument_count, char** arguments) { return wintrail::run_command_line(argument_count, arguments); }
