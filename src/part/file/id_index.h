// Maps the hashes of id tokens, and those of field_index.h, to granules.
//
// The index is a list of segments (id_segment.h), each for some granules. They bound a writer's memory, and a merge
// moves the entries of copied granules without decoding those granules. A small part stores shorter hashes for its
// other granules.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "part/file/id_segment.h"
#include "part/reader.h"

namespace wintrail::columnar {

inline constexpr uint32_t kDroppedGranule = UINT32_MAX;

class IdIndexWriter {
 public:
  IdIndexWriter(SectionWriter& output, Effort effort) : output_(output), effort_(effort) {}

  // `hashes` may repeat. copy_segment can move only the entries of a granule that `is_copyable`.
  void add_granule(uint32_t granule, std::span<const uint32_t> hashes, bool is_copyable);
  // Adds the entries of another part. `granule_map` has, for each of its granules, the index here or kDroppedGranule.
  // If the part has format version 1, all must be dropped.
  void copy_segment(const PartInput& file, const IdSegment& segment, std::span<const uint32_t> granule_map);
  std::vector<IdSegment> finish();

 private:
  // Writes the current segment unless it has room for so many more.
  void make_room(size_t granule_count, size_t entry_count);
  void write_segment(unsigned dropped_bits = 0);
  void write_small_index();

  SectionWriter& output_;
  Effort effort_;
  std::vector<IdSegment> segments_;
  std::vector<uint32_t> granules_;
  // For each of granules_.
  std::vector<bool> are_copyable_;
  IdEntries entries_;
  Buffer<uint32_t> recent_hashes_;
};

struct GranuleRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

// Returns, in ascending order, the granules that may have all id tokens and required fields of `filter`. Returns
// nothing if the index rules out none. The result is exact only within `range`.
std::optional<std::vector<uint32_t>> find_indexed_granules(const PartInput& file, const Footer& footer,
                                                           const GranuleFilter& filter, GranuleRange range);

}  // namespace wintrail::columnar
