#include "part/codec/row_compressor.h"

#include <array>
#include <bit>

#include "part/codec/byte_stream.h"
#include "part/codec/digit_packing.h"
#include "part/codec/mask_expansion.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kWindowSize = TextWindow::kSize;
constexpr size_t kMaxBlockBytes = 1 << 20;
constexpr unsigned kSizeBits = 7;
constexpr uint32_t kMaxSize = (1 << kSizeBits) - 1;
constexpr unsigned kDistanceBits = 18;
constexpr uint32_t kMaxDistance = (1 << kDistanceBits) - 1;
// A multiple of the usual sizes of entries, and more than a window, so that no literal depends on its own window.
constexpr size_t kTableStride = 80;
constexpr uint64_t kTableFlag = uint64_t{1} << 63;

// Matches are found by this many bytes. A shorter key finds more of them, but displaces the sources of long ones.
constexpr size_t kKeySize = 11;
constexpr unsigned kMaxHashBits = 14;
constexpr uint32_t kMinMatchSize = 6;
// The passes alternate on this much text, whose lists stay in the first-level cache.
constexpr size_t kChunkBytes = 4096;
// No comparison starts this near to the end of the text, so a window can be loaded at the end of each match.
constexpr size_t kTailBytes = 2 * kWindowSize;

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

// `carry` is the last bit of the previous mask, and is updated.
[[gnu::always_inline]] inline uint64_t find_run_starts(uint64_t mask, uint64_t& carry) {
  return mask & ~((mask << 1) | std::exchange(carry, mask >> 63));
}

class SequenceWriter {
 public:
  // `sequences` and `literals` must have room for the worst case, and padding.
  SequenceWriter(std::string_view text, char* sequences, char* literals)
      : text_(text),
        hash_bits_(std::clamp<unsigned>(std::bit_width(text.size() / 8), 8, kMaxHashBits)),
        entries_(size_t{1} << hash_bits_, uint32_t{1} << 31),
        sequence_end_(sequences),
        literal_end_(literals) {}

  WINTRAIL_KERNEL void write_sequences() {
    const size_t search_end = (std::max(text_.size(), kTailBytes) - kTailBytes) / kWindowSize * kWindowSize;
    for (size_t start = 0; start < search_end; start += kChunkBytes) {
      const size_t anchor_count = find_anchors(start, std::min(start + kChunkBytes, search_end));
      write_matches(select_matches(find_candidates(anchor_count)));
    }
    literal_end_ = std::ranges::copy(text_.substr(written_end_), literal_end_).out;
  }

  const char* get_sequence_end() const { return sequence_end_; }
  char* get_literal_end() const { return literal_end_; }

 private:
  struct Match {
    uint32_t position;
    uint32_t distance;
  };

  // Lists the positions at which matches are looked for. Returns their count.
  [[gnu::always_inline]] size_t find_anchors(size_t start, size_t end) {
    constexpr int kMinTableZeroCount = 16;
    uint16_t* output = anchors_.data();
    chunk_start_ = start;
    uint64_t word_carry = word_carry_;
    uint64_t high_carry = high_carry_;
    const char* const chunk = text_.data() + start;
    for (size_t offset = 0; offset < end - start; offset += kWindowSize) {
      __builtin_prefetch(chunk + offset + kChunkBytes);
      const TextWindow window(chunk + offset);
      const uint64_t high_bytes = window.match_range(0x80, UINT8_MAX);
      const uint64_t word_bytes = window.match_digits() | window.match_range('A', UINT8_MAX);
      uint64_t hex_runs = window.match_hex_digits();
      hex_runs &= hex_runs >> 1;
      hex_runs &= hex_runs >> 2;
      // Words of one byte and hex ids rarely start a match.
      uint64_t anchors = find_run_starts(word_bytes, word_carry) & ~(~word_bytes >> 1) & ~hex_runs;
      // The lengths in a record are beyond ASCII. The range also divides scripts that have no spaces.
      anchors |= find_run_starts(high_bytes, high_carry) | window.match_range(0x80, 0x83);
      // A window without any may repeat one byte.
      anchors |= static_cast<uint64_t>(anchors == 0);
      // A match would misalign the entries of a table for pack_literals.
      anchors &= std::popcount(window.match_byte(0)) < kMinTableZeroCount ? UINT64_MAX : 0;
      output = list_bit_positions(anchors, offset, output);
    }
    word_carry_ = word_carry;
    high_carry_ = high_carry;
    return output - anchors_.data();
  }

