#include "part/file/id_segment.h"

#include "part/codec/integer_codec.h"
#include "part/codec/packed_array.h"
#include "part/codec/radix_sort.h"

namespace wintrail::columnar {
namespace {

constexpr unsigned kFullPageBits = 10;
constexpr unsigned kListsFlag = 64;
constexpr unsigned kDroppedBitsUnit = 128;
// A run ends at the entry limit of format version 3, so a segment with runs has at least one page for each bucket.
constexpr size_t kMaxRunEntryCount = size_t{1} << 22;
constexpr size_t kBucketCount = kMaxRunEntryCount >> kFullPageBits;
constexpr unsigned kBucketShift = kIdHashBits - std::countr_zero(kBucketCount);
// In a run's key, below the rest of the hash.
constexpr unsigned kRunGranuleBits = 32 - kBucketShift;
constexpr unsigned kVersionOneHashBits = 24;
constexpr unsigned kVersionOneHashShift = kIdHashBits - kVersionOneHashBits;

size_t select_version_one_page(uint32_t short_hash, size_t page_count) {
  return (short_hash * page_count) >> kVersionOneHashBits;
}

// Sets `keys` to the page's, in ascending order.
void read_version_one_page(ByteReader input, Buffer<uint32_t>& keys) {
  keys.resize(input.read_bounded_varint(size_t{1} << 24));
  uint32_t key = input.read_bounded_varint(UINT32_MAX);
  read_integers(input, keys);
  for (uint32_t& element : keys) element = key += element;
}

struct KeyLayout {
  KeyLayout(size_t page_count, size_t segment_granule_count, unsigned dropped_bit_count)
      : page_shift(kIdHashBits - std::countr_zero(page_count)),
        dropped_bits(dropped_bit_count),
        granule_count(segment_granule_count) {
    check_format(std::has_single_bit(page_count) && page_count <= 1U << kIdHashBits && dropped_bits < page_shift &&
                     get_key_limit() <= 1ULL << 32,
                 "an id segment has an impossible page count");
  }

  uint64_t get_key_limit() const { return uint64_t{granule_count} << (page_shift - dropped_bits); }
  // Beyond the extra bits, the lowest bit stays, because hash_field_key has a flag there.
  uint32_t compute_first_key(uint32_t hash) const {
    const uint32_t lowest_bit = (hash >> std::min(dropped_bits, kExtraIdHashBits)) & 1;
    return ((((hash & ((1U << page_shift) - 1)) >> dropped_bits) & ~1U) | lowest_bit) * granule_count;
  }
  size_t count_slots(unsigned low_bits) const { return ((get_key_limit() - 1) >> low_bits) + 1; }
  size_t count_slot_bytes(size_t entry_count, unsigned low_bits) const {
    return sizeof(uint64_t) * ((entry_count + count_slots(low_bits) + 63) / 64);
  }

  unsigned page_shift;  // Of a hash, to give its page.
  unsigned dropped_bits;
  uint32_t granule_count;
};

// Sets `keys`, whose order within a page is that of `unsorted`, and returns the end of each page. The entries must
// belong to `page_count` consecutive pages, of which the first is a multiple of that.
WINTRAIL_KERNEL Buffer<uint32_t> divide_into_pages(const IdEntries& unsorted, KeyLayout layout, size_t page_count,
                                                   uint32_t* __restrict keys) {
  Buffer<uint32_t> offsets(page_count, 0);
  uint32_t* __restrict const cursors = offsets.data();
#pragma unroll 4
  for (const uint32_t hash : unsorted.hashes) ++cursors[(hash >> layout.page_shift) & (page_count - 1)];
  convert_counts_to_offsets(offsets);
#pragma unroll 4
  for (const uint16_t* granule_index = unsorted.granule_indexes.data(); const uint32_t hash : unsorted.hashes) {
    uint32_t* const key = &keys[cursors[(hash >> layout.page_shift) & (page_count - 1)]++];
    *key = layout.compute_first_key(hash) + *granule_index++;
    prefetch_next_line(key);
  }
  return offsets;
}

WINTRAIL_KERNEL void append_run_entries(std::span<const uint32_t> keys, uint32_t bucket, IdEntries& entries) {
  uint32_t* __restrict const hashes = entries.hashes.extend(keys.size());
  uint16_t* __restrict const granule_indexes = entries.granule_indexes.extend(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    hashes[index] = (bucket << kBucketShift) | (keys[index] >> kRunGranuleBits);
    granule_indexes[index] = keys[index] & make_low_mask(kRunGranuleBits);
  }
}

class PageWriter {
 public:
  PageWriter(KeyLayout layout, Effort effort, uint32_t format_version)
      : layout_(layout),
        effort_(effort),
        stored_dropped_bits_(layout.dropped_bits - get_min_dropped_bits(format_version)) {}

