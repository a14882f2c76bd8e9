#include "net/resolver.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <map>
#include <mutex>
#include <thread>

namespace wintrail {
namespace {

using Tcp = boost::asio::ip::tcp;

// Long enough for a working name server, so that a changed address applies at once.
constexpr Duration kRefreshWaitTime = 100ms;

class HostLookup {
 public:
  static HostLookup& find_lookup(const HostAndPort& address) {
    static std::mutex mutex;
    // Never destroyed, because a thread may still be waiting for a name server when the process exits.
    static auto* const kLookups = new std::map<std::pair<std::string, uint16_t>, HostLookup>;
    const std::scoped_lock lock(mutex);
    return (*kLookups)[{address.host, address.port}];
  }

  // Returns a descriptor that becomes readable when the lookup ends; an invalid one if none is free.
  FileDescriptor start_lookup(const HostAndPort& address) {
    const std::scoped_lock lock(mutex_);
    if (!end_event_) {
      end_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
      if (!end_event_) return {};
      // Not a worker, so that a silent name server holds up neither other work nor other hosts.
      try {
        std::thread([this, address] {
          finish_lookup(look_up_endpoints(address, Tcp::resolver::numeric_service));
        }).detach();
      } catch (const std::system_error& error) {
        end_event_ = {};
        throw_failure(ErrorCode::kUnreachable, "cannot resolve host {}: {}", address.host, error.what());
      }
    }
    return FileDescriptor(fcntl(end_event_.get(), F_DUPFD_CLOEXEC, 0));
  }

  Result<Endpoints> get_last_result() {
    const std::scoped_lock lock(mutex_);
    return last_result_;
  }

 private:
  void finish_lookup(Result<Endpoints> result) {
    const std::scoped_lock lock(mutex_);
    last_result_ = std::move(result);
    eventfd_write(end_event_.get(), 1);
    end_event_ = {};
  }

  std::mutex mutex_;
  // Valid while a lookup is running.
  FileDescriptor end_event_;
  Result<Endpoints> last_result_ = Error{ErrorCode::kUnreachable, "timeout"};
};

}  // namespace

Result<Endpoints> look_up_endpoints(const HostAndPort& address, Tcp::resolver::flags flags) {
  try {
    boost::asio::io_context context;
    const auto results = Tcp::resolver(context).resolve(address.host, std::to_string(address.port), flags);
    return Endpoints(results.begin(), results.end());
  } catch (const boost::system::system_error& error) {
    return Error{ErrorCode::kUnreachable, error.code().message()};
  }
}

Task<Endpoints> resolve_endpoints(EventLoop& loop, HostAndPort address, TimePoint deadline) {
  boost::system::error_code parse_error;
  const auto numeric_address = boost::asio::ip::make_address(address.host, parse_error);
  if (!parse_error) co_return Endpoints{{numeric_address, address.port}};

  HostLookup& lookup = HostLookup::find_lookup(address);
  FileDescriptor end_event = lookup.start_lookup(address);
  if (!end_event)
    throw_failure(ErrorCode::kUnreachable, "cannot resolve host {}: no file descriptor is free", address.host);
  if (lookup.get_last_result()) deadline = std::min(deadline, loop.get_time() + kRefreshWaitTime);
  const Socket receiver(loop, std::move(end_event));
  co_await receiver.wait_until_ready(Socket::kRead, deadline);
  const Result<Endpoints> endpoints = lookup.get_last_result();
  if (endpoints) co_return *endpoints;
  throw_failure(ErrorCode::kUnreachable, "cannot resolve host {}: {}", address.host, endpoints.get_error().message);
}

}  // namespace wintrail
