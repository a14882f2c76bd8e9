// A message is stored as a template and its variables. The template is the text with a placeholder byte for each
// variable, followed by a trailer. There are two kinds of variable:
//
// - A hex value is a maximal run of [0-9a-f] with at least 8 bytes and a letter, or a group of a UUID.
// - A number is up to 8 decimal digits, in bijective numeration, which preserves leading zeros.
//
// Variables replace the first placeholders; bytes after those are literal whatever their value.
#pragma once

#include <cstdint>
#include <string_view>

#include "part/codec/string_list.h"

namespace wintrail::columnar {

inline constexpr uint8_t kNumberPlaceholder = 0xfe;
inline constexpr uint8_t kHexPlaceholder = 0xfd;

inline constexpr size_t kMaxNumberDigits = 8;
inline constexpr size_t kMinHexValueLength = 8;
inline constexpr size_t kMinUuidGroupLength = 4;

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

// Inverts MessageSplitter. The variables start at `numbers` and at hex_values[first_hex_index]. Sets `message`.
void render_message(MessageTemplate message_template, const uint32_t* numbers, const StringList& hex_values,
                    size_t first_hex_index, ByteBuffer& message);

}  // namespace wintrail::columnar