  // See divide_into_pages.
  void write_pages(SectionWriter& output, const IdEntries& unsorted, size_t page_count, IdSegment& segment) {
    keys_.resize(unsorted.size());
    for (uint32_t start = 0;
         const uint32_t end : run_kernel<divide_into_pages>(unsorted, layout_, page_count, keys_.data())) {
      run_kernel<&PageWriter::write_page>(this, output.get_buffer(), keys_.get_span(start, end - start));
      segment.page_bounds.push_back(output.end_section().byte_count);
      start = end;
    }
  }

  WINTRAIL_KERNEL void write_page(ByteBuffer& output, std::span<const uint32_t> unsorted) {
    const unsigned low_bits = std::bit_width((layout_.get_key_limit() / (unsorted.size() + 1)) | 1) - 1;
    offsets_.resize(std::bit_ceil(layout_.count_slots(low_bits)));
    sorted_.resize(unsorted.size());
    sort_by_digit(unsorted, [](uint32_t key) { return key; }, low_bits, offsets_, sorted_.data());
    sorted_.set_end(std::unique(sorted_.begin(), sorted_.end()));
    if (effort_ == Effort::kHigh) extract_lists(low_bits);
    const std::span<const uint32_t> keys = sorted_;

    write_varint(output, keys.size());
    write_varint(output,
                 low_bits + (list_hashes_.empty() ? 0 : kListsFlag) + (stored_dropped_bits_ * kDroppedBitsUnit));
    write_slots(output, low_bits);
    write_low_bits(output, keys, low_bits);
    if (list_hashes_.empty()) return;
    write_varint(output, list_hashes_.size());
    write_packed_array(output, list_hashes_);
    write_packed_array(output, list_sizes_);
    write_integers(output, list_gaps_, effort_);
  }

 private:
  // Under 2% of the slots have this many keys by chance.
  static constexpr ptrdiff_t kMinCrowdedSlotSize = 4;
  static constexpr ptrdiff_t kMinListSize = 3;

  // Setting a byte for each bit makes the stores independent.
  [[gnu::always_inline]] void write_slots(ByteBuffer& output, unsigned low_bits) {
    const size_t byte_count = layout_.count_slot_bytes(sorted_.size(), low_bits);
    marks_.assign(8 * byte_count, 0);
    char* mark = marks_.data();
#pragma unroll 4
    for (const uint64_t key : std::span(sorted_)) mark++ [key >> low_bits] = 1;
    char* const bytes = output.extend(byte_count);
    for (size_t offset = 0; offset < byte_count; offset += sizeof(uint64_t))
      store_unaligned<uint64_t>(bytes + offset, TextWindow(&marks_[8 * offset]).match_byte(1));
  }

  // Moves the keys of recurring hashes from sorted_ to lists. A hash that spans two slots may get two lists.
  [[gnu::always_inline]] void extract_lists(unsigned low_bits) {
    for (Buffer<uint32_t>* column : {&list_hashes_, &list_sizes_, &list_gaps_}) column->clear();
    uint32_t* output = sorted_.begin();
    uint32_t* const end = sorted_.end();
    for (uint32_t* key = sorted_.begin(); key != end;) {
      const auto is_in_slot = [&](uint32_t other) { return uint64_t{other ^ *key} >> low_bits == 0; };
      if (end - key < kMinCrowdedSlotSize || !is_in_slot(key[kMinCrowdedSlotSize - 1])) [[likely]] {
        *output++ = *key++;
        continue;
      }
      uint32_t* const slot_end = std::find_if_not(key + kMinCrowdedSlotSize, end, is_in_slot);
      output = extract_slot_lists(std::exchange(key, slot_end), slot_end, output);
    }
    sorted_.set_end(output);
  }

