// Stores the numbers of a granule's messages, which are held in row order, as columns of like values.
//
// A number's context is the 8 bytes of its template before its placeholder. Each frequent context has a column, and the
// others share one. The reader derives the same columns from the templates, so the assignment takes no space.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/effort.h"
#include "part/codec/string_list.h"

namespace wintrail::columnar {

// Uses a single column with low effort.
void write_numbers(ByteBuffer& output, const StringList& templates, std::span<const uint32_t> template_indexes,
                   std::span<const uint32_t> numbers, Effort effort);
void read_numbers(ByteReader& input, const StringList& templates, std::span<const uint32_t> template_indexes,
                  std::span<uint32_t> numbers);

}  // namespace wintrail::columnar
