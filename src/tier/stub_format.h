// A tiered part is a small local stub file and one immutable object.
//
//   object   the part's file, byte for byte; the id table; a copy of the stub
//   stub     local bytes; the extent table; the id bounds; the header; a trailer
//
// The local bytes are the ranges of the part's file that need no request. They are read under their original offsets,
// so the checksums of their sections still apply. The other three are sections with the part's salt.
//
// An extent is the unit that is fetched, verified and cached: usually one granule. The extents tile the part's file,
// and then each bucket of the id table is one.
//
// The id table is a copy of the id pages, ordered by hash range first and by segment second, so that one request
// returns a hash's page of every segment. Row B of the id bounds has, for each segment, the offset within it of the
// first page in bucket B. A last row has the segments' sizes.
//
// Both tables have fixed-size elements and are searched in the file, because a query may open thousands of stubs.
#pragma once

#include <vector>

#include "part/file/section.h"

namespace wintrail {

inline constexpr uint32_t kStubFormatVersion = 1;
inline constexpr uint32_t kStubMagic = 0x54535457;  // "WTST"
// A larger granule takes several extents. Only a bucket of the id table may be larger.
inline constexpr uint64_t kMaxExtentBytes = uint64_t{1} << 20;
inline constexpr uint64_t kMaxIdBucketBytes = uint64_t{16} << 20;

struct Extent {
  // In the object. It starts at the end of the previous one.
  uint64_t end = 0;
  uint64_t checksum = 0;
};

struct StubHeader {
  uint32_t format_version = kStubFormatVersion;
  uint64_t part_byte_count = 0;
  // In the part's file, ascending and disjoint. The stub starts with their bytes.
  std::vector<columnar::FileRange> local_ranges;
  // In the stub.
  columnar::FileRange extent_table;
  columnar::FileRange id_bounds;
  // In the part's file. Empty if the object has no id table.
  std::vector<columnar::FileRange> id_segments;
};

struct StubTrailer {
  uint32_t header_byte_count = 0;
  uint32_t magic = kStubMagic;
};

}  // namespace wintrail
