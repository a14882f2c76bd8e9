#include "query/pipeline/embedded_escapes.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "query/pipeline/json_scanner.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// Of JSON text within JSON strings.
constexpr int kMaxDepth = 4;

std::optional<std::string> decode_embedded_text(std::string_view text, int depth);

// Moves a \u escape from the front of `text` to `output`, if there is one.
bool consume_code_point(std::string_view& text, std::string& output) {
  const size_t old_size = text.size();
  unescape_code_point(text, output);
  return text.size() < old_size;
}

// Unlike unescape_json_string, takes an invalid escape for the character after the backslash.
std::string decode_string_content(std::string_view content) {
  std::string text;
  while (!content.empty()) {
    const bool is_escape = content[0] == '\\' && content.size() > 1;
    if (is_escape && consume_code_point(content, text)) continue;
    if (is_escape) content.remove_prefix(1);
    const size_t index = is_escape ? kEscapeLetters.find(content[0]) : std::string_view::npos;
    text += index == std::string_view::npos ? content[0] : kEscapedCharacters[index];
    content.remove_prefix(1);
  }
  return text;
}

// Treats the text between any two unescaped quotes as a string, since only a string has escapes.
std::string decode_strings(std::string_view json_text, int depth) {
  std::string text;
  for (const char* start = json_text.begin();; text += '"') {
    bool has_escape = false;
    const char* const end = find_closing_quote(start, json_text.end(), has_escape);
    if (has_escape) {
      const std::string content = decode_string_content({start, end});
      text += decode_embedded_text(content, depth + 1).value_or(content);
    } else {
      text.append(start, end);
    }
    if (end == json_text.end()) return text;
    start = end + 1;
  }
}

// Matches JSON text, and the quoted logfmt values whose backslashes are certain to be escapes.
std::string make_escaped_text_pattern() {
  // A string or an array that the text's end truncates needs more evidence than a complete one, because the closing
  // quote of `msg="expected [" user=CORP\nsmith` would pass for an opening one.
  return fmt::format(
      R"re((?:^\s*\[+\s*"|"\s*:\s*\[+\s*"|\[\s*"\w)(?:{content}"\s*,\s*")*(?:{content}"[\s,]*$|{truncated}))re"
      // JSON tokens between brackets.
      R"re(|[\[{{](?:[\s,:\[\]{{}}]|"{content}"|[-+.\deE]|true|false|null|NaN|Infinity)*[\]}}])re"
      // A member of a malformed or truncated object.
      R"re(|[{{,]\s*"[^"\\]*"\s*:\s*"{content}"|[{{,]\s*"[\w@$\x80-\xff][^"\\]*"\s*:\s*"{truncated})re"
      // A logfmt value with a \u escape or JSON text. Any other may hold a literal backslash: Account="CORP\nsmith".
      R"re(|\w="{content}(?:\\u[[:xdigit:]]{{4}}|[\[{{]\s*\\")(?:{content}"|{truncated}))re",
      fmt::arg("content", R"((?:[^"\\]|\\["\\/bfnrtu])*)"),
      fmt::arg("truncated", R"((?:[^"\\\n]|\\["\\/bfnrtu])*\\?\s*$)"));
}

std::optional<std::string> decode_embedded_text(std::string_view text, int depth) {
  if (depth == kMaxDepth || text.find('\\') == std::string_view::npos) return std::nullopt;
  static const std::string kPattern = make_escaped_text_pattern();
  static const re2::LazyRE2 kEscapedText = {kPattern.c_str(), RE2::Latin1};
  // A string that was abbreviated within the text, as in `body={"a":"b... user=CORP\nsmith`.
  static const re2::LazyRE2 kPairAfterEllipsis = {R"((?:\.\.\.|\xe2\x80\xa6)[^"]*\s[\w.]+=[^"]*$)", RE2::Latin1};
  std::string decoded;
  size_t decoded_end = 0;
  size_t offset = 0;
  for (re2::StringPiece match; kEscapedText->Match(text, offset, text.size(), RE2::UNANCHORED, &match, 1);) {
    WorkGuard::count_work(text.size() - offset);
    const auto start = static_cast<size_t>(match.data() - text.data());
    offset = start + match.size();
    if (match.find('\\') == re2::StringPiece::npos || RE2::PartialMatch(match, *kPairAfterEllipsis)) continue;
    decoded += text.substr(decoded_end, start - decoded_end);
    decoded += decode_strings(text.substr(start, match.size()), depth);
    decoded_end = offset;
  }
  return decoded_end == 0 ? std::nullopt : std::optional(decoded.append(text.substr(decoded_end)));
}

}  // namespace

std::string decode_json_escapes(std::string_view json_text) { return decode_strings(json_text, 0); }

std::optional<std::string> decode_embedded_escapes(std::string_view text) { return decode_embedded_text(text, 0); }

std::string decode_non_ascii_escapes(std::string_view text) {
  std::string decoded;
  for (size_t offset = 0; (offset = text.find("\\u")) != std::string_view::npos;) {
    decoded += text.substr(0, offset);
    text.remove_prefix(offset);
    std::string_view remainder = text;
    std::string character;
    if (consume_code_point(remainder, character) && character.size() > 1) {
      // Each level of nesting doubles the backslash.
      decoded.erase(decoded.find_last_not_of('\\') + 1).append(character);
      text = remainder;
    } else {
      decoded += text.substr(0, 2);
      text.remove_prefix(2);
    }
  }
  return decoded.append(text);
}

}  // namespace wintrail