  // Copies the other keys to `output`, and returns their end.
  uint32_t* extract_slot_lists(uint32_t* key, uint32_t* end, uint32_t* output) {
    if (!std::is_sorted(key, end)) std::sort(key, end);
    while (key != end) {
      const uint32_t hash = *key / layout_.granule_count;
      const uint32_t first_key = hash * layout_.granule_count;
      uint32_t* const hash_end =
          std::find_if(key, end, [&](uint32_t other) { return other - first_key >= layout_.granule_count; });
      if (hash_end - key < kMinListSize) {
        while (key != hash_end) *output++ = *key++;
        continue;
      }
      list_hashes_.push_back(hash);
      list_sizes_.push_back(hash_end - key);
      for (uint32_t previous = first_key; key != hash_end; ++key)
        list_gaps_.push_back(*key - std::exchange(previous, *key));
    }
    return output;
  }

  KeyLayout layout_;
  Effort effort_;
  unsigned stored_dropped_bits_;
  Buffer<uint32_t> keys_;
  Buffer<uint32_t> list_hashes_;
  Buffer<uint32_t> list_sizes_;
  Buffer<uint32_t> list_gaps_;
  Buffer<uint32_t> offsets_;
  Buffer<uint32_t> sorted_;
  ByteBuffer marks_;
};

class PageView {
 public:
  PageView(ByteReader input, const IdSegment& segment, uint32_t format_version)
      : entry_count_(input.read_bounded_varint(8 * input.get_remaining_bytes().size())),
        header_(input.read_bounded_varint(UINT32_MAX)),
        low_bits_(header_ % kListsFlag),
        layout_(segment.page_bounds.size(), segment.granules.size(),
                (header_ / kDroppedBitsUnit) + get_min_dropped_bits(format_version)) {
    check_format(low_bits_ <= 32, "an id page has too many low bits");
    slot_bytes_ = input.read_bytes(layout_.count_slot_bytes(entry_count_, low_bits_));
    low_bytes_ = input.read_bytes(((entry_count_ * low_bits_) + 7) / 8);
    if ((header_ & kListsFlag) == 0) return;
    const size_t list_count = input.read_bounded_varint(input.get_remaining_bytes().size() * 8);
    list_hashes_ = {input, list_count};
    list_sizes_ = {input, list_count};
    gap_input_ = input;
  }

  KeyLayout get_layout() const { return layout_; }

  // Calls visit(key - first_key) for each key from `first_key` to before `end_key`, which are those of whole hashes.
  template <class Visit>
  [[gnu::always_inline]] void visit_keys(uint64_t first_key, uint64_t end_key, Visit visit) const {
    visit_entries(first_key, end_key, visit);
    Buffer<uint32_t> gaps;
    for (size_t list = 0, first_gap = 0; list < list_hashes_.size(); first_gap += list_sizes_[list++]) {
      const uint64_t list_key = uint64_t{list_hashes_[list]} * layout_.granule_count;
      if (list_key < first_key || list_key >= end_key) continue;
      if (gaps.empty()) gaps = read_list_gaps();
      for (uint64_t granule = 0; const uint32_t gap : gaps.get_span(first_gap, list_sizes_[list])) {
        granule += gap;
        check_format(granule < layout_.granule_count, "an id list refers to no granule");
        visit(static_cast<uint32_t>(list_key + granule - first_key));
      }
    }
  }

 private:
  Buffer<uint32_t> read_list_gaps() const {
    constexpr size_t kMaxGapCount = size_t{1} << 24;
    size_t gap_count = 0;
    for (size_t list = 0; list < list_sizes_.size(); ++list) gap_count += list_sizes_[list];
    check_format(gap_count >= list_sizes_.size() && gap_count <= kMaxGapCount, "id lists have impossible sizes");
    Buffer<uint32_t> gaps(gap_count);
    ByteReader input = gap_input_;
    read_integers(input, gaps);
    return gaps;
  }

