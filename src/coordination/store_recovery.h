// Forming a new, empty store. A supervisor never does so by itself: while its data directory is empty it listens on
// its member's client address, and waits for one of the two explicit commands, bootstrap and restore-log.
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

enum class EmptyMemberRule : uint8_t {
  kAll,
  // The other members can never reach a quorum again. They join the new store when they see it.
  kMajority,
};

// Succeeds at once if the store at `endpoints` has a quorum. Otherwise, if enough endpoints are supervisors that wait
// with an empty data directory, it tells them to form an empty store and waits for its quorum. In any other case it
// yields kNoQuorum after some seconds, with each member's state in the message. Safe to repeat.
Task<Status> ensure_store_exists(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints,
                                 EmptyMemberRule rule = EmptyMemberRule::kMajority);

// Yields an endpoint whose member is part of a quorum. Keeps trying for `retry_time`, unless a majority of the
// endpoints refuses connections.
Task<std::optional<std::string>> find_quorum_member(Runtime& runtime, HttpClient& http_client,
                                                    std::vector<std::string> endpoints, Duration retry_time = 0s);
// True if a majority of the members has lost its data, so that only restore-log can bring the store back.
Task<bool> is_store_lost(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints);

}  // namespace wintrail
