// etcd's membership calls, for the supervisor. Unlike other coroutines they throw Failure, because every caller
// handles any failure in the same way: it starts over.
#pragma once

#include <string>
#include <vector>

#include "coordination/etcd_protocol.h"

namespace wintrail::etcd {

inline constexpr Duration kMembershipTimeout = 2s;

struct MemberRecord {
  uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
  std::string client_url;
  bool is_learner = false;
};

Task<std::vector<MemberRecord>> list_members(HttpClient& http_client, std::string endpoint);
// Yields all members, the new one included.
Task<std::vector<MemberRecord>> add_learner(HttpClient& http_client, std::string endpoint, std::string peer_url);
Task<> remove_member(HttpClient& http_client, std::string endpoint, uint64_t id);
// Fails until the learner has caught up with the leader.
Task<> promote_learner(HttpClient& http_client, std::string endpoint, uint64_t id);
// Makes the follower at `peer_url` start an election at once, which the others may not refuse for having a leader.
// `status` is its response to kStatusPath; nothing happens if the term has changed since.
Task<> start_election(HttpClient& http_client, std::string peer_url, boost::json::object status);

// True if the member at `local_endpoint` gives a linearizable read of `key` another value or revision than the other
// members, and these are at least two and agree. Nothing may write `key` meanwhile.
Task<bool> has_diverged(HttpClient& http_client, std::string local_endpoint, std::vector<std::string> endpoints,
                        std::string key);
// The same for a hash of all keys and their history, which also differs if the members have applied different writes in
// equal numbers. It makes each member read its whole database.
Task<bool> has_different_hash(HttpClient& http_client, std::string local_endpoint, std::string local_peer_url);

}  // namespace wintrail::etcd