  template <class Visit>
  [[gnu::always_inline]] void visit_entries(uint64_t first_key, uint64_t end_key, Visit visit) const {
    size_t index = 0;
    for (size_t position = 0; position < 8 * slot_bytes_.size(); position += 64) {
      auto word = load_unaligned<uint64_t>(&slot_bytes_[position / 8]);
      if (position + 64 - index - std::popcount(word) < first_key >> low_bits_) {
        index += std::popcount(word);
        continue;
      }
      for (; word != 0; word &= word - 1, ++index) {
        const uint64_t slot = position + std::countr_zero(word) - index;
        if (slot > (end_key - 1) >> low_bits_) return;
        check_format(index < entry_count_, "an id page has too many entries");
        const uint64_t key =
            (slot << low_bits_) | (load_bits(low_bytes_.begin(), index * low_bits_) & make_low_mask(low_bits_));
        if (key >= first_key && key < end_key) visit(static_cast<uint32_t>(key - first_key));
      }
    }
  }

  size_t entry_count_;
  unsigned header_;
  unsigned low_bits_;
  KeyLayout layout_;
  std::string_view slot_bytes_;
  std::string_view low_bytes_;
  PackedArray list_hashes_;
  PackedArray list_sizes_;
  ByteReader gap_input_;
};

WINTRAIL_KERNEL void find_page_hash(const PageView& page, uint32_t hash, const IdSegment& segment, GranuleRange range,
                                    std::vector<uint16_t>& indexes) {
  const KeyLayout layout = page.get_layout();
  const uint64_t first_key = layout.compute_first_key(hash);
  page.visit_keys(first_key, first_key + layout.granule_count, [&](uint32_t index) __attribute__((always_inline)) {
    if (range.contains(segment.granules[index])) indexes.push_back(index);
  });
}

WINTRAIL_KERNEL bool contains_hash(const PageView& page, uint32_t hash) {
  const KeyLayout layout = page.get_layout();
  const uint64_t first_key = layout.compute_first_key(hash);
  bool is_found = false;
  page.visit_keys(first_key, first_key + layout.granule_count, [&](uint32_t /*index*/) { is_found = true; });
  return is_found;
}

WINTRAIL_KERNEL void list_page_entries(const PageView& page, uint32_t page_index, IdEntries& entries) {
  const KeyLayout layout = page.get_layout();
  check_format(layout.dropped_bits <= kExtraIdHashBits, "a copyable granule has shortened id hashes");
  const uint32_t first_hash = page_index << layout.page_shift;
  page.visit_keys(0, layout.get_key_limit(), [&](uint32_t key) __attribute__((always_inline)) {
    entries.hashes.push_back(first_hash + ((key / layout.granule_count) << layout.dropped_bits));
    entries.granule_indexes.push_back(key % layout.granule_count);
  });
}

}  // namespace

IdEntries& IdSegmentWriter::reserve_entries(size_t count) {
  if (format_version_ >= kLongIdHashFormatVersion && entries_.size() + count > kMaxRunEntryCount) end_run();
  return entries_;
}

void IdSegmentWriter::end_run() {
  Run& run = runs_.emplace_back(Buffer<uint32_t>(entries_.size()));
  const KeyLayout layout(kBucketCount, size_t{1} << kRunGranuleBits, 0);
  run.bucket_ends = run_kernel<divide_into_pages>(entries_, layout, kBucketCount, run.keys.data());
  run_entry_count_ += entries_.size();
  entries_.hashes.clear();
  entries_.granule_indexes.clear();
}

void IdSegmentWriter::write_segment(SectionWriter& output, unsigned dropped_bits, IdSegment& segment) {
  segment.offset = output.get_offset();
  // A key must fit in 32 bits.
  const size_t min_page_count =
      std::bit_ceil(segment.granules.size()) >> (32 - kIdHashBits + get_min_dropped_bits(format_version_));
  const size_t page_count = std::max(
      {std::bit_ceil((get_entry_count() >> kFullPageBits) + 1), min_page_count, runs_.empty() ? 1 : kBucketCount});
  PageWriter writer({page_count, segment.granules.size(), dropped_bits}, effort_, format_version_);
  if (runs_.empty()) {
    writer.write_pages(output, entries_, page_count, segment);
  } else {
    end_run();
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      entries_.hashes.clear();
      entries_.granule_indexes.clear();
      for (const Run& run : runs_) {
        const uint32_t start = bucket == 0 ? 0 : run.bucket_ends[bucket - 1];
        run_kernel<append_run_entries>(run.keys.get_span(start, run.bucket_ends[bucket] - start), bucket, entries_);
      }
      writer.write_pages(output, entries_, page_count / kBucketCount, segment);
    }
  }
  entries_.hashes.clear();
  entries_.granule_indexes.clear();
  runs_.clear();
  run_entry_count_ = 0;
}

