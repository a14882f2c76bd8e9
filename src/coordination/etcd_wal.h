// Prepares the write-ahead log of a stopped etcd member: its raft term, and the space for its next segment.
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

// Ends at a torn record, as etcd does. Throws Failure: kCorrupt at a damaged one, and kUnsupported at a frame, record
// type or field that etcd 3.4 and 3.5 do not write.
WalSegment parse_wal_segment(std::string_view bytes);

// Durably sets the term to `increment` more than the higher of itself and `min_term`. A higher term is always safe in
// raft. Blocks, and throws Failure; with kCorrupt or kUnsupported, no file has changed.
void raise_raft_term(const std::string& wal_directory, uint64_t min_term, uint64_t increment);

// etcd preallocates its next segment at each start, and frees it at its end. On a full disk a node would take that
// space in between, and on ext4 a preallocation that fails keeps every free byte. So this allocates the file for a
// stopped member. If it does not fit and the member `is_starting`, a directory takes its name, and etcd runs without
// it until its current segment is full. Best effort.
void reserve_spare_segment(const std::string& wal_directory, bool is_starting);
// Removes that directory, which an earlier release would not, once etcd has tried the allocation.
void unblock_spare_segment(const std::string& wal_directory);

}  // namespace wintrail::etcd
