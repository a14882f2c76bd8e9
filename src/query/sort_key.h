// A total order of doubles, as integers. As in Loki's percentiles, NaN comes first.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>

namespace wintrail {

inline constexpr uint64_t kDoubleSignBit = uint64_t{1} << 63;

inline uint64_t make_sort_key(double value) {
  if (std::isnan(value)) return 0;
  const auto bits = std::bit_cast<uint64_t>(value);
  return (bits & kDoubleSignBit) != 0 ? ~bits : bits | kDoubleSignBit;
}

inline double get_sort_key_value(uint64_t key) {
  return std::bit_cast<double>((key & kDoubleSignBit) != 0 ? key ^ kDoubleSignBit : ~key);
}

}  // namespace wintrail
