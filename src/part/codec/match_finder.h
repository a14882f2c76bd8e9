// Finds the repetitions of a text, for row_compressor.h and word_compressor.h.
//
// LZ4 spends its time on mispredicted branches, and on hashing each byte of ids that never repeat. Here matches are
// looked for only at anchors, such as the starts of words, and each pass is a loop without a data-dependent branch. See
// journal/row-compression.md.
#pragma once

#include <array>
#include <bit>

#include "part/codec/mask_expansion.h"

namespace wintrail::columnar {

// `carry` is the last bit of the previous mask, and is updated.
[[gnu::always_inline]] inline uint64_t find_run_starts(uint64_t mask, uint64_t& carry) {
  return mask & ~((mask << 1) | std::exchange(carry, mask >> 63));
}

// A match has at least kMinMatchSize bytes, and overlaps its source only at a distance of TextWindow::kSize or more.
// Rules has:
//   kKeySize        Matches are found by this many bytes, up to 16. A shorter key finds more of them, but displaces the
//                   sources of long ones.
//   kDistanceBits
//   uint64_t find_anchors(const TextWindow&)    For each window in turn.
//   static bool is_searched(const TextWindow&)
template <class Rules>
class MatchFinder {
 public:
  static constexpr uint32_t kMinMatchSize = 6;

  // `text` must be padded, and have less than 2 GiB.
  explicit MatchFinder(std::string_view text)
      : text_(text),
        hash_bits_(std::clamp<unsigned>(std::bit_width(text.size() / 8), 8, kMaxHashBits)),
        entries_(size_t{1} << hash_bits_, uint32_t{1} << 31) {}

  // Calls visit(padded literals before the match, size, distance) for each match. Returns the end of the last one.
  template <class Visit>
  [[gnu::always_inline]] size_t visit_matches(Visit visit) {
    Rules rules;
    uint32_t end = 0;
    for (size_t chunk_start = 0; chunk_start < text_.size(); chunk_start += kChunkBytes) {
      const size_t candidate_count = find_candidates(chunk_start, find_anchors(chunk_start, rules));
      for (const Match& match : std::span(matches_.data(), select_matches(chunk_start, candidate_count, end))) {
        const uint32_t start = std::max(find_match_start(match), end);
        visit(std::string_view(text_.data() + end, start - end), match.end - start, match.distance);
        end = match.end;
      }
    }
    return end;
  }

 private:
  static constexpr size_t kWindowSize = TextWindow::kSize;
  static constexpr uint32_t kMaxDistance = (1 << Rules::kDistanceBits) - 1;
  static constexpr unsigned kMaxHashBits = 14;
  // The passes alternate on this much text, whose lists stay in the first-level cache.
  static constexpr size_t kChunkBytes = 4096;
  static constexpr size_t kMaxAnchorCount = kChunkBytes + kWindowSize;

  struct Match {
    uint32_t position;
    uint32_t end;
    uint32_t distance;
  };

  // Returns their count.
  [[gnu::always_inline]] size_t find_anchors(size_t chunk_start, Rules& rules) {
    const std::string_view chunk = text_.substr(chunk_start, kChunkBytes);
    uint16_t* output = anchors_.data();
    for (size_t offset = 0; offset < chunk.size(); offset += kWindowSize) {
      __builtin_prefetch(chunk.data() + offset + kChunkBytes);
      const TextWindow window(chunk.data() + offset);
      // The range divides scripts that have no spaces.
      uint64_t anchors =
          (rules.find_anchors(window) | window.match_range(0x80, 0x83)) & make_low_mask(chunk.size() - offset);
      // A window without any may repeat one byte.
      anchors |= static_cast<uint64_t>(anchors == 0);
      output = list_bit_positions(Rules::is_searched(window) ? anchors : 0, offset, output);
    }
    // A key must not depend on the padding.
    while (output != anchors_.data() && chunk_start + output[-1] + (2 * sizeof(uint64_t)) > text_.size()) --output;
    return output - anchors_.data();
  }

  [[gnu::always_inline]] static uint64_t hash_key(const char* key) {
    auto word = load_unaligned<uint64_t>(key);
    if constexpr (Rules::kKeySize <= sizeof word) {
      word &= make_low_mask(8 * Rules::kKeySize);
    } else {
      word += load_unaligned<uint64_t>(key + Rules::kKeySize - sizeof word) * 9;
    }
    return word * 0x9e3779b97f4a7c15;
  }

