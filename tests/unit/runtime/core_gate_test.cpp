#include "runtime/core_gate.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

using Admission = CoreGate::Admission;

class CoreGateTest : public testing::Test {
 protected:
  // Offers an item of 2 ms every millisecond for `duration`, and returns the CPU time of those admitted.
  Duration offer_items(Duration duration) {
    Duration cpu_time{};
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      const Admission admission = gate.try_admission(now);
      if (admission == Admission::kNone) continue;
      gate.record_cpu_time(admission, 2ms, now);
      cpu_time += 2ms;
    }
    return cpu_time;
  }

  TimePoint now = TimePoint(1h);
  bool has_idle_core = false;
  CoreGate gate{0.25, [this] { return has_idle_core; }};
};

TEST_F(CoreGateTest, BusyMachineYieldsExactlyTheShare) {
  offer_items(1s);
  EXPECT_EQ(offer_items(8s), 2s);
}

TEST_F(CoreGateTest, IdleCoresAreNotChargedToTheShare) {
  has_idle_core = true;
  EXPECT_EQ(offer_items(10s), 20s);
  has_idle_core = false;
  EXPECT_EQ(offer_items(8s), 2s);
}

TEST_F(CoreGateTest, UnusedShareDoesNotAccumulate) {
  now += 1h;
  EXPECT_LT(offer_items(1s), 400ms);
}

TEST_F(CoreGateTest, OverrunBlocksForASecondAtMost) {
  gate.record_cpu_time(gate.try_admission(now), 1min, now);
  EXPECT_EQ(gate.try_admission(now + 900ms), Admission::kNone);
  EXPECT_EQ(gate.try_admission(now + 1s), Admission::kShare);
}

TEST(QueryGatesTest, NodesOfAMachineDivideTheShare) {
  const auto measure_share = [](size_t node_count) {
    QueryGates gates(8, [] { return 100.0; });
    gates.set_machine_node_count(node_count);
    CoreGate& gate = *gates.find_gate(WorkClass::kQuery);
    Duration cpu_time{};
    for (TimePoint now(1h); now < TimePoint(1h + 100s); now += 1ms) {
      if (gate.try_admission(now) == Admission::kNone) continue;
      gate.record_cpu_time(Admission::kShare, 4ms, now);
      cpu_time += 4ms;
    }
    return convert_to_seconds(cpu_time) / 100;
  };
  EXPECT_EQ(QueryGates(8, {}).find_gate(WorkClass::kQuery), nullptr);
  EXPECT_NEAR(measure_share(2), 1, 0.02);
  EXPECT_NEAR(measure_share(4), 0.5, 0.02);
}

}  // namespace
}  // namespace wintrail
