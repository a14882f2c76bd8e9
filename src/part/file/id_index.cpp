#include "part/file/id_index.h"

#include <array>
#include <bitset>

#include "part/codec/integer_codec.h"
#include "part/codec/radix_sort.h"
#include "part/file/field_index.h"
#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kFullSegmentEntries = size_t{1} << 20;
constexpr size_t kMeanPageEntries = 1024;
constexpr unsigned kGranuleBits = 32 - kIdHashBits;
static_assert(kMaxSegmentGranules == 1 << kGranuleBits);

size_t select_page(uint32_t hash, size_t page_count) { return (hash * page_count) >> kIdHashBits; }

FileRange get_page_range(const IdSegment& segment, size_t page) {
  const uint32_t start = page == 0 ? 0 : segment.page_bounds[page - 1];
  return {segment.offset + start, segment.page_bounds[page] - start};
}

// Sets `keys` to the page's entries, in ascending order.
void read_page(const PartInput& file, const IdSegment& segment, size_t page, ByteBuffer& buffer,
               Buffer<uint32_t>& keys) {
  ByteReader input = read_section(file, get_page_range(segment, page), buffer);
  keys.resize(input.read_bounded_varint(size_t{1} << 24));
  uint32_t key = input.read_bounded_varint(UINT32_MAX);
  read_integers(input, keys);
  for (uint32_t& element : keys) element = key += element;
}

class SegmentSearch {
 public:
  using GranuleSet = std::bitset<kMaxSegmentGranules>;

  explicit SegmentSearch(const PartInput& file) : file_(file) {}

  GranuleSet find_hash(const IdSegment& segment, uint32_t hash) {
    const std::pair page(&segment, select_page(hash, segment.page_bounds.size()));
    if (std::exchange(loaded_page_, page) != page) read_page(file_, segment, page.second, buffer_, keys_);
    const uint32_t first_key = hash * segment.granules.size();
    GranuleSet granules;
    for (const uint32_t* key = std::ranges::lower_bound(keys_, first_key);
         key != keys_.end() && *key - first_key < segment.granules.size(); ++key) {
      granules.set(*key - first_key);
    }
    return granules;
  }

  GranuleSet find_field(const IdSegment& segment, const RequiredField& field) {
    const GranuleSet with_any_value = find_hash(segment, hash_field_key(field.name, false));
    GranuleSet with_indexed_value = find_hash(segment, hash_field_key(field.name, true));
    if (field.value && with_indexed_value.any())
      with_indexed_value &= find_hash(segment, hash_field_value(field.name, *field.value));
    return with_any_value | with_indexed_value;
  }

 private:
  const PartInput& file_;
  std::pair<const IdSegment*, size_t> loaded_page_;
  ByteBuffer buffer_;
  Buffer<uint32_t> keys_;
};

}  // namespace

void IdIndexWriter::add_granule(uint32_t granule, std::span<const uint32_t> hashes) {
  if (hashes.empty()) return;
  if (granules_.size() == kMaxSegmentGranules || entries_.size() + hashes.size() > kFullSegmentEntries) write_segment();
  uint32_t* entry = entries_.extend(hashes.size());
  for (const uint32_t hash : hashes) *entry++ = (hash << kGranuleBits) | granules_.size();
  granules_.push_back(granule);
}

void IdIndexWriter::copy_segment(const PartInput& file, const IdSegment& segment,
                                 std::span<const uint32_t> granule_map) {
  const size_t kept_count = std::ranges::count_if(
      segment.granules, [&](uint32_t granule) { return granule_map[granule] != kDroppedGranule; });
  if (kept_count == 0) return;
  const size_t estimated_entry_count =
      segment.page_bounds.size() * kMeanPageEntries * kept_count / segment.granules.size();
  if (granules_.size() + kept_count > kMaxSegmentGranules ||
      entries_.size() + estimated_entry_count > kFullSegmentEntries) {
    write_segment();
  }
  std::array<uint32_t, kMaxSegmentGranules> new_indexes{};
  for (size_t index = 0; index < segment.granules.size(); ++index) {
    const uint32_t granule = granule_map[segment.granules[index]];
    new_indexes[index] = granule == kDroppedGranule ? kDroppedGranule : granules_.size();
    if (granule != kDroppedGranule) granules_.push_back(granule);
  }
  const uint32_t granule_count = segment.granules.size();
  ByteBuffer buffer;
  Buffer<uint32_t> keys;
  for (size_t page = 0; page < segment.page_bounds.size(); ++page) {
    read_page(file, segment, page, buffer, keys);
    uint32_t* entry = entries_.reserve_tail(keys.size());
    for (const uint32_t key : keys) {
      const uint32_t new_index = new_indexes[key % granule_count];
      *entry = ((key / granule_count) << kGranuleBits) | new_index;
      entry += static_cast<size_t>(new_index != kDroppedGranule);
    }
    entries_.set_end(entry);
  }
}

