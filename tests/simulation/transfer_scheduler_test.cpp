// The transfer scheduler on virtual time, in front of a link that carries one piece after another.
#include "replica/transfer_scheduler.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr uint64_t kPieceBytes = 256 << 10;
constexpr uint64_t kStormService = 1;
constexpr uint64_t kQuietService = 2;

class TransferGrants : public testing::Test {
 protected:
  struct Counts {
    int arrived_count = 0;
    int refused_count = 0;
    Duration max_latency{};
  };

  Task<> send_piece(uint64_t service) {
    const TimePoint start = runtime.get_time();
    const std::optional<GrantId> grant = co_await scheduler.wait_for_grant(service, kPieceBytes);
    if (!grant) {
      ++counts[service].refused_count;
      co_return;
    }
    co_await sleep_for(runtime, round_trip_time);
    link_idle_time = std::max(link_idle_time, runtime.get_time()) + piece_time;
    max_link_delay = std::max(max_link_delay, link_idle_time - runtime.get_time());
    co_await sleep_until(runtime, link_idle_time);
    scheduler.record_arrival(*grant);
    ++counts[service].arrived_count;
    counts[service].max_latency = std::max(counts[service].max_latency, runtime.get_time() - start);
  }

  // The storm offers 1,000 pieces a second, and the quiet service 10.
  void run_storm(Duration duration) {
    counts.clear();
    max_link_delay = {};
    for (int step = 0; step < duration / 1ms; ++step) {
      senders.spawn_task(send_piece(kStormService));
      if (step % 100 == 0) senders.spawn_task(send_piece(kQuietService));
      runtime.run_for(1ms);
    }
  }

  SimulatedRuntime runtime;
  TransferScheduler scheduler{runtime};
  Duration round_trip_time = 2ms;
  Duration piece_time = 4ms;
  TimePoint link_idle_time;
  Duration max_link_delay{};
  std::map<uint64_t, Counts> counts;
  TaskScope senders;
};

TEST_F(TransferGrants, FillsTheLinkWithAShortQueueAndSparesAQuietService) {
  run_storm(2s);
  run_storm(4s);
  EXPECT_GT(counts[kStormService].arrived_count + counts[kQuietService].arrived_count, 900);
  EXPECT_GT(counts[kStormService].refused_count, 2900);
  EXPECT_LT(max_link_delay, 2 * TransferScheduler::kTargetTransferTime);
  EXPECT_EQ(counts[kQuietService].refused_count, 0);
  EXPECT_LT(counts[kQuietService].max_latency, 3 * TransferScheduler::kTargetTransferTime);
}

TEST_F(TransferGrants, RefusesNothingOnAFastLinkWithALongRoundTrip) {
  round_trip_time = 10ms;
  piece_time = 200us;
  run_storm(3s);
  EXPECT_EQ(counts[kStormService].refused_count, 0);
}

TEST_F(TransferGrants, LatencyAboveTheTargetLeavesRoomForABusyService) {
  round_trip_time = 3 * TransferScheduler::kTargetTransferTime / 2;
  piece_time = 200us;
  for (int step = 0; step < 250; ++step) {
    senders.spawn_task(send_piece(kQuietService));
    runtime.run_for(20ms);
  }
  EXPECT_EQ(counts[kQuietService].refused_count, 0);
}

TEST_F(TransferGrants, FollowsALinkThatSlowsDown) {
  piece_time = 1ms;
  run_storm(2s);
  piece_time = 10ms;
  run_storm(2s);
  run_storm(2s);
  EXPECT_LT(max_link_delay, 2 * TransferScheduler::kTargetTransferTime);
}

TEST_F(TransferGrants, SmallPieceDoesNotWaitForAHugeTransfer) {
  const TimePoint start = runtime.get_time();
  ASSERT_TRUE(runtime.run_task(scheduler.wait_for_grant(kStormService, 100 * kPieceBytes)));
  TaskGroup<std::optional<GrantId>> huge_pieces(runtime);
  huge_pieces.spawn_task(scheduler.wait_for_grant(kStormService, 100 * kPieceBytes));
  EXPECT_TRUE(runtime.run_task(scheduler.wait_for_grant(kQuietService, kPieceBytes)));
  EXPECT_EQ(runtime.get_time(), start);
  EXPECT_FALSE(runtime.run_task(huge_pieces.wait_for_result(start + 500ms)));
}

TEST_F(TransferGrants, GrantOfADeadGatewayExpires) {
  const std::optional<GrantId> unused = runtime.run_task(scheduler.wait_for_grant(kStormService, 4 * kPieceBytes));
  EXPECT_TRUE(runtime.run_task(scheduler.wait_for_grant(kQuietService, 4 * kPieceBytes)));
  scheduler.record_arrival(unused.value_or(GrantId()));
  run_storm(2s);
  EXPECT_EQ(counts[kQuietService].refused_count, 0);
}

TEST_F(TransferGrants, CancelledWaitersLeaveTheQueue) {
  run_storm(1s);
  senders.cancel_tasks();
  runtime.run_for(1s);
  const TimePoint start = runtime.get_time();
  EXPECT_TRUE(runtime.run_task(scheduler.wait_for_grant(kStormService, kPieceBytes)));
  EXPECT_EQ(runtime.get_time(), start);
}

}  // namespace
}  // namespace wintrail
