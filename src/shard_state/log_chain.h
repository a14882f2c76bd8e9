// A shard's state together with the most recent entries that led to it.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "shard_state/shard_state.h"

namespace wintrail {

// A LogChain in the form that is stored and sent.
struct Checkpoint {
  // 0 for a replica that has no log at all.
  Epoch epoch;
  ShardState state;
  // Consecutive, ending at state.head.
  std::vector<std::string> recent_entries;
};

// How far a local log can be trusted. A current replica has the default value.
struct LogProvenance {
  // The disk was found empty or damaged, so it is known to have lost entries.
  bool is_incomplete = false;
  // The end of the log when the replica was last current. It confirmed none of the later entries.
  std::optional<Position> last_current_position;
};

// Where a ChainPoint lies relative to a chain.
enum class ChainRelation : uint8_t {
  kContained,  // The chain passes through it.
  kAhead,      // Past the chain's head.
  kTooOld,     // Before the oldest entry that the chain retains.
  kForked,     // The chain has another hash at that position, or skips the position.
};

class LogChain {
 public:
  LogChain() = default;
  // Throws Failure(kCorrupt) if the entries do not lead to the state's head.
  explicit LogChain(const Checkpoint& checkpoint);

  Epoch get_epoch() const { return epoch_; }
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  const ShardState& get_state() const { return state_; }
  const std::deque<EncodedEntry>& get_recent_entries() const { return entries_; }
  uint64_t get_entry_byte_count() const { return entry_byte_count_; }
  Checkpoint make_checkpoint() const;

  ChainRelation relate_point(ChainPoint point) const;
  // Returns the last point at or before `position`, unless it is no longer retained.
  std::optional<ChainPoint> find_point(Position position) const;
  // Returns up to `limit` entries after `position`; none if the first of them is no longer retained. Only the
  // first may take their size beyond `max_byte_count`.
  std::vector<std::string> copy_entries_after(Position position, size_t limit, size_t max_byte_count = SIZE_MAX) const;
  // Returns the highest point that this chain and `other` are both known to pass through.
  std::optional<ChainPoint> find_shared_point(const LogChain& other) const;
  // Returns the last block at `position`, or at the oldest retained position if that is later.
  BlockNumber find_last_block(Position position) const;
  // Returns the highest position at which the blocks were exactly those from state.blocks.first to `last_block`.
  std::optional<Position> find_position_of_blocks(BlockNumber last_block) const;

  // Applies `entry`, which must be valid, and discards all but the last `kept_entry_count` entries.
  void append_entry(EncodedEntry entry, size_t kept_entry_count);

 private:
  Position get_oldest_position() const;
  std::deque<EncodedEntry>::const_iterator find_entry_after(Position position) const;

  Epoch epoch_;
  ShardState state_;
  std::deque<EncodedEntry> entries_;
  uint64_t entry_byte_count_ = 0;
};

}  // namespace wintrail
