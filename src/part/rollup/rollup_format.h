// A rollup summarises the rows that consecutive services of one tenant have in one time segment, by minute. It names no
// granule or block, so a merge can add up the rollups of its sources. Its sections are adjacent:
//
//   cell_section.h        Row counts and message bytes by service, minute and row class
//   fragment_section.h    The rows of each cell that have each fragment of text
//   aggregate_section.h   Row counts by service, minute and the values of keys that have few
//
// The last two may be absent, or leave out a service. See journal/stored-rollups.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "part/file/section.h"

namespace wintrail::columnar {

enum RollupSection : uint8_t {
  kCellSection,
  kFragmentSection,
  kPostingSection,
  kAggregateKeySection,
  kAggregateValueSection,
  kAggregateTableSection,
  kRollupSectionCount
};

// This and the next struct use common/encoding.h.
struct RollupEntry {
  bool has_section(RollupSection section) const { return section_sizes[section] > 0; }
  ByteReader read_section(const PartInput& file, RollupSection section, ByteBuffer& buffer) const;

  uint32_t segment_index = 0;
  // Service keys. The rollup lists every service of the segment from the first to the last.
  std::string first_service;
  std::string last_service;
  uint64_t offset = 0;
  std::vector<uint32_t> section_sizes;
  // Estimates the memory that a merge takes to read it.
  uint64_t decoded_byte_count = 0;
};

struct RollupDirectory {
  std::vector<RollupEntry> rollups;  // By segment, and then by service.
  // False if the part lacks a rollup or a section because of its size.
  bool is_complete = false;
};

// An empty `range` gives an empty directory.
RollupDirectory read_rollup_directory(const PartInput& file, FileRange range);
size_t estimate_memory_bytes(const RollupDirectory& directory);

// Slot 2m is exactly the Unix minute m, and slot 2m + 1 is the open interval up to the next. So both LogQL's windows
// (a, b] and time ranges [a, b) on whole minutes are unions of slots.
using MinuteSlot = int32_t;

// Both ends are inclusive.
struct SlotTimes {
  int64_t min_ns = 0;
  int64_t max_ns = 0;
};

MinuteSlot find_minute_slot(int64_t timestamp_ns);
SlotTimes get_slot_times(MinuteSlot slot);

// A count list has ascending indexes, each with a positive count. An element is varint(4 * skipped indexes +
// min(count - 1, 3)), and for a count of 4 or more also varint(count - 4).
class CountListWriter {
 public:
  explicit CountListWriter(ByteBuffer& output) : output_(output) {}

  void add_count(uint64_t index, uint32_t count) {
    write_varint(output_, ((index - std::exchange(next_index_, index + 1)) << 2) | std::min(count - 1, 3U));
    if (count >= 4) write_varint(output_, count - 4);
  }

 private:
  ByteBuffer& output_;
  uint64_t next_index_ = 0;
};

// Calls visit(index, count) for each element of `list` below `stop_index`. Each index is less than `end_index`.
template <class Visit>
void visit_count_list(ByteReader list, uint64_t end_index, Visit visit, uint64_t stop_index = UINT64_MAX) {
  for (uint64_t index = 0; !list.empty(); ++index) {
    const uint64_t head = list.read_varint();
    index += head >> 2;
    check_format(index < end_index, "a count list of a rollup passes its last index");
    if (index >= stop_index) return;
    const uint32_t count = (head & 3) + 1;
    visit(index, count < 4 ? count : count + list.read_bounded_varint(UINT32_MAX - 4));
  }
}

struct PairCount {
  uint32_t major = 0;
  uint32_t minor = 0;
  uint32_t count = 0;
};

// Sorts `counts` by major and minor, and adds up those that are equal in both.
void combine_pair_counts(Buffer<PairCount>& counts);

// Collects counts in at most about twice the memory that the distinct pairs take.
class PairCounter {
 public:
  // Adds to the element at index `hint` if that has the pair, and sets `hint` to the index of the pair's element.
  void add_count(PairCount added, uint32_t& hint) {
    if (hint < counts_.size() && counts_[hint].major == added.major && counts_[hint].minor == added.minor) {
      counts_[hint].count += added.count;
      return;
    }
    if (counts_.size() == next_combined_size_) [[unlikely]] {
      combine_counts();
    }
    hint = counts_.size();
    counts_.push_back(added);
  }
  size_t size() const { return counts_.size(); }
  std::span<const PairCount> get_counts() const { return counts_; }
  std::span<const PairCount> combine_counts() {
    combine_pair_counts(counts_);
    next_combined_size_ = (2 * counts_.size()) + kMinCombinedSize;
    return counts_;
  }
  void clear() {
    counts_.clear();
    next_combined_size_ = kMinCombinedSize;
  }

 private:
  static constexpr size_t kMinCombinedSize = 1 << 16;

  Buffer<PairCount> counts_;
  size_t next_combined_size_ = kMinCombinedSize;
};

// An integer column with its size.
void write_sized_integers(ByteBuffer& output, std::span<const uint32_t> values);
Buffer<uint32_t> read_sized_integers(ByteReader& input);
// Reads `count` sizes, and returns the offset of each and then their total, which must be at most `max_total`.
Buffer<uint32_t> read_offsets(ByteReader& input, size_t count, uint32_t max_total);

// Readers reject more than this many services, cells, dictionary entries, keys, values or tuples in one rollup.
inline constexpr uint32_t kMaxRollupElementCount = 1 << 22;

}  // namespace wintrail::columnar
