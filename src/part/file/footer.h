// The last section of a part, which locates the index pages, the id index and the batch keys. The salt, its size and a
// magic number follow it. The structs use common/encoding.h, so fields may only be added at their ends.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "part/file/section.h"
#include "part/part.h"

namespace wintrail::columnar {

inline constexpr size_t kMaxSegmentCount = 8;
inline constexpr uint32_t kTimeHistogramVersion = 1;

struct IndexPageEntry {
  static constexpr size_t kServicePrefixBytes = 128;

  FileRange range;
  uint32_t first_granule = 0;
  uint32_t granule_count = 0;
  std::string first_service_prefix;
  std::string last_service_prefix;
  int64_t min_timestamp_ns = 0;
  int64_t max_timestamp_ns = 0;
};

struct IdSegment {
  // The granules that the segment describes. A granule is in at most one segment.
  std::vector<uint32_t> granules;
  uint64_t offset = 0;
  // Its pages are consecutive sections. These are their sizes in the file, and their ends after read_footer.
  std::vector<uint32_t> page_bounds;
};

struct KeyPageEntry {
  FileRange range;
  uint64_t last_block_index = 0;
  int64_t max_insert_time_ns = 0;
};

// It and the structs above are frozen, because stored parts of version 1 have them.
struct VersionOneFooter {
  uint32_t block_count = 0;
  int64_t key_window_end_ns = 0;
  uint32_t granule_count = 0;
  std::vector<IndexPageEntry> index_pages;
  std::vector<IdSegment> id_segments;
  std::vector<KeyPageEntry> key_pages;
  FileRange time_histogram;  // Empty if the part has none.
  // Queries work without the histogram, so read_footer ignores one of another version.
  uint32_t time_histogram_version = 0;
};

struct SegmentEntry {
  TimeSegment rows;
  // Its index pages start at the end of the previous segment's.
  uint32_t end_page = 0;
  bool is_outlying = false;
};

struct VersionTwoFooter {
  // For a version 1 part, read_footer makes one without a row count. A part without rows has none.
  std::vector<SegmentEntry> segments;
  // The union of the granules' traits and id bounds, from encode_traits and encode_id_bounds.
  uint32_t trait_bits = 0;
  // The granules without a field table, whose fields are not in the id index. Ascending.
  std::vector<uint32_t> unindexed_granules;
  // See TieGaps. Both are left out if the first is 0, so that nodes of two releases reproduce each other's merges.
  uint64_t recorded_omitted_row_count = 0;
  FileRange tie_gaps;  // Empty if the part has none.
  // Only in an inserted part. Otherwise it is left out, for the same reason.
  FileRange row_origins;
  // From version 3 on. See RollupDirectory.
  FileRange rollup_directory;
};

// The version comes first. From version 2 on, a VersionTwoFooter follows it, after its size.
struct Footer : VersionOneFooter, VersionTwoFooter {
  uint32_t format_version = kPartFormatVersion;
};

void write_footer(SectionWriter& output, const Footer& footer);

// Throws Failure(kUnsupported) for an intact part of another version.
Footer read_footer(const PartInput& file);

size_t estimate_memory_bytes(const IdSegment& segment);
size_t estimate_memory_bytes(const Footer& footer);

}  // namespace wintrail::columnar
