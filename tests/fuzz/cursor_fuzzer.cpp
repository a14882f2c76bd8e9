#include <absl/strings/escaping.h>

#include "common/checksum.h"
#include "query/cursor.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  // With a valid checksum, the input reaches the decoder behind it.
  const uint64_t checksum = wintrail::compute_checksum(input);
  const std::string sealed =
      absl::WebSafeBase64Escape(input + std::string(reinterpret_cast<const char*>(&checksum), 4));
  for (const std::string& text : {input, sealed}) {
    (void)wintrail::capture_failure([&] { encode_cursor(wintrail::decode_page_cursor(text)); });
    (void)wintrail::capture_failure([&] { encode_cursor(wintrail::decode_tail_cursor(text)); });
  }
  return 0;
}
