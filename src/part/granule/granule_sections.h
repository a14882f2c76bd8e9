#pragma once

#include <cstdint>

#include "part/granule/section_prefetcher.h"

namespace wintrail::columnar {

// Reads and verifies each section of a granule on first use. Results are valid until the next open_granule.
class GranuleSections {
 public:
  // Both arguments must outlive the calls that follow.
  void open_granule(const PartInput& file, const Granule& granule);

  size_t size() const { return sections_.size() - 1; }
  // Reads these sections with one system call. load_section verifies them.
  void read_sections(size_t first_index, size_t end_index);
  ByteReader load_section(size_t index);
  // Returns the granule's verified bytes.
  std::string_view load_all_sections();
  // The next call must be open_granule.
  void release_bytes() { bytes_ = {}; }

 private:
  struct Section {
    uint64_t offset;  // In the granule.
    bool is_read;
    bool is_verified;
  };

  const PartInput* file_ = nullptr;
  uint64_t offset_ = 0;
  // The last element only marks the end.
  Buffer<Section> sections_;
  ByteBuffer bytes_;
  SectionPrefetcher prefetcher_;
};

}  // namespace wintrail::columnar
