// Distinct integer types, so that a position cannot be passed where a block number is expected.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <map>
#include <utility>

namespace wintrail {

template <class Tag, class Integer>
struct StrongInteger {
  using Underlying = Integer;

  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(Integer initial_value) : value(initial_value) {}

  constexpr auto operator<=>(const StrongInteger&) const = default;
  constexpr StrongInteger operator+(Integer offset) const { return StrongInteger(value + offset); }
  // Saturates at zero.
  constexpr StrongInteger operator-(Integer offset) const { return StrongInteger(value > offset ? value - offset : 0); }

  template <class State>
  friend State AbslHashValue(State state, StrongInteger id) {
    return State::combine(std::move(state), id.value);
  }

  Integer value = 0;
};

using ClusterId = StrongInteger<struct ClusterIdTag, uint64_t>;
// An index into ClusterMap::nodes. Never reused.
using NodeId = StrongInteger<struct NodeIdTag, uint32_t>;
using ShardId = StrongInteger<struct ShardIdTag, uint32_t>;
// The first entry of a shard's log has position 1; position 0 is the empty log.
using Position = StrongInteger<struct PositionTag, uint64_t>;
// The first block of a shard is block 1.
using BlockNumber = StrongInteger<struct BlockNumberTag, uint64_t>;
using PartId = StrongInteger<struct PartIdTag, uint64_t>;
// Starts at 1 and grows with each restore-log.
using Epoch = StrongInteger<struct EpochTag, uint64_t>;

using Positions = std::map<ShardId, Position>;

// Identifies a batch for deduplication. 96 bits: at 40,000 pieces a second and 2.4 million keys in a shard's window,
// 64 bits would collide about once in six years, and a collision discards a batch.
struct BatchKey {
  uint32_t high = 0;
  uint32_t middle = 0;
  uint32_t low = 0;

  auto operator<=>(const BatchKey&) const = default;

  template <class State>
  friend State AbslHashValue(State state, const BatchKey& key) {
    return State::combine(std::move(state), (uint64_t{key.high} << 32) | key.middle, key.low);
  }
};

}  // namespace wintrail

template <class Tag, class Integer>
struct fmt::formatter<wintrail::StrongInteger<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(wintrail::StrongInteger<Tag, Integer> id, format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
