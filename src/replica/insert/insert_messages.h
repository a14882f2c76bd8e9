// What gateways and writers send each other. See "Payloads" in docs/internals/wire-format.md.
#pragma once

#include "common/checksum.h"
#include "common/encoding.h"
#include "flow_control/fair_queue.h"
#include "part/part.h"
#include "replica/insert/retry_limits.h"
#include "rpc/network.h"
#include "shard_state/lineage.h"
#include "shard_state/routing_state.h"

namespace wintrail {

// A gateway counts them from a random start, so they differ between gateways and between starts.
using InsertCallId = StrongInteger<struct InsertCallIdTag, uint64_t>;

// Added to deadlines, so that a large piece is not given up while it is still being transferred and encoded.
inline Duration get_transfer_allowance(uint64_t byte_count) { return 250ns * static_cast<int64_t>(byte_count); }

// Decides whether a gateway may push a piece, or must let the writer read it.
enum class PieceClass : uint8_t {
  kOrdinary,     // Pushed while the gateway has credit.
  kBusyService,  // Nearly all of one service that has many unanswered rows. Pushed unless the writer is congested, too.
  kLarge,        // Never pushed.
};

// A piece's share of its request, which its tenant is charged for once the piece is stored.
struct PieceUsage {
  uint32_t received_byte_count = 0;
  uint32_t line_count = 0;  // Without alias rows.
};

// A piece is the rows of one client's batch that belong to one shard. This is its entry in ShardBatch::piece_table.
struct PieceEntry {
  BatchKey key;
  uint32_t row_count = 0;
  // What it is charged, and to whom, if the writer has no room for the whole ShardBatch.
  uint32_t byte_count = 0;
  uint32_t service_hash = 0;  // The lower half.
  PieceUsage usage;
};

// A later epoch may use the number of a given-up block again.
struct EpochBlock {
  bool operator==(const EpochBlock&) const = default;

  Epoch epoch;
  BlockNumber number;
};

// One row batch with the pieces that a gateway has collected for a shard since its last flush.
struct ShardBatch {
  size_t count_pieces() const { return std::max<size_t>(piece_table.size() / sizeof(PieceEntry), 1); }
  // Without a table, the row count is BlockRows::kAllRows.
  PieceEntry get_piece(size_t index) const {
    PieceEntry piece{batch.key, BlockRows::kAllRows, static_cast<uint32_t>(batch.rows.size()),
                     static_cast<uint32_t>(service_hash), usage};
    if (piece_table.size() >= sizeof piece)
      std::memcpy(&piece, piece_table.data() + (index * sizeof piece), sizeof piece);
    return piece;
  }

  ShardId shard;
  // The keys are those of a single piece, which needs no table.
  KeyedRows batch;
  // Identifies the service with the most bytes in the piece, which is charged for it under overload.
  uint64_t service_hash = 0;
  // Each client appears to send its next batch only after this one is answered, so an early seal speeds it up.
  bool is_sender_waiting = false;
  PieceClass piece_class = PieceClass::kOrdinary;
  // ShardRouter::get_fence_version.
  RoutingVersion fence_version;
  // ShardRouter::get_restore_count. The default passes every check.
  uint32_t restore_count = UINT32_MAX;
  // The time since the batch's origin; see get_origin_time. Any attempt since then may have stored the piece. A shard
  // that cannot tell answers kRetryTooOld.
  Duration retry_age{};
  // Of the gateway's map. Another history may give `fence_version` another meaning.
  GiveUpId lineage_id;
  // A PieceEntry for each piece, in row order. They have no omission keys.
  SharedBytes piece_table;
  // Of a single piece.
  PieceUsage usage;
  // Not 0 for the rows of a QuarantineRun. A shard refuses them once that run has ended or was superseded.
  uint64_t quarantine_run_id = 0;
  // The shard had this block before the batch's origin, so every copy since then is in a later one. Release 0.4.0 sends
  // none, and only the ages that clients state.
  std::optional<EpochBlock> preceding_block;
};

// True for the error of a piece whose shard has logged a later fence. No replica will take the piece.
inline bool is_stale_routing(const Error& error) { return error.code == ErrorCode::kConflict; }

// What pieces of `row_bytes` in all count for in credits and budgets. The rest is their bookkeeping.
inline uint64_t get_charged_bytes(uint64_t row_bytes, uint64_t piece_count = 1) {
  return row_bytes + (192 * piece_count);
}

// A gateway omits the rows that a former group has stored. The piece then has one omission key for each such group, in
// `source`, and one without a source. They tell a retry that it is incomplete if that group has lost the rows.
inline BatchKey make_omission_key(const BatchKey& piece_key, std::string_view source = "") {
  return compute_batch_key(encode_value(piece_key), source);
}

struct InsertPieceReply {
  // A position at which the piece is visible.
  Position position;
  // An earlier request with the same key stored the rows.
  bool is_duplicate = false;
  // That request had omission keys.
  bool has_omitted_rows = false;
  // A ShardBatch::preceding_block for the requests that arrive later.
  EpochBlock preceding_block;
};

struct PieceOutcome {
  // Valid without an error: the rows are durable on two replicas and logged.
  InsertPieceReply reply;
  // Error::is_outcome_unknown tells whether this request may have stored the rows.
  std::optional<Error> error;
  // With an error: the replica has yielded the shard to this one, which commits faster.
  std::optional<NodeId> writer;
};

// Replaces the rows of a request for which the gateway has no credit. The writer reads them when it has room.
struct RowOffer {
  Flow flow;
  std::vector<uint32_t> row_bytes;  // For each ShardBatch.
  Duration min_round_trip{};        // Between the two nodes, which only the gateway measures.
  // The rows are within the GuaranteedRate of their shards, so they do not wait for the link's credit.
  bool is_guaranteed = false;
};

struct InsertPiecesReply {
  uint32_t get_run_length(size_t run) const { return run < run_lengths.size() ? run_lengths[run] : 1; }

