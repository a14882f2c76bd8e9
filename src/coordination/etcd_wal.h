// Raises the raft term in the write-ahead log of a stopped etcd member.
//
// Raft takes two entries with the same index and term for equal. Members that were rolled back would use their terms a
// second time, so a member with the lost history would follow them with other data. etcd has no setting for the term,
// and votes as soon as it starts.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wintrail::etcd {

struct RaftState {
  uint64_t term = 0;
  uint64_t commit_index = 0;
};

struct WalSegment {
  // The end of the last complete record, and the running checksum there.
  size_t end_offset = 0;
  uint32_t checksum = 0;
  // The last one in the segment.
  std::optional<RaftState> state;
};

// Ends at a torn record, as etcd does. Throws Failure(kCorrupt) at a damaged one.
WalSegment parse_wal_segment(std::string_view bytes);

// Durably sets the term to `increment` more than the higher of itself and `min_term`. A higher term is always safe in
// raft. Blocks, and throws Failure; with kCorrupt, no file has changed.
void raise_raft_term(const std::string& wal_directory, uint64_t min_term, uint64_t increment);

}  // namespace wintrail::etcd
