// Counts the connections of each client host by their last requests, to tell the source of a query flood from log
// shippers even before a new connection has sent anything. For the event loop thread.
#pragma once

#include <array>
#include <string>
#include <unordered_map>

#include "common/time.h"
#include "http/http.h"

namespace wintrail {

class ClientHosts {
  struct Host {
    size_t count_connections(RequestKind kind) const { return connection_counts[static_cast<size_t>(kind)]; }

    std::array<size_t, 3> connection_counts{};  // By RequestKind.
    size_t new_connection_count = 0;
    TimePoint refusal_time = TimePoint::min();
  };

 public:
  // Counts one connection while it exists. Must not outlive the ClientHosts.
  class Connection {
   public:
    Connection(ClientHosts& hosts, std::string address);
    Connection(Connection&& other) noexcept;
    Connection& operator=(Connection&&) = delete;
    ~Connection();

    void record_request(RequestKind kind);
    // For a request that was refused because of an overload.
    void record_refusal(TimePoint now);

    // True for the query connections of a host that has many. Also for its new ones, unless it mostly inserts.
    bool is_low_priority() const;
    // True if the host was refused recently, or has many connections that wait for their first request to be read.
    bool is_host_flooding(TimePoint now) const;
    uint64_t get_host_hash() const { return std::hash<std::string>()(entry_->first); }
    size_t get_host_connection_count() const;
    // Those whose first request has not been read.
    size_t get_host_new_connection_count() const { return entry_->second.new_connection_count; }

   private:
    void add_to_counts(int difference);

    ClientHosts& hosts_;
    std::pair<const std::string, Host>* entry_;
    RequestKind kind_ = RequestKind::kOther;
    bool is_new_ = true;
  };

  size_t get_connection_count() const { return connection_count_; }
  bool has_insert_connections() const { return insert_connection_count_ > 0; }

 private:
  size_t connection_count_ = 0;
  size_t insert_connection_count_ = 0;
  std::unordered_map<std::string, Host> hosts_;  // By address. Its entries never move.
};

}  // namespace wintrail
