#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "part/id_token.h"

namespace wintrail {

bool has_id_after_escape(std::string_view text) {
  constexpr size_t kEscapeSize = 6;
  for (size_t offset = 0; (offset = text.find("\\u", offset)) != std::string_view::npos; ++offset) {
    if (text.size() - offset < kEscapeSize) break;
    const char* const word = &text[offset + kEscapeSize];
    unsigned code = 0;
    if (std::from_chars(&text[offset + 2], word, code, 16).ptr != word) continue;
    if (code == '_') return true;
    if (code <= '~' && kCommonlyEscapedCharacters.find(static_cast<char>(code)) != std::string_view::npos) continue;
    const char* const end =
        std::find_if(word, text.end(), [](char byte) { return !absl::ascii_isalnum(byte) && byte != '_'; });
    if (std::cmp_greater_equal(end - word, kMinIdTokenLength) && std::any_of(word, end, absl::ascii_isdigit))
      return true;
  }
  return false;
}

}  // namespace wintrail
