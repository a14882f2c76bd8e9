#include "part/codec/row_compressor.h"

#include <bit>

#include "part/codec/byte_stream.h"
#include "part/codec/digit_packing.h"
#include "part/codec/match_finder.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kWindowSize = TextWindow::kSize;
constexpr size_t kMaxBlockBytes = 1 << 20;
constexpr unsigned kSizeBits = 7;
constexpr uint32_t kMaxSize = (1 << kSizeBits) - 1;
// A multiple of the usual sizes of entries, and more than a window, so that no literal depends on its own window.
constexpr size_t kTableStride = 80;
constexpr uint64_t kTableFlag = uint64_t{1} << 63;

struct BlockHeader {
  uint32_t sequence_count;
  uint32_t literal_count;
  uint32_t kept_byte_count;
  uint32_t digit_count;
};

size_t count_windows(size_t byte_count) { return (byte_count + kWindowSize - 1) / kWindowSize; }

// Fresh buffers are not in the cache, and a load waits for each earlier store that it overlaps.
[[gnu::always_inline]] inline void prefetch_output(const char* output) { __builtin_prefetch(output + 2048, 1); }

// Both ranges must be padded. They may overlap by the padding.
[[gnu::always_inline]] inline void copy_windows(char* destination, const char* source, size_t byte_count) {
  TextWindow(source).store_bytes(destination);
  if (byte_count <= kWindowSize) [[likely]] {
    return;
  }
#pragma nounroll
  for (size_t offset = kWindowSize; offset < byte_count; offset += kWindowSize)
    TextWindow(source + offset).store_bytes(destination + offset);
}

struct RowRules {
  static constexpr size_t kKeySize = 11;
  static constexpr unsigned kDistanceBits = 32 - (2 * kSizeBits);

  [[gnu::always_inline]] uint64_t find_anchors(const TextWindow& window) {
    const uint64_t high_bytes = window.match_range(0x80, UINT8_MAX);
    const uint64_t word_bytes = window.match_digits() | window.match_range('A', UINT8_MAX);
    uint64_t hex_runs = window.match_hex_digits();
    hex_runs &= hex_runs >> 1;
    hex_runs &= hex_runs >> 2;
    // Words of one byte and hex ids rarely start a match. The lengths in a record are beyond ASCII.
    return (find_run_starts(word_bytes, word_carry) & ~(~word_bytes >> 1) & ~hex_runs) |
           find_run_starts(high_bytes, high_carry);
  }
  // A match would misalign the entries of a table for pack_literals.
  [[gnu::always_inline]] static bool is_searched(const TextWindow& window) {
    constexpr int kMinTableZeroCount = 16;
    return std::popcount(window.match_byte(0)) < kMinTableZeroCount;
  }

  uint64_t word_carry = 0;
  uint64_t high_carry = 0;
};

// Both outputs must have room for the worst case, and padding. Returns a header with their counts.
WINTRAIL_KERNEL BlockHeader write_sequences(std::string_view text, char* sequences, char* literals) {
  char* sequence_end = sequences;
  char* literal_end = literals;
  const auto write_sequence = [&](uint32_t literal_count, uint32_t size, uint32_t distance) {
    store_unaligned<uint32_t>(sequence_end, literal_count + (size << kSizeBits) + (distance << (2 * kSizeBits)));
    sequence_end += sizeof(uint32_t);
  };
  // The last bytes serve as the padding of the others.
  MatchFinder<RowRules> finder(text.substr(0, std::max(text.size(), kPaddingBytes) - kPaddingBytes));
  const size_t end = finder.visit_matches([&](std::string_view skipped, uint32_t size, uint32_t distance)
                                              __attribute__((always_inline)) {
                                                uint32_t literal_count = skipped.size();
                                                copy_windows(literal_end, skipped.begin(), literal_count);
                                                literal_end += literal_count;
                                                if ((literal_count | size) > kMaxSize) [[unlikely]] {
                                                  for (; literal_count > kMaxSize; literal_count -= kMaxSize)
                                                    write_sequence(kMaxSize, 0, 0);
                                                  for (; size > kMaxSize; size -= kMaxSize)
                                                    write_sequence(std::exchange(literal_count, 0), kMaxSize, distance);
                                                }
                                                write_sequence(literal_count, size, distance);
                                              });
  literal_end = std::ranges::copy(text.substr(end), literal_end).out;
  return {static_cast<uint32_t>((sequence_end - sequences) / sizeof(uint32_t)),
          static_cast<uint32_t>(literal_end - literals), 0, 0};
}

// Writes the masks, the kept bytes and the digits, and sets their counts. kTableStride zeros must precede `literals`.
// Returns the end of the output.
WINTRAIL_KERNEL char* pack_literals(const char* literals, BlockHeader& header, char* masks) {
  const size_t literal_count = header.literal_count;
  char* const kept_bytes = masks + (count_windows(literal_count) * sizeof(uint64_t));
  const ByteBuffer digits(literal_count);
  char* kept_end = kept_bytes;
  char* digit_end = digits.data();
  for (size_t offset = 0; offset < literal_count; offset += kWindowSize, masks += sizeof(uint64_t)) {
    const TextWindow window(literals + offset);
    const uint64_t present = make_low_mask(literal_count - offset);
    const uint64_t repeated = window.match_window(TextWindow(literals + offset - kTableStride)) & present & ~kTableFlag;
    const uint64_t hex_digits = window.match_hex_digits() & present & ~kTableFlag;
    const bool is_table = 2 * std::popcount(repeated) > std::popcount(hex_digits) + 16;
    store_unaligned(masks, is_table ? repeated | kTableFlag : hex_digits);
    prefetch_output(kept_end);
    prefetch_output(digit_end);
    kept_end = copy_kept_bytes(window, (is_table ? repeated : hex_digits) | ~present, kept_end);
    if (!is_table) digit_end = copy_kept_bytes(window, ~hex_digits, digit_end);
  }
  header.kept_byte_count = kept_end - kept_bytes;
  header.digit_count = digit_end - digits.data();
  *digit_end = '0';
  pack_digits<Alphabet::kHex>(digits.data(), (header.digit_count + 1) / 2, kept_end);
  return kept_end + ((header.digit_count + 1) / 2);
}

