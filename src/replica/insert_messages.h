// What a gateway sends to a shard's writer.
#pragma once

#include "io/network.h"
#include "part/part.h"

namespace wintrail {

// 0 stands for no grant.
using GrantId = StrongInteger<struct GrantIdTag, uint64_t>;

// Added to deadlines, so that a large piece is not given up while it is still being transferred and encoded.
inline Duration get_transfer_allowance(uint64_t byte_count) { return 40ns * static_cast<int64_t>(byte_count); }

// The rows of one batch that belong to one shard.
struct InsertPieceRequest {
  ShardId shard;
  KeyedRows batch;
  // Identifies the service with the most bytes in the piece, which is charged for it under overload.
  uint64_t service_hash = 0;
  // The client appears to send its next batch only after this one is answered, so an early seal speeds it up.
  bool is_sender_waiting = false;
  // The piece is large, or its service sends much, so a TransferGrantRequest precedes it.
  bool needs_grant = false;
};

struct InsertPieceReply {
  // A position at which the piece is visible.
  Position position;
  // An earlier request with the same key stored the rows.
  bool is_duplicate = false;
};

struct PieceOutcome {
  // Valid without an error: the rows are durable on two replicas and logged.
  InsertPieceReply reply;
  // Error::is_outcome_unknown tells whether this request may have stored the rows.
  std::optional<Error> error;
};

// Pieces of one shard, which share the cost of a call. The reply has an outcome for each, in order. An error of the
// whole call applies to all of them.
struct InsertPiecesRequest {
  static constexpr MessageType kType = MessageType::kInsertPiece;
  using Reply = std::vector<PieceOutcome>;

  ShardId shard;
  std::vector<InsertPieceRequest> pieces;
  // The writer answers within about this long.
  Duration timeout = 5s;
  // Another replica was tried first and may have used up the part interval, so seal without waiting.
  bool is_resent = false;
  GrantId grant;
};

// Asks for permission to send a piece. The writer answers when its link has room, or refuses as it would the piece.
struct TransferGrantRequest {
  static constexpr MessageType kType = MessageType::kTransferGrant;
  using Reply = GrantId;

  ShardId shard;
  uint64_t service_hash = 0;
  uint32_t byte_count = 0;
};

}  // namespace wintrail
