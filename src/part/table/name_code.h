#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "part/column.h"

namespace wintrail::columnar {

// Computes the NameCode of a concatenation. Its top bits are the last six characters, last first, and the others a
// hash. So keys in code order are grouped by suffix, which usually says what their values look like.
class NameCoder {
 public:
  constexpr NameCoder& append(std::string_view text) {
    for (const uint8_t byte : text) {
      const uint64_t symbol = kSymbols[byte];
      if (symbol == 0) continue;
      suffix_ = (suffix_ >> kSymbolBits) | (symbol << (64 - kSymbolBits));
      hash_ = (hash_ + symbol) * 0x9e3779b97f4a7c15;
    }
    return *this;
  }
  constexpr NameCode get_code() const {
    return NameCode{(suffix_ >> kHashBits << kHashBits) | (hash_ >> (64 - kHashBits))};
  }

  // Returns false only if no name that ends with `text` has `code`.
  static bool can_end_with(NameCode code, std::string_view text) {
    auto suffix = static_cast<uint64_t>(code);
    for (size_t count = 1; count <= std::min<size_t>(text.size(), (64 - kHashBits) / kSymbolBits); ++count) {
      const uint64_t symbol = kSymbols[static_cast<uint8_t>(text[text.size() - count])];
      if (symbol == 0) continue;
      if (symbol != suffix >> (64 - kSymbolBits)) return false;
      suffix <<= kSymbolBits;
    }
    return true;
  }

 private:
  static constexpr unsigned kSymbolBits = 6;
  static constexpr unsigned kHashBits = 28;
  // From 1 for ASCII letters and digits, and 0 for other bytes.
  static constexpr auto kSymbols = [] {
    std::array<uint8_t, 256> symbols{};
    constexpr std::string_view kCharacters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    for (uint8_t symbol = 0; const uint8_t byte : kCharacters) symbols[byte] = ++symbol;
    return symbols;
  }();

  uint64_t suffix_ = 0;
  uint64_t hash_ = 0;
};

}  // namespace wintrail::columnar
