#include "part/granule/granule_sections.h"

namespace wintrail::columnar {

void GranuleSections::open_granule(const PartInput& file, const Granule& granule) {
  const GranuleLocation& location = *granule.location;
  prefetcher_.open_granule(file, granule);
  file_ = &file;
  offset_ = location.offset;
  sections_.resize(location.section_sizes.size() + 1);
  uint64_t offset = 0;
  Section* section = sections_.data();
  for (const uint32_t size : location.section_sizes) *section++ = {std::exchange(offset, offset + size)};
  *section = {offset};
  bytes_.clear();
}

void GranuleSections::read_sections(size_t first_index, size_t end_index) {
  const size_t needed_index = first_index;
  if (bytes_.empty()) {
    check_range(*file_, {offset_, sections_.back().offset});
    bytes_.resize(sections_.back().offset);
    if (bytes_.size() <= kReadAheadBytes) first_index = 0;
  }
  while (first_index < end_index && sections_[first_index].is_read) ++first_index;
  if (first_index == end_index) return;
  const uint64_t start = sections_[first_index].offset;
  // A section that has been verified is never read again.
  size_t index = first_index;
  while (index < size() && !sections_[index].is_read &&
         (index < end_index || sections_[index + 1].offset - start <= kReadAheadBytes)) {
    ++index;
  }
  prefetcher_.read_section(std::max(first_index, needed_index), offset_ + start,
                           bytes_.get_span(start, sections_[index].offset - start));
  for (Section& section : sections_.get_span(first_index, index - first_index)) section.is_read = true;
}

ByteReader GranuleSections::load_section(size_t index) {
  Section& section = sections_[index];
  if (!section.is_read) read_sections(index, index + 1);
  const std::string_view bytes = bytes_.get_view().substr(section.offset, sections_[index + 1].offset - section.offset);
  if (!section.is_verified) {
    verify_section(*file_, offset_ + section.offset, bytes);
    prefetcher_.record_use(index);
  }
  section.is_verified = true;
  return ByteReader(bytes.substr(0, bytes.size() - sizeof(uint64_t)));
}

std::string_view GranuleSections::load_all_sections() {
  // Whole granules are left to the kernel's readahead.
  prefetcher_.clear_prediction();
  read_sections(0, size());
  for (size_t index = 0; index < size(); ++index) load_section(index);
  return bytes_.get_view();
}

}  // namespace wintrail::columnar
