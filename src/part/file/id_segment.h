// One segment of the id index: a set of (hash, granule) entries, cut by hash range into pages of up to about a
// thousand, so that a lookup reads one section. See journal/id-index.md.
//
// A segment has a power of two of pages, which the top bits of a hash select. An entry's key is the rest of its hash,
// times the granule count, plus its granule's index. A page holds its keys in the Elias-Fano code: their high bits
// select a slot, which has at most one entry on average, so a lookup decodes no other entries.
//
//   page   the entry count; the number of low bits, plus 64 if lists follow, plus 128 for each bit that hashes lack
//          for each slot, a set bit for each of its entries and then a clear bit, in whole 64-bit words
//          the low bits of each key, in any order within a slot
//   lists  their count; packed arrays of their hashes and sizes; an integer column of the gaps between their granules
//
// A hash that many granules have, such as a key's, is stored once with a list of them, instead of as entries.
//
// In format version 1, a key has the top 24 bits of its hash, and a page holds the entry count, the first key, and an
// integer column of the gaps between keys.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "part/codec/effort.h"
#include "part/file/footer.h"

namespace wintrail::columnar {

// They bound a writer's memory.
struct IdSegmentLimits {
  size_t granule_count;
  size_t entry_count;  // One granule may exceed it.
};

inline IdSegmentLimits get_id_segment_limits(uint32_t format_version) {
  return format_version == 1 ? IdSegmentLimits{256, size_t{1} << 20} : IdSegmentLimits{4096, size_t{1} << 22};
}

struct IdEntries {
  size_t size() const { return hashes.size(); }

  Buffer<uint32_t> hashes;
  // Into IdSegment::granules.
  Buffer<uint16_t> granule_indexes;
};

// Writes the pages of `segment`, which has its granules, and sets the rest of it. Entries may repeat. Hashes lose
// `dropped_bits`, so read_page cannot return them unless that is 0.
void write_id_segment(SectionWriter& output, const IdEntries& entries, Effort effort, unsigned dropped_bits,
                      IdSegment& segment);

// Keeps its last page.
class IdSegmentReader {
 public:
  IdSegmentReader(const PartInput& file, uint32_t format_version) : file_(file), format_version_(format_version) {}

  // Returns the granule indexes of the entries with `hash`, in ascending order.
  std::vector<uint16_t> find_hash(const IdSegment& segment, uint32_t hash);
  // Sets `entries` to those of a page.
  void read_page(const IdSegment& segment, size_t page, IdEntries& entries);
  // Sets bit (hash >> shift) of `words` for each hash that find_hash finds in the page. Not for format version 1.
  void mark_page_hashes(const IdSegment& segment, size_t page, unsigned shift, std::span<uint64_t> words);

 private:
  ByteReader load_page(const IdSegment& segment, size_t page);

  const PartInput& file_;
  uint32_t format_version_;
  std::pair<const IdSegment*, size_t> loaded_page_;
  ByteReader loaded_input_;
  ByteBuffer buffer_;
  // Of format version 1.
  Buffer<uint32_t> keys_;
};

}  // namespace wintrail::columnar
