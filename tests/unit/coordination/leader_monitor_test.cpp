// When followers take over the store's leadership, against scripted members on virtual time.
#include "coordination/leader_monitor.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

// Member n has the endpoint "n" and the id n + 1.
class LeaderMonitorTest : public testing::Test {
 protected:
  // The connections of one machine.
  struct MachineClient : HttpClient {
    MachineClient(LeaderMonitorTest& owner, size_t index) : test(owner), machine(index) {}
    Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
      return test.serve_request(machine, std::stoul(base_url), std::move(request), timeout);
    }
    LeaderMonitorTest& test;
    size_t machine;
  };

  LeaderMonitorTest() {
    for (size_t index = 0; index < 3; ++index) {
      monitors.emplace_back(runtime, clients.emplace_back(*this, index), std::to_string(index), std::to_string(index),
                            [this] {
                              const Duration time = runtime.get_time().time_since_epoch();
                              return EtcdStatistics{.raft_term = transfer_count + uint64_t{1},
                                                    .revision = static_cast<uint64_t>(time / write_interval),
                                                    .last_latency = leader_service_time + delays[leader]};
                            });
      tasks.spawn_task(monitors.back().monitor_leader());
    }
    runtime.run_for(5s);
  }

  Duration draw_delay(size_t machine) {
    return delays[machine] + (runtime.draw_random() % 100 < loss_percents[machine] ? 200ms : 0ms);
  }

  Task<Result<HttpResponse>> serve_request(size_t source, size_t member, HttpRequest request, Duration timeout) {
    ++(request.path == "/version" ? version_request_count : request_count);
    Duration latency = 1ms + (source == member ? 0s : draw_delay(source) + draw_delay(member));
    if (request.path == etcd::kRangePath) latency += leader_service_time;
    co_await sleep_for(runtime, std::min(latency, timeout));
    if (latency >= timeout) co_return make_error(ErrorCode::kTimeout, "no response");
    if (request.path == "/raft") {
      leader = member;
      ++transfer_count;
      co_return HttpResponse{.status = 204};
    }
    co_return HttpResponse{
        .body = fmt::format(R"({{"header":{{"member_id":"{0}","raft_term":"{1}"}},"leader":"{2}","raftTerm":"{1}",)"
                            R"("members":[{{"ID":"1","clientURLs":["0"]}},{{"ID":"2","clientURLs":["1"]}},)"
                            R"({{"ID":"3","clientURLs":["2"]}}]}})",
                            member + 1, transfer_count + 1, leader + 1)};
  }

  SimulatedRuntime runtime;
  size_t leader = 0;
  std::array<Duration, 3> delays{};
  std::array<uint64_t, 3> loss_percents{};
  Duration leader_service_time{};
  Duration write_interval = 100ms;
  int transfer_count = 0;
  int request_count = 0;
  int version_request_count = 0;
  std::deque<MachineClient> clients;
  std::deque<etcd::LeaderMonitor> monitors;
  TaskScope tasks;
};

TEST_F(LeaderMonitorTest, CostsFewRequestsWhileTheLeaderIsHealthy) {
  request_count = version_request_count = 0;
  runtime.run_for(100s);
  EXPECT_EQ(transfer_count, 0);
  EXPECT_LE(request_count, 40);
  EXPECT_LE(version_request_count, 700);
}

TEST_F(LeaderMonitorTest, DoesNotProbeAnIdleStoreButNoticesItsSlowLeader) {
  write_interval = 625ms;
  runtime.run_for(10s);
  version_request_count = 0;
  runtime.run_for(100s);
  EXPECT_LE(version_request_count, 7);
  delays[0] = 150ms;
  runtime.run_for(2s);
  EXPECT_NE(leader, 0U);
}

TEST_F(LeaderMonitorTest, MovesTheLeadershipOffASlowMachineOnce) {
  delays[0] = 150ms;
  runtime.run_for(2s);
  EXPECT_NE(leader, 0U);
  runtime.run_for(10min);
  EXPECT_EQ(transfer_count, 1);
}

TEST_F(LeaderMonitorTest, NoticesAVerySlowLeaderAsSoonAsASlowOne) {
  delays[0] = 700ms;
  runtime.run_for(2500ms);
  EXPECT_NE(leader, 0U);
}

TEST_F(LeaderMonitorTest, MovesTheLeadershipOffASlowDisk) {
  leader_service_time = 300ms;
  const TimePoint start_time = runtime.get_time();
  while (leader == 0 && runtime.get_time() < start_time + 2s) runtime.run_for(10ms);
  EXPECT_NE(leader, 0U);
}

TEST_F(LeaderMonitorTest, IgnoresOnePause) {
  delays[0] = 250ms;
  runtime.run_for(500ms);
  delays[0] = 0s;
  runtime.run_for(1min);
  EXPECT_EQ(transfer_count, 0);
}

TEST_F(LeaderMonitorTest, FollowerOnALossyLinkNeverTakesOver) {
  for (const uint64_t loss_percent : {10, 20, 50}) {
    loss_percents[1] = loss_percent;
    runtime.run_for(10min);
  }
  EXPECT_EQ(transfer_count, 0);
}

TEST_F(LeaderMonitorTest, KeepsASlowLeaderWhileAFollowerIsDown) {
  delays = {150ms, 0s, 1h};
  runtime.run_for(1min);
  EXPECT_EQ(transfer_count, 0);
}

TEST_F(LeaderMonitorTest, KeepsABusyLeader) {
  leader_service_time = 200ms;
  runtime.run_for(10min);
  EXPECT_EQ(transfer_count, 0);
}

TEST_F(LeaderMonitorTest, BacksOffIfEveryLeaderIsSlow) {
  leader_service_time = 400ms;
  runtime.run_for(5s);
  EXPECT_EQ(transfer_count, 1);
  runtime.run_for(5min);
  EXPECT_EQ(transfer_count, 3);
  runtime.run_for(3h);
  EXPECT_LE(transfer_count, 7);
}

}  // namespace
}  // namespace wintrail
