// Any bytes, as a segment of etcd's write-ahead log.
#include "common/result.h"
#include "coordination/etcd_wal.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  const auto segment =
      capture_failure([&] { return etcd::parse_wal_segment({reinterpret_cast<const char*>(data), size}); });
  WINTRAIL_CHECK(!segment || segment->end_offset <= size, "end_offset exceeds the segment");
  return 0;
}
