// The step of restore-log that comes before restore_log: forming a new store when every coordinator lost its disk.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "io/http.h"
#include "io/runtime.h"

namespace wintrail {

// Succeeds at once if the store at `endpoints` has a quorum. Otherwise, if every endpoint is a supervisor that waits
// with an empty data directory, it tells them to form an empty store and waits for its quorum. In any other case it
// yields kNoQuorum after some seconds, with each member's state in the message. Safe to repeat.
Task<Status> ensure_store_exists(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints);

}  // namespace wintrail
