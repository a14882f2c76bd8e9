// Counts the connections of each client host, to tell the source of a query flood from log shippers before a new
// connection has sent anything. For the event loop thread.
#pragma once

#include <string>
#include <unordered_map>
#include <utility>

#include "common/time.h"

namespace wintrail {

class ClientHosts {
  struct Host {
    size_t connection_count = 0;
    size_t insert_connection_count = 0;
    TimePoint refusal_time = TimePoint::min();
  };

 public:
  // Counts one connection while it exists. Must not outlive the ClientHosts.
  class Connection {
   public:
    Connection(ClientHosts& hosts, std::string address)
        : hosts_(hosts), entry_(&*hosts.hosts_.try_emplace(std::move(address)).first) {
      ++entry_->second.connection_count;
    }
    Connection(Connection&& other) noexcept
        : hosts_(other.hosts_), entry_(std::exchange(other.entry_, nullptr)), is_insert_(other.is_insert_) {}
    Connection& operator=(Connection&&) = delete;
    ~Connection() {
      if (entry_ == nullptr) return;
      record_request(/*is_insert=*/false);
      if (--entry_->second.connection_count == 0) hosts_.hosts_.erase(hosts_.hosts_.find(entry_->first));
    }

    void record_request(bool is_insert) {
      if (std::exchange(is_insert_, is_insert) == is_insert) return;
      for (size_t* count : {&entry_->second.insert_connection_count, &hosts_.insert_connection_count_})
        *count = is_insert ? *count + 1 : *count - 1;
    }
    // True if its last request was no insert, and its host has far more such connections than a shipper keeps in
    // reserve.
    bool is_low_priority() const {
      const Host& host = entry_->second;
      return !is_insert_ && host.connection_count >
                                kFreeConnectionCount + (kConnectionsPerInsertConnection * host.insert_connection_count);
    }
    // For a request that was refused because of an overload.
    void record_refusal(TimePoint now) {
      if (is_low_priority()) entry_->second.refusal_time = now;
    }
    bool is_host_flooding(TimePoint now) const { return now - kFloodTime < entry_->second.refusal_time; }
    uint64_t get_host_hash() const { return std::hash<std::string>()(entry_->first); }
    size_t get_host_connection_count() const { return entry_->second.connection_count; }

   private:
    ClientHosts& hosts_;
    std::pair<const std::string, Host>* entry_;
    bool is_insert_ = false;
  };

  bool has_insert_connections() const { return insert_connection_count_ > 0; }

 private:
  static constexpr Duration kFloodTime = 2s;
  static constexpr size_t kFreeConnectionCount = 64;
  static constexpr size_t kConnectionsPerInsertConnection = 5;

  size_t insert_connection_count_ = 0;
  std::unordered_map<std::string, Host> hosts_;  // By address. Its entries never move.
};

}  // namespace wintrail
