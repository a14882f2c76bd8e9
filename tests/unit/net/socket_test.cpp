#include "net/socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "net/batch_poller.h"
#include "support/loopback_support.h"

namespace wintrail {
namespace {

struct SocketPair {
  explicit SocketPair(EventLoop& loop) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    socket.emplace(loop, FileDescriptor(descriptors[0]));
    peer = FileDescriptor(descriptors[1]);
  }
  void send_byte() const { EXPECT_EQ(send(peer.get(), "x", 1, 0), 1); }
  Task<bool> wait_for_input(TimePoint deadline) const {
    co_return co_await socket->wait_until_ready(Socket::kRead, deadline);
  }

  std::optional<Socket> socket;
  FileDescriptor peer;
};

TEST(SocketTest, InputThatNobodyAwaitsLetsTheLoopSleepAndIsReportedLater) {
  EventLoop loop;
  BatchPoller batch_poller(loop);
  const SocketPair pair(loop);
  EXPECT_FALSE(loop.run_task(pair.wait_for_input(loop.get_time() + 1ms)));
  pair.send_byte();
  for (BatchPoller* poller : {&batch_poller, static_cast<BatchPoller*>(nullptr), &batch_poller}) {
    const Duration start_cpu_time = loop.get_thread_cpu_time();
    loop.run_task(sleep_for(loop, 200ms));
    EXPECT_LT(loop.get_thread_cpu_time() - start_cpu_time, 50ms);
    pair.socket->set_poller(poller);
    EXPECT_TRUE(loop.run_task(pair.wait_for_input(loop.get_time() + kTestTimeout)));
  }
}

// A connection attempt would take a spurious event for success.
TEST(PollerTest, AnEventOfARemovedDescriptorDoesNotReachItsSuccessor) {
  struct CountingWatcher final : Poller::Watcher {
    bool handle_events(uint32_t /*events*/) override { return ++call_count > 0; }
    int call_count = 0;
  } watcher;
  EventLoop loop;
  const SocketPair pair(loop);
  Poller poller;
  std::array<epoll_event, 4> events{};
  poller.set_interest(pair.peer.get(), EPOLLOUT, &watcher);
  ASSERT_EQ(poller.collect_events(events, /*may_block=*/true).size(), 1);
  EXPECT_TRUE(poller.dispatch_event(events[0]));
  poller.set_interest(pair.peer.get(), 0, nullptr);
  poller.set_interest(pair.peer.get(), EPOLLIN, &watcher);
  EXPECT_FALSE(poller.dispatch_event(events[0]));
  EXPECT_EQ(watcher.call_count, 1);
}

TEST(SocketTest, ABusyListenerAcceptsEveryConnection) {
  EventLoop loop;
  const Listener listener(loop, "localhost:0");
  size_t accepted_count = 0;
  TaskScope scope;
  scope.spawn_task(
      listener.accept_connections([&](Socket /*socket*/) { return ++accepted_count > 0; }, [] { return true; }));
  size_t expected_count = 0;
  for (const size_t burst_size : {1, 200, 1, 1}) {
    for (size_t index = 0; index < burst_size; ++index, ++expected_count) {
      loop.run_task(connect_socket(loop, {"localhost", listener.get_port()}, loop.get_time() + kTestTimeout));
    }
    ASSERT_TRUE(run_until(loop, [&] { return accepted_count == expected_count; }));
    loop.run_task(sleep_for(loop, 20ms));
  }
}

}  // namespace
}  // namespace wintrail
