// A Bloom filter of batch keys, with about 0.3% false positives. Keys are uniform hashes, so it needs no hash function.
#pragma once

#include <string>

#include "common/ids.h"

namespace wintrail {

struct KeyFilter {
  static constexpr size_t kBitsPerKey = 12;
  static constexpr uint32_t kProbeCount = 8;

  std::string bits;

  static KeyFilter make_empty_filter(size_t key_count) { return {std::string(8 + (key_count * kBitsPerKey / 8), 0)}; }

  // Only `high` and `middle` count, which is what KeyIndex stores in full.
  void add_key(const BatchKey& key) {
    for (uint32_t probe = 0; probe < kProbeCount; ++probe) {
      const size_t bit = select_bit(key, probe);
      bits[bit / 8] = static_cast<char>(bits[bit / 8] | (1 << (bit % 8)));
    }
  }
  // A filter without bits excludes nothing.
  bool may_contain_key(const BatchKey& key) const {
    for (uint32_t probe = 0; probe < kProbeCount && !bits.empty(); ++probe) {
      const size_t bit = select_bit(key, probe);
      if ((bits[bit / 8] & (1 << (bit % 8))) == 0) return false;
    }
    return true;
  }

 private:
  size_t select_bit(const BatchKey& key, uint32_t probe) const {
    const uint32_t hash = key.high + (probe * key.middle);
    return (uint64_t{hash} * (8 * bits.size())) >> 32;
  }
};

}  // namespace wintrail
