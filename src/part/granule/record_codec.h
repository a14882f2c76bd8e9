// The encoding of the records of a granule that is not transposed.
//
// Wide records of short values repeat whole values, which LZ4 finds slowly and codes in three bytes or more. Here a
// value that was stored recently becomes a reference of two bytes: the distance back to it in the encoded bytes,
// big-endian. A reference has a clear top bit, unlike the length that starts a value.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/string_list.h"

namespace wintrail::columnar {

// Record i must have value_counts[i] values; otherwise throws Failure(kCorrupt). Returns false, and writes nothing, if
// the records do not suit this encoding. `marker_count` of the values are event markers, which do not affect that.
bool try_write_referenced_records(ByteBuffer& output, const StringList& records, std::span<const uint32_t> value_counts,
                                  size_t marker_count = 0);
void read_referenced_records(ByteReader& input, size_t max_count, StringList& records);

}  // namespace wintrail::columnar
