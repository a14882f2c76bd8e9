#include "ingest/commit_window.h"

#include <gtest/gtest.h>

#include "ingest/client_credits.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

TEST(CommitWindow, RequestsOfAnUnavailableShardDoNotProlongTheLimitOfAnIdleGateway) {
  SimulatedRuntime runtime;
  bool is_loop_late = true;
  CommitWindow window(runtime, {.is_loop_late = [&] { return is_loop_late; }});
  CommitWindow::Reservation request = window.reserve_bytes(1 << 20);
  runtime.run_for(2s);
  ASSERT_FALSE(window.has_capacity(0));
  is_loop_late = false;
  // Each request fails after 5 s, and the next one takes its bytes.
  for (int step = 1; step <= 24; ++step) {
    runtime.run_for(500ms);
    if (step % 10 == 1) request = window.reserve_bytes(1 << 20);
    window.has_capacity(0);
  }
  EXPECT_TRUE(window.has_capacity(0));
}

TEST(CommitWindow, DefersHandshakesOnlyWhileItHoldsBackRequests) {
  SimulatedRuntime runtime;
  ClientCredits credits(runtime, {.is_loop_late = [] { return true; }});
  CommitWindow::Reservation request = credits.redeem_credit(credits.try_acquire_credit({}, 1 << 20));
  runtime.run_for(2s);
  ASSERT_FALSE(credits.has_credit({}, 1 << 20));
  EXPECT_TRUE(credits.is_short_of_cpu());
  request.reset();
  runtime.run_for(500ms);
  ASSERT_TRUE(credits.is_short_of_cpu(1 << 20));
  EXPECT_FALSE(credits.is_short_of_cpu());
}

}  // namespace
}  // namespace wintrail
