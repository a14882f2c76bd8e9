// Sends one request to the members of an etcd cluster until one of them answers it. For the event loop thread.
//
// A request that was forwarded to a dead leader is never answered, so it must be sent again after the election.
// Frequent resends would find that moment, but would also multiply the load on a store that is merely slow. So resends
// back off, and the end of an election is learned from a linearizable read, which a member holds until it has a leader.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "coordination/etcd_protocol.h"
#include "io/async.h"

namespace wintrail::etcd {

// The time to wait for a response before resending, estimated as TCP estimates its retransmission timeout.
class ResendTimer {
 public:
  void record_latency(Duration latency);
  Duration get_delay() const;

 private:
  Duration mean_latency_ = 0s;
  Duration latency_deviation_ = 0s;
};

class MemberSet {
 public:
  MemberSet(Runtime& runtime, HttpClient& http_client, const std::vector<std::string>& endpoints);

  // Yields the first response, a permanent error, or kCancelled once `is_abandoned` returns true.
  Task<Result<boost::json::object>> send_request(Call call, bool is_write, ResendTimer& timer,
                                                 std::function<bool()> is_abandoned);

  // What each member last failed with.
  std::string describe_failures() const;
  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_resend_count() const { return resend_count_; }

 private:
  struct Member {
    std::string endpoint;
    std::string last_error;
    bool has_probe_in_flight = false;
  };
  struct Exchange;

  void start_attempt(Exchange& exchange, size_t member_index);
  Task<> run_attempt(Exchange& exchange, size_t member_index);
  Task<> wait_for_election(size_t member_index);
  void record_response(size_t member_index, const boost::json::object& response);
  void record_election(size_t member_index);
  Task<> find_leader(Duration delay);
  Task<std::optional<size_t>> check_leadership(size_t member_index);

  Runtime& runtime_;
  HttpClient& http_client_;
  std::vector<Member> members_;
  size_t preferred_index_ = 0;
  uint64_t raft_term_ = 0;
  uint64_t election_count_ = 0;
  bool is_finding_leader_ = false;
  uint64_t request_count_ = 0;
  uint64_t resend_count_ = 0;
  // Notified when an attempt or an election ends.
  Signal progressed_;
  TaskScope tasks_;
};

}  // namespace wintrail::etcd
