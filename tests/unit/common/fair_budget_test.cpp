#include "common/fair_budget.h"

#include <gtest/gtest.h>

#include <vector>

namespace wintrail {
namespace {

constexpr uint64_t kCapacityBytes = 960;

TEST(FairBudget, OneServiceStopsAtAThird) {
  FairBudget budget(kCapacityBytes);
  std::vector<FairBudget::Reservation> reservations;
  while (auto reservation = budget.reserve_bytes(1, 10)) reservations.push_back(std::move(reservation));
  EXPECT_EQ(budget.get_used_bytes(), kCapacityBytes / 3);
  EXPECT_FALSE(budget.reserve_bytes(1, 2 * kCapacityBytes));
}

TEST(FairBudget, RequestOfAnySizeLeavesRoomForOtherServices) {
  for (uint64_t byte_count = 10; byte_count <= 2 * kCapacityBytes; byte_count += 10) {
    FairBudget budget(kCapacityBytes);
    std::vector<FairBudget::Reservation> reservations;
    while (auto reservation = budget.reserve_bytes(1, byte_count)) reservations.push_back(std::move(reservation));
    EXPECT_FALSE(reservations.empty()) << byte_count;
    EXPECT_TRUE(budget.reserve_bytes(2, 100)) << byte_count;
  }
}

TEST(FairBudget, OneOversizedRequestAtATimeNeedsNoEmptyBudget) {
  FairBudget budget(kCapacityBytes);
  const auto small_reservation = budget.reserve_bytes(1, 10);
  auto oversized_reservation = budget.reserve_bytes(1, 2 * kCapacityBytes);
  EXPECT_TRUE(oversized_reservation);
  EXPECT_EQ(budget.get_used_bytes(), 10 + (2 * kCapacityBytes));
  EXPECT_FALSE(budget.reserve_bytes(2, 2 * kCapacityBytes));
  oversized_reservation.reset();
  EXPECT_EQ(budget.get_used_bytes(), 10);
  EXPECT_TRUE(budget.reserve_bytes(2, 2 * kCapacityBytes));
}

}  // namespace
}  // namespace wintrail
