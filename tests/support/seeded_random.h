// Random choices that depend only on the seed. The standard distributions differ between library versions.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

#include "common/time.h"

namespace wintrail {

class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  uint64_t draw_index(uint64_t count) { return engine_() % count; }
  // Inclusive at both ends.
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + draw_index(max - min + 1); }
  bool draw_bool(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(Duration min, Duration max) { return Duration(draw_integer(min.count(), max.count())); }
  // At most `max`, and spread over four orders of magnitude below it.
  Duration draw_skewed_duration(Duration max) { return draw_duration(0s, max / (int64_t{1} << draw_index(12))); }

  template <class T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_index(elements.size())];
  }
  template <class Container>
  const auto& draw_element(const Container& elements) {
    return elements[draw_index(elements.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace wintrail
