#pragma once

#include <cstdint>
#include <memory>

#include "common/time.h"

namespace wintrail {

class SpareDescriptors;

// The limits of docs/query.md. A query past one of them is refused with kLimitExceeded or kOverloaded.
struct QueryOptions {
  Duration timeout = 30s;
  // A query that takes this long is logged.
  Duration slow_query_time = 5s;
  // A log query fetches about this much from the shards at a time, while its response is written.
  uint64_t page_bytes = uint64_t{4} << 20;
  // Result lines or aggregation state of one query, on the gateway and on each shard.
  uint64_t max_query_memory_bytes = uint64_t{256} << 20;
  // The same, summed over all the queries of a node.
  uint64_t max_total_memory_bytes = uint64_t{1} << 30;
  // Series of one answer. 30,000 services by 6 levels must fit. Only memory limits those that a query aggregates.
  uint64_t max_series_count = 200'000;
  // Client queries that one gateway runs at a time.
  uint32_t max_concurrent_queries = 4096;
  // Live tails that one gateway runs at a time.
  uint32_t max_concurrent_tails = 256;
  // Indexes of parts, for each replica that the node holds when it starts. Its replicas share one cache.
  uint64_t index_cache_bytes = uint64_t{64} << 20;
  // Part files that stay open between queries, likewise for each replica, up to a quarter of the open file limit.
  uint64_t max_open_part_count = 4096;
  // Of those, the parts of several MiB, whose footers take memory outside the index cache.
  uint64_t max_open_large_part_count = 128;
  // The open parts leave descriptors for these.
  uint64_t max_client_connection_count = 0;
  // So only this many always have one. Further parts borrow those that no connection is using, unless this is null.
  uint64_t max_part_descriptor_count = UINT64_MAX;
  std::shared_ptr<SpareDescriptors> spare_descriptors;
  // The counts and the newest lines that queries have found, likewise for each replica; 0 turns the cache off.
  uint64_t count_cache_bytes = uint64_t{48} << 20;
  // Slices of one shard query that may run at a time.
  uint32_t max_parallel_slices = 8;
};

// Totals since the node started, except for the gauges at the end.
struct QueryStatistics {
  uint64_t query_count = 0;
  uint64_t failed_query_count = 0;
  uint64_t refused_query_count = 0;  // Past a limit.
  uint64_t cancelled_query_count = 0;
  uint64_t slow_query_count = 0;
  uint64_t hedged_request_count = 0;
  uint64_t failover_count = 0;
  uint64_t shard_query_count = 0;  // Served by this node's replicas.
  uint64_t scanned_row_count = 0;

  uint64_t running_query_count = 0;
  uint64_t running_tail_count = 0;
  uint64_t index_cache_bytes = 0;
  uint64_t parked_query_count = 0;  // See QueryQueue.
};

}  // namespace wintrail