bool has_page_hash(ByteReader payload, const IdSegment& segment, uint32_t format_version, uint32_t hash) {
  return run_kernel<contains_hash>(PageView(payload, segment, format_version), hash);
}

// Also sets keys_ in format version 1.
ByteReader IdSegmentReader::load_page(const IdSegment& segment, size_t page) {
  if (loaded_page_ == std::pair(&segment, page)) return loaded_input_;
  loaded_input_ = read_section(file_, locate_id_page(segment, page), buffer_);
  if (format_version_ == 1) read_version_one_page(loaded_input_, keys_);
  loaded_page_ = {&segment, page};
  return loaded_input_;
}

bool IdSegmentReader::try_load_page(const IdSegment& segment, uint32_t hash, uint64_t readahead_bytes) {
  const size_t page = select_id_page(segment, hash);
  const FileRange range = locate_id_page(segment, page);
  check_range(file_, range);
  loaded_page_ = {};
  buffer_.resize(range.byte_count);
  if (!file_.read_cached_bytes(range.offset, buffer_)) {
    // Aligned ranges do not overlap.
    const uint64_t start = range.offset - (range.offset % std::max<uint64_t>(readahead_bytes, 1));
    file_.prefetch_bytes(start, std::max(readahead_bytes, range.offset + range.byte_count - start));
    return false;
  }
  loaded_input_ = verify_section(file_, range.offset, buffer_.get_view());
  loaded_page_ = {&segment, page};
  return true;
}

bool IdSegmentReader::has_hash(const IdSegment& segment, uint32_t hash) {
  return has_page_hash(load_page(segment, select_id_page(segment, hash)), segment, format_version_, hash);
}

unsigned IdSegmentReader::read_dropped_bits(const IdSegment& segment) {
  return PageView(load_page(segment, 0), segment, format_version_).get_layout().dropped_bits;
}

std::vector<uint16_t> IdSegmentReader::find_hash(const IdSegment& segment, uint32_t hash, GranuleRange range) {
  std::vector<uint16_t> indexes;
  if (format_version_ == 1) {
    load_page(segment, select_version_one_page(hash >> kVersionOneHashShift, segment.page_bounds.size()));
    const uint32_t first_key = (hash >> kVersionOneHashShift) * segment.granules.size();
    for (const uint32_t* key = std::ranges::lower_bound(keys_, first_key);
         key != keys_.end() && *key - first_key < segment.granules.size(); ++key) {
      if (range.contains(segment.granules[*key - first_key])) indexes.push_back(*key - first_key);
    }
  } else {
    const PageView page(load_page(segment, select_id_page(segment, hash)), segment, format_version_);
    run_kernel<find_page_hash>(page, hash, segment, range, indexes);
  }
  if (!std::ranges::is_sorted(indexes)) std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
}

void IdSegmentReader::read_page(const IdSegment& segment, size_t page, IdEntries& entries) {
  const ByteReader input = load_page(segment, page);
  entries.hashes.clear();
  entries.granule_indexes.clear();
  if (format_version_ == 1) {
    for (const uint32_t granule_count = segment.granules.size(); const uint32_t key : keys_) {
      entries.hashes.push_back(((key / granule_count) << kVersionOneHashShift) & make_low_mask(kIdHashBits));
      entries.granule_indexes.push_back(key % granule_count);
    }
  } else {
    run_kernel<list_page_entries>(PageView(input, segment, format_version_), page, entries);
  }
}

}  // namespace wintrail::columnar