// kTableStride zeros must precede padded `literals`.
WINTRAIL_KERNEL void unpack_literals(ByteReader& input, const BlockHeader& header, char* literals) {
  const size_t literal_count = header.literal_count;
  const char* masks = input.read_bytes(count_windows(literal_count) * sizeof(uint64_t)).begin();
  std::string_view kept_bytes = input.read_bytes(header.kept_byte_count);
  const std::string_view packed = input.read_bytes((size_t{header.digit_count} + 1) / 2);
  const ByteBuffer digit_buffer(2 * packed.size());
  unpack_digits<Alphabet::kHex>(packed.begin(), packed.size(), digit_buffer.data());
  std::string_view digits(digit_buffer.data(), header.digit_count);
  const auto take_bytes = [](std::string_view& bytes, uint64_t mask) __attribute__((always_inline)) {
    const size_t count = std::popcount(mask);
    check_format(count <= bytes.size(), "a mask of literals lacks bytes");
    return std::exchange(bytes, {bytes.begin() + count, bytes.end()}).begin();
  };
  for (size_t offset = 0; offset < literal_count; offset += kWindowSize, masks += sizeof(uint64_t)) {
    prefetch_output(literals + offset);
    const auto mask = load_unaligned<uint64_t>(masks);
    const uint64_t kept = (~mask | kTableFlag) & make_low_mask(literal_count - offset);
    if ((mask & kTableFlag) != 0) {
      copy_windows(literals + offset, literals + offset - kTableStride, kWindowSize);
    } else {
      spread_bytes(take_bytes(digits, mask), mask, literals + offset);
    }
    spread_bytes(take_bytes(kept_bytes, kept), kept, literals + offset);
  }
  check_format(kept_bytes.empty() && digits.empty(), "the masks of literals leave bytes over");
}

// Returns the number of bytes written.
WINTRAIL_KERNEL size_t apply_sequences(std::string_view sequences, std::string_view literals, std::span<char> output) {
  size_t offset = 0;
  size_t literal_offset = 0;
  for (size_t index = 0; index < sequences.size(); index += sizeof(uint32_t)) {
    const auto sequence = load_unaligned<uint32_t>(&sequences[index]);
    const size_t literal_count = sequence & kMaxSize;
    const size_t size = (sequence >> kSizeBits) & kMaxSize;
    const size_t distance = sequence >> (2 * kSizeBits);
    const size_t start = offset + literal_count;
    check_format(literal_offset + literal_count <= literals.size() && start + size <= output.size() &&
                     std::min(size, kWindowSize) <= distance && distance <= start,
                 "a compressed sequence is out of bounds");
    prefetch_output(output.data() + offset);
    prefetch_output(output.data() + offset + kWindowSize);
    copy_windows(output.data() + offset, literals.data() + literal_offset, literal_count);
    copy_windows(output.data() + start, output.data() + start - distance, size);
    literal_offset += literal_count;
    offset = start + size;
  }
  literals.remove_prefix(literal_offset);
  check_format(literals.size() <= output.size() - offset, "compressed literals are out of bounds");
  std::ranges::copy(literals, output.data() + offset);
  return offset + literals.size();
}

// Returns room for `count` literals after kTableStride zeros.
char* allocate_literals(ByteBuffer& buffer, size_t count) {
  buffer.resize(kTableStride + count);
  return std::fill_n(buffer.data(), kTableStride, 0);
}

void compress_block(std::string_view text, ByteBuffer& output) {
  // Sequences take less than their matches, but for those of long literals. Masks add an eighth to the literals.
  char* const start = output.reserve_tail(sizeof(BlockHeader) + text.size() + (text.size() / 4) + kWindowSize);
  char* const sequences = start + sizeof(BlockHeader);
  ByteBuffer buffer;
  char* const literals = allocate_literals(buffer, text.size());
  BlockHeader header = run_kernel<write_sequences>(text, sequences, literals);
  output.set_end(run_kernel<pack_literals>(literals, header, sequences + (header.sequence_count * sizeof(uint32_t))));
  store_unaligned(start, header);
}

}  // namespace

void compress_rows(std::string_view text, ByteBuffer& output) {
  for (size_t offset = 0; offset < text.size(); offset += kMaxBlockBytes)
    compress_block(text.substr(offset, kMaxBlockBytes), output);
}

void decompress_rows(std::string_view input, std::span<char> output) {
  ByteBuffer buffer;
  for (ByteReader reader(input); !reader.empty();) {
    const auto header = reader.read_fixed<BlockHeader>();
    check_format(header.literal_count <= std::min(output.size(), kMaxBlockBytes), "a block has too many literals");
    const std::string_view sequences = reader.read_bytes(header.sequence_count * sizeof(uint32_t));
    char* const literals = allocate_literals(buffer, header.literal_count);
    run_kernel<unpack_literals>(reader, header, literals);
    output = output.subspan(
        run_kernel<apply_sequences>(sequences, std::string_view(literals, header.literal_count), output));
  }
  check_format(output.empty(), "compressed blocks are shorter than their text");
}

}  // namespace wintrail::columnar
