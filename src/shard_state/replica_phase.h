// The states of a replica between its start and full service. docs/internals/replication.md has the table.
#pragma once

#include <cstdint>

namespace wintrail {

enum class ReplicaPhase : uint8_t {
  // It has no log, or the store's log no longer continues its own. It takes a peer's checkpoint.
  kAwaitingCheckpoint,
  // It has taken a checkpoint, and looks for evidence that this holds every entry that it ever confirmed.
  kVerifyingCheckpoint,
  // It has read its local log, and looks for the same evidence, because its disk may be old.
  kVerifyingLog,
  // Its log is current, so it stages and confirms. It serves no read until it has fetched every target part.
  kRebuilding,
  kActive,
};

// The log holds every entry that the replica ever confirmed.
constexpr bool is_current(ReplicaPhase phase) {
  return phase == ReplicaPhase::kRebuilding || phase == ReplicaPhase::kActive;
}

// The replica has not held every target part since it last needed a checkpoint. This survives a restart.
constexpr bool is_lost(ReplicaPhase phase) {
  return phase != ReplicaPhase::kVerifyingLog && phase != ReplicaPhase::kActive;
}

}  // namespace wintrail
