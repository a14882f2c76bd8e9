// etcd's alarms. While one is raised the store refuses writes, and etcd never clears one by itself.
#pragma once

#include <set>
#include <string>

#include "coordination/etcd_protocol.h"
#include "runtime/runtime.h"

namespace wintrail::etcd {

inline constexpr const char* kSpaceAlarm = "NOSPACE";

// The alarms of all members, from one member's response to kStatusPath. Throws Failure(kCorrupt).
std::set<std::string> list_alarm_names(const boost::json::object& status);

// Runs until it is cancelled. Whenever a NOSPACE alarm is raised, it discards the store's history, shrinks the database
// file of the member at `local_endpoint`, and clears the alarm.
Task<> clear_space_alarms(Runtime& runtime, HttpClient& http_client, std::string local_endpoint);

}  // namespace wintrail::etcd
