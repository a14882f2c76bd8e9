// A row is stored under one service, but its `service` or `service_name` label may name another: its alias. A query for
// the alias asks only the alias's shards, so a batch with such rows also stores an alias row in the shards of both.
//
// An alias row has only a key. The key belongs to a tenant that no client can name, so no scan returns it. Its
// timestamp is the smallest one, so a part's time range tells whether it has any.
#pragma once

#include <cstdint>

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

}  // namespace wintrail
