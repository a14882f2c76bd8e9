// Runs one etcd member, and never lets it vote from a disk that is known to be empty, damaged or old.
//
//   disk      the others have a quorum                       they have none
//   empty     rejoin as a learner under a new member id      wait, for a quorum or for store_recovery.h
//   intact    start if the markers agree, otherwise rejoin   start unchecked, or a full power cut would never end
//   suspect   rejoin                                         pause for restore-log, then start unchecked
//
// A disk is suspect if etcd keeps exiting on it, if its marker is unreadable, or if its member answers differently
// from the others. It is erased only after a quorum has removed its member, or by restore-log once the store has
// stalled.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "net/tls.h"
#include "runtime/event_loop.h"

namespace wintrail {

struct SupervisorOptions {
  std::string name;
  ClusterId cluster_id;
  std::string data_directory;
  std::string listen_address = "127.0.0.1:3379";
  std::string advertised_url;
  std::string peer_listen_address = "127.0.0.1:3380";
  std::string advertised_peer_address;
  // The client URLs of all members, this one included.
  std::vector<std::string> endpoints;
  // Mutual TLS on both ports, if certificate_file is set.
  TlsOptions tls;
  std::string etcd_program = "etcd";
  uint32_t etcd_thread_count = 1;
  std::vector<std::string> etcd_flags;
  // Grows with each replacement at another address, so that a replaced machine can tell that it is the old one.
  uint64_t generation = 0;
  // Cleared by the supervisor for an etcd that knows a flag only under its later name, without --experimental-.
  bool has_experimental_flags = true;

  bool uses_tls() const { return !tls.certificate_file.empty(); }
  std::string make_url(std::string_view address) const {
    return fmt::format("{}://{}", uses_tls() ? "https" : "http", address);
  }
  // Where this machine reaches a port of the member.
  std::string make_local_url(std::string_view bound_address) const;
  std::string get_peer_url() const { return make_url(advertised_peer_address); }
};

// Logs the member's state when it changes.
class StateReporter {
 public:
  explicit StateReporter(std::string name) : name_(std::move(name)) {}

  template <class... Arguments>
  void report_state(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    log_change(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  void log_change(std::string state);

  std::string name_;
  std::string last_state_;
};

// Supervises the member until SIGTERM or SIGINT. Throws Failure if the options or the data directory cannot be used.
void run_supervisor(EventLoop& loop, SupervisorOptions options);

}  // namespace wintrail
