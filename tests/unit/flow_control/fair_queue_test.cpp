#include "flow_control/fair_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

class FairQueueTest : public testing::Test {
 protected:
  static constexpr uint64_t kTotalBytes = 64 << 20;

  void queue_transfers(Flow flow, uint64_t byte_count) {
    for (uint64_t queued_bytes = 0; queued_bytes < kTotalBytes; queued_bytes += byte_count) {
      waiters.spawn_task(queue.wait_for_turn(flow, byte_count, QueuePosition::kBack, kNoDeadline, [=, this] {
        shares[flow] += static_cast<double>(byte_count) / kTotalBytes;
        free_bytes -= static_cast<int64_t>(byte_count);
        return true;
      }));
    }
  }

  void serve_total_bytes() {
    free_bytes = kTotalBytes;
    queue.serve_waiters();
  }

  SimulatedRuntime runtime;
  int64_t free_bytes = 0;
  std::map<Flow, double> shares;
  FairQueue queue{runtime, [this] { return free_bytes > 0; }};
  TaskScope waiters;
};

TEST_F(FairQueueTest, TenantsAndTheirServicesGetEqualBytesWhateverTheirTransferSizes) {
  queue_transfers({1, 1}, 256 << 10);
  queue_transfers({1, 2}, 8 << 10);
  queue_transfers({2, 1}, 16 << 10);
  serve_total_bytes();
  EXPECT_NEAR((shares[{1, 1}]), 0.25, 0.01);
  EXPECT_NEAR((shares[{1, 2}]), 0.25, 0.01);
  EXPECT_NEAR((shares[{2, 1}]), 0.5, 0.01);
}

TEST_F(FairQueueTest, MixOfServicesGetsEightShares) {
  queue_transfers({0, 1}, 256 << 10);
  queue_transfers({0, kMixedServices}, 8 << 10);
  serve_total_bytes();
  EXPECT_NEAR((shares[{0, 1}]), 1.0 / 9, 0.01);
}

TEST_F(FairQueueTest, NewestGoesFirstOnlyInABacklogOfOverASecond) {
  std::vector<int> order;
  const auto serve_backlog = [&](int waiter_count) {
    order.clear();
    free_bytes = 0;
    for (int index = 0; index < waiter_count; ++index) {
      waiters.spawn_task(queue.wait_for_turn({}, 1, QueuePosition::kBehindFront, kNoDeadline, [&order, index] {
        order.push_back(index);
        return true;
      }));
    }
    serve_total_bytes();
  };
  serve_backlog(3);
  EXPECT_EQ(order, (std::vector{2, 1, 0}));
  // Three were served in the last second.
  serve_backlog(6);
  EXPECT_EQ(order, (std::vector{5, 4, 0, 1, 2, 3}));
}

}  // namespace
}  // namespace wintrail
