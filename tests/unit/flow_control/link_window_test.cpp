// The link window on virtual time, in front of a link that carries one chunk after another.
#include "flow_control_fixture.h"

namespace wintrail {
namespace {

constexpr uint64_t kChunkBytes = 256 << 10;
constexpr uint64_t kStormService = 1;
constexpr uint64_t kQuietService = 2;

class LinkCredits : public FlowControlFixture {
 protected:
  struct Counts {
    int arrived_count = 0;
    int refused_count = 0;
    Duration max_latency{};
  };

  Task<> read_chunk(uint64_t service) {
    const TimePoint start_time = runtime.get_time();
    const auto credit =
        co_await link.acquire_credit({0, service}, kChunkBytes, QueuePosition::kBack, start_time + max_wait_time);
    if (!credit) {
      ++counts[service].refused_count;
      co_return;
    }
    const TimePoint call_time = runtime.get_time();
    co_await sleep_for(runtime, round_trip_time + lag);
    link_idle_time = std::max(link_idle_time, runtime.get_time()) + chunk_time;
    max_link_delay = std::max(max_link_delay, link_idle_time - runtime.get_time());
    co_await sleep_until(runtime, link_idle_time);
    link.record_round_trip(kChunkBytes, runtime.get_time() - call_time, round_trip_time);
    ++counts[service].arrived_count;
    counts[service].max_latency = std::max(counts[service].max_latency, runtime.get_time() - start_time);
  }

  // The storm offers 1,000 chunks a second, and the quiet service 10.
  void run_storm(Duration duration) {
    counts.clear();
    max_link_delay = {};
    for (int step = 0; step < duration / 1ms; ++step) {
      readers.spawn_task(read_chunk(kStormService));
      if (step % 100 == 0) readers.spawn_task(read_chunk(kQuietService));
      runtime.run_for(1ms);
    }
  }

  // Returns the bytes that one upload may read in `duration`.
  uint64_t run_upload(Duration duration) {
    uint64_t byte_count = 0;
    for (const TimePoint end_time = runtime.get_time() + duration; runtime.get_time() < end_time;) {
      runtime.run_task(link.wait_for_untimed_credit({}, kChunkBytes));
      byte_count += kChunkBytes;
    }
    return byte_count;
  }

  LinkWindow& link = flow_control->link;
  Duration round_trip_time = 2ms;
  Duration lag{};
  Duration max_wait_time = 500ms;
  Duration chunk_time = 4ms;
  TimePoint link_idle_time;
  Duration max_link_delay{};
  std::map<uint64_t, Counts> counts;
  TaskScope readers;
};

TEST_F(LinkCredits, FillsTheLinkWithAShortQueueAndSparesAQuietService) {
  run_storm(2s);
  run_storm(4s);
  EXPECT_GT(counts[kStormService].arrived_count + counts[kQuietService].arrived_count, 900);
  EXPECT_GT(counts[kStormService].refused_count, 2900);
  EXPECT_LT(max_link_delay, 80ms);
  EXPECT_EQ(counts[kQuietService].refused_count, 0);
  EXPECT_LT(counts[kQuietService].max_latency, 120ms);
}

TEST_F(LinkCredits, RefusesNothingOnAFastLinkWithALongRoundTrip) {
  round_trip_time = 10ms;
  chunk_time = 200us;
  run_storm(3s);
  EXPECT_EQ(counts[kStormService].refused_count, 0);
}

TEST_F(LinkCredits, LatencyAboveTheTargetLeavesRoomForABusyService) {
  round_trip_time = 60ms;
  chunk_time = 200us;
  for (int step = 0; step < 250; ++step) {
    readers.spawn_task(read_chunk(kQuietService));
    runtime.run_for(20ms);
  }
  EXPECT_EQ(counts[kQuietService].refused_count, 0);
}

TEST_F(LinkCredits, DelayThatNoWindowRemovesStopsShrinkingIt) {
  lag = 60ms;
  chunk_time = 200us;
  max_wait_time = 1500ms;
  for (int step = 0; step < 500; ++step) {
    readers.spawn_task(read_chunk(kQuietService));
    runtime.run_for(20ms);
  }
  EXPECT_EQ(counts[kQuietService].refused_count, 0);
}

TEST_F(LinkCredits, OneShortRoundTripDoesNotMakeAnExternalDelayShrinkIt) {
  const auto record_round_trips = [&](Duration duration) {
    for (int step = 0; step < duration / 20ms; ++step) {
      link.record_round_trip(kChunkBytes, 200ms, round_trip_time);
      runtime.run_for(20ms);
    }
  };
  record_round_trips(5s);
  ASSERT_FALSE(link.is_congested());
  link.record_round_trip(kChunkBytes, round_trip_time, round_trip_time);
  record_round_trips(500ms);
  EXPECT_FALSE(link.is_congested());
}

TEST_F(LinkCredits, FollowsALinkThatSlowsDown) {
  chunk_time = 1ms;
  run_storm(2s);
  chunk_time = 10ms;
  run_storm(2s);
  run_storm(2s);
  EXPECT_LT(max_link_delay, 80ms);
}

TEST_F(LinkCredits, CancelledReadersReturnTheirCredit) {
  run_storm(1s);
  readers.cancel_tasks();
  EXPECT_TRUE(runtime.run_task(link.acquire_credit({}, kChunkBytes, QueuePosition::kBack, runtime.get_time())));
}

TEST_F(LinkCredits, UploadsSlowDownOnlyWhileThePingsOfAllPeersAreLate) {
  network.set_interceptor([](const NetworkMessage& message) { return message.sender == NodeId(0) ? 50ms : 0ms; });
  run_upload(1s);
  EXPECT_GT(run_upload(1s), 200'000'000);
  network.set_interceptor([](const NetworkMessage& message) { return message.is_reply ? 50ms : 0ms; });
  run_upload(1s);
  EXPECT_LT(run_upload(500ms), 3'000'000);
}

}  // namespace
}  // namespace wintrail
