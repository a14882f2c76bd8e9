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
// Before format version 4, every hash lacks its kExtraIdHashBits, and a page counts only the further ones. In format
// version 1, a key has the top 24 bits of its hash, and a page holds the entry count, the first key, and an integer
// column of the gaps between keys.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "part/codec/effort.h"
#include "part/file/footer.h"
#include "part/granule/id_hash.h"

namespace wintrail::columnar {

// They bound a writer's memory.
struct IdSegmentLimits {
  size_t granule_count;
  size_t entry_count;  // One granule may exceed it.
};

inline IdSegmentLimits get_id_segment_limits(uint32_t format_version) {
  if (format_version >= kLongIdHashFormatVersion) return {16'384, (size_t{1} << 25) - 1};
  return format_version == 1 ? IdSegmentLimits{256, size_t{1} << 20} : IdSegmentLimits{4096, size_t{1} << 22};
}

// The low bits that every hash of such a part lacks.
inline unsigned get_min_dropped_bits(uint32_t format_version) {
  return format_version >= kLongIdHashFormatVersion ? 0 : kExtraIdHashBits;
}

struct IdEntries {
  size_t size() const { return hashes.size(); }

  Buffer<uint32_t> hashes;
  // Into IdSegment::granules.
  Buffer<uint16_t> granule_indexes;
};

// Collects the entries of one segment at a time. They may repeat.
class IdSegmentWriter {
 public:
  IdSegmentWriter(Effort effort, uint32_t format_version) : effort_(effort), format_version_(format_version) {}

  // Returns the buffer to append up to about `count` entries to. It has all entries while there are under 2^22.
  IdEntries& reserve_entries(size_t count);
  size_t get_entry_count() const { return run_entry_count_ + entries_.size(); }
  // Writes the pages of `segment`, which has its granules, sets the rest of it, and forgets the entries. Hashes lose
  // `dropped_bits`, which is at least get_min_dropped_bits.
  void write_segment(SectionWriter& output, unsigned dropped_bits, IdSegment& segment);

 private:
  // Earlier entries, divided by the top bits of their hashes. One then takes 4 bytes, and write_segment sorts a
  // bucket of all runs within the processor's cache.
  struct Run {
    Buffer<uint32_t> keys;
    Buffer<uint32_t> bucket_ends;
  };

  void end_run();

  Effort effort_;
  uint32_t format_version_;
  IdEntries entries_;
  std::vector<Run> runs_;
  size_t run_entry_count_ = 0;
};

// These two are not for format version 1.
inline size_t select_id_page(const IdSegment& segment, uint32_t hash) {
  return (uint64_t{hash} * segment.page_bounds.size()) >> kIdHashBits;
}
// `payload` must be that of the page of `hash`.
bool has_page_hash(ByteReader payload, const IdSegment& segment, uint32_t format_version, uint32_t hash);

inline FileRange locate_id_page(const IdSegment& segment, size_t page) {
  const uint32_t start = page == 0 ? 0 : segment.page_bounds[page - 1];
  return {segment.offset + start, segment.page_bounds[page] - start};
}

struct GranuleRange {
  bool contains(uint32_t granule) const { return granule - first < end - first; }

  uint32_t first = 0;
  uint32_t end = 0;
};

// Keeps its last page.
class IdSegmentReader {
 public:
  IdSegmentReader(const PartInput& file, uint32_t format_version) : file_(file), format_version_(format_version) {}

  // Returns the granule indexes of the entries with `hash` and a granule in `range`, in ascending order.
  std::vector<uint16_t> find_hash(const IdSegment& segment, uint32_t hash, GranuleRange range);
  // Sets `entries` to those of a page. Its hashes may lack at most their kExtraIdHashBits, which are then zero.
  void read_page(const IdSegment& segment, size_t page, IdEntries& entries);

  // The rest is not for format version 1.
  bool has_hash(const IdSegment& segment, uint32_t hash);
  // Loads the page of `hash` without waiting for the disk. If it cannot, it starts to read the page and up to
  // `readahead_bytes` around it, and returns false.
  bool try_load_page(const IdSegment& segment, uint32_t hash, uint64_t readahead_bytes);
  unsigned read_dropped_bits(const IdSegment& segment);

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
