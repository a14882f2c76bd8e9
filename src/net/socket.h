// Non-blocking TCP sockets for coroutines on the event loop thread.
//
// The event loop reports readiness only, and the system calls are made synchronously. So the reactor never holds a
// pointer to a buffer, and a waiting coroutine can be destroyed at any time.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "common/file_descriptor.h"
#include "runtime/event_loop.h"

namespace wintrail {

class BatchPoller;
class DeferredPoller;

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets.
  uint16_t port = 0;
};

// Parses host:port or [IPv6]:port. Throws Failure(kBadRequest).
HostAndPort parse_host_and_port(std::string_view address);

// Resumes the caller in the next loop turn, after the ready sockets have been served.
Task<> yield_to_sockets(EventLoop& loop);

// One coroutine may wait in each direction. A wait may end although the socket is not ready.
class Socket {
  struct State;

 public:
  enum Direction : uint8_t { kRead, kWrite };

  // Yields false if the deadline passed.
  class [[nodiscard]] Awaiter {
   public:
    Awaiter(std::shared_ptr<State> state, Direction direction, TimePoint deadline)
        : state_(std::move(state)), direction_(direction), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;
    ~Awaiter();

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> waiter);
    bool await_resume() const { return !has_timed_out_; }

   private:
    std::shared_ptr<State> state_;
    Direction direction_;
    bool has_timed_out_ = false;
    TimePoint deadline_;
    std::optional<TimerId> timer_;
  };

  Socket(EventLoop& loop, FileDescriptor descriptor);
  Socket(Socket&&) noexcept = default;
  Socket& operator=(Socket&&) = delete;
  ~Socket();

  EventLoop& get_loop() const;
  int get_descriptor() const;
  // The IP address of the other side, or an empty string if the connection has broken.
  std::string get_remote_host() const;
  Awaiter wait_until_ready(Direction direction, TimePoint deadline) const { return {state_, direction, deadline}; }
  // From now on, only this many received bytes, or the end of the input, end a wait to read.
  void set_read_threshold(size_t byte_count) const;
  // Ends the wait that is in progress when the next posted callbacks run, if any.
  void interrupt_wait(Direction direction) const;
  // Lets `poller` report input from the next wait on, or the reactor if it is null. A wait to write also returns to the
  // reactor.
  void set_poller(BatchPoller* poller) const;
  // From the next wait on, `poller` takes the place of the reactor, unless it is null.
  void set_deferred_poller(DeferredPoller* poller) const;

 private:
  std::shared_ptr<State> state_;
};

// Tries the addresses of the host in turn, without waiting long for any. Throws Failure(kUnreachable).
Task<Socket> connect_socket(EventLoop& loop, HostAndPort address, TimePoint deadline);

class Listener {
 public:
  // `address` is host:port. Throws Failure.
  Listener(EventLoop& loop, const std::string& address);

  uint16_t get_port() const;
  // Runs until it is cancelled. While `is_busy` returns true, connections wait a few milliseconds, so that one wake-up
  // accepts several and finds their requests. `on_accepted` returns false if it has closed the connection.
  Task<> accept_connections(std::function<bool(Socket)> on_accepted, std::function<bool()> is_busy = {}) const;

 private:
  Socket socket_;
};

}  // namespace wintrail
