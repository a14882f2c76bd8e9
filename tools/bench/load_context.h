#pragma once

#include <atomic>

#include "bench/gateway_pool.h"
#include "bench/ledger.h"
#include "bench/measurements.h"

namespace wintrail::bench {

// The time range in which requests fall due. An interrupt or the end of the input moves its end forward.
struct Schedule {
  int64_t start_ns = 0;
  std::atomic<int64_t> end_ns = 0;
};

// What the coroutines of one thread work with. The runtime and the pool belong to that thread; the rest is shared.
struct LoadContext {
  Runtime& runtime;
  GatewayPool& gateways;
  Ledger& ledger;
  Recorder& recorder;
  Schedule& schedule;
};

// Returns false if the schedule ends at or before `due_ns`, even if that happens during the wait.
inline Task<bool> wait_until_due(LoadContext context, int64_t due_ns) {
  constexpr int64_t kPollIntervalNs = kSecondNs / 10;
  for (int64_t now_ns = get_now_ns(); now_ns < due_ns && now_ns < context.schedule.end_ns; now_ns = get_now_ns()) {
    co_await sleep_until(context.runtime, convert_to_time_point(std::min(due_ns, now_ns + kPollIntervalNs)));
  }
  co_return due_ns < context.schedule.end_ns;
}

}  // namespace wintrail::bench
