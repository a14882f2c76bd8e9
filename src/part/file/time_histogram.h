// A part's row counts by tenant, level and second, which answer a histogram over all services without reading a
// granule. One section: the encoding (common/encoding.h) of a TimeHistogram whose slots are differences from the
// previous.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "part/file/section.h"
#include "part/reader.h"

namespace wintrail::columnar {

using TenantHistograms = std::map<std::string, TimeHistogram, std::less<>>;

// `range` must not be empty.
TenantHistograms read_tenant_histograms(const PartInput& file, FileRange range);
size_t estimate_memory_bytes(const TenantHistograms& histograms);

class TimeHistogramWriter {
 public:
  void add_granule(const Granule& granule, std::span<const int64_t> timestamps,
                   std::span<const uint32_t> level_indexes);
  // Adds the histogram of a merge source. If `range` is empty, the source has none, and neither has the result.
  void add_part(const PartInput& file, FileRange range);
  // The row must have been added.
  void remove_row(std::string_view service_key, std::string_view level, int64_t timestamp_ns);
  // Returns an empty range if the part gets no histogram.
  FileRange finish(SectionWriter& output);

 private:
  // `level_indexes` are indexes into `levels`, which are keys of the histogram.
  void add_rows(std::span<const int64_t> timestamps, std::span<const uint32_t> level_indexes,
                std::span<const std::string> levels);
  void add_count(std::string_view level, int64_t time_slot, uint64_t row_count);

  std::map<std::string, absl::flat_hash_map<int64_t, uint64_t>, std::less<>> counts_;
  size_t entry_count_ = 0;
  bool is_omitted_ = false;
};

}  // namespace wintrail::columnar
