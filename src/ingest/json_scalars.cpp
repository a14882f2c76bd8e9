#include "ingest/json_scalars.h"

#include <array>
#include <boost/nowide/utf/utf.hpp>
#include <charconv>

#include "part/codec/byte_filter.h"

namespace wintrail {
namespace {

bool consume_prefix(std::string_view& text, char character) {
  const bool is_match = text.starts_with(character);
  text.remove_prefix(is_match ? 1 : 0);
  return is_match;
}

bool consume_digits(std::string_view& text) {
  size_t length = 0;
  while (length < text.size() && static_cast<unsigned>(text[length] - '0') < 10) ++length;
  text.remove_prefix(length);
  return length > 0;
}

// Checks only the grammar: any magnitude and precision is kept as text.
bool is_json_number(std::string_view text) {
  consume_prefix(text, '-');
  if (!consume_prefix(text, '0') && !consume_digits(text)) return false;
  if (consume_prefix(text, '.') && !consume_digits(text)) return false;
  if (consume_prefix(text, 'e') || consume_prefix(text, 'E')) {
    if (!consume_prefix(text, '+')) consume_prefix(text, '-');
    if (!consume_digits(text)) return false;
  }
  return text.empty();
}

// What each character stands for after a backslash, or 0.
constexpr auto kEscapedBytes = [] {
  std::array<char, 256> bytes{};
  constexpr std::string_view kNames = "\"\\/bfnrt";
  constexpr std::string_view kValues = "\"\\/\b\f\n\r\t";
  for (size_t index = 0; index < kNames.size(); ++index) bytes[kNames[index]] = kValues[index];
  return bytes;
}();

// `escape` starts with a backslash. Returns the end of the output, or null unless it is a \u escape of a code point.
[[gnu::noinline]] char* unescape_code_point(const char* escape, char* output) {
  namespace utf = boost::nowide::utf;
  utf::code_point code_point = 0;
  const bool is_valid = escape[1] == 'u' && std::from_chars(escape + 2, escape + 6, code_point, 16).ptr == escape + 6 &&
                        utf::is_valid_codepoint(code_point);
  return is_valid ? utf::utf_traits<char>::encode(code_point, output) : nullptr;
}

WINTRAIL_KERNEL RewrittenText unescape_windows(const char* input, char* output) {
  for (;;) {
    // JSON text inside a string has an escape every few bytes, so the common ones take no branch. Any other escape is a
    // stop, so none of their backslashes is itself escaped.
    columnar::TextWindow window(input);
    const uint64_t backslashes = window.match_byte('\\');
    const uint64_t line_feeds = window.match_byte('n') & (backslashes << 1);
    const uint64_t tabs = window.match_byte('t') & (backslashes << 1);
    const uint64_t escaped_bytes = (window.match_byte('"') & (backslashes << 1)) | line_feeds | tabs;
    const uint64_t escapes = escaped_bytes >> 1;
    const uint64_t stops = match_string_stops(input) & ~(escapes | escaped_bytes);
    const size_t length = std::countr_zero(stops);
    columnar::copy_kept_bytes(window.replace_bytes(line_feeds, '\n').replace_bytes(tabs, '\t'), escapes, output);
    if (stops == 0) {
      input += columnar::TextWindow::kSize;
      output += std::popcount(~escapes);
      continue;
    }
    input += length;
    output += length - std::popcount(escapes & (stops ^ (stops - 1)));
    if (*input != '\\') return *input == '"' ? RewrittenText{input + 1, output} : RewrittenText{};
    do {
      if (const char byte = kEscapedBytes[static_cast<uint8_t>(input[1])]; byte != 0) [[likely]] {
        *output++ = byte;
        input += 2;
      } else {
        output = unescape_code_point(input, output);
        if (output == nullptr) return {};
        input += 6;
      }
    } while (*input == '\\');
  }
}

// Each method returns false to decline.
struct ValueCompactor {
  bool copy_value(int depth) {
    if (*input == '"') return copy_string();
    if (*input != '[' && *input != '{') return copy_literal();
    const char closing = *input == '[' ? ']' : '}';
    *output++ = *input++;
    if (copy_character(closing)) return true;
    do {
      if (closing == '}' && !(copy_string() && copy_character(':'))) return false;
      skip_spaces();
      if (depth == kMaxCompactedDepth || !copy_value(depth + 1)) return false;
    } while (copy_character(','));
    return copy_character(closing);
  }

  void skip_spaces() {
    while (*input == ' ') ++input;
  }

  bool copy_character(char character) {
    skip_spaces();
    if (*input != character) return false;
    *output++ = *input++;
    return true;
  }

  bool copy_string() {
    if (!copy_character('"')) return false;
    copy_until(find_string_stop(input));
    return copy_character('"');
  }

  bool copy_literal() {
    const char* end = input;
    while (*end > ' ' && *end != ',' && *end != ']' && *end != '}') ++end;
    const std::string_view text(input, end);
    copy_until(end);
    return is_json_literal(text);
  }

  void copy_until(const char* end) { output = columnar::append_padded(output, {std::exchange(input, end), end}); }

  const char* input;
  char* output;
};

}  // namespace

bool is_json_literal(std::string_view text) {
  return is_json_number(text) || text == "true" || text == "false" || text == "null";
}

RewrittenText unescape_json_string(const char* content, char* output) {
  return columnar::run_kernel<&unescape_windows>(content, output);
}

RewrittenText compact_json_value(const char* text, char* output) {
  ValueCompactor compactor{text, output};
  return compactor.copy_value(0) ? RewrittenText{compactor.input, compactor.output} : RewrittenText{};
}

}  // namespace wintrail
