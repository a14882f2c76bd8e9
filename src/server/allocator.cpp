#include "server/allocator.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <fstream>

#include "io/async.h"

// Null in tests and under sanitizers, which do not link jemalloc.
#pragma weak mallctl

namespace wintrail {
namespace {

constexpr auto kCheckInterval = 200ms;
constexpr uint64_t kChecksPerPeriodicPurge = 30s / kCheckInterval;
// Above what steady ingest reuses. Buffers of ever different sizes are not reused, and would pile up for gigabytes.
constexpr uint64_t kMaxFreeBytes = uint64_t{512} << 20;

// The resident bytes that jemalloc holds for reuse.
uint64_t count_free_bytes() {
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);  // Refreshes the statistics.
  size_t page_count = 0;
  size_t size = sizeof page_count;
  mallctl(fmt::format("stats.arenas.{}.pdirty", MALLCTL_ARENAS_ALL).c_str(), &page_count, &size, nullptr, 0);
  return page_count * sysconf(_SC_PAGESIZE);
}

void purge_arenas() {
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace

uint64_t read_resident_bytes() {
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

Task<> release_free_memory(Runtime& runtime) {
  for (uint64_t check_count = 1; &mallctl != nullptr; ++check_count) {
    co_await sleep_for(runtime, kCheckInterval);
    const bool is_periodic = check_count % kChecksPerPeriodicPurge == 0;
    // jemalloc's statistics take its locks, so a small node does not read them, and the event loop never does.
    if (!is_periodic && read_resident_bytes() <= kMaxFreeBytes) continue;
    std::ignore = co_await run_work(runtime, WorkClass::kTransfer, [is_periodic] {
      if (is_periodic || count_free_bytes() > kMaxFreeBytes) purge_arenas();
    });
  }
}

}  // namespace wintrail
