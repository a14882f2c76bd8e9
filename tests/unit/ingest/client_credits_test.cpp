// ClientCredits on virtual time, in front of a bottleneck that takes one request after another.
#include "ingest/client_credits.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr uint64_t kRequestBytes = 100'000;
constexpr Flow kQuietFlow{0, 1};

class Credits : public testing::Test {
 protected:
  struct Counts {
    int taken_count = 0;
    int refused_count = 0;
    Duration max_latency{};
  };

  Task<> send_request(Flow flow, Counts& counts) {
    const TimePoint start_time = runtime.get_time();
    ClientCredits::Credit credit = credits.try_acquire_credit(flow, kRequestBytes);
    if (!credit) credit = co_await credits.wait_for_credit(flow, kRequestBytes, start_time + 2s, [] { return true; });
    if (!credit) {
      ++counts.refused_count;
      co_return;
    }
    queue_end_time = std::max(queue_end_time, runtime.get_time()) + 1ms;
    max_queue_delay = std::max(max_queue_delay, queue_end_time - runtime.get_time());
    co_await sleep_until(runtime, queue_end_time + transit_time);
    credits.redeem_credit(std::move(credit));
    ++counts.taken_count;
    counts.max_latency = std::max(counts.max_latency, runtime.get_time() - start_time);
  }

  // The capacity is 1,000 requests a second, and the quiet flow sends 10.
  void run_load(int requests_per_second, Duration duration, uint64_t tenant_hash = 0, uint64_t service_count = 1) {
    storm = quiet = {};
    max_queue_delay = {};
    for (int step = 0; step < duration / 10ms; ++step) {
      for (int index = 0; index < requests_per_second / 100; ++index) {
        senders.spawn_task(
            send_request({tenant_hash, first_service_hash + (runtime.draw_random() % service_count)}, storm));
      }
      if (step % 10 == 0) senders.spawn_task(send_request(kQuietFlow, quiet));
      runtime.run_for(10ms);
    }
  }

  SimulatedRuntime runtime;
  ClientCredits credits{runtime};
  TimePoint queue_end_time;
  Duration transit_time = 20ms;
  Duration max_queue_delay{};
  uint64_t first_service_hash = 100;
  Counts storm;
  Counts quiet;
  TaskScope senders;
};

TEST_F(Credits, RefusesNothingBelowCapacity) {
  run_load(900, 5s);
  EXPECT_EQ(storm.refused_count, 0);
  run_load(900, 5s);
  EXPECT_LT(storm.max_latency, 40ms);
}

TEST_F(Credits, LoadOfManyServicesThatBeginsAtOnceDoesNotWait) {
  transit_time = 150ms;
  run_load(700, 3s, 0, 1000);
  EXPECT_LT(storm.max_latency, 200ms);
}

TEST_F(Credits, NewConnectionsThatBeginAtOnceWaitOnlyBriefly) {
  transit_time = 150ms;
  first_service_hash = 17;
  run_load(700, 3s);
  EXPECT_EQ(storm.refused_count, 0);
  EXPECT_LT(storm.max_latency, 1s);
}

TEST_F(Credits, KeepsGoodputAtCapacitySparesAQuietFlowAndRecovers) {
  run_load(6000, 5s);
  run_load(6000, 5s);
  EXPECT_GT(storm.taken_count, 4900);
  EXPECT_LT(max_queue_delay, 300ms);
  EXPECT_EQ(quiet.refused_count, 0);
  EXPECT_LT(quiet.max_latency, 320ms);
  run_load(500, 3s);
  run_load(500, 2s);
  EXPECT_EQ(storm.refused_count, 0);
  EXPECT_LT(storm.max_latency, 40ms);
}

TEST_F(Credits, TenantWithManyServicesGetsOneShare) {
  run_load(6000, 10s, uint64_t{1} << 40, 100'000);
  EXPECT_GT(storm.taken_count, 9500);
  EXPECT_EQ(quiet.refused_count, 0);
  EXPECT_LT(quiet.max_latency, 350ms);
}

TEST_F(Credits, RefusesNothingAfterTheBottleneckStalledForASecond) {
  run_load(500, 5s, 0, 1000);
  queue_end_time += 1s;
  run_load(500, 5s, 0, 1000);
  EXPECT_EQ(storm.refused_count, 0);
}

TEST_F(Credits, HugeRequestHoldsUpOnlyItsOwnFlow) {
  const ClientCredits::Credit credit = credits.try_acquire_credit({0, 2}, 60 << 20);
  ASSERT_TRUE(credit);
  EXPECT_FALSE(credits.has_credit({0, 2}, 60 << 20));
  EXPECT_TRUE(credits.has_credit(kQuietFlow, 60 << 20));
  EXPECT_TRUE(credits.has_credit(kQuietFlow, kRequestBytes));
}

TEST_F(Credits, IsSaturatedOnlyWhileRequestsWaitForTheirSizeClass) {
  run_load(6000, 2s, 0, 1000);
  EXPECT_TRUE(credits.is_saturated());
  senders.cancel_tasks();
  EXPECT_FALSE(credits.is_saturated());
}

TEST_F(Credits, HugeMixedRequestDoesNotHoldUpSmallOnes) {
  const ClientCredits::Credit credit = credits.try_acquire_credit({0, kMixedServices}, 60 << 20);
  ASSERT_TRUE(credit);
  EXPECT_TRUE(credits.has_credit({0, kMixedServices}, kRequestBytes));
}

TEST_F(Credits, CancelledRequestsReturnTheirCredit) {
  run_load(6000, 1s);
  senders.cancel_tasks();
  EXPECT_EQ(credits.get_held_bytes(), 0U);
}

}  // namespace
}  // namespace wintrail
