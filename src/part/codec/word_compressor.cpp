#include "part/codec/word_compressor.h"

#include <lz4.h>

#include <array>
#include <bit>

#include "part/codec/prefix_code.h"
#include "part/codec/simd.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kLaneCount = 4;
constexpr unsigned kHashBits = 12;
constexpr size_t kMinMatchSize = 6;
// A step passes a match, and then at most this many bytes of a word.
constexpr size_t kMaxSkippedBytes = 48;
constexpr size_t kMaxStepSize = TextWindow::kSize + kMaxSkippedBytes;
// LZ4 requires literals at the end of a block.
constexpr size_t kUnsearchedBytes = TextWindow::kSize + 16;

// In the LZ4 format, a match has at least 4 bytes, and further bytes continue a size of 15 in a token.
constexpr size_t kImplicitMatchSize = 4;
constexpr size_t kMaxTokenSize = 15;

struct Match {
  uint32_t position;
  uint16_t distance;
  uint16_t size;
};

// For each hash, the low bits of its latest position.
using PositionTable = std::array<uint16_t, size_t{1} << kHashBits>;

// One step depends on the one before it through three loads, so the lanes take turns.
struct Lane {
  size_t position;
  size_t end;
  Match* next_match;

  [[gnu::always_inline]] void advance(const char* text, const char* word_starts, PositionTable& table) {
    uint16_t& latest = table[(load_unaligned<uint64_t>(text + position) * 0x9e3779b97f4a7c15) >> (64 - kHashBits)];
    const auto distance = static_cast<uint16_t>(position - std::exchange(latest, position));
    const size_t size =
        std::countr_one(TextWindow(text + position).match_window(TextWindow(text + position - distance)));
    *next_match = {static_cast<uint32_t>(position), distance, static_cast<uint16_t>(size)};
    next_match += static_cast<size_t>(size >= kMinMatchSize);
    position += std::max<size_t>(size, 1);
    position += std::countr_zero(load_bits(word_starts, position) | (uint64_t{1} << kMaxSkippedBytes));
  }
};

[[gnu::always_inline]] inline Buffer<uint64_t> find_word_starts(std::string_view text) {
  Buffer<uint64_t> word_starts((text.size() / TextWindow::kSize) + 1);
  uint64_t carry = 0;
  for (const char* block = text.data(); uint64_t& starts : word_starts) {
    const TextWindow window(std::exchange(block, block + TextWindow::kSize));
    const uint64_t word_bytes = window.match_digits() | window.match_range('A', UINT8_MAX);
    starts = word_bytes & ~((word_bytes << 1) | std::exchange(carry, word_bytes >> 63));
  }
  return word_starts;
}

// Returns the matches in order of position. Those at the start of a lane may overlap the one before.
[[gnu::always_inline]] inline std::array<std::span<const Match>, kLaneCount> find_matches(std::string_view text,
                                                                                          Buffer<Match>& storage) {
  const Buffer<uint64_t> word_starts = find_word_starts(text);
  const auto* const start_bits = reinterpret_cast<const char*>(word_starts.data());
  const size_t lane_size = (std::max(text.size(), kUnsearchedBytes) - kUnsearchedBytes) / kLaneCount;
  const size_t lane_capacity = (lane_size / kMinMatchSize) + 2;
  storage.resize(kLaneCount * lane_capacity);
  std::array<PositionTable, kLaneCount> tables{};
  std::array<Lane, kLaneCount> lanes;
#pragma unroll
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    lanes[lane] = {lane * lane_size, (lane + 1) * lane_size, &storage[lane * lane_capacity]};
  }
  for (;;) {
    size_t step_count = SIZE_MAX;
#pragma unroll
    for (const Lane& lane : lanes)
      step_count = std::min(step_count, (lane.end - std::min(lane.position, lane.end)) / kMaxStepSize);
    if (step_count == 0) break;
    for (; step_count > 0; --step_count) {
#pragma unroll
      for (size_t lane = 0; lane < kLaneCount; ++lane) lanes[lane].advance(text.begin(), start_bits, tables[lane]);
    }
  }
  std::array<std::span<const Match>, kLaneCount> matches;
#pragma unroll
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    while (lanes[lane].position < lanes[lane].end) lanes[lane].advance(text.begin(), start_bits, tables[lane]);
    matches[lane] = {&storage[lane * lane_capacity], lanes[lane].next_match};
  }
  return matches;
}

// Stores a token with `match_code`, and the literals. Both ranges must be padded. Returns the end of the output.
[[gnu::always_inline]] inline char* store_literals(char* output, std::string_view literals, size_t match_code) {
  *output++ = static_cast<char>((std::min(literals.size(), kMaxTokenSize) << 4) | match_code);
  size_t excess = literals.size() - kMaxTokenSize;
  if (literals.size() > ShortTextWindow::kSize) [[unlikely]] {
    for (; excess >= UINT8_MAX; excess -= UINT8_MAX) *output++ = static_cast<char>(UINT8_MAX);
    *output++ = static_cast<char>(excess);
    return append_padded(output, literals);
  }
  *output = static_cast<char>(excess);
  output += static_cast<size_t>(literals.size() >= kMaxTokenSize);
  ShortTextWindow(literals.begin()).store_bytes(output);
  return output + literals.size();
}

// Returns the end of the output.
WINTRAIL_KERNEL char* write_sequences(std::string_view text, char* output) {
  Buffer<Match> storage;
  size_t end = 0;
  for (const std::span<const Match> matches : find_matches(text, storage)) {
    for (const Match match : matches) {
      if (match.position < end || match.distance == 0 || match.position < match.distance + sizeof(uint64_t))
          [[unlikely]] {
        continue;
      }
      // The match may start up to 8 bytes before its word.
      const char* const previous = text.data() + match.position - sizeof(uint64_t);
      const int64_t equal_count =
          std::countl_zero(load_unaligned<uint64_t>(previous) ^ load_unaligned<uint64_t>(previous - match.distance)) /
          8;
      int64_t literal_count = static_cast<int64_t>(match.position - end) - equal_count;
      int64_t sign = literal_count >> 63;
      // The compiler would make this a branch, which is unpredictable.
      asm("" : "+r"(sign));
      literal_count &= ~sign;
      const size_t match_code = match.position + match.size - (end + literal_count) - kImplicitMatchSize;
      output = store_literals(output, {text.data() + end, static_cast<size_t>(literal_count)},
                              std::min(match_code, kMaxTokenSize));
      store_unaligned<uint32_t>(output, match.distance | ((match_code - kMaxTokenSize) << 16));
      output += sizeof match.distance + static_cast<size_t>(match_code >= kMaxTokenSize);
      end = match.position + match.size;
    }
  }
  return store_literals(output, text.substr(end), 0);
}

}  // namespace

void compress_words(std::string_view text, ByteBuffer& output) {
  output.resize(LZ4_COMPRESSBOUND(text.size()));
  output.set_end(run_kernel<write_sequences>(text, output.data()));
}

}  // namespace wintrail::columnar
