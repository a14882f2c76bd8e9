// Decides whether a rebuilding replica that is not going to stay may leave the shard's history to its peers. That is a
// temporary replica, also while it retires.
#pragma once

#include "replica/shard_core.h"

namespace wintrail {

class HistoryPostponer {
 public:
  explicit HistoryPostponer(ShardCore& core);

  // False once fewer than two of the placed replicas are active, because one more failure could then lose the history.
  // ShardCore::changed is notified after a change.
  bool is_postponing() const { return is_transient() && has_two_active_peers_; }

 private:
  bool is_transient() const;
  Task<> watch_peers();
  Task<size_t> count_active_peers();

  ShardCore& core_;
  bool was_temporary_;
  // The fetches would otherwise start before the first answers.
  bool has_two_active_peers_ = true;
  TaskScope tasks_;
};

}  // namespace wintrail
