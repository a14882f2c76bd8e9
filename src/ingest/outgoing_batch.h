// The pieces of one client's batch, as a gateway holds them until their writers have answered.
#pragma once

#include "part/row_selection.h"
#include "replica/insert/insert_messages.h"

namespace wintrail {

// ShardBatch describes the members of these two.
struct OutgoingPiece {
  ShardId shard;
  RoutingVersion fence_version;
  BatchKey key;
  PieceClass piece_class = PieceClass::kOrdinary;
  RowSelection rows;
  uint64_t service_hash = 0;
  std::vector<BatchKey> omission_keys;
  PieceUsage usage;
};

struct OutgoingBatch {
  std::vector<OutgoingPiece> pieces;
  bool is_sender_waiting = false;
  uint32_t restore_count = UINT32_MAX;
  TimePoint origin_time;  // ShardBatch::retry_age counts from it.
  GiveUpId lineage_id;
  uint64_t quarantine_run_id = 0;
};

}  // namespace wintrail
