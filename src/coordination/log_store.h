// One shard's log in the coordination store.
//
//   head/<shard>             "1 <epoch> <position> <chain hash>"; the leading 1 is the format version
//   log/<shard>/<position>   an entry; old ones are trimmed
//   genesis/<shard>          the replica set at position 0, then its epoch and a checksum of both
//   evidence/<shard>         a StoreEvidence
//
// etcd has no checksums, and one member answers each read, so a value counts only once something else confirms it.
#pragma once

#include <map>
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
  // No hash covers the epoch. It counts if a replica knows of it, or if a StartEpoch has put the position in its range.
  bool is_epoch_confirmed(Epoch highest_known_epoch) const;
};

// A head as restore-log finds it.
struct HeadValue {
  // Absent if the key is.
  std::optional<std::string> bytes;
  // Also absent if `bytes` is unreadable.
  std::optional<StoreHead> head;
};

// A part of one history. It is read in pages, and bounded by bytes.
struct LogSlice {
  // Absent if the store has lost the shard, which is an error and never an empty log, or if `is_damaged`.
  std::optional<StoreHead> head;
  // The first entries after the requested position that the store still has. The head or a later entry has confirmed
  // the hash of each.
  std::vector<EncodedEntry> entries;
  // The head is unreadable, or the entries do not lead to it.
  bool is_damaged = false;
  // Only from read_committed_entries_after: the values of kHeartbeatKey.
  std::vector<KeyValue> heartbeat_values;

  // Where `point` lies relative to the store's chain. The slice must have been read after point.position, with a head.
  ChainRelation relate_point(ChainPoint point) const;
};

// The checksums of nodes' peer addresses. They tell a process from one that was started elsewhere under its name.
using AddressChecksums = std::map<NodeId, uint64_t>;

// Omits the nodes that `map` lacks.
AddressChecksums compute_address_checksums(const ClusterMap& map, const ReplicaSet& nodes);
// True if `checksums` and `map` have different addresses for one of `nodes`.
bool has_other_address(const AddressChecksums& checksums, const ClusterMap& map, const ReplicaSet& nodes);

// What lets a starting replica trust the store without an answer from every peer. It counts only by its equality with
// random 64-bit values, so damage cannot create evidence.
struct StoreEvidence {
  uint32_t format_version = 1;
  // For as long as this incarnation continues, the store holds every entry that has been or will be acknowledged.
  StoreIncarnation incarnation;
  // The runs of the replicas that the last restore-log fenced.
  std::vector<uint64_t> restored_run_ids;
  // `incarnation` is no evidence for a process at another address, since a peer may still rely on the one at this.
  AddressChecksums addresses;
};

class LogStore {
 public:
  LogStore(KeyValueStore& store, ShardId shard) : store_(store), shard_(shard) {}

  // Adds to `transaction` the writes that create the empty log, on the replicas that `map` names, if there is no log.
  // `incarnation` becomes its StoreEvidence.
  void add_creation(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const;
  // The same for a shard that `transaction` adds to the map. It replaces the log of one that a rollback removed.
  void add_replacement(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const;
  // Replaces the log with an empty one of `epoch`, unless the head differs from `expected_head`. `evidence` is for a
  // shard that has held lines: the log then begins with a StartEpoch that invalidates every earlier position.
  Task<Status> reset_log(const ClusterMap& map, Epoch epoch, std::optional<std::string> expected_head,
                         const std::optional<StoreEvidence>& evidence) const;

  Task<Result<std::optional<StoreHead>>> read_head(Duration max_delay) const;
  Task<Result<HeadValue>> read_head_value() const;
  // If the store is in an epoch after `known_epoch`, the slice reaches at least the head that restore-log wrote.
  Task<Result<LogSlice>> read_entries_after(Position position, Epoch known_epoch = {}) const;
  // The same, at the cost of a write: the read passes through etcd's own log. etcd 3.4.23 can answer a linearizable
  // read from an old state after a pause, so use this where a stale head would make an answer stale.
  Task<Result<LogSlice>> read_committed_entries_after(Position position, Epoch known_epoch = {}) const;
  // The checkpoint at position 0. Fails with kCorrupt if it cannot be verified.
  Task<Result<std::optional<Checkpoint>>> read_genesis(std::shared_ptr<const ClusterMap> map) const;
  // Yields the default value if there is none, or if it is unreadable.
  Task<Result<StoreEvidence>> read_evidence() const;
  // Of the nodes in `addresses`, all but `own_node` keep an address that is already recorded.
  Task<Status> record_evidence(StoreIncarnation incarnation, AddressChecksums addresses = {},
                               NodeId own_node = {}) const;

  // Appends `entry` if the head is still its predecessor in `epoch`, and trims the entries up to `trim_position`.
  // Yields std::nullopt if it did, or else what follows the predecessor, which may be `entry` itself. After an error
  // the entry may still be appended.
  Task<Result<std::optional<LogSlice>>> append_entry(Epoch epoch, EncodedEntry entry, Position trim_position,
                                                     Duration max_delay) const;

  // Only trims, if the head is still `head`. A full store permits that.
  Task<Status> trim_entries(StoreHead head, Position trim_position) const;

  // Replaces the log with the end of `checkpoint`, unless the head differs from `expected_head`. The entries from its
  // last StartEpoch on must fit kMaxTransactionBytes.
  Task<Status> replace_log(std::optional<std::string> expected_head, Checkpoint checkpoint,
                           const StoreEvidence& evidence) const;

 private:
  void add_empty_log(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const;
  // The new log begins with a StartEpoch if `skips_positions`, or after a restore-log or the restore of a backup.
  void add_log_reset(Transaction& transaction, const ClusterMap& map, Epoch epoch, bool skips_positions) const;
  // Returns the head of the empty log.
  StoreHead add_genesis(Transaction& transaction, const ClusterMap& map, Epoch epoch) const;
  std::string make_key(std::string_view kind) const;
  std::string make_entry_key(Position position) const;
  // Runs `transaction`, and reads the head and up to `key_count` entries after `position`. A read of the transaction's
  // own becomes LogSlice::heartbeat_values. Yields std::nullopt if its writes were applied.
  Task<Result<std::optional<LogSlice>>> read_page(Transaction transaction, Position position, uint32_t key_count) const;
  // The same for the first page, followed by further ones.
  Task<Result<std::optional<LogSlice>>> read_slice(Transaction transaction, Position position, Epoch known_epoch) const;

  KeyValueStore& store_;
  ShardId shard_;
  // etcd limits a read only by its number of keys. This is the expected size of an entry in the next one.
  mutable size_t entry_byte_count_ = 4096;
};

}  // namespace wintrail
