// Converts between UTF-8 and code points. As in Go, anything invalid becomes U+FFFD.
#pragma once

#include <boost/nowide/utf/utf.hpp>
#include <iterator>
#include <string>
#include <string_view>

namespace wintrail {

inline constexpr char32_t kReplacementCharacter = 0xfffd;

inline void append_code_point(std::string& output, char32_t code_point) {
  namespace utf = boost::nowide::utf;
  utf::utf_traits<char>::encode(utf::is_valid_codepoint(code_point) ? code_point : kReplacementCharacter,
                                std::back_inserter(output));
}

inline std::u32string decode_code_points(std::string_view text) {
  namespace utf = boost::nowide::utf;
  std::u32string code_points;
  for (const char* position = text.begin(); position != text.end();) {
    const char* const start = position;
    const char32_t code_point = utf::utf_traits<char>::decode(position, text.end());
    const bool is_valid = utf::is_valid_codepoint(code_point);
    if (!is_valid) position = start + 1;
    code_points.push_back(is_valid ? code_point : kReplacementCharacter);
  }
  return code_points;
}

inline std::string encode_code_points(std::u32string_view code_points) {
  std::string text;
  for (const char32_t code_point : code_points) append_code_point(text, code_point);
  return text;
}

}  // namespace wintrail
