// Forming a new, empty store. A supervisor never does so by itself: while its data directory is empty, or its store has
// stalled, it listens on its member's client address for one of the two explicit commands, bootstrap and restore-log.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "http/http.h"
#include "runtime/runtime.h"

namespace wintrail {

// GET yields {"cluster_id", "name", "peer_url"}. POST takes {"cluster_id", "token", "members": ["name=peer_url"]}.
inline constexpr std::string_view kEmptyMemberPath = "/wintrail/v1/empty-member";
// The same for a member that has data. Both methods also keep it from starting etcd for some seconds.
inline constexpr std::string_view kStalledMemberPath = "/wintrail/v1/stalled-member";
// In the error with which a supervisor without data answers requests for etcd.
inline constexpr std::string_view kEmptyMemberNotice = "an empty data directory";

// A store has stalled if all of its members run for this long and commit nothing. Their disks may hold diverged logs or
// different memberships, which raft cannot reconcile. Each supervisor then pauses its member for a few seconds.
inline constexpr Duration kStalledStoreTimeout = 10s;

enum class FormationRule : uint8_t {
  // All members are empty.
  kBootstrap,
  // Or each member is empty or stalled. Or a majority is empty: the others can never reach a quorum again, and join the
  // new store when they see it.
  kRestore,
};

// Succeeds once a majority of the members at `endpoints` have each applied a write, and hold the same data. If none
// applies one, and the supervisors that wait satisfy `rule`, it tells them to form an empty store. In any other case it
// yields kNoQuorum after some seconds, with the members' state in the message. Safe to repeat.
Task<Status> ensure_store_exists(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints,
                                 FormationRule rule = FormationRule::kRestore);

// Yields an endpoint whose member has just applied a write. Keeps trying for `retry_time`, unless a majority of the
// endpoints refuses connections.
Task<std::optional<std::string>> find_quorum_member(Runtime& runtime, HttpClient& http_client,
                                                    std::vector<std::string> endpoints, Duration retry_time = 0s);
// True if a majority of the members has lost its data, so that only restore-log can bring the store back.
Task<bool> is_store_lost(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints);

}  // namespace wintrail
