#include "part/granule/record_codec.h"

#include <numeric>

#include "part/codec/text_codec.h"
#include "part/granule/field_record.h"

namespace wintrail::columnar {
namespace {

// Sizes include the length. Only a value that fits one window can be referenced.
constexpr size_t kMaxReferencedSize = ShortTextWindow::kSize;
constexpr size_t kReferenceSize = sizeof(uint16_t);
constexpr uint32_t kMaxDistance = INT16_MAX;

// Longer values also share substrings, which only LZ4 finds; and it is fast on them.
constexpr size_t kMaxMeanValueSize = 12;
constexpr size_t kMinValueCount = 1024;

constexpr unsigned kHashBits = 11;

// Samples the start and the end of padded `value`, which has `size` bytes.
[[gnu::always_inline]] inline size_t hash_value(const char* value, size_t size) {
  const auto load_word = [&](size_t offset) {
    return load_unaligned<uint64_t>(value + offset) & load_unaligned<uint64_t>(&kByteMasks[kPaddingBytes] - size);
  };
  const uint64_t sample = load_word(0) + (3 * load_word(std::max(size, sizeof(uint64_t)) - sizeof(uint64_t)));
  return (sample * 0x9e3779b97f4a7c15) >> (64 - kHashBits);
}

// Returns the number of bytes written to `output`, which is at most that of the records.
WINTRAIL_KERNEL size_t encode_values(const StringList& records, std::span<const uint32_t> value_counts, char* output) {
  const char* const input = records.bytes.data();
  // For each hash, the input offset of a stored value, and its output offset in the high half.
  std::array<uint64_t, size_t{1} << kHashBits> entries;
  entries.fill(uint64_t{~kMaxDistance} << 32);
  uint32_t output_offset = 0;
  for (size_t index = 0; index < value_counts.size(); ++index) {
    size_t value_count = 0;
    const size_t end = records.offsets[index + 1];
    size_t offset = records.offsets[index];
    for (; offset < end; ++value_count) {
      size_t size = (static_cast<uint8_t>(input[offset]) ^ kLengthByteFlag) + 1;
      if (size > kMaxReferencedSize) [[unlikely]] {
        ByteReader rest({input + offset, input + end});
        size = read_record_value(rest).end() - (input + offset);
        copy_padded(output + output_offset, input + offset, size);
        output_offset += size;
        offset += size;
        continue;
      }
      uint64_t& entry = entries[hash_value(input + offset, size)];
      const ShortTextWindow value(input + offset);
      const uint64_t matches = value.match_window(ShortTextWindow(input + static_cast<uint32_t>(entry)));
      const uint32_t distance = output_offset - (entry >> 32);
      // The value is stored if it differs, is too distant, or is shorter than a reference. That cannot be predicted.
      const uint64_t reasons =
          (~matches & ((uint64_t{1} << size) - 1)) | (distance / (kMaxDistance + 1)) | ((size - kReferenceSize) >> 32);
      const uint64_t mask = 0 - static_cast<uint64_t>(reasons != 0);
      const auto select = [&](uint64_t if_stored, uint64_t otherwise) {
        return otherwise ^ ((if_stored ^ otherwise) & mask);
      };
      value.store_bytes(output + output_offset);
      store_unaligned<uint16_t>(output + output_offset,
                                select(load_unaligned<uint16_t>(input + offset), __builtin_bswap16(distance)));
      entry = select(offset | (uint64_t{output_offset} << 32), entry);
      output_offset += select(size, kReferenceSize);
      offset += size;
    }
    check_format(offset == end && value_count == value_counts[index], "a record disagrees with its shape");
  }
  return output_offset;
}

WINTRAIL_KERNEL void decode_values(std::string_view input, std::span<char> output) {
  size_t offset = 0;
  size_t output_offset = 0;
  while (offset < input.size() && output_offset < output.size()) {
    const size_t word = __builtin_bswap16(load_unaligned<uint16_t>(&input[offset]));
    const bool is_reference = word <= kMaxDistance;
    const size_t distance = __builtin_unpredictable(is_reference) ? word : 0;
    check_format(distance <= offset, "a reference precedes the first record");
    const char* const value = &input[offset - distance];
    size_t size = (static_cast<uint8_t>(*value) ^ kLengthByteFlag) + 1;
    if (size > kMaxReferencedSize) [[unlikely]] {
      ByteReader rest(input.substr(offset));
      size = read_record_value(rest).end() - &input[offset];
      check_format(size <= output.size() - output_offset, "a value passes the end of the records");
      copy_padded(&output[output_offset], &input[offset], size);
      offset += size;
    } else {
      ShortTextWindow(value).store_bytes(&output[output_offset]);
      offset += __builtin_unpredictable(is_reference) ? kReferenceSize : (word >> 8) - kLengthByteFlag + 1;
    }
    output_offset += size;
  }
  check_format(offset == input.size() && output_offset == output.size(), "records disagree with their lengths");
}

}  // namespace

bool try_write_referenced_records(ByteBuffer& output, const StringList& records, std::span<const uint32_t> value_counts,
                                  size_t marker_count) {
  const size_t value_count = std::reduce(value_counts.begin(), value_counts.end(), size_t{0}) - marker_count;
  const size_t marker_bytes = kReferenceSize * marker_count;
  const size_t byte_count = records.bytes.size();
  if (value_count < kMinValueCount ||
      byte_count > std::min((kMaxMeanValueSize * value_count) + marker_bytes, kMaxTextBytes))
    return false;
  const size_t start = output.size();
  write_lengths(output, records, Effort::kLow);
  char* const header = output.reserve_tail(sizeof(uint32_t) + byte_count);
  const size_t size = run_kernel<encode_values>(records, value_counts, header + sizeof(uint32_t));
  store_unaligned<uint32_t>(header, size);
  const bool is_small = size <= ((byte_count * 3) + marker_bytes) / 4;
  output.set_end(is_small ? header + sizeof(uint32_t) + size : output.data() + start);
  return is_small;
}

void read_referenced_records(ByteReader& input, size_t max_count, StringList& records) {
  const uint64_t byte_count = read_lengths(input, max_count, records);
  const std::string_view bytes = input.read_bytes(input.read_fixed<uint32_t>());
  check_format(byte_count <= bytes.size() * (kMaxReferencedSize / kReferenceSize),
               "the size of the records is impossible");
  records.bytes.resize(byte_count);
  run_kernel<decode_values>(bytes, std::span(records.bytes));
}

}  // namespace wintrail::columnar
