// A message is stored as a template and its variables. The template is the text with a placeholder byte for each
// variable, followed by a trailer. There are two kinds of variable:
//
// - A hex value is a maximal run of [0-9a-f] with at least 8 bytes and a letter, or a group of a UUID.
// - A number is up to 8 decimal digits, in bijective numeration, which preserves leading zeros.
//
// Variables replace the first placeholders; bytes after those are literal whatever their value.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/string_list.h"
#include "part/granule/number_text.h"

namespace wintrail::columnar {

inline constexpr uint8_t kNumberPlaceholder = 0xfe;
inline constexpr uint8_t kHexPlaceholder = 0xfd;

inline constexpr size_t kMinHexValueLength = 8;
inline constexpr size_t kMinUuidGroupLength = 4;

inline bool is_placeholder(uint8_t byte) { return byte == kHexPlaceholder || byte == kNumberPlaceholder; }

struct PlaceholderCounts {
  uint32_t number_count = 0;
  uint32_t hex_count = 0;
};

// `text` must be padded.
WINTRAIL_KERNEL PlaceholderCounts count_placeholders(std::string_view text) {
  PlaceholderCounts counts;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const TextWindow window(&text[offset]);
    counts.number_count += std::popcount(window.match_byte(kNumberPlaceholder) & make_low_mask(text.size() - offset));
    counts.hex_count += std::popcount(window.match_byte(kHexPlaceholder) & make_low_mask(text.size() - offset));
  }
  return counts;
}

// `text` must be padded.
WINTRAIL_KERNEL bool has_placeholder(std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    if ((TextWindow(&text[offset]).match_range(kHexPlaceholder, kNumberPlaceholder) &
         make_low_mask(text.size() - offset)) != 0)
      return true;
  }
  return false;
}

// Hashes the context of the placeholder at `position` of padded `text`, which is the 8 bytes before it, to `bit_count`
// bits.
inline uint32_t hash_number_context(std::string_view text, size_t position, unsigned bit_count) {
  const uint64_t context = position >= 8   ? load_unaligned<uint64_t>(&text[position - 8])
                           : position == 0 ? 0
                                           : load_unaligned<uint64_t>(text.data()) << (64 - (8 * position));
  return (context * 0x9e3779b97f4a7c15) >> (64 - bit_count);
}

// Whether a padded message or template starts like a JSON object or a logfmt pair.
[[gnu::always_inline]] inline bool may_be_structured(std::string_view text) {
  const TextWindow window(text.begin());
  return (window.match_byte('{') & 1) != 0 ||
         std::countr_zero(window.match_byte('=')) <= std::countr_zero(window.match_byte(' '));
}

// A view of an entry in a granule's template dictionary.
class MessageTemplate {
 public:
  static constexpr size_t kTrailerBytes = 2;
  static constexpr uint32_t kMaxNumberCount = 255;
  static constexpr uint32_t kMaxHexCount = 127;
  static constexpr uint32_t kTextIdsFlag = 128;

  // `entry` has at least kTrailerBytes.
  explicit MessageTemplate(std::string_view entry) : text_(entry.data(), entry.size() - kTrailerBytes) {}

  std::string_view get_text() const { return text_; }
  uint32_t get_number_count() const { return get_trailer()[0]; }
  uint32_t get_hex_count() const { return get_trailer()[1] & kMaxHexCount; }
  bool has_variables() const { return get_number_count() + get_hex_count() > 0; }
  // If false, each id token of the message is a whole hex value.
  bool has_text_ids() const { return (get_trailer()[1] & kTextIdsFlag) != 0; }

 private:
  const uint8_t* get_trailer() const { return reinterpret_cast<const uint8_t*>(text_.data()) + text_.size(); }

  std::string_view text_;
};

// False if a placeholder byte of the template stands for itself, which takes invalid UTF-8.
WINTRAIL_KERNEL bool has_only_variable_placeholders(MessageTemplate message_template) {
  const PlaceholderCounts counts = count_placeholders(message_template.get_text());
  return counts.number_count == message_template.get_number_count() &&
         counts.hex_count == message_template.get_hex_count();
}

// Writes `text` with its variables, and returns the end. `number_texts` is from format_numbers. All ranges must be
// padded.
WINTRAIL_KERNEL char* substitute_variables(std::string_view text, std::span<const uint64_t> number_texts,
                                           const StringList& hex_values, size_t hex_index, size_t hex_end,
                                           char* output) {
  size_t literal_start = 0;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    uint64_t placeholders = TextWindow(&text[offset]).match_range(kHexPlaceholder, kNumberPlaceholder) &
                            make_low_mask(text.size() - offset);
    for (; placeholders != 0; placeholders &= placeholders - 1) {
      const size_t position = offset + std::countr_zero(placeholders);
      const bool is_number = static_cast<uint8_t>(text[position]) == kNumberPlaceholder;
      if (is_number ? number_texts.empty() : hex_index == hex_end) continue;
      output = append_short_text(output, {&text[literal_start], position - literal_start});
      literal_start = position + 1;
      if (is_number) {
        output = append_number_text(output, number_texts.front());
        number_texts = number_texts.subspan(1);
      } else {
        output = append_short_text(output, hex_values[hex_index++]);
      }
    }
  }
  return append_short_text(output, {text.data() + literal_start, text.size() - literal_start});
}

// Inverts MessageSplitter. The variables start at padded `numbers` and at hex_values[first_hex_index]. Sets `message`.
void render_message(MessageTemplate message_template, const uint32_t* numbers, const StringList& hex_values,
                    size_t first_hex_index, ByteBuffer& message);

}  // namespace wintrail::columnar
