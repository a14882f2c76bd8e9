#include "server/allocator.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "runtime/periodic.h"

// Null in tests and under sanitizers, which do not link jemalloc.
#pragma weak mallctl

namespace wintrail {
namespace {

constexpr Duration kCheckInterval = 200ms;
// After a check that found less growth than kMinFastGrowthBytes. Each wake-up costs an idle node about 0.01% of a core.
constexpr Duration kIdleCheckInterval = 1s;
constexpr uint64_t kMinFastGrowthBytes = uint64_t{8} << 20;
constexpr Duration kPurgeInterval = 30s;
// For each CPU-second of the interval. A light but steady load reuses its pages too: the writer of one shard may use
// under a second between two merges, and would then fault in 100 MB for the next. See journal/allocator.md.
constexpr uint64_t kKeptBytesPerCpuSecond = uint64_t{256} << 20;
// Above what steady ingest reuses. Buffers of ever different sizes are not reused, and would pile up for gigabytes.
constexpr uint64_t kMaxFreeBytes = uint64_t{512} << 20;

size_t read_statistic(const std::string& name) {
  size_t value = 0;
  size_t size = sizeof value;
  mallctl(name.c_str(), &value, &size, nullptr, 0);
  return value;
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

AllocatorStatistics read_allocator_statistics() {
  if (&mallctl == nullptr) return {};
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);  // Refreshes the statistics.
  const size_t free_page_count = read_statistic(fmt::format("stats.arenas.{}.pdirty", MALLCTL_ARENAS_ALL));
  return {.live_bytes = read_statistic("stats.allocated"), .free_bytes = free_page_count * sysconf(_SC_PAGESIZE)};
}

uint64_t compute_max_free_bytes(Duration cpu_time) {
  return std::min(kMaxFreeBytes, kKeptBytesPerCpuSecond * (cpu_time / 1ms) / (1s / 1ms));
}

Task<> release_free_memory(Runtime& runtime, Duration phase) {
  TimePoint purge_time = runtime.get_time() + kPurgeInterval;
  std::clock_t clock_ticks = std::clock();
  uint64_t resident_bytes = 0;
  for (Duration interval = kCheckInterval; &mallctl != nullptr;) {
    co_await sleep_until_next_multiple(runtime, interval, phase);
    const uint64_t previous_bytes = std::exchange(resident_bytes, read_resident_bytes());
    interval = resident_bytes < previous_bytes + kMinFastGrowthBytes ? kIdleCheckInterval : kCheckInterval;
    uint64_t max_free_bytes = kMaxFreeBytes;
    if (runtime.get_time() >= purge_time) {
      purge_time = runtime.get_time() + kPurgeInterval;
      const std::clock_t previous_ticks = std::exchange(clock_ticks, std::clock());
      max_free_bytes = compute_max_free_bytes(Duration(1s) / CLOCKS_PER_SEC * (clock_ticks - previous_ticks));
    }
    // jemalloc's statistics take its locks, so a small node does not read them, and the event loop never does.
    if (resident_bytes <= max_free_bytes) continue;
    std::ignore = co_await run_work(runtime, WorkClass::kTransfer, [max_free_bytes] {
      if (read_allocator_statistics().free_bytes > max_free_bytes) purge_arenas();
    });
  }
}

}  // namespace wintrail
