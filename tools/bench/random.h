#pragma once

#include <cstdint>
#include <iterator>

namespace wintrail::bench {

// wyrand: one multiplication per value. Seeding is free, so an instance also serves as a hash of its seed.
class Random {
 public:
  explicit Random(uint64_t seed, uint64_t stream = 0) : state_(seed ^ fold_product(stream + 1, kIncrement)) {}

  uint64_t draw_bits() {
    state_ += kIncrement;
    return fold_product(state_, state_ ^ 0xe7037ed1a0b428db);
  }
  uint64_t draw_below(uint64_t bound) { return (__uint128_t{draw_bits()} * bound) >> 64; }
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

  // Scales `bound` by the product of three uniform fractions, so the mean is bound / 8.
  uint64_t draw_skewed(uint32_t bound) {
    constexpr uint64_t kMask = (1 << 21) - 1;
    const uint64_t bits = draw_bits();
    return (__uint128_t{(bits & kMask) * ((bits >> 21) & kMask) * ((bits >> 42) & kMask)} * bound) >> 63;
  }

  const auto& draw_item(const auto& items) { return items[draw_below(std::size(items))]; }
  const auto& draw_skewed_item(const auto& items) { return items[draw_skewed(std::size(items))]; }

 private:
  static constexpr uint64_t kIncrement = 0xa0761d6478bd642f;

  static uint64_t fold_product(uint64_t left, uint64_t right) {
    const __uint128_t product = __uint128_t{left} * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

  uint64_t state_;
};

}  // namespace wintrail::bench
