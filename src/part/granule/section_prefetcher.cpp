#include "part/granule/section_prefetcher.h"

#include <algorithm>
#include <numeric>

namespace wintrail::columnar {
namespace {

// A scan that skips more granules than this would not use most of what is prefetched.
constexpr uint32_t kMaxSequentialDistance = 4;
// The window grows with the length of the scan, which bounds the share of it that goes unused.
constexpr uint32_t kWindowGrowthFactor = 4;
constexpr uint32_t kMaxWindowGranuleCount = 64;
// Reading this much costs about as much CPU time as another request to the disk.
constexpr uint64_t kMaxGapBytes = 16 << 10;

}  // namespace

void SectionPrefetcher::open_granule(const PartInput& file, const Granule& granule) {
  const int32_t direction = granule.index < granule_index_ ? -1 : 1;
  const uint32_t distance = (granule.index - granule_index_) * direction;
  const bool is_sequential = &file == file_ && distance <= kMaxSequentialDistance;
  sequential_count_ = is_sequential ? std::min(sequential_count_ + 1, kMaxWindowGranuleCount) : 0;
  prefetched_count_ -=
      is_sequential && direction == direction_ ? std::min(distance, prefetched_count_) : prefetched_count_;
  file_ = &file;
  location_ = granule.location;
  granule_index_ = granule.index;
  direction_ = direction;
  predicted_sections_.swap(used_sections_);
  used_sections_.clear();
  if (!is_sequential) predicted_sections_.clear();
  std::ranges::sort(predicted_sections_);
}

SectionPrefetcher::SectionId SectionPrefetcher::make_section_id(size_t index) const {
  const uint32_t table_index = location_->message_table_section;
  return index < table_index ? index : (index - table_index) | kMessageTableFlag;
}

void SectionPrefetcher::read_section(size_t index, uint64_t offset, std::span<char> buffer) {
  if (std::ranges::binary_search(predicted_sections_, make_section_id(index))) {
    if (file_->read_cached_bytes(offset, buffer)) return;
    const std::span<const GranuleLocation> page = location_->page_locations;
    const size_t position = location_ - page.data();
    const size_t end = std::min<size_t>({kWindowGrowthFactor * sequential_count_, kMaxWindowGranuleCount,
                                         direction_ > 0 ? page.size() - position : position + 1});
    for (; prefetched_count_ < end; ++prefetched_count_)
      prefetch_granule(page[direction_ > 0 ? position + prefetched_count_ : position - prefetched_count_]);
  }
  file_->read_bytes(offset, buffer);
}

void SectionPrefetcher::prefetch_granule(const GranuleLocation& location) const {
  const std::span<const uint32_t> sizes = location.section_sizes;
  uint64_t start = 0;
  uint64_t end = 0;
  for (const SectionId id : predicted_sections_) {
    const bool is_in_table = (id & kMessageTableFlag) != 0;
    const size_t index = is_in_table ? location.message_table_section + (id & ~kMessageTableFlag) : id;
    if (index >= (is_in_table ? sizes.size() : location.message_table_section)) continue;
    const uint64_t offset = std::accumulate(sizes.begin(), sizes.begin() + index, location.offset);
    if (start == end || offset > end + kMaxGapBytes) {
      if (start < end) file_->prefetch_bytes(start, end - start);
      start = offset;
    }
    end = offset + std::max<uint64_t>(sizes[index], kReadAheadBytes);
  }
  if (start < end) file_->prefetch_bytes(start, end - start);
}

}  // namespace wintrail::columnar
