#include "query/pipeline/embedded_escapes.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "query/pipeline/json_scanner.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// Of JSON text within JSON strings.
constexpr int kMaxDepth = 4;

std::optional<std::string> decode_embedded_text(std::string_view text, EscapeScope scope, int depth);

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

std::string format_pattern(std::string_view pattern) {
  return fmt::format(fmt::runtime(pattern), fmt::arg("content", R"((?:[^"\\]|\\["\\/bfnrtu])*)"),
                     fmt::arg("truncated", R"((?:[^"\\\n]|\\["\\/bfnrtu])*\\?\s*$)"),
                     fmt::arg("escape_evidence", R"((?:\\u[[:xdigit:]]{4}|[\[{]\s*\\"))"),
                     fmt::arg("first", R"((?:[^\s",.:;)\]}\\]|\.+[\w/]|\\["\\/bfnrtu]))"),
                     fmt::arg("token", R"([\s,:\[\]{}]|[-+.\deE]|true|false|null|NaN|Infinity)"));
}

// True if a quoted value has a \u escape or JSON text, which shows that its backslashes are escapes.
bool has_escape_evidence(std::string_view content) {
  static const RE2 kEvidence(format_pattern("^{content}{escape_evidence}"), RE2::Latin1);
  return RE2::PartialMatch(content, kEvidence);
}

// A string after the last open bracket has closed is no JSON, as in `[10:00] "CORP\nsmith" [200]`. A comma there shows
// that the outer brackets are cut off.
class BracketTracker {
 public:
  void add_tokens(std::string_view tokens) {
    for (const char token : tokens) {
      if (token == '[' || token == '{') ++open_count_;
      if ((token == ']' || token == '}') && open_count_ > 0) --open_count_;
      if (std::string_view("[]{},").find(token) != std::string_view::npos)
        is_in_json_ = open_count_ > 0 || token == ',';
    }
  }

  bool is_in_json() const { return is_in_json_; }

 private:
  size_t open_count_ = 0;
  bool is_in_json_ = true;
};

// `json_text` must begin outside a string, unless `ignores_brackets`.
std::string decode_strings(std::string_view json_text, EscapeScope scope, int depth, bool ignores_brackets = false) {
  std::string text;
  BracketTracker brackets;
  bool is_string = false;
  for (const char* start = json_text.begin();; text += '"', is_string = !is_string) {
    bool has_escape = false;
    const char* const end = find_closing_quote(start, json_text.end(), has_escape);
    if (!is_string && !ignores_brackets) brackets.add_tokens({start, end});
    if (has_escape && (brackets.is_in_json() || has_escape_evidence({start, end}))) {
      const std::string content = decode_string_content({start, end});
      text += decode_embedded_text(content, scope, depth + 1).value_or(content);
    } else {
      text.append(start, end);
    }
    if (end == json_text.end()) return text;
    start = end + 1;
  }
}

const RE2& get_escaped_text_regex(EscapeScope scope) {
  // JSON tokens between brackets, a member of a malformed object, or a quoted logfmt value with a \u escape or JSON
  // text. Any other logfmt value may hold a literal backslash, as in Account="CORP\nsmith".
  static const std::string kCertain = R"re([\[{{](?:{token}|"{content}")*[\]}}])re"
                                      R"re(|(?:[{{,]\s*"[^"\\]*"\s*:\s*"{content}"\s*)+(?:[,\]}}]|$))re"
                                      R"re(|\w="{content}{escape_evidence}{content}")re";
  // An unclosed object or array after other text. Its first string must not begin with what usually follows a closing
  // quote, or else that of `msg="expected [" user=CORP\nsmith` would pass for an opening one.
  static const std::string kAmbiguous =
      R"re((?:[{{,]\s*"{first}[^"\\]*"\s*:|\[[\s\d.,-]*"{first}{content}")(?:{token}|"{content}")*(?:"{truncated})?)re"
      R"re(|\[[\s\d.,-]*"{first}{truncated}|)re";
  // A member that other text follows. Its closing quote may be the opening one of a later value.
  static const std::string kLoneMember = R"re(|[{{,]\s*"[^"\\]*"\s*:\s*"{content}")re";
  static const RE2 kCertainRegex(format_pattern(kCertain), RE2::Latin1);
  static const RE2 kAmbiguousRegex(format_pattern(kAmbiguous + kCertain + kLoneMember), RE2::Latin1);
  return scope == EscapeScope::kCertain ? kCertainRegex : kAmbiguousRegex;
}