  // Lists the anchors whose key has probably occurred before, unless they continue the match of the previous anchor.
  // Returns their count.
  [[gnu::always_inline]] size_t find_candidates(size_t chunk_start, size_t anchor_count) {
    const char* const text = text_.data();
    uint32_t* const entries = entries_.data();
    const unsigned shift = 64 - hash_bits_;
    uint32_t* distance = distances_.data();
    *distance++ = 0;
#pragma unroll 4
    for (const uint16_t anchor : std::span(anchors_.data(), anchor_count)) {
      const size_t position = chunk_start + anchor;
      const uint64_t hash = hash_key(text + position);
      // Other bits of the hash are added above the position, so the difference is small only if they are equal.
      const uint32_t entry = position + (static_cast<uint32_t>(hash) & ~kMaxDistance);
      *distance++ = entry - std::exchange(entries[hash >> shift], entry);
    }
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

  // Keeps the candidates that extend the matched text, which ends at `end`. Returns their count.
  [[gnu::always_inline]] size_t select_matches(size_t chunk_start, size_t candidate_count, uint32_t end) {
    const char* const text = text_.data();
    const uint32_t text_size = text_.size();
    Match* output = matches_.data();
    for (const uint16_t anchor_index : std::span(candidates_.data(), candidate_count)) {
      uint32_t position = chunk_start + anchors_[anchor_index];
      uint32_t distance = distances_[anchor_index + 1];
      // find_match_start reads 8 bytes before the source.
      if (distance + sizeof(uint64_t) > position) [[unlikely]] {
        continue;
      }
      const uint32_t size = count_equal_bytes(text + position, distance);
      uint32_t match_end = position + std::min(size, distance);
      if (position + size >= text_size) [[unlikely]] {
        match_end = std::min(position + distance, text_size);
      } else if (size == kWindowSize) [[unlikely]] {
        match_end = find_long_match_end(position, distance, end);
        // Periodic text also repeats at a multiple of the distance.
        for (const uint32_t period = distance; distance < kWindowSize; distance += period) position += period;
      }
      *output = {position, match_end, distance};
      const bool is_kept = match_end >= std::max(position, end) + kMinMatchSize;
      output += static_cast<size_t>(is_kept);
      end = __builtin_unpredictable(is_kept) ? match_end : end;
    }
    return output - matches_.data();
  }

  [[gnu::always_inline]] static uint32_t count_equal_bytes(const char* text, uint32_t distance) {
    return std::countr_one(TextWindow(text).match_window(TextWindow(text - distance)));
  }

  // The time stays linear, because a match is followed to its end only if it starts near that of the matched text.
  [[gnu::always_inline]] uint32_t find_long_match_end(uint32_t position, uint32_t distance,
                                                      uint32_t matched_end) const {
    constexpr uint32_t kMaxOverlap = 4 * kWindowSize;
    uint32_t end = position + kWindowSize;
    while (end < text_.size() && position + kMaxOverlap >= matched_end) {
      const uint32_t count = count_equal_bytes(&text_[end], distance);
      end += count;
      if (count < kWindowSize) break;
    }
    return std::min<size_t>(end, text_.size());
  }

  // A match may start up to 8 bytes before its anchor.
  [[gnu::always_inline]] uint32_t find_match_start(const Match& match) const {
    const char* const previous = text_.data() + match.position - sizeof(uint64_t);
    const uint32_t equal_count =
        std::countl_zero(load_unaligned<uint64_t>(previous) ^ load_unaligned<uint64_t>(previous - match.distance)) / 8;
    const uint32_t min_start = __builtin_unpredictable(match.distance < kWindowSize) ? match.end - match.distance : 0;
    return std::max(match.position - equal_count, min_start);
  }

  const std::string_view text_;
  const unsigned hash_bits_;
  Buffer<uint32_t> entries_;
  // Of the current chunk.
  std::array<uint16_t, kMaxAnchorCount> anchors_;
  std::array<uint32_t, kMaxAnchorCount> distances_;   // The first stands for an anchor before the chunk.
  std::array<uint16_t, kMaxAnchorCount> candidates_;  // Indexes of anchors_.
  std::array<Match, kMaxAnchorCount> matches_;
};

}  // namespace wintrail::columnar
