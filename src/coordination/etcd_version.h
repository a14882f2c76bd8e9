// etcd can be upgraded by only one minor version at a time. A member that skips one proposes entries on which the
// others crash at every start.
#pragma once

#include "coordination/supervisor.h"
#include "http/http.h"

namespace wintrail {

// Throws Failure(kBadRequest) if the etcd program is over one minor version away from the one that last ran in the data
// directory, or from that of a member that answers.
Task<> check_etcd_version(Runtime& runtime, HttpClient& http_client, const SupervisorOptions& options, bool has_data);

}  // namespace wintrail
