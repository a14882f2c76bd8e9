// The admission window on virtual time, in front of a server with a fixed capacity.
#include "ingest/admission_window.h"

#include <gtest/gtest.h>

#include <map>

#include "ingest/congestion_monitor.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr uint64_t kCost = 1 << 20;
// The server's capacity is 100 requests a second, and an answer takes a further part interval.
constexpr Duration kServiceTime = 10ms;
constexpr uint64_t kStormShare = 1;
constexpr uint64_t kQuietShare = 2;

class Admission : public testing::Test {
 protected:
  struct Counts {
    int acknowledged_count = 0;
    int refused_count = 0;
    Duration max_service_latency{};
  };

  Task<> send_request(uint64_t share) {
    const AdmissionWindow::Permit immediate = window.try_admit(share, kCost);
    const auto permit = immediate ? AdmissionWindow::Permit() : co_await window.wait_for_admission(share, kCost);
    if (!immediate && !permit) {
      ++counts[share].refused_count;
      co_return;
    }
    const TimePoint start = runtime.get_time();
    server_idle_time = std::max(server_idle_time, start) + kServiceTime;
    co_await sleep_until(runtime, server_idle_time + commit_delay);
    const Duration latency = runtime.get_time() - start;
    congestion.record_attempt(runtime.get_time(), latency > 1100ms);
    window.record_acknowledgement(kCost);
    ++counts[share].acknowledged_count;
    counts[share].max_service_latency = std::max(counts[share].max_service_latency, latency);
  }

  // The quiet share sends 20 requests a second.
  void run_load(Duration duration, int storm_rate) {
    counts.clear();
    for (int step = 0; step < duration / 50ms; ++step) {
      for (int index = 0; index < storm_rate / 20; ++index) requests.spawn_task(send_request(kStormShare));
      requests.spawn_task(send_request(kQuietShare));
      runtime.run_for(50ms);
    }
  }

  SimulatedRuntime runtime;
  CongestionMonitor congestion;
  AdmissionWindow window{runtime, 1s, [this] { return congestion.is_congested(runtime.get_time()); }};
  Duration commit_delay = 1s;
  TimePoint server_idle_time;
  std::map<uint64_t, Counts> counts;
  TaskScope requests;
};

TEST_F(Admission, HasNoLimitBelowCapacity) {
  run_load(10s, 60);
  EXPECT_EQ(window.get_limit(), std::nullopt);
  EXPECT_EQ(counts[kStormShare].refused_count, 0);
}

TEST_F(Admission, KeepsGoodputAtCapacitySparesAQuietShareAndRecovers) {
  run_load(10s, 400);
  run_load(20s, 400);
  EXPECT_GE(counts[kStormShare].acknowledged_count + counts[kQuietShare].acknowledged_count, 1950);
  EXPECT_GT(counts[kStormShare].refused_count, 6000);
  EXPECT_LT(counts[kStormShare].max_service_latency, 1400ms);
  EXPECT_EQ(counts[kQuietShare].refused_count, 0);

  run_load(1s, 40);
  run_load(5s, 40);
  EXPECT_EQ(counts[kStormShare].refused_count, 0);
  EXPECT_EQ(window.get_limit(), std::nullopt);
}

TEST_F(Admission, SlowCommitsDoNotShrinkTheLimitToItsMinimum) {
  run_load(5s, 60);
  commit_delay = 2s;
  run_load(5s, 60);
  EXPECT_GT(window.get_limit(), 5 * AdmissionWindow::kMinLimit);
}

TEST_F(Admission, HugeRequestHoldsUpOnlyItsOwnShareAndOtherHugeRequests) {
  constexpr uint64_t kHugeCost = 64 * kCost;
  AdmissionWindow congested_window(runtime, 1s, [] { return true; });
  runtime.run_for(1s);
  const AdmissionWindow::Permit huge_permit = congested_window.try_admit(kStormShare, kHugeCost);
  ASSERT_TRUE(huge_permit);
  EXPECT_FALSE(congested_window.try_admit(kStormShare, kCost));
  EXPECT_FALSE(congested_window.try_admit(kQuietShare, kHugeCost));
  std::vector<AdmissionWindow::Permit> quiet_permits;
  while (auto permit = congested_window.try_admit(kQuietShare, kCost)) quiet_permits.push_back(std::move(permit));
  EXPECT_EQ(quiet_permits.size() * kCost, AdmissionWindow::kMinLimit / 2);
}

TEST_F(Admission, CancelledRequestsReturnTheirRoom) {
  run_load(10s, 400);
  requests.cancel_tasks();
  EXPECT_TRUE(window.try_admit(kStormShare, kCost));
}

TEST_F(Admission, GatewayThatWasFrozenRefusesNothingWhenItResumes) {
  run_load(5s, 60);
  requests.cancel_tasks();
  runtime.run_for(15s);
  for (int index = 0; index < 80; ++index) congestion.record_attempt(runtime.get_time(), /*is_late=*/true);
  run_load(5s, 60);
  EXPECT_EQ(counts[kStormShare].refused_count + counts[kQuietShare].refused_count, 0);
}

}  // namespace
}  // namespace wintrail
