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

  LinkByteCounts count_link_bytes() const override {
    const Duration queue_delay = std::max<Duration>(link_idle_time - runtime.get_time(), 0s);
    return {.received_bytes = enqueued_bytes - (kChunkBytes * queue_delay / chunk_time)};
  }

  // Returns when the chunk has arrived.
  TimePoint enqueue_chunk() {
    enqueued_bytes += kChunkBytes;
    link_idle_time = std::max(link_idle_time, runtime.get_time()) + chunk_time;
    max_link_delay = std::max(max_link_delay, link_idle_time - runtime.get_time());
    return link_idle_time;
  }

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
    co_await sleep_until(runtime, enqueue_chunk());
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

  Task<> upload_chunk(Duration& max_wait) {
    const TimePoint start_time = runtime.get_time();
    const uint64_t upload_id = ++upload_count;
    const bool has_credit = co_await link.wait_for_untimed_credit({}, kChunkBytes, {.upload_id = upload_id});
    max_wait = std::max(max_wait, runtime.get_time() - start_time);
    if (!has_credit) co_return;
    co_await sleep_until(runtime, enqueue_chunk() + lag);
    link.record_upload_arrival(upload_id);
  }

  // Offers evenly spaced chunks, which a link with room carries at a constant rate. Returns the longest wait for
  // credit.
  Duration offer_uploads(int megabytes_per_second, Duration duration) {
    const Duration interval = Duration(1us) * static_cast<int64_t>(kChunkBytes) / megabytes_per_second;
    max_upload_wait = {};
    for (int step = 0; step < duration / interval; ++step) {
      readers.spawn_task(upload_chunk(max_upload_wait));
      runtime.run_for(interval);
    }
    return max_upload_wait;
  }

  void set_external_delay(Duration delay) {
    lag = delay;
    network.set_interceptor([delay](const NetworkMessage& message) { return message.is_reply ? delay : 0ms; });
  }

  // Traffic that takes no credit keeps a queue of 50 ms.
  Task<> fill_link() {
    while (true) co_await sleep_until(runtime, enqueue_chunk() - 50ms);
  }

  LinkWindow& link = flow_control->link;
  Duration round_trip_time = 2ms;
  Duration lag{};
  Duration max_wait_time = 500ms;
  Duration chunk_time = 4ms;
  TimePoint link_idle_time;
  uint64_t enqueued_bytes = 0;
  Duration max_link_delay{};
  std::map<uint64_t, Counts> counts;
  uint64_t upload_count = 0;
  Duration max_upload_wait{};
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
  readers.spawn_task(fill_link());
  run_upload(100ms);  // Measures the minimum round trips.
  network.set_interceptor([](const NetworkMessage& message) { return message.sender == NodeId(0) ? 50ms : 0ms; });
  run_upload(1s);
  EXPECT_GT(run_upload(1s), 200'000'000);
  network.set_interceptor([](const NetworkMessage& message) { return message.is_reply ? 50ms : 0ms; });
  run_upload(1s);
  EXPECT_LT(run_upload(500ms), 3'000'000);
  EXPECT_TRUE(link.is_congested());
}

TEST_F(LinkCredits, UploadsResumeWhenTheLinkHasRoomAlthoughPingsStayLate) {
  run_upload(100ms);
  readers.spawn_task(fill_link());
  set_external_delay(60ms);
  run_upload(2s);
  readers.cancel_tasks();
  chunk_time = 1ms;
  runtime.run_for(100ms);
  EXPECT_LT(offer_uploads(77, 5s), 1s);
}

TEST_F(LinkCredits, ColdStartWithLatePingsWaitsOnlyBriefly) {
  chunk_time = 1ms;
  set_external_delay(10ms);
  run_upload(50ms);
  set_external_delay(90ms);
  EXPECT_LT(offer_uploads(77, 10s), 600ms);
}

TEST_F(LinkCredits, DelayThatBeginsLaterLeavesRoomForHalfAgainTheLoad) {
  chunk_time = 1ms;
  offer_uploads(77, 2s);
  set_external_delay(60ms);
  EXPECT_LT(offer_uploads(77, 30s), 600ms);
  EXPECT_LT(offer_uploads(115, 30s), 600ms);
}

TEST_F(LinkCredits, DistantPeersAreNotLate) {
  for (const auto& endpoint : endpoints) {
    endpoint->set_handler(
        MessageType::kPing,
        [](NodeId /*sender*/, SharedBytes /*request*/) -> Task<Result<ByteSegments>> { co_return ByteSegments(); });
  }
  chunk_time = 1ms;
  set_external_delay(30ms);
  offer_uploads(77, 2s);
  EXPECT_FALSE(link.is_late());
}

TEST_F(LinkCredits, ArrivalReleasesOnlyTheCreditOfItsUpload) {
  set_external_delay(60ms);
  for (const uint64_t upload_id : {0, 1}) {
    ASSERT_TRUE(runtime.run_task(link.wait_for_untimed_credit({}, 2 * kChunkBytes, {.upload_id = upload_id})));
  }
  link.record_upload_arrival(0);
  link.record_upload_arrival(2);
  EXPECT_FALSE(link.has_capacity());
  link.record_upload_arrival(1);
  EXPECT_TRUE(link.has_capacity());
}

}  // namespace
}  // namespace wintrail
