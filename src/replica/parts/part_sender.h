// Serves a replica's part files to its peers, in chunks, within the node's send budgets.
#pragma once

#include <map>

#include "replica/parts/part_messages.h"
#include "replica/shard_core.h"

namespace wintrail {

class PartSender {
 public:
  explicit PartSender(ShardCore& core) : core_(core) {}

  Task<Result<FetchPartReply>> serve_fetch(NodeId sender, FetchPartRequest request);
  void release_idle_pins();

 private:
  // Keeps a file between chunks, so that a merge cannot cut a started transfer short.
  struct Pin {
    std::shared_ptr<OwnedFile> file;
    TimePoint expiry_time;
  };

  ShardCore& core_;
  std::map<PartId, Pin> pins_;
};

}  // namespace wintrail
