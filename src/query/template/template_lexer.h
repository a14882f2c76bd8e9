#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

struct TemplateToken {
  enum class Kind : uint8_t {
    kText,  // Outside the actions.
    kActionEnd,
    kIdentifier,
    kMember,    // .name, or the dot alone.
    kVariable,  // $name, or $ alone.
    kString,
    kNumber,
    kSymbol,
    kEnd,
  };

  Kind kind = Kind::kEnd;
  std::string text;  // Unescaped, for a string.
  bool follows_space = false;
};

// Leaves out comments and the white space that {{- and -}} trim. The last token is kEnd. Throws Failure(kBadRequest).
std::vector<TemplateToken> split_template(std::string_view source);

}  // namespace wintrail
