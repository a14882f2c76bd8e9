// etcd's alarms. While one is raised the store refuses writes, and etcd never clears one by itself.
#pragma once

#include <set>
#include <string>

#include "coordination/etcd_protocol.h"

namespace wintrail::etcd {

inline constexpr const char* kSpaceAlarm = "NOSPACE";

// The alarms of all members, from one member's response to kStatusPath. Throws Failure(kCorrupt).
std::set<std::string> list_alarm_names(const boost::json::object& status);

// Discards the store's history, shrinks the database file of the member at `local_endpoint`, and clears its NOSPACE
// alarm. `status` is its response to kStatusPath. Throws Failure.
Task<> clear_space_alarm(HttpClient& http_client, std::string local_endpoint, boost::json::object status,
                         bool clears_all_members);

}  // namespace wintrail::etcd
