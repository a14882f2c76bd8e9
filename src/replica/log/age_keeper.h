// Carries a replica's BlockAges across restarts and rebuilds: saves them, and merges those of the peers.
#pragma once

#include "replica/shard_core.h"

namespace wintrail {

class AgeKeeper {
 public:
  explicit AgeKeeper(ShardCore& core);

 private:
  Task<> keep_ages();
  // Yields false if the peer has not answered, or its log is not a prefix of this one.
  Task<bool> merge_peer_ages(NodeId peer);

  ShardCore& core_;
  TaskScope tasks_;
};

}  // namespace wintrail
