// A regular expression as a position automaton: each state consumes one byte, and lists its successors in the order in
// which RE2 prefers them. It describes only ASCII text. RE2 defines the bytes of each character class.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace wintrail {

// What an assertion can tell about the byte on one side of a boundary.
enum class ByteKind : uint8_t { kTextEdge, kWord, kOther };
inline constexpr size_t kByteKindCount = 3;

struct RegexProgram {
  static constexpr size_t kMaxPositionCount = 256;
  static constexpr size_t kMaxGroupCount = 32;
  // It consumes the bytes before a match, and its edges are also those at the start of the text.
  static constexpr uint32_t kSearchPosition = 0;
  // It consumes nothing, and has no edges.
  static constexpr uint32_t kMatchPosition = 1;

  using ByteSet = std::bitset<128>;

  struct Edge {
    uint32_t target = 0;
    // Bits 2i and 2i + 1 are set if the edge starts and ends group i of those that are captured.
    uint64_t tags = 0;
  };

  struct Position {
    std::span<const Edge> get_edges(ByteKind before, ByteKind after) const {
      return edges[static_cast<size_t>(before)][static_cast<size_t>(after)];
    }

    ByteSet bytes;
    std::array<std::array<std::vector<Edge>, kByteKindCount>, kByteKindCount> edges;
  };

  std::vector<Position> positions;
  // If false, kWord and kOther have the same edges.
  bool has_word_assertion = false;
};

// RE2 must have accepted `expression`. `group_indexes` has the number of each group to capture. Returns std::nullopt if
// the program would be too large, or for rare syntax, such as (?m) or a loop over what may be empty.
std::optional<RegexProgram> compile_regex_program(std::string_view expression, std::span<const int> group_indexes);

}  // namespace wintrail
