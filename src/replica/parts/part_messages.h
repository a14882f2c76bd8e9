// The messages by which a shard's replicas share parts.
#pragma once

#include <optional>
#include <vector>

#include "replica/log/log_messages.h"
#include "replica/replica_status.h"

namespace wintrail {

struct StagePartReply {
  LogExchange log;
  // False while the receiver is still obtaining a merge result; ask again.
  bool is_staged = false;
  // After a bulk push: the position that it holds the file for, which may be later than the request's.
  Position last_position;
  // Of a merge result that it is still obtaining.
  uint64_t obtained_byte_count = 0;
};

// Asks the receiver to hold a part durably until it has applied past `last_position`.
struct StagePartRequest {
  static constexpr MessageType kType = MessageType::kStagePart;
  using Reply = StagePartReply;

  ShardId shard;
  LogExchange log;
  // The blocks are known only for a merge result.
  LoggedPart part;
  // The last position at which the sender may commit the part.
  Position last_position;
  // The file of an inserted part. Empty for a merge result, which the receiver fetches or reproduces.
  SharedBytes bytes;
  // The log may pass `last_position` during the push.
  bool is_bulk = false;
};

struct FetchPartReply {
  LogExchange log;
  // Empty if the receiver does not hold the part. If it is gone because it was merged, `log` tells into what.
  SharedBytes bytes;
  // If it does not hold the part: the smaller logged parts that it holds inside the part's blocks.
  std::vector<LoggedPart> smaller_parts;
};

struct FetchPartRequest {
  static constexpr MessageType kType = MessageType::kFetchPart;
  using Reply = FetchPartReply;

  ShardId shard;
  LogExchange log;
  LoggedPart part;
  uint64_t offset = 0;
  TransferPurpose purpose = TransferPurpose::kCatchUp;
  // The fetched file failed its checksum: the receiver verifies its copy, and sends nothing.
  bool is_suspect = false;
  // A proposer has asked the sender to stage this merge result, so the receiver's staging_budget applies.
  bool is_staging = false;
};

struct HeldKeys {
  // Here BlockKeys::block_index is the block number.
  std::vector<BlockKeys> blocks;
  // The requested blocks of the window for which the replica holds no part.
  std::vector<BlockRange> missing_ranges;
  // The replica has a file with some of those blocks, which it cannot read now.
  bool may_recover = false;
  // Set if the request's max_key_count was reached. The reply says nothing about later blocks.
  std::optional<BlockNumber> last_block;
};

struct ReadKeysRequest {
  static constexpr MessageType kType = MessageType::kReadKeys;
  using Reply = HeldKeys;

  ShardId shard;
  LogExchange log;
  std::vector<BlockRange> ranges;
  KeyWindow window;
  // The reply ends with the block that reaches this many keys.
  uint64_t max_key_count = UINT64_MAX;
  // A spare copy shows which batches the blocks had, but the log cannot serve their rows from it.
  bool reads_spare_copies = false;
};

}  // namespace wintrail
