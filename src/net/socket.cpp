#include "net/socket.h"

#include <absl/strings/numbers.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "net/batch_poller.h"
#include "net/deferred_poller.h"
#include "net/resolver.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// In connections that are closed at once. Those must not fill the listen queue, which would delay all others.
constexpr int kKeptConnectionCost = 16;
constexpr int kAcceptCostPerTurn = 64 * kKeptConnectionCost;
constexpr Duration kBusyAcceptPeriod = 5ms;
// By then a host's last address is being tried too. A peer's connection has half a second.
constexpr Duration kMaxAttemptDelay = 200ms;

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// Accepted sockets inherit these options from the listener.
FileDescriptor open_socket(const Tcp::endpoint& endpoint) {
  FileDescriptor descriptor(socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  if (!descriptor) return descriptor;
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  // Bounds the time that unacknowledged bytes hold a connection to a vanished or frozen host.
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, 120'000);
  // Keeps an idle connection in the tables of firewalls, and closes it if the other machine has rebooted.
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 120);
  return descriptor;
}

Task<Result<Socket>> connect_endpoint(EventLoop& loop, Tcp::endpoint endpoint, TimePoint deadline) {
  FileDescriptor descriptor = open_socket(endpoint);
  int error_number = ETIMEDOUT;
  if (!descriptor || (connect(descriptor.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
    error_number = errno;
  } else if (Socket socket(loop, std::move(descriptor)); co_await socket.wait_until_ready(Socket::kWrite, deadline)) {
    socklen_t length = sizeof error_number;
    getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &length);
    if (error_number == 0) co_return socket;
  }
  co_return Error{ErrorCode::kUnreachable, std::generic_category().message(error_number)};
}

FileDescriptor open_listening_socket(const std::string& address) {
  const Result<Endpoints> endpoints = look_up_endpoints(parse_host_and_port(address), Tcp::resolver::passive);
  if (!endpoints) {
    throw_failure(ErrorCode::kBadRequest, "cannot resolve listen address {}: {}", address,
                  endpoints.get_error().message);
  }
  // Clients try every address of a name, and more of them support IPv4.
  Tcp::endpoint endpoint = endpoints->front();
  for (const Tcp::endpoint& candidate : *endpoints) {
    if (!endpoint.address().is_v4()) endpoint = candidate;
  }
  FileDescriptor descriptor = open_socket(endpoint);
  if (descriptor) set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!descriptor || bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0 ||
      listen(descriptor.get(), 65'535) != 0) {
    throw_failure(errno == EADDRINUSE ? ErrorCode::kConflict : ErrorCode::kBadRequest, "cannot listen on {}: {}",
                  address, std::generic_category().message(errno));
  }
  return descriptor;
}

}  // namespace

HostAndPort parse_host_and_port(std::string_view address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) ||
      port > UINT16_MAX) {
    throw_failure(ErrorCode::kBadRequest, "address '{}' is not host:port", address);
  }
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), static_cast<uint16_t>(port)};
}

Task<> yield_to_sockets(EventLoop& loop) {
  struct Awaiter : std::suspend_always {
    ~Awaiter() { *waiter = {}; }
    void await_suspend(std::coroutine_handle<> handle) const {
      *waiter = handle;
      loop.post_to_next_turn([waiter = waiter] {
        if (*waiter) waiter->resume();
      });
    }
    EventLoop& loop;
    std::shared_ptr<std::coroutine_handle<>> waiter = std::make_shared<std::coroutine_handle<>>();
  };
  co_await Awaiter{{}, loop};
}

// An interest outlives its wait until an event finds no waiter, so most waits make no system call.
struct Socket::State final : Poller::Watcher, std::enable_shared_from_this<State> {
  static constexpr std::array<uint32_t, 2> kEvents{EPOLLIN, EPOLLOUT};

  State(EventLoop& event_loop, FileDescriptor descriptor) : loop(event_loop), file(std::move(descriptor)) {}

  // Returns false if there was no waiter.
  bool resume_waiter(Direction direction) {
    if (!waiters[direction]) return false;
    std::exchange(waiters[direction], {}).resume();
    return true;
  }

  bool handle_events(uint32_t events) override {
    const std::shared_ptr<State> self = shared_from_this();
    bool has_resumed = false;
    for (const Direction direction : {kRead, kWrite}) {
      if ((events & (kEvents[direction] | EPOLLERR | EPOLLHUP)) == 0) continue;
      const bool had_waiter = resume_waiter(direction);
      has_resumed |= had_waiter;
      // A socket is nearly always writable.
      if (!waiters[direction] && (!had_waiter || direction == kWrite)) set_interest(interest & ~kEvents[direction]);
    }
    return has_resumed;
  }

  void set_interest(uint32_t events) {
    Poller* new_poller = deferred_poller != nullptr ? &deferred_poller->get_poller() : &loop.get_poller();
    if (batch_poller != nullptr) new_poller = &batch_poller->get_poller();
    if (events == interest && (new_poller == poller || events == 0)) return;
    if (new_poller != poller && interest != 0) poller->set_interest(file.get(), 0, nullptr);
    poller = new_poller;
    interest = events;
    poller->set_interest(file.get(), events, this);
  }

