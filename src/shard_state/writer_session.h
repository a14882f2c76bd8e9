// Proves which blocks two logs of a shard share, even after trimming. See docs/internals/replication.md.
#pragma once

#include <vector>

#include "shard_state/log_entry.h"

namespace wintrail {

// A series of blocks that one replica appended, each to a log that held the one before. Two logs that know a session
// are therefore equal up to the earlier of its last blocks.
struct WriterSession {
  // The hash of the entry of its first block.
  ChainHash id;
  BlockNumber last_block;

  bool operator==(const WriterSession&) const = default;
};

// By ascending last block. A missing element only weakens the proof.
using WriterSessions = std::vector<WriterSession>;

inline constexpr size_t kMaxWriterSessionCount = 512;

// `session.last_block` must be the newest block, and `first_block` the oldest unexpired one.
void record_session(WriterSessions& sessions, WriterSession session, BlockNumber first_block);

// Returns 0 if the logs share no session.
BlockNumber find_last_shared_block(const WriterSessions& left, const WriterSessions& right);

}  // namespace wintrail
