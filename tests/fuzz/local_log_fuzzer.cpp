// Wraps the input in valid records, which random bytes would never be, and damages one byte of the file. The parser
// must return exactly the entries before the damage.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/record.h"
#include "replica/log/local_log.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  std::ignore = capture_failure([&] { parse_log_file({reinterpret_cast<const char*>(data), size}); });
  FuzzedDataProvider input(data, size);
  const size_t damaged_offset = input.ConsumeIntegral<uint16_t>();
  std::string file;
  append_record(file, input.ConsumeRandomLengthString());
  std::vector<std::string> intact_entries;
  while (input.remaining_bytes() > 0) {
    const std::string entry = input.ConsumeRandomLengthString();
    append_record(file, entry);
    if (file.size() <= damaged_offset && entry != kAppendMarker) intact_entries.push_back(entry);
  }
  if (damaged_offset < file.size()) file[damaged_offset] ^= 1;
  const auto contents = capture_failure([&] { return parse_log_file(file); });
  if (!contents) return 0;
  WINTRAIL_CHECK(contents->entries == intact_entries, "parsed {} of {} entries", contents->entries.size(),
                 intact_entries.size());
  std::ignore = capture_failure([&] { return LogChain(contents->header.checkpoint).make_checkpoint(); });
  return 0;
}
