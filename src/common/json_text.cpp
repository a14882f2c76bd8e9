#include "common/json_text.h"

#include <cstdint>
#include <cstring>

namespace wintrail {
namespace {

// Sixteen bytes are a baseline vector on every supported processor, so this needs no run-time selection.
using ByteVector = uint8_t __attribute__((vector_size(16)));

bool is_escape_needed(uint8_t byte) { return byte < 0x20 || byte == '"' || byte == '\\'; }

// Returns the index of the first byte at or after `index` that needs an escape, or text.size().
size_t find_escape(std::string_view text, size_t index) {
  for (; index + sizeof(ByteVector) <= text.size(); index += sizeof(ByteVector)) {
    ByteVector bytes;
    std::memcpy(&bytes, &text[index], sizeof bytes);
    if (__builtin_reduce_or((bytes < 0x20) | (bytes == '"') | (bytes == '\\')) != 0) break;
  }
  while (index < text.size() && !is_escape_needed(text[index])) ++index;
  return index;
}

void append_escape(std::string& output, char character) {
  static constexpr std::string_view kCharacters = "\"\\\n\r\t\b\f";
  static constexpr std::string_view kLetters = "\"\\nrtbf";
  static constexpr std::string_view kHexDigits = "0123456789abcdef";
  if (const size_t index = kCharacters.find(character); index != std::string_view::npos) {
    output += {'\\', kLetters[index]};
  } else {
    output += {'\\', 'u', '0', '0', kHexDigits[character >> 4], kHexDigits[character & 0xf]};
  }
}

}  // namespace

void append_json_escaped(std::string& output, std::string_view text) {
  for (size_t start = 0; start < text.size();) {
    const size_t end = find_escape(text, start);
    output.append(text, start, end - start);
    if (end < text.size()) append_escape(output, text[end]);
    start = end + 1;
  }
}

}  // namespace wintrail
