#include "net/socket.h"

#include <absl/strings/numbers.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>

#include "net/batch_poller.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kAcceptsPerTurn = 64;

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

Task<std::vector<Tcp::endpoint>> resolve_endpoints(EventLoop& loop, HostAndPort address, TimePoint deadline) {
  using Endpoints = std::vector<Tcp::endpoint>;
  boost::system::error_code parse_error;
  const asio::ip::address numeric_address = asio::ip::make_address(address.host, parse_error);
  if (!parse_error) co_return Endpoints{{numeric_address, address.port}};

  const Future<Result<Endpoints>> resolved(loop);
  Tcp::resolver resolver(loop.get_io_context());
  resolver.async_resolve(
      address.host, std::to_string(address.port), Tcp::resolver::numeric_service,
      [resolved](const boost::system::error_code& error, const Tcp::resolver::results_type& results) {
        if (error) return resolved.set_value(Error{ErrorCode::kUnreachable, error.message()});
        resolved.set_value(Endpoints(results.begin(), results.end()));
      });
  auto endpoints = co_await resolved.wait_until(deadline);
  if (endpoints && *endpoints) co_return **endpoints;
  throw_failure(ErrorCode::kUnreachable, "cannot resolve host {}: {}", address.host,
                endpoints ? endpoints->get_error().message : "timeout");
}

FileDescriptor open_listening_socket(EventLoop& loop, const std::string& address) {
  const auto [host, port] = parse_host_and_port(address);
  boost::system::error_code error;
  const auto results =
      Tcp::resolver(loop.get_io_context()).resolve(host, std::to_string(port), Tcp::resolver::passive, error);
  if (error) throw_failure(ErrorCode::kBadRequest, "cannot resolve listen address {}: {}", address, error.message());
  // Clients try every address of a name, and more of them support IPv4.
  Tcp::endpoint endpoint = *results.begin();
  for (const auto& result : results) {
    if (!endpoint.address().is_v4()) endpoint = result;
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
      asio::post(context, [waiter = waiter] {
        if (*waiter) waiter->resume();
      });
    }
    asio::io_context& context;
    std::shared_ptr<std::coroutine_handle<>> waiter = std::make_shared<std::coroutine_handle<>>();
  };
  co_await Awaiter{{}, loop.get_io_context()};
}

struct Socket::State : std::enable_shared_from_this<State> {
  State(EventLoop& event_loop, FileDescriptor descriptor)
      : loop(event_loop), file(std::move(descriptor)), registration(loop.get_io_context().get_executor(), file.get()) {}

  // Returns false if there was no waiter.
  bool resume_waiter(Direction direction) {
    if (!waiters[direction]) return false;
    std::exchange(waiters[direction], {}).resume();
    return true;
  }

  // Asio completes its pending waits, so their coroutines wait again in the new way.
  void unregister_descriptor() {
    if (poller != nullptr) {
      std::exchange(poller, nullptr)->remove_descriptor(file.get());
    } else {
      registration.release();
    }
  }

  void set_poller(BatchPoller* new_poller) {
    if (new_poller == poller) return;
    unregister_descriptor();
    const auto on_readable = [this] { return shared_from_this()->resume_waiter(kRead); };
    if (new_poller != nullptr && new_poller->add_descriptor(file.get(), on_readable)) {
      poller = new_poller;
      return;
    }
    registration.assign(file.get());
    if (waiters[kRead]) start_asio_wait(kRead);
  }

  void start_asio_wait(Direction direction) {
    if (std::exchange(has_asio_wait[direction], true)) return;
    registration.async_wait(direction == kRead ? Descriptor::wait_read : Descriptor::wait_write,
                            [state = shared_from_this(), direction](const boost::system::error_code& /*error*/) {
                              state->has_asio_wait[direction] = false;
                              state->resume_waiter(direction);
                            });
  }

  EventLoop& loop;
  FileDescriptor file;
  Descriptor registration;  // Borrows `file` while `poller` is null.
  BatchPoller* poller = nullptr;
  std::array<std::coroutine_handle<>, 2> waiters{};
  // An Asio wait outlives a coroutine's timeout or cancellation, and the next waiter reuses it.
  std::array<bool, 2> has_asio_wait{};
};

Socket::Awaiter::~Awaiter() {
  state_->waiters[direction_] = {};
  if (timer_) state_->loop.cancel_timer(*timer_);
}

void Socket::Awaiter::await_suspend(std::coroutine_handle<> waiter) {
  if (direction_ == kWrite) state_->set_poller(nullptr);
  state_->waiters[direction_] = waiter;
  if (deadline_ != kNoDeadline) {
    timer_ = state_->loop.schedule_timer(deadline_, [this] {
      has_timed_out_ = true;
      std::shared_ptr<State>(state_)->resume_waiter(direction_);
    });
  }
  if (state_->poller == nullptr) state_->start_asio_wait(direction_);
}

Socket::Socket(EventLoop& loop, FileDescriptor descriptor)
    : state_(std::make_shared<State>(loop, std::move(descriptor))) {}

Socket::~Socket() {
  if (!state_) return;
  state_->unregister_descriptor();
  state_->file = {};
}

EventLoop& Socket::get_loop() const { return state_->loop; }

int Socket::get_descriptor() const { return state_->file.get(); }

std::string Socket::get_remote_host() const {
  Tcp::endpoint endpoint;
  socklen_t length = endpoint.capacity();
  return getpeername(get_descriptor(), endpoint.data(), &length) == 0 ? endpoint.address().to_string() : "";
}

void Socket::set_poller(BatchPoller* poller) const { state_->set_poller(poller); }

void Socket::interrupt_wait(Direction direction) const {
  state_->loop.post_callback([state = state_, direction] { state->resume_waiter(direction); });
}

Task<Socket> connect_socket(EventLoop& loop, HostAndPort address, TimePoint deadline) {
  int error_number = EHOSTUNREACH;
  const std::vector<Tcp::endpoint> endpoints = co_await resolve_endpoints(loop, address, deadline);
  for (const Tcp::endpoint& endpoint : endpoints) {
    FileDescriptor descriptor = open_socket(endpoint);
    if (!descriptor || (connect(descriptor.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
      error_number = errno;
      continue;
    }
    Socket socket(loop, std::move(descriptor));
    error_number = ETIMEDOUT;
    if (!co_await socket.wait_until_ready(Socket::kWrite, deadline)) break;
    socklen_t length = sizeof error_number;
    getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &length);
    if (error_number == 0) co_return socket;
  }
  throw_failure(ErrorCode::kUnreachable, "cannot connect to {}:{}: {}", address.host, address.port,
                std::generic_category().message(error_number));
}

Listener::Listener(EventLoop& loop, const std::string& address) : socket_(loop, open_listening_socket(loop, address)) {}

uint16_t Listener::get_port() const {
  Tcp::endpoint endpoint;
  socklen_t length = endpoint.capacity();
  getsockname(socket_.get_descriptor(), endpoint.data(), &length);
  return endpoint.port();
}

Task<> Listener::accept_connections(std::function<void(Socket)> on_accepted) const {
  for (;;) {
    co_await socket_.wait_until_ready(Socket::kRead, kNoDeadline);
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      FileDescriptor descriptor(accept4(socket_.get_descriptor(), nullptr, nullptr, kSocketFlags));
      if (descriptor) {
        on_accepted(Socket(socket_.get_loop(), std::move(descriptor)));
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
