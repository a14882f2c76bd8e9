#include "net/handshake_queue.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr Duration kMaxHostFlowWait = 1s;
constexpr uint64_t kLateFlow = UINT64_MAX;

}  // namespace

Task<bool> queue_handshake(Runtime& runtime, WorkTag tag, TimePoint deadline, HandshakeRunner run) {
  const TimePoint late_time = std::min(deadline, runtime.get_time() + kMaxHostFlowWait);
  if (co_await run(tag, late_time)) co_return true;
  if (late_time == deadline) co_return false;
  tag.flow = kLateFlow;
  co_return co_await run(tag, deadline);
}

}  // namespace wintrail