  // Lists the anchors whose key has probably occurred before, unless they continue the match of the previous anchor.
  // Returns their count.
  [[gnu::always_inline]] size_t find_candidates(size_t anchor_count) {
    const char* const text = text_.data();
    uint32_t* const entries = entries_.data();
    const unsigned shift = 64 - hash_bits_;
    const size_t chunk_start = chunk_start_;
    uint32_t* distance = distances_.data() + 1;
#pragma unroll 4
    for (const uint16_t anchor : std::span(anchors_.data(), anchor_count)) {
      const size_t position = chunk_start + anchor;
      const uint64_t hash = (load_unaligned<uint64_t>(text + position) +
                             (load_unaligned<uint64_t>(text + position + kKeySize - sizeof(uint64_t)) * 9)) *
                            0x9e3779b97f4a7c15;
      // Other bits of the hash are added above the position, so the difference is small only if they are equal.
      const uint32_t entry = position + (static_cast<uint32_t>(hash) & ~kMaxDistance);
      *distance++ = entry - std::exchange(entries[hash >> shift], entry);
    }
    distances_[0] = 0;
    std::fill_n(distance, kWindowSize - 1, 0);
    uint16_t* output = candidates_.data();
    for (size_t first = 0; first < anchor_count; first += kWindowSize) {
      using Distances = uint32_t __attribute__((ext_vector_type(kWindowSize)));
      using Bits = bool __attribute__((ext_vector_type(kWindowSize)));
      Distances previous;
      Distances current;
      std::memcpy(&previous, &distances_[first], sizeof previous);
      std::memcpy(&current, &distances_[first + 1], sizeof current);
      const auto bits = __builtin_convertvector((current - 1 < kMaxDistance) & (current != previous), Bits);
      output = list_bit_positions(__builtin_bit_cast(uint64_t, bits), first, output);
    }
    return output - candidates_.data();
  }

  // Keeps the candidates that extend the matched text, and sets match_ends_. Returns their count.
  [[gnu::always_inline]] size_t select_matches(size_t candidate_count) {
    const char* const text = text_.data();
    const size_t chunk_start = chunk_start_;
    size_t count = 0;
    uint32_t end = written_end_;
    for (const uint16_t anchor_index : std::span(candidates_.data(), candidate_count)) {
      uint32_t position = chunk_start + anchors_[anchor_index];
      uint32_t distance = distances_[anchor_index + 1];
      // The 8 bytes before the source are compared too.
      if (distance + sizeof(uint64_t) > position) [[unlikely]] {
        continue;
      }
      const uint32_t size = count_equal_bytes(text + position, distance);
      uint32_t match_end = position + std::min(size, distance);
      if (size == kWindowSize) [[unlikely]] {
        match_end = find_long_match_end(position, distance, end);
        // Periodic text also repeats at a multiple of the distance, which a window of the decoder must not overlap.
        for (const uint32_t period = distance; distance < kWindowSize; distance += period) position += period;
      }
      matches_[count] = {position, distance};
      match_ends_[count] = match_end;
      const bool is_kept = match_end >= std::max(position, end) + kMinMatchSize;
      count += static_cast<size_t>(is_kept);
      end = __builtin_unpredictable(is_kept) ? match_end : end;
    }
    return count;
  }

