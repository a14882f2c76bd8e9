// A batch is not atomic across shards, and a selector reaches a line only through its alias row (part/service_alias.h).
// So the alias rows that lead to another group are stored before any line of their batch. For the event loop thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ingest/piece_sender.h"
#include "ingest/row_sink.h"

namespace wintrail {

class AliasWriter {
 public:
  // `sender` must outlive this.
  AliasWriter(NodeEnvironment environment, PieceSender& sender) : environment_(environment), sender_(sender) {}

  // Stores those alias rows of `pieces` in the shards that `batch_key` selects, unless this node has done so recently.
  // It stores no line, so Error::is_outcome_unknown is false. A delivery takes over batch_options.on_transferred, so
  // that its commit holds no credit.
  Task<Status> store_alias_rows(std::vector<DecodedPiece> pieces, ShardRouter router, BatchKey batch_key,
                                DeliveryOptions& batch_options);

 private:
  bool is_stored(uint64_t alias_hash) const;

  NodeEnvironment environment_;
  PieceSender& sender_;
  // By a hash of the alias row's key, its group and the restore count.
  absl::flat_hash_map<uint64_t, TimePoint> store_times_;
};

}  // namespace wintrail
