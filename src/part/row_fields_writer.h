// Writes the fields of one row in the layout of row_batch_format.h.
#pragma once

#include "part/codec/simd.h"
#include "part/row_batch.h"
#include "part/row_batch_format.h"

namespace wintrail::columnar {

// Of the texts that are passed to a writer.
enum class Padding : uint8_t { kAbsent, kPresent };

// `destination` must be padded. Returns the end of the copy.
template <Padding kPadding>
[[gnu::always_inline]] inline char* append_text(char* destination, std::string_view text) {
  return kPadding == Padding::kPresent ? append_short_text(destination, text) : copy_to_padded(destination, text);
}

// Writes one shape.
class ShapeWriter {
 public:
  // `hash` is that of the keys before `output`.
  explicit ShapeWriter(char* output, uint64_t hash = 0) : output_(output), hash_(hash) {}

  // The key has the parent of the key before it.
  template <Padding kPadding = Padding::kAbsent>
  [[gnu::always_inline]] void add_key(std::string_view leaf, uint32_t kind) {
    *output_++ = static_cast<char>(kind);
    add_leaf<kPadding>(leaf, kind);
  }
  template <Padding kPadding = Padding::kAbsent>
  [[gnu::always_inline]] void add_key(std::string_view parent, std::string_view leaf, uint32_t kind) {
    *output_++ = static_cast<char>(kind | kNewParentFlag);
    add_text<kPadding>(parent);
    add_leaf<kPadding>(leaf, kind);
  }

  char* get_end() const { return output_; }
  // Of the kinds and the sizes.
  uint64_t get_hash() const { return hash_; }

 private:
  template <Padding kPadding>
  [[gnu::always_inline]] void add_text(std::string_view text) {
    output_ = append_text<kPadding>(store_varint(output_, text.size()), text);
  }
  template <Padding kPadding>
  [[gnu::always_inline]] void add_leaf(std::string_view leaf, uint32_t kind) {
    add_text<kPadding>(leaf);
    hash_ = std::rotl(hash_, 7) + (leaf.size() << kKeyKindBits) + kind;
  }

  char* output_;
  uint64_t hash_;
};

// Writes the record and the hex values of one row.
struct ValueWriter {
  static_assert(kMaxHexFieldLength <= ShortTextWindow::kSize);

  // Returns kHexKindFlag or 0. The value is written to both outputs and one keeps it, which avoids an unpredictable
  // branch.
  template <Padding kPadding = Padding::kAbsent>
  [[gnu::always_inline]] uint32_t add_value(std::string_view value) {
    const size_t size = value.size();
    char* const copy = store_record_length(record_end, size);
    if (size < kMinHexFieldLength || size > kMaxHexFieldLength) {
      record_end = append_text<kPadding>(copy, value);
      return 0;
    }
    const auto window =
        kPadding == Padding::kPresent ? ShortTextWindow(value.begin()) : ShortTextWindow::load_unpadded(value);
    window.store_bytes(copy);
    *hex_end = static_cast<char>(size);
    window.store_bytes(hex_end + 1);
    const size_t hex_length = std::countr_one(window.match_hex_digits());
    const size_t is_hex = hex_length >= size ? 1 : 0;
    hex_end += (1 + size) & (0 - is_hex);
    record_end += (1 + size) & (is_hex - 1);
    return is_hex * kHexKindFlag;
  }

  char* record_end;
  char* hex_end;
};

}  // namespace wintrail::columnar