  [[gnu::always_inline]] static uint32_t count_equal_bytes(const char* text, uint32_t distance) {
    return std::countr_one(TextWindow(text).match_window(TextWindow(text - distance)));
  }

  // The time stays linear, because a match is followed to its end only if that makes it one of those that are kept.
  [[gnu::always_inline]] uint32_t find_long_match_end(uint32_t position, uint32_t distance,
                                                      uint32_t matched_end) const {
    constexpr uint32_t kMaxOverlap = 4 * kWindowSize;
    uint32_t end = position + kWindowSize;
    while (end + kTailBytes <= text_.size() && position + kMaxOverlap >= matched_end) {
      const uint32_t count = count_equal_bytes(&text_[end], distance);
      end += count;
      if (count < kWindowSize) break;
    }
    return end;
  }

  [[gnu::always_inline]] void write_matches(size_t match_count) {
    const char* const text = text_.data();
    char* sequences = sequence_end_;
    char* literals = literal_end_;
    uint32_t end = written_end_;
    const auto write_sequence = [&](uint32_t literal_count, uint32_t size, uint32_t distance) {
      store_unaligned<uint32_t>(sequences, literal_count + (size << kSizeBits) + (distance << (2 * kSizeBits)));
      sequences += sizeof(uint32_t);
    };
    for (size_t index = 0; index < match_count; ++index) {
      const auto [position, distance] = matches_[index];
      const uint32_t match_end = match_ends_[index];
      // The match may start up to 8 bytes before its anchor.
      const char* const previous = text + position - sizeof(uint64_t);
      const uint32_t equal_count =
          std::countl_zero(load_unaligned<uint64_t>(previous) ^ load_unaligned<uint64_t>(previous - distance)) / 8;
      const uint32_t min_start = __builtin_unpredictable(distance < kWindowSize) ? match_end - distance : 0;
      const uint32_t start = std::max({position - equal_count, min_start, end});
      uint32_t literal_count = start - end;
      uint32_t size = match_end - start;
      copy_windows(literals, text + end, literal_count);
      literals += literal_count;
      if ((literal_count | size) > kMaxSize) [[unlikely]] {
        for (; literal_count > kMaxSize; literal_count -= kMaxSize) write_sequence(kMaxSize, 0, 0);
        for (; size > kMaxSize; size -= kMaxSize) write_sequence(std::exchange(literal_count, 0), kMaxSize, distance);
      }
      write_sequence(literal_count, size, distance);
      end = match_end;
    }
    sequence_end_ = sequences;
    literal_end_ = literals;
    written_end_ = end;
  }

  std::string_view text_;
  unsigned hash_bits_;
  Buffer<uint32_t> entries_;
  char* sequence_end_;
  char* literal_end_;
  // The sequences so far describe the text before this.
  uint32_t written_end_ = 0;
  uint64_t word_carry_ = 0;
  uint64_t high_carry_ = 0;

  // Of the current chunk.
  static constexpr size_t kMaxAnchorCount = kChunkBytes + kWindowSize;
  size_t chunk_start_ = 0;
  std::array<uint16_t, kMaxAnchorCount> anchors_;
  // The first stands for an anchor before the chunk.
  std::array<uint32_t, kMaxAnchorCount> distances_;
  std::array<uint16_t, kMaxAnchorCount> candidates_;  // Indexes of anchors_.
  std::array<Match, kMaxAnchorCount> matches_;
  std::array<uint32_t, kMaxAnchorCount> match_ends_;
};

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
  SequenceWriter writer(text, sequences, literals);
  run_kernel<&SequenceWriter::write_sequences>(&writer);
  const size_t sequence_bytes = writer.get_sequence_end() - sequences;
  BlockHeader header{static_cast<uint32_t>(sequence_bytes / sizeof(uint32_t)),
                     static_cast<uint32_t>(writer.get_literal_end() - literals), 0, 0};
  output.set_end(run_kernel<pack_literals>(literals, header, sequences + sequence_bytes));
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
