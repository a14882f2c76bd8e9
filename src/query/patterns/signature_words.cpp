#include "query/patterns/signature_words.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "part/granule/message_template.h"

namespace wintrail::signatures {
namespace {

constexpr size_t kMaxConstantWordBytes = 96;
constexpr size_t kMaxExceptionClassBytes = 160;
// As in "S3" or "OAuth2".
constexpr size_t kMaxClassDigitCount = 2;

constexpr std::string_view kStatementKeys[] = {"msg", "message", "event",  "error",    "err",
                                               "log", "cause",   "reason", "exception"};
constexpr std::string_view kOutcomeKeys[] = {"level", "lvl", "severity", "status", "result", "outcome"};

constexpr std::array<uint8_t, 256> list_byte_traits() {
  std::array<uint8_t, 256> traits{};
  for (size_t byte = 0; byte < traits.size(); ++byte) {
    if (byte <= ' ' || byte == 0x7f) traits[byte] = kDelimiter;
    if (byte >= '0' && byte <= '9') traits[byte] = kDigit | kHexDigit;
    if ((byte | 0x20) >= 'a' && (byte | 0x20) <= 'z') traits[byte] = kLetter;
    if (byte >= 'a' && byte <= 'f') traits[byte] |= kHexDigit;
    if (byte >= 0x80) traits[byte] = kNonAscii;
  }
  for (const char delimiter : std::string_view("\"'`=,;:()[]{}<>|\\")) traits[delimiter] = kDelimiter;
  traits['/'] = kSlash;
  traits['@'] = kAtSign;
  traits[columnar::kNumberPlaceholder] = traits[columnar::kHexPlaceholder] = kPlaceholder;
  return traits;
}

bool has_run(std::string_view text, ByteTrait trait, size_t min_length) {
  size_t length = 0;
  for (const char byte : text) {
    length = (get_traits(byte) & trait) != 0 ? length + 1 : 0;
    if (length == min_length) return true;
  }
  return false;
}

}  // namespace

constexpr std::array<uint8_t, 256> kByteTraits = list_byte_traits();

// A word at a time costs two mispredicted branches for each.
WINTRAIL_KERNEL size_t measure_plain_window(std::string_view text) {
  static_assert(columnar::TextWindow::kSize <= kMaxConstantWordBytes && kMaxConstantSpaceCount == 2);
  const auto window = columnar::TextWindow::load_unpadded(text);
  const uint64_t spaces = window.match_byte(' ');
  const uint64_t word_bytes =
      window.match_range('a', 'z') | window.match_range('-', '.') | window.match_byte('_') | window.match_byte('?');
  const uint64_t delimiters = spaces | window.match_range('(', ')') | window.match_byte(',') |
                              window.match_range(':', ';') | window.match_byte('[') | window.match_byte(']');
  const uint64_t others = ~(word_bytes | delimiters) | (spaces & (spaces >> 1) & (spaces >> 2)) |
                          columnar::find_runs_of_eight(window.match_range('a', 'f'));
  const uint64_t plain = (others - 1) & ~others & columnar::make_low_mask(text.size());
  return std::bit_width(word_bytes & ((delimiters & plain) >> 1));
}

size_t measure_plain_prefix(std::string_view text) {
  return columnar::run_kernel<measure_plain_window>(text.substr(0, columnar::TextWindow::kSize));
}

WINTRAIL_KERNEL char* copy_without_paths(std::string_view text, char* output) {
  using columnar::TextWindow;
  for (size_t offset = 0; offset < text.size();) {
    const TextWindow window(&text[offset]);
    const uint64_t slashes = window.match_byte('/') & columnar::make_low_mask(text.size() - offset);
    const size_t size =
        slashes != 0 ? std::countr_zero(slashes) + 1 : std::min(text.size() - offset, TextWindow::kSize);
    window.store_bytes(output);
    output += size;
    offset += size;
    if (slashes == 0 || (offset > 1 && !is_delimiter(text[offset - 2]))) continue;
    for (size_t skipped = TextWindow::kSize; skipped == TextWindow::kSize && offset < text.size(); offset += skipped) {
      const TextWindow path(&text[offset]);
      skipped = std::countr_one(path.match_word_bytes() | path.match_range('-', '/') |
                                path.match_range(columnar::kHexPlaceholder, columnar::kNumberPlaceholder));
    }
  }
  return output;
}

WINTRAIL_KERNEL void copy_all_without_paths(std::span<const std::string_view> texts, columnar::StringList& shortened) {
  shortened.clear();
  for (const std::string_view text : texts) {
    shortened.bytes.set_end(copy_without_paths(text, shortened.bytes.reserve_tail(text.size())));
    shortened.offsets.push_back(shortened.bytes.size());
  }
}

void shorten_paths(std::span<const std::string_view> texts, columnar::StringList& shortened) {
  columnar::run_kernel<copy_all_without_paths>(texts, shortened);
}

bool has_variable_text(Word word) {
  if ((word.traits & (kDigit | kPlaceholder)) != 0) return true;
  return word.text.size() >= columnar::kMinHexValueLength &&
         (word.text.size() > kMaxConstantWordBytes || has_run(word.text, kHexDigit, columnar::kMinHexValueLength));
}

bool is_locator(Word word) {
  if ((word.traits & kSlash) != 0 && (word.text[0] == '/' || word.text.find('/') != word.text.rfind('/'))) return true;
  return (word.traits & kAtSign) != 0 && word.text[0] != '@';
}

bool is_date_word(std::string_view word) {
  static constexpr std::string_view kNames = "JanFebMarAprMayJunJulAugSepOctNovDecMonTueWedThuFriSatSun";
  if (word.size() != 3 || !absl::ascii_isupper(word[0])) return word == "AM" || word == "PM";
  for (size_t offset = 0; offset < kNames.size(); offset += 3) {
    if (std::memcmp(&kNames[offset], word.data(), 3) == 0) return true;
  }
  return false;
}

bool has_exception_suffix(std::string_view word) {
  return (word.ends_with('n') && word.ends_with("Exception")) || (word.ends_with('r') && word.ends_with("Error"));
}

bool is_exception_class(Word word) {
  return has_exception_suffix(word.text) && word.text != "Error" && word.text != "Exception" &&
         (word.traits & (kPlaceholder | kSlash | kAtSign | kNonAscii)) == 0 &&
         word.text.size() <= kMaxExceptionClassBytes && !has_run(word.text, kDigit, kMaxClassDigitCount + 1);
}

KeyRole get_key_role(Word key) {
  // The last segment of snake_case, dotted.names and camelCase decides.
  size_t start = key.text.size();
  while (start > 0 && absl::ascii_islower(key.text[start - 1])) --start;
  const bool has_lower_case = start < key.text.size();
  while (start > 0 && absl::ascii_isupper(key.text[start - 1])) {
    --start;
    if (has_lower_case) break;
  }
  const std::string_view segment = key.text.substr(start);
  const auto is_segment = [segment](std::string_view name) {
    return std::ranges::equal(segment, name, {}, absl::ascii_tolower);
  };
  const KeyRole role = std::ranges::any_of(kStatementKeys, is_segment) ? KeyRole::kStatement
                       : std::ranges::any_of(kOutcomeKeys, is_segment) ? KeyRole::kOutcome
                                                                       : KeyRole::kData;
  return role == KeyRole::kData || has_variable_text(key) || is_locator(key) ? KeyRole::kData : role;
}

}  // namespace wintrail::signatures
