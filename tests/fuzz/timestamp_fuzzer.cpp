#include "common/result.h"
#include "common/timestamp.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static wintrail::TimestampParser parser;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const auto timestamp_ns = wintrail::parse_timestamp(input);
  WINTRAIL_CHECK(parser.parse_text(input) == timestamp_ns, "TimestampParser disagrees on {}", input);
  if (!timestamp_ns) return 0;
  const std::string text = wintrail::format_rfc3339(*timestamp_ns);
  WINTRAIL_CHECK(wintrail::parse_rfc3339(text) == timestamp_ns, "{} does not parse back to {}", text, *timestamp_ns);
  return 0;
}
