// Finds the services that hold rows of an alias. Alias rows have no time, so every part counts for every query. A node
// therefore remembers those of each shard and tenant, or those of each selector if the tenant has too many, and reads
// only new parts.
#pragma once

#include <memory>
#include <set>
#include <span>
#include <string>

#include "replica/read/snapshot.h"

namespace wintrail {

struct Slice;

// It may keep the aliases of expired or deleted rows, which only makes a query read another service too.
struct CachedAliases {
  // Each is an alias, kTenantSeparator and a stored service.
  using Pairs = std::set<std::string, std::less<>>;
  static constexpr uint64_t kCacheBytes = 32 << 20;

  BlockRange blocks;
  // Once this block has expired, the search starts afresh.
  BlockNumber renewal_block;
  std::shared_ptr<const Pairs> pairs = std::make_shared<const Pairs>();
  uint64_t byte_count = sizeof(CachedAliases) + sizeof(Pairs);
  // The search ended at its size limit.
  bool is_truncated = false;

  uint64_t get_byte_count() const { return byte_count; }
};

struct AliasedServices {
  std::set<std::string> services;
  // There are too many to list, so any service may hold such rows.
  bool is_truncated = false;
};

// Throws Failure.
AliasedServices find_aliased_services(Slice& slice, std::span<const std::string> aliases);

}  // namespace wintrail
