// Every entry that the store ever held for one shard. It is a tree, because a rolled-back store forks the log. It
// shares no logic with src/replication, whose results it judges.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "shard_state/log_entry.h"
#include "simulation/test_pieces.h"

namespace wintrail {

struct ModelEntry;

struct ModelBlock {
  BlockNumber number;
  ModelBlock* previous = nullptr;
  const ModelEntry* entry = nullptr;
  std::vector<PieceId> pieces;
  // When its file first appeared on a disk, which precedes its insert time.
  TimePoint write_time;
  // A DropRange covers it, on any fork.
  bool is_dropped = false;
  // Set once it is acknowledged. Only a disk that was destroyed after this time excuses a missing copy.
  std::optional<TimePoint> protected_since;
  // When each destroyed disk last held the rows, and the entry.
  std::map<NodeId, TimePoint> part_loss_times;
  std::map<NodeId, TimePoint> entry_loss_times;
  // The disks that hold the rows durably now, as a bit for each node.
  uint64_t part_holders = 0;
  // The nodes that have shown the block in a snapshot, and so must keep it.
  uint64_t showing_nodes = 0;
  // The last block that holds its pieces since restore-log kept another branch.
  ModelBlock* successor = nullptr;
  // restore-log left it out, while only nodes that the operator had given up held it.
  bool is_given_up = false;
  TimePoint give_up_time;
  ShardId shard;
};

struct ModelEntry {
  LogEntry entry;
  ChainPoint point;
  const ModelEntry* previous = nullptr;
  // The state after the entry.
  BlockRange blocks;
  ModelBlock* last_block = nullptr;
  // The last RenewKeys up to this entry.
  const ModelEntry* last_renewal = nullptr;
};

struct ModelPart {
  LoggedPart part;
  std::vector<ModelBlock*> blocks;
};

// True if `block` is `tip` or one of its predecessors. A null `block` precedes everything.
bool is_predecessor(const ModelBlock* block, const ModelBlock* tip);

// True if `ancestor` is `entry` or one of its predecessors.
bool is_ancestor(const ModelEntry* ancestor, const ModelEntry* entry);

class LogModel {
 public:
  // Returns null if the entry is known already. Throws Failure if it is not a valid continuation.
  const ModelEntry* add_entry(const EncodedEntry& encoded);

  // Position 0 has no entry.
  const ModelEntry* find_entry(ChainPoint point) const;
  // One for each fork.
  std::vector<const ModelEntry*> list_entries_at(Position position) const;
  // One for each fork that logs the part.
  std::span<const ModelPart> find_part(PartId id) const;
  std::deque<ModelBlock>& get_blocks() { return blocks_; }
  size_t get_entry_count() const { return entries_.size(); }

 private:
  void add_part(const ModelEntry& added);

  std::map<std::pair<Position, ChainHash>, ModelEntry> entries_;
  std::deque<ModelBlock> blocks_;
  std::map<PartId, std::vector<ModelPart>> parts_;
};

}  // namespace wintrail