  EventLoop& loop;
  FileDescriptor file;
  BatchPoller* batch_poller = nullptr;        // For the next wait.
  DeferredPoller* deferred_poller = nullptr;  // Likewise.
  Poller* poller = nullptr;
  uint32_t interest = 0;
  size_t read_threshold = 1;
  std::array<std::coroutine_handle<>, 2> waiters{};
};

Socket::Awaiter::~Awaiter() {
  state_->waiters[direction_] = {};
  if (timer_) state_->loop.cancel_timer(*timer_);
}

void Socket::Awaiter::await_suspend(std::coroutine_handle<> waiter) {
  if (direction_ == kWrite) state_->batch_poller = nullptr;
  state_->waiters[direction_] = waiter;
  if (deadline_ != kNoDeadline) {
    timer_ = state_->loop.schedule_timer(deadline_, [this] {
      has_timed_out_ = true;
      std::shared_ptr<State>(state_)->resume_waiter(direction_);
    });
  }
  state_->set_interest(state_->interest | State::kEvents[direction_]);
}

Socket::Socket(EventLoop& loop, FileDescriptor descriptor)
    : state_(std::make_shared<State>(loop, std::move(descriptor))) {}

Socket::~Socket() {
  if (!state_) return;
  state_->set_interest(0);
  state_->file = {};
}

EventLoop& Socket::get_loop() const { return state_->loop; }

int Socket::get_descriptor() const { return state_->file.get(); }

std::string Socket::get_remote_host() const {
  Tcp::endpoint endpoint;
  socklen_t length = endpoint.capacity();
  return getpeername(get_descriptor(), endpoint.data(), &length) == 0 ? endpoint.address().to_string() : "";
}

void Socket::set_poller(BatchPoller* poller) const { state_->batch_poller = poller; }

void Socket::set_deferred_poller(DeferredPoller* poller) const { state_->deferred_poller = poller; }

void Socket::set_read_threshold(size_t byte_count) const {
  if (std::exchange(state_->read_threshold, byte_count) == byte_count) return;
  set_option(state_->file, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(byte_count));
}

void Socket::interrupt_wait(Direction direction) const {
  state_->loop.post_callback([state = state_, direction] { state->resume_waiter(direction); });
}

Task<Socket> connect_socket(EventLoop& loop, HostAndPort address, TimePoint deadline) {
  const Endpoints endpoints = co_await resolve_endpoints(loop, address, deadline);
  TaskGroup<Result<Socket>> attempts(loop);
  std::string reason = std::generic_category().message(EHOSTUNREACH);
  for (size_t index = 0; index < endpoints.size() || !attempts.empty(); ++index) {
    if (index < endpoints.size()) attempts.spawn_task(connect_endpoint(loop, endpoints[index], deadline));
    const TimePoint next_time =
        index + 1 < endpoints.size() ? loop.get_time() + (kMaxAttemptDelay / (std::ssize(endpoints) - 1)) : kNoDeadline;
    auto socket = co_await attempts.wait_for_result(next_time);
    if (socket && *socket) co_return std::move(**socket);
    if (socket) reason = socket->get_error().message;
  }
  throw_failure(ErrorCode::kUnreachable, "cannot connect to {}:{}: {}", address.host, address.port, reason);
}

Listener::Listener(EventLoop& loop, const std::string& address) : socket_(loop, open_listening_socket(address)) {}

uint16_t Listener::get_port() const {
  Tcp::endpoint endpoint;
  socklen_t length = endpoint.capacity();
  getsockname(socket_.get_descriptor(), endpoint.data(), &length);
  return endpoint.port();
}

Task<> Listener::accept_connections(std::function<bool(Socket)> on_accepted, std::function<bool()> is_busy) const {
  for (int count = 0;;) {
    if (count > 0 && count < kAcceptCostPerTurn && is_busy && is_busy()) {
      co_await sleep_for(socket_.get_loop(), kBusyAcceptPeriod);
    } else {
      co_await socket_.wait_until_ready(Socket::kRead, kNoDeadline);
    }
    for (count = 0; count < kAcceptCostPerTurn;) {
      FileDescriptor descriptor(accept4(socket_.get_descriptor(), nullptr, nullptr, kSocketFlags));
      if (descriptor) {
        count += on_accepted(Socket(socket_.get_loop(), std::move(descriptor))) ? kKeptConnectionCost : 1;
        continue;
      }
      if (const int error = errno; error == EMFILE || error == ENFILE || error == ENOBUFS || error == ENOMEM) {
        spdlog::warn("cannot accept a connection on port {}: {}", get_port(), std::generic_category().message(error));
        co_await sleep_for(socket_.get_loop(), 200ms);
      }
      break;
    }
  }
}

}  // namespace wintrail
