#include "common/go_string.h"

#include <absl/strings/escaping.h>

namespace wintrail {

// C gives \x any number of digits, and Go exactly two, so each escape is decoded by itself.
Result<std::string> unescape_go_string(std::string_view content) {
  std::string text;
  std::string decoded;
  std::string problem;
  while (!content.empty()) {
    const size_t length = content.starts_with("\\x") ? 4 : content.find('\\', content.starts_with('\\') ? 2 : 1);
    const std::string_view piece = content.substr(0, length);
    if (!absl::CUnescape({piece.data(), piece.size()}, &decoded, &problem))
      return Error{ErrorCode::kBadRequest, problem};
    text += decoded;
    content.remove_prefix(piece.size());
  }
  return text;
}

}  // namespace wintrail
