// Maps the hashes of id tokens, and those of field_index.h, to granules.
//
// A segment covers up to 256 granules. It is the sorted set of (hash * granule count + granule), cut by hash range into
// pages of a few hundred entries, so a lookup reads one small page for each segment. Segments bound a writer's memory,
// and a merge moves the entries of copied granules without decoding those granules.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "part/codec/effort.h"
#include "part/file/footer.h"
#include "part/reader.h"

namespace wintrail::columnar {

inline constexpr size_t kMaxSegmentGranules = 256;
inline constexpr uint32_t kDroppedGranule = UINT32_MAX;

class IdIndexWriter {
 public:
  IdIndexWriter(SectionWriter& output, Effort effort) : output_(output), effort_(effort) {}

  // `hashes` may repeat.
  void add_granule(uint32_t granule, std::span<const uint32_t> hashes);
  // Adds the entries of another part. `granule_map` has, for each of its granules, the index here or kDroppedGranule.
  void copy_segment(const PartInput& file, const IdSegment& segment, std::span<const uint32_t> granule_map);
  std::vector<IdSegment> finish();

 private:
  void write_segment();

  SectionWriter& output_;
  Effort effort_;
  std::vector<IdSegment> segments_;
  std::vector<uint32_t> granules_;
  // The hash, and then 8 bits of index into granules_.
  Buffer<uint32_t> entries_;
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
