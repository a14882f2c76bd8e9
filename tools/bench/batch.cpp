#include "bench/batch.h"

#include <algorithm>

#include "common/checksum.h"
#include "part/codec/text_codec.h"

namespace wintrail::bench {

Level parse_level(std::string_view name) {
  return static_cast<Level>(std::ranges::find(kLevelNames, name) - kLevelNames.begin());
}

LineRecord describe_line(ServiceIndex service, int64_t timestamp_ns, Level level, std::string_view message) {
  // The vectorised search may read past the end of its text.
  thread_local columnar::ByteBuffer padded;
  padded.clear();
  padded.append(message);
  uint8_t search_term_bits = 0;
  for (size_t index = 0; index < kSearchTerms.size(); ++index) {
    if (columnar::find_substring(padded.get_view(), kSearchTerms[index], 0) != std::string_view::npos)
      search_term_bits |= 1U << index;
  }
  return {.timestamp_ns = timestamp_ns,
          .message_hash = static_cast<uint32_t>(compute_checksum(message)),
          .service = service,
          .level = level,
          .search_term_bits = search_term_bits};
}

}  // namespace wintrail::bench
