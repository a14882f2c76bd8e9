// Maps the hashes of id tokens to granules.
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

// Returns, in ascending order, the granules that may contain all of `tokens`, which is not empty.
std::vector<uint32_t> find_token_granules(const PartInput& file, std::span<const IdSegment> segments,
                                          std::span<const std::string_view> tokens);

}  // namespace wintrail::columnar
