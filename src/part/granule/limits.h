// The size of a granule. Its "weight" estimates the memory that it takes when decoded.
#pragma once

#include <cstddef>

namespace wintrail::columnar {

inline constexpr size_t kMaxGranuleRows = 8192;
inline constexpr size_t kMaxGranuleLevels = 256;
// A granule takes no row after it reaches this weight. It bounds a merge's memory for each source.
inline constexpr size_t kFullGranuleWeight = size_t{1} << 20;
// Readers reject more values than this in one column, outside a granule's last row. Each weighs at least 4 bytes.
inline constexpr size_t kMaxColumnValues = kFullGranuleWeight;

}  // namespace wintrail::columnar
