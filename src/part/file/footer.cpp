#include "part/file/footer.h"

#include <numeric>

#include "common/encoding.h"
#include "part/file/id_segment.h"
#include "part/file/index_page.h"

namespace wintrail::columnar {
namespace {

struct Trailer {
  uint64_t salt = 0;
  uint32_t footer_byte_count = 0;
  uint32_t magic = 0;
};

constexpr uint32_t kMagic = 0x54505457;  // "WTPT"

Trailer read_trailer(const ReadableFile& file) {
  const uint64_t size = file.get_size();
  Trailer trailer;
  check_format(size >= sizeof trailer, "the file is too short");
  file.read_bytes(size - sizeof trailer, {reinterpret_cast<char*>(&trailer), sizeof trailer});
  check_format(trailer.magic == kMagic, "the file does not end in the magic number");
  return trailer;
}

std::string encode_extension(const Footer& footer) {
  if (footer.format_version > kPartFormatVersion) return encode_value<VersionTwoFooter>(footer);
  struct LeadingFields {
    std::vector<SegmentEntry> segments;
    uint32_t trait_bits = 0;
    std::vector<uint32_t> unindexed_granules;
  };
  struct FieldsAfterDeletion {
    std::vector<SegmentEntry> segments;
    uint32_t trait_bits = 0;
    std::vector<uint32_t> unindexed_granules;
    uint64_t recorded_omitted_row_count = 0;
    FileRange tie_gaps;
  };
  struct InsertedPartFields {
    std::vector<SegmentEntry> segments;
    uint32_t trait_bits = 0;
    std::vector<uint32_t> unindexed_granules;
    uint64_t recorded_omitted_row_count = 0;
    FileRange tie_gaps;
    FileRange row_origins;
  };
  if (footer.row_origins.byte_count > 0) {
    return encode_value(InsertedPartFields{footer.segments, footer.trait_bits, footer.unindexed_granules,
                                           footer.recorded_omitted_row_count, footer.tie_gaps, footer.row_origins});
  }
  if (footer.recorded_omitted_row_count == 0)
    return encode_value(LeadingFields{footer.segments, footer.trait_bits, footer.unindexed_granules});
  return encode_value(FieldsAfterDeletion{footer.segments, footer.trait_bits, footer.unindexed_granules,
                                          footer.recorded_omitted_row_count, footer.tie_gaps});
}

void describe_version_one_part(Footer& footer) {
  footer.trait_bits = encode_traits(kVersionOneTraits);
  const std::vector<IndexPageEntry>& pages = footer.index_pages;
  if (pages.empty()) return;
  footer.segments.push_back({{std::ranges::min_element(pages, {}, &IndexPageEntry::min_timestamp_ns)->min_timestamp_ns,
                              std::ranges::max_element(pages, {}, &IndexPageEntry::max_timestamp_ns)->max_timestamp_ns},
                             static_cast<uint32_t>(pages.size())});
}

void check_footer(const Footer& footer, uint64_t file_size) {
  check_format(footer.block_count > 0 && footer.granule_count <= file_size, "the footer's counts are impossible");
  uint64_t granule_count = 0;
  for (const IndexPageEntry& page : footer.index_pages) {
    check_format(page.first_granule == granule_count && page.granule_count > 0, "index pages leave a gap");
    granule_count += page.granule_count;
  }
  check_format(granule_count == footer.granule_count, "index pages disagree with the granule count");
  uint32_t page_count = 0;
  for (const SegmentEntry& segment : footer.segments) {
    check_format(std::exchange(page_count, segment.end_page) < segment.end_page, "a time segment has no index page");
  }
  check_format(page_count == footer.index_pages.size() && footer.segments.size() <= kMaxSegmentCount,
               "time segments disagree with the index pages");
  for (const IdSegment& segment : footer.id_segments) {
    check_format(!segment.granules.empty() &&
                     segment.granules.size() <= get_id_segment_limits(footer.format_version).granule_count &&
                     std::ranges::max(segment.granules) < granule_count && !segment.page_bounds.empty(),
                 "an id segment is malformed");
  }
}

}  // namespace

void write_footer(SectionWriter& output, const Footer& footer) {
  write_varint(output.get_buffer(), footer.format_version);
  write_text(output.get_buffer(), encode_extension(footer));
  output.get_buffer().append(encode_value<VersionOneFooter>(footer));
  const Trailer trailer{output.get_salt(), static_cast<uint32_t>(output.end_section().byte_count), kMagic};
  output.append_verbatim({reinterpret_cast<const char*>(&trailer), sizeof trailer});
}

Footer read_footer(const PartInput& file) {
  const uint64_t size = file.get_size();
  const Trailer trailer = read_trailer(file);
  check_format(trailer.salt == file.get_salt(), "the file holds another part");
  ByteBuffer buffer;
  ByteReader input =
      read_section(file, {size - sizeof trailer - trailer.footer_byte_count, trailer.footer_byte_count}, buffer);
  const uint64_t version = input.read_varint();
  if (version == 0 || version > kMaxPartFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "the part has format version {}, but this program reads versions 1 to {}",
                  version, kMaxPartFormatVersion);
  }
  VersionTwoFooter extension;
  if (version > 1) extension = decode_value<VersionTwoFooter>(SharedBytes(nullptr, input.read_text()));
  Footer footer{decode_value<VersionOneFooter>(SharedBytes(nullptr, input.get_remaining_bytes())), std::move(extension),
                static_cast<uint32_t>(version)};
  if (version == 1) describe_version_one_part(footer);
  check_footer(footer, size);
  if (footer.time_histogram_version != kTimeHistogramVersion) footer.time_histogram = {};
  for (IdSegment& segment : footer.id_segments) {
    std::partial_sum(segment.page_bounds.begin(), segment.page_bounds.end(), segment.page_bounds.begin());
  }
  return footer;
}

size_t estimate_memory_bytes(const IdSegment& segment) {
  return sizeof segment + (sizeof(uint32_t) * (segment.granules.capacity() + segment.page_bounds.capacity()));
}

size_t estimate_memory_bytes(const Footer& footer) {
  size_t byte_count = sizeof footer + (footer.segments.capacity() * sizeof(SegmentEntry)) +
                      (footer.unindexed_granules.capacity() * sizeof(uint32_t)) +
                      (footer.key_pages.capacity() * sizeof(KeyPageEntry)) +
                      (footer.index_pages.capacity() * sizeof(IndexPageEntry));
  for (const IndexPageEntry& page : footer.index_pages) {
    byte_count += page.first_service_prefix.capacity() + page.last_service_prefix.capacity();
  }
  for (const IdSegment& segment : footer.id_segments) byte_count += estimate_memory_bytes(segment);
  return byte_count;
}

}  // namespace wintrail::columnar

uint64_t wintrail::read_part_salt(const ReadableFile& file) { return columnar::read_trailer(file).salt; }
