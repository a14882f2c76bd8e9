#pragma once

#include <vector>

#include "query/shard/open_granule.h"

namespace wintrail {

// Orders the rows of a part.
inline uint64_t make_row_location(uint32_t granule_index, uint32_t row) {
  return (uint64_t{granule_index} << 32) | row;
}

// The rows of a part that are equal in service, timestamp and block. Converts between their locations and
// LineKey::row_number, after a binary search that decodes a logarithmic number of granules.
class TiedRows {
 public:
  TiedRows(OpenGranule& granule, const ScannedPart& part, uint32_t segment_index, const LineKey& key, bool is_forward);

  // All tied rows are in one segment, so they are empty for the others.
  bool empty() const { return is_empty_; }
  uint64_t get_row_number(uint64_t location) const;
  // Returns std::nullopt if `row_number` is beyond the service's rows.
  std::optional<uint64_t> find_location(uint64_t row_number) const;

 private:
  // An offset counts the rows of the runs of matches_. Returns the index of the match, and the row in its granule.
  std::pair<size_t, uint32_t> resolve_offset(uint64_t offset) const;

  bool is_forward_;
  bool is_empty_ = true;
  std::vector<GranuleMatch> matches_;
  std::vector<uint64_t> match_offsets_ = {0};  // The last one is the total.
  // The offset of the first tied row in a forward scan, and otherwise the offset after the last.
  uint64_t boundary_offset_ = 0;
};

// Converts the row numbers of TiedRows to LineKey::original_row_number.
class OriginalRowNumbers {
 public:
  OriginalRowNumbers(const ScannedPart& part, std::string_view tenant, const LineKey& key, bool is_forward);

  // False if the part does not record all rows that deletions have removed from it.
  bool are_known() const { return are_known_; }
  // Returns 0 unless are_known.
  uint64_t convert_row_number(uint64_t row_number) const;

 private:
  struct Gap {
    uint64_t previous_row_count = 0;  // Of the remaining rows.
    uint64_t omitted_row_count = 0;   // Including those of earlier gaps.
  };

  bool are_known_ = true;
  std::vector<Gap> gaps_;  // In the direction of the scan.
};

}  // namespace wintrail
