#include "bench/batch.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"

namespace wintrail::bench {

Level parse_level(std::string_view name) {
  return static_cast<Level>(std::ranges::find(kLevelNames, name) - kLevelNames.begin());
}

LineRecord describe_line(ServiceIndex service, int64_t timestamp_ns, Level level, std::string_view message) {
  return {.timestamp_ns = timestamp_ns,
          .message_hash = static_cast<uint32_t>(compute_checksum(message)),
          .service = service,
          .level = level,
          .has_search_term = memmem(message.data(), message.size(), kSearchTerm.data(), kSearchTerm.size()) != nullptr};
}

}  // namespace wintrail::bench
