// Turns host names into addresses.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <vector>

#include "net/socket.h"

namespace wintrail {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

// Blocks.
Result<Endpoints> look_up_endpoints(const HostAndPort& address, boost::asio::ip::tcp::resolver::flags flags);

// Each address has at most one lookup running, which outlives a caller that gives up. While a lookup is slow, the
// previous one's addresses serve. Throws Failure(kUnreachable).
Task<Endpoints> resolve_endpoints(EventLoop& loop, HostAndPort address, TimePoint deadline);

}  // namespace wintrail
