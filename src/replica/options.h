#pragma once

#include <cstdint>

#include "common/time.h"
#include "shard_state/merge_policy.h"
#include "shard_state/seal_policy.h"
#include "tier/object_client.h"

namespace wintrail {

struct ReplicaOptions {
  Duration part_interval = kDefaultPartInterval;
  uint64_t log_retention_entries = 1000;
  // Fewer entries are retained if their mean size exceeds this, which bounds the store, checkpoints and memory.
  uint64_t log_bytes_per_entry = 2048;
  // The entries in one message between replicas, of which there is at least one.
  uint64_t log_message_bytes = uint64_t{64} << 10;
  // What this node proposes for a cluster that has no ClusterMap::retention yet.
  Duration retention = std::chrono::days(30);
  uint64_t send_bytes_per_second = 100'000'000;
  uint64_t scrub_bytes_per_second = 2'000'000;
  // Encoded rows that all of a node's shards may hold between arrival and acknowledgement.
  uint64_t insert_buffer_bytes = uint64_t{512} << 20;
  // Parts are not written below this much free space, which is left to the local logs.
  uint64_t reserved_disk_bytes = uint64_t{16} << 20;
  uint64_t fetch_chunk_bytes = uint64_t{1} << 20;
  // Every replica holds the masks in memory, so a larger deletion advances at the speed of its rewrites.
  uint64_t max_mask_bytes = uint64_t{32} << 20;
  // Batch keys are remembered for this many blocks or this long, whichever is longer.
  uint64_t deduplication_blocks = 3600;
  Duration deduplication_time = 1h;
  // The keys in memory move to a file once they cover this fraction of the window, and are at least this many.
  uint32_t key_files_per_window = 24;
  uint64_t min_keys_per_file = 1 << 18;
  // A service is widened only if it puts more than this on each of its shards. 0 widens none.
  uint64_t spread_bytes_per_second = 2'000'000;
  MergePolicy merge_policy;
  // Peers repeat each merge instead of fetching its result. This saves the network two copies of every merged byte,
  // and is off because it triples the CPU of merges. Turn it on where links between replicas are slow or metered.
  // See journal/merge-replication.md.
  bool reproduces_merges = false;
  ObjectClientOptions objects;
  // An object whose upload was abandoned, or repeated a request, is deleted only after this long, because a request may
  // still be in transit.
  Duration late_write_timeout = 1min;
  // See ClusterAnnouncer.
  Duration announcement_interval = 10s;
};

}  // namespace wintrail
