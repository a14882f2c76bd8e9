#include "disk/read_timer.h"

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <vector>

namespace wintrail {
namespace {

using Clock = std::chrono::steady_clock;
// One for each thread, so that a read takes no lock.
using StartTime = std::atomic<Clock::time_point>;

// Each replica asks on every tick and for every status, and a node has up to hundreds of replicas and of threads.
constexpr Duration kScanInterval = 10ms;

struct Registry {
  std::mutex mutex;
  std::vector<std::weak_ptr<const StartTime>> start_times;
  Clock::time_point scan_time = Clock::time_point::min();
  Duration longest_time{};  // At scan_time.
};

// Never destroyed, because a worker thread may start to read while the process exits.
Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

StartTime& get_own_start_time() {
  thread_local const std::shared_ptr<StartTime> start_time = [] {
    auto created = std::make_shared<StartTime>(Clock::time_point::max());
    Registry& registry = get_registry();
    const std::scoped_lock lock(registry.mutex);
    std::erase_if(registry.start_times, [](const auto& reference) { return reference.expired(); });
    registry.start_times.push_back(created);
    return created;
  }();
  return *start_time;
}

}  // namespace

ReadTimer::ReadTimer() { get_own_start_time().store(Clock::now(), std::memory_order_relaxed); }

ReadTimer::~ReadTimer() { get_own_start_time().store(Clock::time_point::max(), std::memory_order_relaxed); }

Duration ReadTimer::get_longest_time() {
  const Clock::time_point now = Clock::now();
  Registry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  if (now < registry.scan_time + kScanInterval) return registry.longest_time;
  registry.scan_time = now;
  Clock::time_point earliest_time = now;
  for (const auto& reference : registry.start_times) {
    if (const auto start_time = reference.lock()) earliest_time = std::min(earliest_time, start_time->load());
  }
  return registry.longest_time = now - earliest_time;
}

}  // namespace wintrail
