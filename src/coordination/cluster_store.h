// A node's access to the store. Only the map names its cluster, so this fails each transaction that may have read
// another cluster's keys, as after a restore into the same etcd. Writes compare values that reads have returned.
#pragma once

#include "coordination/cluster_directory.h"

namespace wintrail {

class ClusterStore final : public KeyValueStore {
 public:
  // `directory` uses `store` itself. The referenced objects outlive this one.
  ClusterStore(KeyValueStore& store, ClusterDirectory& directory) : store_(store), directory_(directory) {}

  // Another cluster's store yields kNoQuorum, so the node serves what it would during an outage of its own.
  Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) override;
  size_t get_max_transaction_bytes() const override { return store_.get_max_transaction_bytes(); }

 private:
  KeyValueStore& store_;
  ClusterDirectory& directory_;
};

}  // namespace wintrail
