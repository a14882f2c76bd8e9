#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <clocale>
#include <cwctype>

#include "common/result.h"
#include "query/pipeline/code_points.h"
#include "query/pipeline/text_search.h"
#include "query/template/template_functions.h"

namespace wintrail {
namespace {

using Call = TemplateCall;
using Value = TemplateValue;

constexpr std::string_view kSpaces =
    " \t\n\v\f\r\u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008"
    "\u2009\u200a\u2028\u2029\u202f\u205f\u3000";

locale_t get_unicode_locale() {
  static const locale_t kLocale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (kLocale == nullptr) throw_failure(ErrorCode::kUnsupported, "non-ASCII letter cases need the locale C.UTF-8");
  return kLocale;
}

char32_t convert_letter_case(char32_t letter, bool is_upper) {
  if (letter < 0x80) return is_upper ? absl::ascii_toupper(letter) : absl::ascii_tolower(letter);
  return (is_upper ? towupper_l : towlower_l)(letter, get_unicode_locale());
}

template <bool kIsUpper>
Value convert_case(const Call& call) {
  std::u32string letters = decode_code_points(call.get_text(0));
  for (char32_t& letter : letters) letter = convert_letter_case(letter, kIsUpper);
  return encode_code_points(letters);
}

Value capitalize_words(const Call& call) {
  std::u32string letters = decode_code_points(call.get_text(0));
  bool is_in_word = false;
  for (char32_t& letter : letters) {
    if (!is_in_word) letter = convert_letter_case(letter, /*is_upper=*/true);
    is_in_word = letter >= 0x80 || letter == '_' || absl::ascii_isalnum(letter);
  }
  return encode_code_points(letters);
}

Value trim_characters(std::string_view text, std::string_view characters, bool trims_left, bool trims_right) {
  std::u32string kept = decode_code_points(text);
  std::u32string trimmed = decode_code_points(characters);
  std::ranges::sort(trimmed);
  const auto is_kept = [&](char32_t character) { return !std::ranges::binary_search(trimmed, character); };
  if (trims_right) kept.erase(std::find_if(kept.rbegin(), kept.rend(), is_kept).base(), kept.end());
  if (trims_left) kept.erase(kept.begin(), std::ranges::find_if(kept, is_kept));
  return encode_code_points(kept);
}

Value trim_prefix(const std::string& text, const std::string& prefix) {
  return std::string(absl::StripPrefix(text, prefix));
}
Value trim_suffix(const std::string& text, const std::string& suffix) {
  return std::string(absl::StripSuffix(text, suffix));
}

// A negative `max_count` is no limit. An empty `old_text` occurs before each character and at the end.
Value replace_text(const Call& call, std::string_view text, std::string_view old_text, std::string_view new_text,
                   int64_t max_count) {
  std::string result;
  for (bool is_first = true; max_count != 0; max_count -= max_count > 0 ? 1 : 0, is_first = false) {
    size_t offset = old_text.empty() && !is_first ? 1 : find_substring(text, old_text);
    if (offset > text.size()) break;
    while (old_text.empty() && offset < text.size() && (static_cast<uint8_t>(text[offset]) & 0xc0) == 0x80) ++offset;
    call.check_result_size(result.append(text.substr(0, offset)).append(new_text).size());
    text.remove_prefix(offset + old_text.size());
  }
  return result.append(text);
}

// Keeps the first `length` elements, or the last ones if `length` is negative.
template <class Text>
Text truncate_text(const Text& text, int64_t length) {
  return length < 0 ? text.substr(std::max<int64_t>(std::ssize(text) + length, 0)) : text.substr(0, length);
}

// Loki counts bytes here, and the native dialect characters.
Value truncate_argument(const Call& call) {
  if (call.line.get_dialect() == logql::Dialect::kLoki) return truncate_text(call.get_text(1), call.get_integer(0));
  return encode_code_points(truncate_text(decode_code_points(call.get_text(1)), call.get_integer(0)));
}

Value take_substring(const Call& call) {
  const std::string& text = call.get_text(2);
  const int64_t start = call.get_integer(0);
  int64_t end = call.get_integer(1);
  if (start >= 0 && (end < 0 || end > std::ssize(text))) end = std::ssize(text);
  if (start > end || end < 0 || end > std::ssize(text)) {
    throw_failure(ErrorCode::kBadRequest, "the slice [{}:{}] is outside the length {}", start, end, text.size());
  }
  return text.substr(0, end).substr(std::max<int64_t>(start, 0));
}

std::string repeat_text(const Call& call, std::string_view text, int64_t count) {
  if (count < 0) throw_failure(ErrorCode::kBadRequest, "the count {} is negative", count);
  call.check_result_size(std::min<uint64_t>(count, UINT32_MAX) * text.size());
  std::string result;
  for (; count > 0 && !text.empty(); --count) result.append(text);
  return result;
}

template <bool kIsLeft>
Value align_text(const Call& call) {
  const int64_t width = call.get_integer(0);
  const std::string& text = call.get_text(1);
  if (width <= 0) return width == 0 ? "" : text;
  const std::u32string characters = decode_code_points(text);
  if (width < std::ssize(characters)) return encode_code_points(truncate_text(characters, kIsLeft ? width : -width));
  const std::string padding = repeat_text(call, " ", width - std::ssize(characters));
  return kIsLeft ? text + padding : padding + text;
}

template <bool kStartsLine>
Value indent_text(const Call& call) {
  const std::string line_start = "\n" + repeat_text(call, " ", call.get_integer(0));
  return line_start.substr(kStartsLine ? 0 : 1) +
         convert_to_text(replace_text(call, call.get_text(1), "\n", line_start, -1));
}

// As in Loki, invalid input gives a message instead of an error.
Value decode_base64(const Call& call) {
  std::string& encoded = call.get_text(0);
  std::erase_if(encoded, [](char character) { return character == '\n' || character == '\r'; });
  const auto is_digit = [](char character) {
    return absl::ascii_isalnum(character) || character == '+' || character == '/' || character == '=';
  };
  size_t valid_length = std::ranges::find_if_not(encoded, is_digit) - encoded.begin();
  if (valid_length == encoded.size()) valid_length -= valid_length % 4;
  std::string text;
  const bool is_valid = valid_length == encoded.size() && absl::Base64Unescape(encoded, &text);
  return is_valid ? text : fmt::format("illegal base64 data at input byte {}", valid_length);
}

Value encode_url_component(const Call& call) {
  std::string text;
  for (const char character : call.get_text(0)) {
    if (absl::ascii_isalnum(character) || std::string_view("-_.~ ").find(character) != std::string_view::npos) {
      text.push_back(character == ' ' ? '+' : character);
    } else {
      text.append(fmt::format("%{:02X}", static_cast<uint8_t>(character)));
    }
  }
  return text;
}

Value decode_url_component(const Call& call) {
  const std::string& encoded = call.get_text(0);
  std::string text;
  for (size_t index = 0; index < encoded.size(); ++index) {
    if (encoded[index] != '%') {
      text.push_back(encoded[index] == '+' ? ' ' : encoded[index]);
      continue;
    }
    const std::string digits = encoded.substr(index + 1, 2);
    if (std::ranges::count_if(digits, absl::ascii_isxdigit) != 2) {
      throw_failure(ErrorCode::kBadRequest, "invalid URL escape \"%{}\"", digits);
    }
    text.append(absl::HexStringToBytes(digits));
    index += 2;
  }
  return text;
}

Value escape_html(const Call& call) {
  return absl::StrReplaceAll(call.get_text(0),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&#34;"}, {"'", "&#39;"}});
}

// A name that starts with a capital takes the text first, and the others take it last.
constexpr TemplateFunction kFunctions[] = {
    {"upper", 1, 1, convert_case<true>},
    {"ToUpper", 1, 1, convert_case<true>},
    {"lower", 1, 1, convert_case<false>},
    {"ToLower", 1, 1, convert_case<false>},
    {"title", 1, 1, capitalize_words},
    {"trim", 1, 1, [](const Call& call) { return trim_characters(call.get_text(0), kSpaces, true, true); }},
    {"TrimSpace", 1, 1, [](const Call& call) { return trim_characters(call.get_text(0), kSpaces, true, true); }},
    {"trimAll", 2, 2, [](const Call& call) { return trim_characters(call.get_text(1), call.get_text(0), true, true); }},
    {"Trim", 2, 2, [](const Call& call) { return trim_characters(call.get_text(0), call.get_text(1), true, true); }},
    {"TrimLeft", 2, 2,
     [](const Call& call) { return trim_characters(call.get_text(0), call.get_text(1), true, false); }},
    {"TrimRight", 2, 2,
     [](const Call& call) { return trim_characters(call.get_text(0), call.get_text(1), false, true); }},
    {"trimPrefix", 2, 2, [](const Call& call) { return trim_prefix(call.get_text(1), call.get_text(0)); }},
    {"TrimPrefix", 2, 2, [](const Call& call) { return trim_prefix(call.get_text(0), call.get_text(1)); }},
    {"trimSuffix", 2, 2, [](const Call& call) { return trim_suffix(call.get_text(1), call.get_text(0)); }},
    {"TrimSuffix", 2, 2, [](const Call& call) { return trim_suffix(call.get_text(0), call.get_text(1)); }},
    {"replace", 3, 3,
     [](const Call& call) { return replace_text(call, call.get_text(2), call.get_text(0), call.get_text(1), -1); }},
    {"Replace", 4, 4,
     [](const Call& call) {
       return replace_text(call, call.get_text(0), call.get_text(1), call.get_text(2), call.get_integer(3));
     }},
    {"trunc", 2, 2, truncate_argument},
    {"substr", 3, 3, take_substring},
    {"repeat", 2, 2,
     [](const Call& call) -> Value { return repeat_text(call, call.get_text(1), call.get_integer(0)); }},
    {"alignLeft", 2, 2, align_text<true>},
    {"alignRight", 2, 2, align_text<false>},
    {"indent", 2, 2, indent_text<false>},
    {"nindent", 2, 2, indent_text<true>},
    {"contains", 2, 2,
     [](const Call& call) -> Value { return find_substring(call.get_text(1), call.get_text(0)) != std::string::npos; }},
    {"hasPrefix", 2, 2, [](const Call& call) -> Value { return call.get_text(1).starts_with(call.get_text(0)); }},
    {"hasSuffix", 2, 2, [](const Call& call) -> Value { return call.get_text(1).ends_with(call.get_text(0)); }},
    {"b64enc", 1, 1, [](const Call& call) -> Value { return absl::Base64Escape(call.get_text(0)); }},
    {"b64dec", 1, 1, decode_base64},
    {"urlencode", 1, 1, encode_url_component},
    {"urlquery", 1, 1, encode_url_component},
    {"urldecode", 1, 1, decode_url_component},
    {"html", 1, 1, escape_html},
};

}  // namespace

std::span<const TemplateFunction> list_text_functions() { return kFunctions; }

}  // namespace wintrail
