// One shard's log in the coordination store.
//
//   head/<shard>             "1 <epoch> <position> <chain hash>"; the leading 1 is the format version
//   log/<shard>/<position>   an entry; old ones are trimmed
//   genesis/<shard>          the replica set at position 0
//   evidence/<shard>         a StoreEvidence
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordination/cluster_map.h"
#include "coordination/store_lease.h"
#include "shard_state/log_chain.h"

namespace wintrail {

struct StoreHead {
  Epoch epoch;
  ChainPoint point;

  bool operator==(const StoreHead&) const = default;
};

// Read atomically.
struct LogSlice {
  // Absent if the store has lost the shard, which is an error and never an empty log.
  std::optional<StoreHead> head;
  // The first entries after the requested position that the store still has.
  std::vector<EncodedEntry> entries;

  // Where `point` lies relative to the store's chain. The slice must have been read after point.position, with a head.
  ChainRelation relate_point(ChainPoint point) const;
};

// What lets a starting replica trust the store without an answer from every peer.
struct StoreEvidence {
  uint32_t format_version = 1;
  // For as long as this incarnation continues, the store holds every entry that has been or will be acknowledged.
  StoreIncarnation incarnation;
  // The runs of the replicas that the last restore-log fenced.
  std::vector<uint64_t> restored_run_ids;
};

class LogStore {
 public:
  LogStore(KeyValueStore& store, ShardId shard) : store_(store), shard_(shard) {}

  // Adds to `transaction` the writes that create the empty log, on the replicas that `map` names, if there is no log.
  void add_creation(Transaction& transaction, const ClusterMap& map) const;
  // The same for a shard that `transaction` adds to the map. It replaces the log of one that a rollback removed.
  void add_replacement(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const;
  // Replaces the log with an empty one of `epoch`, unless the head differs from `expected_head`.
  Task<Status> reset_log(const ClusterMap& map, Epoch epoch, std::optional<StoreHead> expected_head) const;

  Task<Result<std::optional<StoreHead>>> read_head(Duration max_delay) const;
  Task<Result<LogSlice>> read_entries_after(Position position) const;
  // The checkpoint at position 0. Its epoch is 1, unless reset_log has written the present head.
  Task<Result<std::optional<Checkpoint>>> read_genesis(std::shared_ptr<const ClusterMap> map) const;
  // Yields the default value if there is none.
  Task<Result<StoreEvidence>> read_evidence() const;
  Task<Status> record_evidence(StoreIncarnation incarnation) const;

  // Appends `entry` if the head is still its predecessor in `epoch`, and trims the entries up to `trim_position`.
  // Yields std::nullopt if it did, or else what follows the predecessor, which may be `entry` itself. After an error
  // the entry may still be appended.
  Task<Result<std::optional<LogSlice>>> append_entry(Epoch epoch, EncodedEntry entry, Position trim_position,
                                                     Duration max_delay) const;

  // Replaces the log with the end of `checkpoint`, unless the head differs from `expected_head`.
  Task<Status> replace_log(std::optional<StoreHead> expected_head, Checkpoint checkpoint,
                           const StoreEvidence& evidence) const;

 private:
  void add_genesis(Transaction& transaction, const ClusterMap& map, Epoch epoch) const;
  std::string make_key(std::string_view kind) const;
  std::string make_entry_key(Position position) const;
  std::vector<KeyRange> make_slice_reads(Position position) const;

  KeyValueStore& store_;
  ShardId shard_;
};

}  // namespace wintrail
