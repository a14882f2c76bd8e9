// Proves that the store has not been rolled back. See docs/internals/replication.md.
//
// The store holds a heartbeat: a random incarnation id, and a sequence number that only a holder of the lease advances.
// The store can lose a committed write only through a member that starts without a quorum to check its disk, and such a
// member first waits for kStoreLeaseTime. So every lease expires before a rollback becomes visible, and because leases
// exist only in memory, that incarnation can never be held again. Nothing makes the members of an external etcd wait,
// so only coordinators write the heartbeat, and an external etcd has no incarnation.
//
// A member that has diverged in a rollback acknowledges entries without storing them, and still votes, so an election
// can then lose a write. Until every member has applied one, a coordinators' incarnation therefore counts only in the
// raft term that the heartbeat names. A holder names the next term once the other two members have applied a write in
// it: a running member whose applied entry was overwritten applies no further one. A restart can make it forget what it
// applied, so a member that starts after such an election first waits for the lease time.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "coordination/key_value_store.h"
#include "runtime/async.h"

namespace wintrail {

// Identifies a period in which the store lost no committed write. 0 stands for a store without a heartbeat.
using StoreIncarnation = StrongInteger<struct StoreIncarnationTag, uint64_t>;

// Longer than an election, so that the loss of one member keeps the incarnation. It delays every cold start.
inline constexpr Duration kStoreLeaseTime = 4s;
inline constexpr const char* kHeartbeatKey = "heartbeat";

class StoreLease {
 public:
  StoreLease(Runtime& runtime, KeyValueStore& store);

  // The incarnation that the store last showed, which is no proof that it continues. Empty before the first read.
  std::optional<StoreIncarnation> get_incarnation() const;
  // When get_incarnation last changed.
  TimePoint get_incarnation_time() const { return incarnation_time_; }
  // Notified when get_incarnation changes.
  Signal& get_change_signal() { return changed_; }
  // True if the last read showed that the heartbeat had not advanced for the lease time.
  bool is_stalled() const { return read_time_ - sequence_time_ >= kStoreLeaseTime; }

  // Takes the result of a read of kHeartbeatKey that was sent at `send_time`. Regular reads renew a held lease.
  void record_read(TimePoint send_time, const std::vector<KeyValue>& values);
  // Yields true if the store has lost no write between the start of `incarnation` and the call.
  Task<bool> prove_incarnation(StoreIncarnation incarnation);
  // Advances the heartbeat, and starts an incarnation when nobody holds the lease. With `starts_incarnation`, it does
  // not first wait for another holder. Only a coordinator may call it.
  Task<> maintain_heartbeat(bool starts_incarnation);
  // Yields true if the store shows that no election awaits a holder's verification.
  Task<bool> confirm_raft_term();
  // Frees the incarnation from its raft term if every member applies a write soon. That needs no lease.
  Task<> clear_raft_term();

 private:
  struct Heartbeat {
    uint32_t format_version = 1;
    StoreIncarnation incarnation;
    uint64_t sequence = 0;
    // Random. A write that compares it was sent after it was drawn, and so is not a delayed copy of an old write.
    uint64_t challenge = 0;
    // The nodes of release 0.3.0 write a heartbeat where no coordinator does. It proves nothing.
    bool is_written_by_node = false;
    // Unless it is 0, the incarnation counts only in this raft term.
    uint64_t raft_term = 0;
  };

  bool has_term_ended() const;
  bool is_held_at(TimePoint time) const;
  bool is_held() const { return is_held_at(runtime_.get_time()); }
  Task<bool> read_heartbeat();
  // Replaces the value that was last read. Yields false if it has changed, or on an error.
  Task<bool> swap_heartbeat(Heartbeat heartbeat);
  Task<> acquire_lease();
  Task<> verify_election();
  Task<> start_incarnation();

  Runtime& runtime_;
  KeyValueStore& store_;
  std::optional<Heartbeat> heartbeat_;
  std::optional<std::string> stored_value_;
  // When the latest request that found the sequence number was sent. The next number was committed after this time.
  TimePoint read_time_;
  // When the incarnation, and the sequence number, were first seen.
  TimePoint incarnation_time_;
  TimePoint sequence_time_;
  TimePoint expiry_time_;
  // The heartbeat was last changed by a challenge, whose writer waits for the next sequence number.
  bool is_challenged_ = false;
  Semaphore acquisition_lock_;
  Signal changed_;
};

}  // namespace wintrail
