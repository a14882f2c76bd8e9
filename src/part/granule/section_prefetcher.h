// Readahead for a scan of columns. The kernel's would fetch whole granules, of which a query needs about a tenth, and
// without any each section waits for the disk by itself. See journal/cold-reads.md.
#pragma once

#include <cstdint>

#include "part/file/index_page.h"

namespace wintrail::columnar {

// A read includes the following sections up to this size, which costs less than a second system call.
inline constexpr size_t kReadAheadBytes = 4 << 10;

// While a reader opens neighbouring granules, predicts that each needs the sections that the previous one did.
class SectionPrefetcher {
 public:
  // The arguments must outlive the calls that follow.
  void open_granule(const PartInput& file, const Granule& granule);
  // Reads `buffer` at `offset`, where the granule's section `index` starts. If a predicted section is not in the page
  // cache, first starts reading the predicted sections of the next granules.
  void read_section(size_t index, uint64_t offset, std::span<char> buffer);
  // For a section that is needed, whichever read has included it.
  void record_use(size_t index) { used_sections_.push_back(make_section_id(index)); }
  void clear_prediction() { predicted_sections_.clear(); }

 private:
  // The sections of a message table are numbered from its start, which depends on the size of the field table.
  using SectionId = uint32_t;
  static constexpr SectionId kMessageTableFlag = 1U << 31;

  SectionId make_section_id(size_t index) const;
  void prefetch_granule(const GranuleLocation& location) const;

  const PartInput* file_ = nullptr;
  const GranuleLocation* location_ = nullptr;
  uint32_t granule_index_ = 0;
  int32_t direction_ = 1;
  uint32_t sequential_count_ = 0;  // Granules that were opened near their predecessor.
  uint32_t prefetched_count_ = 0;  // Granules from the open one on, in direction_.
  Buffer<SectionId> used_sections_;
  Buffer<SectionId> predicted_sections_;  // Sorted.
};

}  // namespace wintrail::columnar
