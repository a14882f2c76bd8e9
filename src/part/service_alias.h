// A row is stored under one service, but a field or stream label named `service` or `service_name` may have another
// value: its alias. The row's block then has an alias row, by which a shard finds the services that it must scan for an
// alias. A value of over kMaxServiceBytes gets none, so a query for it scans every service.
//
// Parts from before format version 4 also have a remote copy in the alias's own shards.
//
// An alias row has only a key. The key belongs to a tenant that no client can name, so no scan returns it. Its
// timestamp is the smallest one, so a part's time range tells whether it has any.
#pragma once

#include <cstdint>
#include <utility>

#include "part/service_key.h"

namespace wintrail {

inline constexpr int64_t kAliasTimestampNs = INT64_MIN;

// What precedes the stored service in the key of each alias row for `alias`.
inline std::string make_alias_prefix(std::string_view tenant, std::string_view alias) {
  return make_service_key('\xfe' + std::string(tenant), alias) + kTenantSeparator;
}

inline std::string make_alias_key(std::string_view tenant, std::string_view alias, std::string_view stored_service) {
  return make_alias_prefix(tenant, alias).append(stored_service);
}

inline bool is_alias_key(std::string_view key) { return key.starts_with("\xff\xfe"); }

// Returns the service keys of the alias and of the stored service.
inline std::pair<std::string, std::string> split_alias_key(std::string_view key) {
  const std::string_view tenant = get_key_tenant(key).substr(1);
  const std::string_view names = get_key_service(key);
  const size_t separator = names.find(kTenantSeparator);
  return {make_service_key(tenant, names.substr(0, separator)), make_service_key(tenant, names.substr(separator + 1))};
}

}  // namespace wintrail
