// A row is stored under one service, but its `service` or `service_name` label may name another: its alias. A query for
// the alias asks only the alias's shards, so a batch with such rows also stores an alias row in the shards of both.
//
// A label of over kMaxServiceBytes gets no alias row, so a query for it asks every shard.
//
// An alias row has only a key. The key belongs to a tenant that no client can name, so no scan returns it. Its
// timestamp is the smallest one, so a part's time range tells whether it has any.
#pragma once

#include <cstdint>
#include <utility>

#include "common/checksum.h"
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

// Bounds what a log keeps about aliases. Takes the service key of one.
inline uint32_t get_alias_slot(std::string_view service_key) { return compute_checksum(service_key) % 256; }

inline bool is_alias_key(std::string_view key) { return key.starts_with("\xff\xfe"); }

// Returns the service keys of the alias and of the stored service.
inline std::pair<std::string, std::string> split_alias_key(std::string_view key) {
  const std::string_view tenant = get_key_tenant(key).substr(1);
  const std::string_view names = get_key_service(key);
  const size_t separator = names.find(kTenantSeparator);
  return {make_service_key(tenant, names.substr(0, separator)), make_service_key(tenant, names.substr(separator + 1))};
}

}  // namespace wintrail
