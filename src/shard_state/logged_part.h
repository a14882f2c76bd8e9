#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "common/ids.h"
#include "part/part.h"
#include "tier/remote_object.h"

namespace wintrail {

// Inclusive at both ends. Empty if last < first.
struct BlockRange {
  BlockNumber first{1};
  BlockNumber last{0};

  bool operator==(const BlockRange&) const = default;
  bool empty() const { return last < first; }
  bool contains(const BlockRange& other) const { return first <= other.first && other.last <= last; }
  bool overlaps(const BlockRange& other) const { return std::max(first, other.first) <= std::min(last, other.last); }
};

// The deleted rows that a part's file still holds.
struct LoggedMask {
  // The mask file, which may also hold the masks of other parts.
  PartId file_id;
  uint64_t checksum = 0;
  uint64_t byte_count = 0;
  uint64_t row_count = 0;
  // Of the earliest entry that masked any of the rows.
  Position first_position;

  bool operator==(const LoggedMask&) const = default;
};

// A part as the log describes it.
struct LoggedPart {
  PartId id;
  PartSummary summary;
  BlockRange blocks;
  // 0 for an inserted part; otherwise one more than the highest level among its sources.
  uint32_t level = 0;
  int64_t min_insert_time_ns = 0;
  int64_t max_insert_time_ns = 0;
  // The deleted rows of its blocks that the file does not hold.
  uint64_t omitted_row_count = 0;
  std::optional<LoggedMask> mask;
  // Set if the part is tiered. Its file is then a stub, which summary.checksum and summary.byte_count describe.
  std::optional<RemoteObject> remote_object;

  bool is_remote() const { return remote_object.has_value(); }
  uint64_t get_masked_row_count() const { return mask ? mask->row_count : 0; }
  uint64_t get_visible_row_count() const { return summary.row_count - get_masked_row_count(); }
  uint64_t get_visible_line_count() const { return summary.get_line_count() - get_masked_row_count(); }
  uint64_t get_deleted_row_count() const { return omitted_row_count + get_masked_row_count(); }
  bool operator==(const LoggedPart&) const = default;
};

// Equal on every replica: "<first block>_<last block>_<level>_<id>".
inline std::string format_part_name(const LoggedPart& part) {
  return fmt::format("{}_{}_{}_{:016x}", part.blocks.first, part.blocks.last, part.level, part.id);
}

// A shard's three replicas. Their order is the order of preference for writing, merging and reading.
using ReplicaSet = std::vector<NodeId>;

inline bool contains_node(const ReplicaSet& replicas, NodeId node) {
  return std::ranges::find(replicas, node) != replicas.end();
}

inline bool have_same_nodes(const ReplicaSet& left, const ReplicaSet& right) {
  return std::ranges::is_permutation(left, right);
}

}  // namespace wintrail
