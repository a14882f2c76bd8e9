#include "flow_control/link_meter.h"

#include <gmock/gmock.h>

#include <sstream>

namespace wintrail {
namespace {

using enum LinkMeter::State;
using testing::ElementsAre;

class LinkMeterTest : public testing::Test {
 protected:
  // Reports a late round trip every 50 ms, for 100 ms at each of the rates.
  std::vector<LinkMeter::State> sample_rates(std::initializer_list<uint64_t> megabytes_per_second,
                                             bool has_waiters = false) {
    std::vector<LinkMeter::State> states;
    for (const uint64_t rate : megabytes_per_second) {
      for (int step = 0; step < 2; ++step) {
        now += 50ms;
        counts.*direction += rate * 50'000;
        if (const auto sample = meter.record_late_round_trip(now, has_waiters)) states.push_back(sample->state);
      }
    }
    return states;
  }

  LinkMeterTest() { sample_rates({0}); }

  TimePoint now;
  LinkByteCounts counts;
  uint64_t LinkByteCounts::* direction = &LinkByteCounts::received_bytes;
  LinkMeter meter{[this] { return counts; }};
};

TEST_F(LinkMeterTest, IsFullOnlyWhileTheRateStaysAtItsPeak) {
  EXPECT_THAT(sample_rates({50, 100, 98, 102, 100, 80, 100}),
              ElementsAre(kHasRoom, kHasRoom, kAtPeak, kFull, kFull, kHasRoom, kAtPeak));
}

TEST_F(LinkMeterTest, MeasuresTheBusierDirection) {
  direction = &LinkByteCounts::sent_bytes;
  EXPECT_THAT(sample_rates({100, 100, 100}), ElementsAre(kHasRoom, kAtPeak, kFull));
}

TEST_F(LinkMeterTest, IsNeverFullWithoutCountedTraffic) {
  EXPECT_THAT(sample_rates({0, 0, 0}), ElementsAre(kHasRoom, kHasRoom, kHasRoom));
}

TEST_F(LinkMeterTest, PromptRoundTripDiscardsTheSample) {
  meter.record_prompt_round_trip();
  EXPECT_THAT(sample_rates({100}), ElementsAre());
}

TEST_F(LinkMeterTest, IgnoresTotalsThatFall) {
  sample_rates({100, 100, 100});
  counts = {};
  EXPECT_THAT(sample_rates({100, 100}), ElementsAre(kFull));
}

TEST_F(LinkMeterTest, ForgetsAPeakSoonOnlyIfWaitingTransfersCannotReachIt) {
  sample_rates({100});
  EXPECT_EQ(sample_rates({50, 50, 50, 50, 50, 50, 50, 50, 50, 50}).back(), kHasRoom);
  EXPECT_EQ(sample_rates({50, 50, 50, 50, 50, 50, 50, 50, 50, 50}, /*has_waiters=*/true).back(), kFull);
}

TEST(InterfaceCounts, SumsAllInterfacesButLoopback) {
  std::istringstream table(R"(Inter-|   Receive                                                |  Transmit
 face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
    lo: 9000000 1 0 0 0 0 0 0 9000000 1 0 0 0 0 0 0
  eth0:50000000000 2 0 0 0 0 0 7 300 3 0 0 0 0 0 0
  wlo1:      20 2 0 0 0 0 0 7 4 3 0 0 0 0 0 0
)");
  const LinkByteCounts counts = parse_interface_counts(table);
  EXPECT_EQ(counts.received_bytes, 50'000'000'020);
  EXPECT_EQ(counts.sent_bytes, 304);
}

}  // namespace
}  // namespace wintrail
