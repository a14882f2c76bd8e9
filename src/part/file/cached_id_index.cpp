#include "part/file/cached_id_index.h"

#include <algorithm>

#include "part/file/id_segment.h"
#include "part/file/index_page.h"
#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

// The indexes of a shard's 48 unmerged parts then take at most three eighths of the default index cache.
constexpr uint64_t kMaxByteCount = 512 << 10;
// Reading and verifying so many costs about as much as one lookup in the file.
constexpr uint64_t kBytesPerLookup = 16 << 10;

uint64_t count_index_bytes(const Footer& footer) {
  uint64_t byte_count = 0;
  for (const IdSegment& segment : footer.id_segments) byte_count += segment.page_bounds.back();
  return byte_count;
}

}  // namespace

std::optional<uint32_t> CachedIdIndex::estimate_lookup_cost(const Footer& footer) {
  const uint64_t byte_count = count_index_bytes(footer);
  if (byte_count > kMaxByteCount) return std::nullopt;
  return byte_count / kBytesPerLookup;
}

std::optional<CachedIdIndex> CachedIdIndex::read_index(const PartInput& file, const Footer& footer, bool waits) {
  CachedIdIndex index;
  index.format_version_ = footer.format_version;
  index.bounds_ = decode_id_bounds(footer.trait_bits);
  index.segments_ = footer.id_segments;
  index.bytes_.reserve_tail(count_index_bytes(footer));
  for (IdSegment& segment : index.segments_) {
    const FileRange range{std::exchange(segment.offset, index.bytes_.size()), segment.page_bounds.back()};
    check_range(file, range);
    const std::span<char> bytes(index.bytes_.extend(range.byte_count), range.byte_count);
    if (waits) {
      file.read_bytes(range.offset, bytes);
    } else if (!file.read_cached_bytes(range.offset, bytes)) {
      file.prefetch_bytes(range.offset, range.byte_count);
      return std::nullopt;
    }
    for (uint32_t start = 0; const uint32_t end : segment.page_bounds) {
      check_format(start <= end && end <= range.byte_count, "an id page passes the end of its segment");
      verify_section(file, range.offset + start, {bytes.data() + start, end - start});
      start = end;
    }
  }
  return index;
}

bool CachedIdIndex::has_hash(uint32_t hash) const {
  return std::ranges::any_of(segments_, [&](const IdSegment& segment) {
    const FileRange range = locate_id_page(segment, select_id_page(segment, hash));
    const ByteReader payload(bytes_.get_view().substr(range.offset, range.byte_count - sizeof(uint64_t)));
    return has_page_hash(payload, segment, format_version_, hash);
  });
}

bool CachedIdIndex::may_have_id_tokens(std::span<const std::string> tokens) const {
  return std::ranges::all_of(tokens, [&](const std::string& token) { return has_hash(hash_id_token(token)); });
}

bool CachedIdIndex::may_have_id_substring(const IdSubstring& substring) const {
  return !substring.is_indexed(bounds_) || may_have_id_tokens({&substring.token, 1});
}

size_t CachedIdIndex::get_byte_count() const {
  size_t byte_count = bytes_.size();
  for (const IdSegment& segment : segments_) byte_count += estimate_memory_bytes(segment);
  return byte_count;
}

}  // namespace wintrail::columnar