void IdIndexWriter::write_segment() {
  if (granules_.empty()) return;
  // Entries with one hash were added in granule order.
  radix_sort(entries_, kIdHashBits, [](uint32_t entry) { return entry >> kGranuleBits; });
  entries_.set_end(std::unique(entries_.begin(), entries_.end()));
  IdSegment& segment = segments_.emplace_back(IdSegment{std::exchange(granules_, {}), output_.get_offset(), {}});
  const auto compute_key = [granule_count = static_cast<uint32_t>(segment.granules.size())](uint32_t entry) {
    return ((entry >> kGranuleBits) * granule_count) + (entry % kMaxSegmentGranules);
  };
  const size_t page_count = (entries_.size() / kMeanPageEntries) + 1;
  Buffer<uint32_t> gaps;
  uint32_t* first = entries_.begin();
  for (size_t page = 0; page < page_count; ++page) {
    uint32_t* end = std::partition_point(
        first, entries_.end(), [&](uint32_t entry) { return select_page(entry >> kGranuleBits, page_count) <= page; });
    gaps.assign(end - first, 0);
    for (size_t index = 1; index < gaps.size(); ++index) {
      gaps[index] = compute_key(first[index]) - compute_key(first[index - 1]);
    }
    write_varint(output_.get_buffer(), gaps.size());
    write_varint(output_.get_buffer(), gaps.empty() ? 0 : compute_key(*first));
    write_integers(output_.get_buffer(), gaps, effort_);
    segment.page_bounds.push_back(output_.end_section().byte_count);
    first = end;
  }
  entries_.clear();
}

std::vector<IdSegment> IdIndexWriter::finish() {
  write_segment();
  return std::move(segments_);
}

std::optional<std::vector<uint32_t>> find_indexed_granules(const PartInput& file, const Footer& footer,
                                                           const GranuleFilter& filter, GranuleRange range) {
  const bool has_field_index = footer.format_version > 1 && footer.unindexed_granules.size() < footer.granule_count;
  const auto fields = has_field_index ? filter.required_fields : std::span<const RequiredField>();
  if (filter.id_tokens.empty() && fields.empty()) return std::nullopt;
  std::vector<uint32_t> granules;
  if (filter.id_tokens.empty()) granules = footer.unindexed_granules;
  SegmentSearch search(file);
  for (const IdSegment& segment : footer.id_segments) {
    if (std::ranges::none_of(segment.granules,
                             [&](uint32_t granule) { return granule - range.first < range.end - range.first; }))
      continue;
    SegmentSearch::GranuleSet with_tokens = ~SegmentSearch::GranuleSet();
    for (const std::string_view token : filter.id_tokens) {
      if (with_tokens.any()) with_tokens &= search.find_hash(segment, hash_id_token(token));
    }
    if (with_tokens.none()) continue;
    SegmentSearch::GranuleSet with_fields = with_tokens;
    for (const RequiredField& field : fields) {
      if (with_fields.any()) with_fields &= search.find_field(segment, field);
    }
    for (size_t index = 0; index < segment.granules.size(); ++index) {
      if (with_fields[index] || (!filter.id_tokens.empty() && with_tokens[index] &&
                                 std::ranges::binary_search(footer.unindexed_granules, segment.granules[index]))) {
        granules.push_back(segment.granules[index]);
      }
    }
  }
  std::ranges::sort(granules);
  return granules;
}

}  // namespace wintrail::columnar
