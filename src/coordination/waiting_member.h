// What a supervisor serves on its member's client address while it has an empty disk, or one on which the store has
// failed: the other side of store_recovery.h. Requests meant for etcd are refused at once, so that clients move on to
// another member.
#pragma once

#include <optional>

#include "coordination/etcd_command.h"
#include "http/http_server.h"
#include "runtime/async.h"

namespace wintrail {

class WaitingMemberServer {
 public:
  // `options` must outlive the server.
  WaitingMemberServer(EventLoop& loop, const SupervisorOptions& options, bool has_data);

  // Until then restore-log waits for the other members, and needs this one to stay available.
  TimePoint get_reservation_end_time() const { return reservation_end_time_; }

  // Yields the store that this member was told to form, or std::nullopt at `deadline`. After the former, the address
  // is free again.
  Task<std::optional<InitialCluster>> wait_for_formation(TimePoint deadline);

 private:
  Task<HttpResponse> handle_request(HttpRequest request);
  InitialCluster parse_formation(std::string body) const;

  Runtime& runtime_;
  const SupervisorOptions& options_;
  bool has_data_;
  TimePoint reservation_end_time_;
  std::optional<InitialCluster> formation_;
  Signal accepted_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace wintrail
