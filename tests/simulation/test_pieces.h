// Rows that tell which piece they belong to.
#pragma once

#include <set>
#include <vector>

#include "replica/insert/insert_messages.h"
#include "replica/replica_host.h"

namespace wintrail {

using PieceId = StrongInteger<struct PieceIdTag, uint64_t>;

inline constexpr uint32_t kReceivedBytesPerRow = 100;

struct TestPiece {
  PieceId id;
  ShardId shard;
  // The length of each row's message, which is incompressible.
  size_t message_bytes = 8;
  uint64_t service_hash = 0;
  bool is_sender_waiting = false;
  // A service key. If it is empty, the piece's id selects one of several tenants.
  std::string service;
  Duration retry_age{};
  // Each run of recover-quarantine gives the piece another batch key, as one with another holder's file would.
  uint64_t quarantine_run_id = 0;
};

BatchKey compute_piece_key(PieceId id);

// Equal pieces give equal requests, and each id has its own batch key.
ShardBatch make_insert_request(const TestPiece& piece);

// Returns the pieces whose rows the part holds outside `mask`, sorted, and repeated if their rows are. Throws
// Failure(kCorrupt) if a piece is incomplete or has changed its tenant, or if the file is damaged.
std::vector<PieceId> read_part_pieces(std::string_view file_contents, const RowMask* mask = nullptr);

struct PieceOwner {
  std::string tenant;
  // A batch of routed pieces may mix tenants, which no client's batch does.
  bool is_routed = false;
};

std::map<PieceId, PieceOwner> read_piece_owners(std::string_view file_contents);
PieceUsage get_piece_usage(PieceId id);

void add_piece_rows(RowMask& mask, std::unique_ptr<PartInput> input, const std::set<PieceId>& pieces);

Task<Result<InsertPieceReply>> insert_one_piece(ReplicaHost& host, ShardBatch piece);

// Later pieces have later timestamps.
int64_t get_first_timestamp(PieceId id);
PieceId get_row_piece(int64_t timestamp_ns);

}  // namespace wintrail