// `text` begins with a bracket. Returns its size up to and including the matching one, or npos.
size_t find_container_end(std::string_view text) {
  size_t depth = 0;
  for (const char* position = text.begin(); position != text.end(); ++position) {
    if (*position == '{' || *position == '[') ++depth;
    if ((*position == '}' || *position == ']') && --depth == 0) return position + 1 - text.begin();
    bool has_escape = false;
    if (*position == '"') position = find_closing_quote(position + 1, text.end(), has_escape);
    if (position == text.end()) break;
  }
  return std::string_view::npos;
}

// True if all of `text` is the beginning of an object or an array.
bool is_truncated_json(std::string_view text) {
  static const RE2 kTokens(
      format_pattern(R"re((?:[\[{{,:]\s*"{content}"|{token})*(?:[\[{{,:]\s*(?:"{truncated}|[a-z]+))?)re"), RE2::Latin1);
  text = text.substr(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  return (text.starts_with('{') || text.starts_with('[')) && RE2::FullMatch(text, kTokens) &&
         find_container_end(text) == std::string_view::npos;
}

// Returns the size of the start of `text` that has no invalid escape, and no line feed within a string.
size_t measure_escaped_text(std::string_view text) {
  bool is_string = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] == '"') is_string = !is_string;
    if (text[offset] == '\n' && is_string) return offset;
    if (text[offset] != '\\') continue;
    if (text.substr(offset + 1, 1).find_first_of(R"("\/bfnrtu)") != 0) return offset;
    ++offset;
  }
  return text.size();
}

// See EscapeScope::kAfterOpenBracket.
std::string decode_after_open_brackets(std::string_view text, int depth) {
  static const RE2 kStart(format_pattern(R"re([\[{{](?:(?:{token})*[,\[{{])?\s*")re"), RE2::Latin1);
  static const RE2 kTokens(format_pattern(R"re((?:{token}|"{content}")*)re"), RE2::Latin1);
  std::string decoded;
  for (re2::StringPiece match; kStart.Match(text, 0, text.size(), RE2::UNANCHORED, &match, 1);) {
    WorkGuard::count_work(text.size());
    const auto start = static_cast<size_t>(match.data() - text.data());
    decoded += text.substr(0, start);
    text.remove_prefix(start);
    const size_t end = find_container_end(text);
    const bool is_closed = end != std::string_view::npos && RE2::FullMatch(text.substr(0, end), kTokens);
    const size_t size = is_closed ? end : measure_escaped_text(text);
    decoded += decode_strings(text.substr(0, size), EscapeScope::kAfterOpenBracket, depth, /*ignores_brackets=*/true);
    text.remove_prefix(size);
  }
  return decoded.append(text);
}

std::optional<std::string> decode_embedded_text(std::string_view text, EscapeScope scope, int depth) {
  if (depth == kMaxDepth || text.find('\\') == std::string_view::npos) return std::nullopt;
  WorkGuard::count_work(text.size());
  if (is_truncated_json(text)) return decode_strings(text, scope, depth);
  if (scope == EscapeScope::kAfterOpenBracket) return decode_after_open_brackets(text, depth);
  const RE2& regex = get_escaped_text_regex(scope);
  std::string decoded;
  size_t decoded_end = 0;
  size_t offset = 0;
  for (re2::StringPiece match; regex.Match(text, offset, text.size(), RE2::UNANCHORED, &match, 1);) {
    WorkGuard::count_work(text.size() - offset);
    const auto start = static_cast<size_t>(match.data() - text.data());
    offset = start + match.size();
    if (match.find('\\') == re2::StringPiece::npos) continue;
    decoded += text.substr(decoded_end, start - decoded_end);
    decoded += decode_strings(text.substr(start, match.size()), scope, depth);
    decoded_end = offset;
  }
  return decoded_end == 0 ? std::nullopt : std::optional(decoded.append(text.substr(decoded_end)));
}

}  // namespace

std::string decode_json_escapes(std::string_view json_text, EscapeScope scope) {
  return decode_strings(json_text, scope, 0);
}

std::optional<std::string> decode_embedded_escapes(std::string_view text, EscapeScope scope) {
  return decode_embedded_text(text, scope, 0);
}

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
