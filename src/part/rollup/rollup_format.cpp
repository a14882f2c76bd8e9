#include "part/rollup/rollup_format.h"

#include <numeric>

#include "common/encoding.h"
#include "part/codec/integer_codec.h"
#include "part/codec/radix_sort.h"

namespace wintrail::columnar {
namespace {

constexpr int64_t kMinuteNs = 60'000'000'000;

}  // namespace

ByteReader RollupEntry::read_section(const PartInput& file, RollupSection section, ByteBuffer& buffer) const {
  const uint64_t start = std::accumulate(section_sizes.begin(), section_sizes.begin() + section, offset);
  return columnar::read_section(file, {start, section_sizes[section]}, buffer);
}

RollupDirectory read_rollup_directory(const PartInput& file, FileRange range) {
  if (range.byte_count == 0) return {};
  ByteBuffer buffer;
  auto directory =
      decode_value<RollupDirectory>(SharedBytes(nullptr, read_section(file, range, buffer).get_remaining_bytes()));
  for (const RollupEntry* previous = nullptr; const RollupEntry& entry : directory.rollups) {
    check_format(entry.section_sizes.size() == kRollupSectionCount && entry.first_service <= entry.last_service,
                 "a rollup's entry is malformed");
    check_format(previous == nullptr || std::tie(previous->segment_index, previous->last_service) <
                                            std::tie(entry.segment_index, entry.first_service),
                 "rollups are not sorted");
    previous = &entry;
  }
  return directory;
}

size_t estimate_memory_bytes(const RollupDirectory& directory) {
  size_t byte_count = sizeof directory;
  for (const RollupEntry& entry : directory.rollups) {
    byte_count += sizeof entry + entry.first_service.capacity() + entry.last_service.capacity() +
                  std::span(entry.section_sizes).size_bytes();
  }
  return byte_count;
}

MinuteSlot find_minute_slot(int64_t timestamp_ns) {
  const int64_t remainder_ns = timestamp_ns % kMinuteNs;
  return static_cast<MinuteSlot>((2 * (timestamp_ns / kMinuteNs)) + (remainder_ns > 0 ? 1 : remainder_ns < 0 ? -1 : 0));
}

SlotTimes get_slot_times(MinuteSlot slot) {
  const auto clamp_time = [](__int128 time_ns) {
    return static_cast<int64_t>(std::clamp<__int128>(time_ns, INT64_MIN, INT64_MAX));
  };
  const __int128 minute_ns = __int128{slot >> 1} * kMinuteNs;
  if (slot % 2 == 0) return {clamp_time(minute_ns), clamp_time(minute_ns)};
  return {clamp_time(minute_ns + 1), clamp_time(minute_ns + kMinuteNs - 1)};
}

void combine_pair_counts(Buffer<PairCount>& counts) {
  if (counts.empty()) return;
  uint32_t min_major = UINT32_MAX;
  uint32_t max_major = 0;
  uint32_t max_minor = 0;
  for (const PairCount& count : counts) {
    min_major = std::min(min_major, count.major);
    max_major = std::max(max_major, count.major);
    max_minor = std::max(max_minor, count.minor);
  }
  const unsigned minor_bits = std::bit_width(max_minor);
  radix_sort(counts, std::bit_width(max_major - min_major) + minor_bits,
             [=](const PairCount& count) { return (uint64_t{count.major - min_major} << minor_bits) | count.minor; });
  PairCount* last = counts.begin();
  for (const PairCount& count : counts.get_span(1, counts.size() - 1)) {
    if (count.major == last->major && count.minor == last->minor) {
      last->count += count.count;
    } else {
      *++last = count;
    }
  }
  counts.set_end(last + 1);
}

void write_sized_integers(ByteBuffer& output, std::span<const uint32_t> values) {
  write_count(output, values.size());
  write_integers(output, values, Effort::kHigh);
}

Buffer<uint32_t> read_sized_integers(ByteReader& input) {
  const uint32_t count = input.read_count();
  check_format(count <= kMaxRollupElementCount, "a column of a rollup is too long");
  Buffer<uint32_t> values(count);
  read_integers(input, values);
  return values;
}

Buffer<uint32_t> read_offsets(ByteReader& input, size_t count, uint32_t max_total) {
  Buffer<uint32_t> offsets(count + 1);
  read_integers(input, offsets.get_span(0, count));
  offsets[count] = 0;
  check_format(convert_counts_to_offsets(offsets) <= max_total, "the sizes in a rollup exceed their limit");
  return offsets;
}

}  // namespace wintrail::columnar