  // For each run of pieces. One piece must not delay the others, so slow ones are absent: see AwaitOutcomesRequest.
  std::vector<std::optional<PieceOutcome>> outcomes;
  // From the request's arrival to the reply.
  Duration service_time{};
  // What the node took to build and stage its latest part.
  Duration commit_time{};
  // The writer's wall clock at the request's arrival, or 0.
  int64_t arrival_unix_time_ns = 0;
  // The number of pieces in each run, which is usually a whole ShardBatch. Empty if each has one.
  std::vector<uint32_t> run_lengths;
};

// Pieces for any of the receiver's shards. An error of the whole call applies to all of them.
struct InsertPiecesRequest {
  static constexpr MessageType kType = MessageType::kInsertPieces;
  using Reply = InsertPiecesReply;

  InsertCallId id;
  std::vector<ShardBatch> batches;
  // The writer answers within about this long.
  Duration timeout = 5s;
  // Another replica was tried first and may have used up the part interval, so seal without waiting.
  bool is_resent = false;
  std::optional<RowOffer> offer;
  // How long the oldest piece has waited for its flush.
  Duration hold_time{};
  // The gateway's, which determines the age that it assumes.
  Duration deduplication_time{};
};

// Continues a call whose reply lacked some outcomes.
struct AwaitOutcomesRequest {
  static constexpr MessageType kType = MessageType::kAwaitOutcomes;
  using Reply = InsertPiecesReply;

  InsertCallId id;
};

// From a writer to a gateway. The reply has consecutive rows of an offer, with one element for each ShardBatch.
struct ReadRowsRequest {
  static constexpr MessageType kType = MessageType::kReadRows;
  using Reply = std::vector<SharedBytes>;

  InsertCallId id;
  uint64_t first_batch_index = 0;
  uint64_t offset = 0;  // In that batch.
  uint64_t max_bytes = 0;
  // How long the offer has waited for buffers and credit so far. Unlike its age, this leaves out the network's delay.
  Duration wait_time{};
  // The offer has waited for long, or would have without its guarantee.
  bool is_congested = false;
};

// From a writer to a gateway, if a preceding_block proves nothing. The reply is the time since the call was sent, which
// the writer cannot know: the message may have waited in a socket.
struct ReadCallAgeRequest {
  static constexpr MessageType kType = MessageType::kReadCallAge;
  using Reply = Duration;

  InsertCallId id;
};

// The pieces of one shard. No gateway sends it; it lets a test address one writer.
struct InsertShardRequest {
  static constexpr MessageType kType = MessageType::kInsertShard;
  using Reply = std::vector<PieceOutcome>;  // For each piece.

  ShardId shard;
  std::vector<ShardBatch> batches;
  Duration timeout = 5s;
  bool is_resent = false;
  // How long the oldest piece has waited for its flush and its transfer.
  Duration age{};
};

}  // namespace wintrail
