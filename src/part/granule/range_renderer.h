// Renders a part of each of many messages. It decodes only the number columns that those parts use.
#pragma once

#include <cstdint>
#include <span>

#include "part/granule/granule_decoder.h"
#include "part/template_match.h"

namespace wintrail::columnar {

// Sets `texts` to what, in each of the ascending `rows`, the bytes ranges[its template] of its template stand for.
// Those templates must pass has_only_variable_placeholders.
void render_ranges(GranuleDecoder& decoder, std::span<const uint32_t> rows, std::span<const TextRange> ranges,
                   StringList& texts);

}  // namespace wintrail::columnar
