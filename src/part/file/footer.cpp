#include "part/file/footer.h"

#include <numeric>

#include "common/encoding.h"
#include "part/file/id_index.h"
#include "part/part.h"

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

void check_footer(const Footer& footer, uint64_t file_size) {
  check_format(footer.block_count > 0 && footer.granule_count <= file_size, "the footer's counts are impossible");
  uint64_t granule_count = 0;
  for (const IndexPageEntry& page : footer.index_pages) {
    check_format(page.first_granule == granule_count && page.granule_count > 0, "index pages leave a gap");
    granule_count += page.granule_count;
  }
  check_format(granule_count == footer.granule_count, "index pages disagree with the granule count");
  for (const IdSegment& segment : footer.id_segments) {
    check_format(!segment.granules.empty() && segment.granules.size() <= kMaxSegmentGranules &&
                     std::ranges::max(segment.granules) < granule_count && !segment.page_bounds.empty(),
                 "an id segment is malformed");
  }
}

}  // namespace

void write_footer(SectionWriter& output, const Footer& footer) {
  write_varint(output.get_buffer(), kFormatVersion);
  output.get_buffer().append(encode_value(footer));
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
  if (const uint64_t version = input.read_varint(); version != kFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "the part has format version {}, but this program reads version {}", version,
                  kFormatVersion);
  }
  auto footer = decode_value<Footer>(SharedBytes(nullptr, input.get_remaining_bytes()));
  check_footer(footer, size);
  if (footer.time_histogram_version != kTimeHistogramVersion) footer.time_histogram = {};
  for (IdSegment& segment : footer.id_segments) {
    std::partial_sum(segment.page_bounds.begin(), segment.page_bounds.end(), segment.page_bounds.begin());
  }
  return footer;
}

size_t estimate_memory_bytes(const Footer& footer) {
  size_t byte_count = sizeof footer + (footer.key_pages.capacity() * sizeof(KeyPageEntry)) +
                      (footer.index_pages.capacity() * sizeof(IndexPageEntry));
  for (const IndexPageEntry& page : footer.index_pages) {
    byte_count += page.first_service_prefix.capacity() + page.last_service_prefix.capacity();
  }
  for (const IdSegment& segment : footer.id_segments) {
    byte_count += sizeof segment + (sizeof(uint32_t) * (segment.granules.capacity() + segment.page_bounds.capacity()));
  }
  return byte_count;
}

}  // namespace wintrail::columnar

uint64_t wintrail::read_part_salt(const ReadableFile& file) { return columnar::read_trailer(file).salt; }
