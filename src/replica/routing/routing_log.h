// A replica's part in routing changes: it logs fences, tells which keys were stored before them, and on shard 0 records
// the changes themselves. See docs/internals/routing.md.
#pragma once

#include "replica/insert/key_renewer.h"
#include "replica/routing/routing_messages.h"

namespace wintrail {

class RoutingLog {
 public:
  RoutingLog(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, KeyRenewer& key_renewer);

  // Succeeds once the log has a fence of `version` or later.
  Task<Status> append_fence(RoutingVersion version, TimePoint deadline);
  // All of `lookups` are for this shard.
  Task<Result<std::vector<KeyLookupResult>>> find_keys(std::vector<KeyLookup> lookups);
  Task<Result<KeyFilter>> read_key_filter(RoutingVersion fence_version);
  Task<Result<RoutingVersion>> serve_change(ChangeRoutingRequest request);

 private:
  const RoutingState& get_routing() const { return core_.log.get_state().routing; }
  Task<> follow_routing();
  bool has_unpublished_change() const;
  // The map has kept a change whose record a give-up has lost.
  bool has_unrecorded_change() const;
  Task<Status> propose_entry(ChainPoint head, EntryType type, RoutingEntry entry, TimePoint deadline);
  // Succeeds once two replicas have confirmed a kConfirmRouting entry that covers `progress`, which the log must have.
  Task<Status> confirm_progress(RoutingProgress progress, TimePoint deadline);
  bool is_confirmed(RoutingProgress progress) const;
  Task<Status> confirm_fence(RoutingVersion version, TimePoint deadline);
  // True if the key index holds every key that the shard will ever have from before the fence `version`.
  bool has_final_keys(RoutingVersion version) const { return is_confirmed({version}) && deduplicator_.is_complete(); }
  // Takes the next step towards has_final_keys.
  Task<Status> finalize_keys(RoutingVersion version, TimePoint deadline);
  // Fails if a block from before the fence may hold the key, although the index lacks it.
  Status check_lookup_age(const KeyLookup& lookup, Duration wait_time) const;
  RoutingVersion find_expired_version() const;
  Task<Status> publish_changes(TimePoint deadline);

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  KeyRenewer& key_renewer_;
  // Lets the lookups that arrive together share one attempt.
  Semaphore confirmation_lock_;
  RoutingProgress confirmed_progress_;
  std::pair<Epoch, uint64_t> confirmed_history_;
  // Every gateway asks for the same one. It is valid for the fence and history of `filter_source_`.
  KeyFilter key_filter_;
  std::pair<RoutingVersion, std::pair<Epoch, uint64_t>> filter_source_;
  TaskScope tasks_;
};

}  // namespace wintrail
