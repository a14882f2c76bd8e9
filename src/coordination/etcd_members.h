// Sends one request to the members of an etcd cluster until one of them answers it. For the event loop thread.
//
// A request that was forwarded to a dead leader is never answered, so it must be sent again after the election. But
// raft messages queue behind client requests in a member, so hundreds of nodes that resend during an election prevent
// it. Therefore, once a request fails or is overdue, nothing but probes is sent until a member answers one. A probe is
// a linearizable read, which a member holds until it has a leader. See journal/etcd-client.md.
//
// A member whose log has diverged in a rollback applies no write, but answers reads from the lost history. So a read
// counts only in a term in which a write was applied, and only if the store has had no time for a rollback since.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "coordination/etcd_protocol.h"
#include "runtime/async.h"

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
  // See the functions of KeyValueStore with these names, and get_raft_term.
  bool verify_members();
  bool verify_members_since(uint64_t earlier_term);
  uint64_t get_verified_term() const { return verified_term_; }
  // Of the last response, which may be a late one.
  uint64_t get_raft_term() const { return raft_term_; }
  uint64_t get_revision() const { return revision_; }
  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_resend_count() const { return resend_count_; }

 private:
  struct Member {
    std::string endpoint;
    std::string last_error;
    // kNoDeadline while a probe is in flight.
    TimePoint next_probe_time = TimePoint::min();
    // The last few terms in which it applied a write for this client, oldest first.
    std::vector<uint64_t> write_terms;
    bool is_being_verified = false;

    bool has_applied_write(uint64_t term) const { return std::ranges::count(write_terms, term) > 0; }
  };
  struct Exchange;

  // The same, but it yields no response of a diverged member.
  Task<Result<boost::json::object>> call_verified_member(size_t member_index, Call call, bool is_write,
                                                         Duration timeout);
  Task<> verify_member(size_t member_index);
  void start_attempt(Exchange& exchange);
  Task<> run_attempt(Exchange& exchange, size_t member_index);
  Task<> wait_for_working_member(Exchange& exchange, Duration probe_interval);
  void start_probe();
  Task<> run_probe(size_t member_index);
  void record_response(size_t member_index, const boost::json::object& response);
  void record_error(size_t member_index, const Error& error, uint64_t election_count_at_start);
  void select_member_after_election(size_t responding_index);
  void end_stall(size_t member_index);
  void schedule_member_check(Duration min_delay);
  Task<> check_members();
  Task<bool> check_member(size_t member_index);

  Runtime& runtime_;
  HttpClient& http_client_;
  std::vector<Member> members_;
  size_t preferred_index_ = 0;
  // The member that was seen to lead in raft_term_.
  std::optional<size_t> leader_index_;
  uint64_t raft_term_ = 0;
  uint64_t revision_ = 0;
  // Of the responses that counted: the latest term, send time of a request, and arrival time.
  uint64_t verified_term_ = 0;
  TimePoint verification_time_ = TimePoint::min();
  TimePoint answer_time_;
  uint64_t election_count_ = 0;
  // Set from a failed or overdue attempt until a member shows that it has a leader.
  bool is_stalled_ = false;
  size_t last_probed_index_ = 0;
  // TimePoint::min() if the next member may be probed at once.
  TimePoint last_probe_time_ = TimePoint::min();
  TimePoint member_check_time_ = kNoDeadline;
  uint64_t request_count_ = 0;
  uint64_t resend_count_ = 0;
  // Notified when an attempt or a probe ends.
  Signal progressed_;
  Signal member_check_scheduled_;
  TaskScope tasks_;
};

}  // namespace wintrail::etcd
