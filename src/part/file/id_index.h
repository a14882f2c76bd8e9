// Maps the hashes of id tokens, and those of field_index.h, to granules.
//
// The index is a list of segments (id_segment.h), each for some granules. They bound a writer's memory, and a merge
// moves the entries of copied granules without decoding those granules. A small part stores shorter hashes for its
// other granules. Moved entries that lack their kExtraIdHashBits have segments of their own.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "part/file/id_segment.h"
#include "part/reader.h"

namespace wintrail::columnar {

inline constexpr uint32_t kDroppedGranule = UINT32_MAX;

struct IdSource {
  const PartInput& file;
  const Footer& footer;
  // For each of its granules, the index here or kDroppedGranule. In format version 1, all must be dropped.
  std::span<const uint32_t> granule_map;
};

class IdIndexWriter {
 public:
  IdIndexWriter(SectionWriter& output, Effort effort, uint32_t format_version)
      : output_(output), format_version_(format_version), writer_(effort, format_version) {}

  // `hashes` may repeat. copy_entries can move only the entries of a granule that `is_copyable`.
  void add_granule(uint32_t granule, std::span<const uint32_t> hashes, bool is_copyable);
  // Adds the entries of other parts. It must follow the last add_granule.
  void copy_entries(std::span<const IdSource> sources, const std::function<void()>& check_cancellation);
  std::vector<IdSegment> finish();

 private:
  // Copies the entries of `granules`, which is a subspan of those of `segment`.
  void copy_segment(const IdSource& source, const IdSegment& segment, std::span<const uint32_t> granules,
                    const std::function<void()>& check_cancellation);
  // Writes the current segment unless it has room for so many more.
  void make_room(size_t granule_count, size_t entry_count);
  void write_segment(unsigned dropped_bits);
  void write_small_index();

  SectionWriter& output_;
  uint32_t format_version_;
  std::vector<IdSegment> segments_;
  // The rest is of the current segment.
  IdSegmentWriter writer_;
  unsigned min_dropped_bits_ = get_min_dropped_bits(format_version_);
  std::vector<uint32_t> granules_;
  // For each of granules_.
  std::vector<bool> are_copyable_;
  Buffer<uint32_t> recent_hashes_;
};

// Returns, in ascending order, the granules that may have all id tokens and required fields of `filter`. Returns
// nothing if the index rules out none. The result is exact only within `range`.
std::optional<std::vector<uint32_t>> find_indexed_granules(const PartInput& file, const Footer& footer,
                                                           const GranuleFilter& filter, GranuleRange range);

// Returns whether each of `tokens` has an entry. Unless it `waits`, it starts the reads of all pages of a token that
// are not in the page cache; see IdSegmentReader::try_load_page. Not for format version 1.
IdPresence probe_id_index(const PartInput& file, const Footer& footer, std::span<const std::string> tokens, bool waits,
                          uint64_t readahead_bytes);

}  // namespace wintrail::columnar
