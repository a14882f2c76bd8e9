#include "common/utf8.h"

#include <simdjson.h>

#include <boost/nowide/utf/utf.hpp>
#include <cstring>

namespace wintrail {
namespace {

// Most strings are short and ASCII, for which this is several times faster than a call of the vectorised validator.
bool is_ascii(std::string_view text) {
  uint64_t bits = 0;
  const auto load_word = [&](size_t offset) {
    uint64_t word = 0;
    std::memcpy(&word, &text[offset], sizeof word);
    bits |= word;
  };
  if (text.size() < sizeof bits) {
    for (const char byte : text) bits |= static_cast<uint8_t>(byte);
  } else {
    for (size_t offset = 0; offset + sizeof bits < text.size(); offset += sizeof bits) load_word(offset);
    load_word(text.size() - sizeof bits);
  }
  return (bits & 0x8080'8080'8080'8080) == 0;
}

}  // namespace

bool is_valid_utf8(std::string_view text) {
  return (text.size() <= 128 && is_ascii(text)) || simdjson::validate_utf8(text);
}

std::string repair_utf8(std::string_view text, size_t spare_capacity) {
  namespace utf = boost::nowide::utf;
  std::string output;
  for (const char* start = text.begin(); start != text.end();) {
    const char* end = start;
    const bool is_valid = utf::is_valid_codepoint(utf::utf_traits<char>::decode(end, text.end()));
    output += is_valid ? std::string_view(start, end) : "\xef\xbf\xbd";
    start = is_valid ? end : start + 1;
  }
  output.reserve(output.size() + spare_capacity);
  return output;
}

}  // namespace wintrail
