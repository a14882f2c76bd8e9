#pragma once

#include <cstring>
#include <string_view>

namespace wintrail {

// Like std::string_view::find, whose worst case is the product of the lengths, in linear time.
inline size_t find_substring(std::string_view text, std::string_view substring) {
  // The setup of memmem costs more than a short search.
  constexpr size_t kMaxShortSize = 16;
  if (substring.size() <= kMaxShortSize || text.empty()) return text.find(substring);
  const void* const found = memmem(text.data(), text.size(), substring.data(), substring.size());
  return found == nullptr ? std::string_view::npos : static_cast<const char*>(found) - text.data();
}

}  // namespace wintrail
