// Rewrites a replica's log file, for tests that imitate the state of an earlier release.
#pragma once

#include "replica/log/local_log.h"
#include "simulation/simulated_cluster.h"

namespace wintrail {

// `node` must be stopped, and `shard` must be in the initial map.
inline void update_saved_state(SimulatedCluster& cluster, NodeId node, ShardId shard,
                               const std::function<void(ShardState&)>& update) {
  LocalLog file(cluster.get_disk(node), get_shard_directory(shard),
                make_genesis_point(cluster.get_initial_map().cluster_id, shard));
  LogFileContents contents = file.read_file();
  LogChain chain(contents.header.checkpoint);
  for (const std::string& bytes : contents.entries)
    chain.append_entry(decode_entry(bytes), cluster.get_options().replica.log_retention_entries);
  contents.header.checkpoint = chain.make_checkpoint();
  update(contents.header.checkpoint.state);
  file.rewrite_file(contents.header);
}

}  // namespace wintrail
