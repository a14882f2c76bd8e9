#include "ingest/level_detection.h"

#include <absl/strings/ascii.h>

#include "ingest/level.h"
#include "ingest/name_table.h"
#include "part/codec/simd.h"

namespace wintrail {
namespace {

using columnar::TextWindow;

struct Spelling {
  std::string_view name;
  std::string_view level;
  bool is_word = false;  // It also counts in free text.
};

constexpr auto kSpellings = std::to_array<Spelling>({{"trace", "trace", true},
                                                     {"trc", "trace"},
                                                     {"debug", "debug", true},
                                                     {"dbg", "debug"},
                                                     {"info", "info", true},
                                                     {"inf", "info"},
                                                     {"information", "info"},
                                                     {"warn", "warn", true},
                                                     {"warning", "warn", true},
                                                     {"wrn", "warn"},
                                                     {"error", "error", true},
                                                     {"err", "error", true},
                                                     {"critical", "critical", true},
                                                     {"fatal", "fatal", true}});
constexpr NameTable kSpellingTable(kSpellings);
constexpr size_t kMaxWordLength = 8;

struct LevelKey {
  std::string_view name;
  // Labels and JSON members need one of these spellings. A logfmt key may have any letter case.
  std::array<std::string_view, 3> spellings;
};

// Among labels and logfmt keys, an earlier one wins. Each contains "eve" or "lvl", which scan_line relies on.
constexpr auto kLevelKeys =
    std::to_array<LevelKey>({{"level", {"level", "LEVEL", "Level"}},
                             {"log.level", {"log.level"}},
                             {"severity", {"severity", "SEVERITY", "Severity"}},
                             {"severitytext", {"SeverityText"}},
                             {"lvl", {"lvl", "LVL", "Lvl"}},
                             {"severity_text", {"severity_text", "Severity_Text", "SEVERITY_TEXT"}}});
constexpr NameTable kLevelKeyTable(kLevelKeys);

// The root object and the objects directly inside it.
constexpr int kMaxJsonDepth = 2;

[[gnu::always_inline]] inline const LevelKey* find_exact_key(std::string_view name) {
  const LevelKey* key = kLevelKeyTable.find_entry(name);
  return key != nullptr && std::ranges::find(key->spellings, name) != key->spellings.end() ? key : nullptr;
}

// Returns the offset of the quote that closes the one at `offset`, or text.size().
size_t find_closing_quote(std::string_view text, size_t offset) {
  for (++offset; offset < text.size() && text[offset] != '"';) offset += text[offset] == '\\' ? 2 : 1;
  return std::min(offset, text.size());
}

// Returns the first string member with a level's key, outside arrays. Does not validate `line`.
std::string_view find_json_level(std::string_view line) {
  int64_t depth = 0;
  bool follows_level_key = false;
  bool follows_colon = false;
  for (size_t offset = 0; offset < line.size(); ++offset) {
    const char character = line[offset];
    if (character == '"') {
      const size_t end = find_closing_quote(line, offset);
      const std::string_view text = line.substr(offset + 1, end - offset - 1);
      if (follows_colon && follows_level_key) return text;
      follows_level_key = !follows_colon && depth <= kMaxJsonDepth && find_exact_key(text) != nullptr;
      offset = end;
    } else if (character == '{' || character == '[') {
      depth += character == '{' ? 1 : kMaxJsonDepth;
    } else if (character == '}' || character == ']') {
      depth -= character == '}' ? 1 : kMaxJsonDepth;
    }
    if (!absl::ascii_isspace(character)) follows_colon = character == ':';
  }
  return {};
}

std::string_view find_logfmt_level(std::string_view line) {
  const auto is_separator = [&](size_t offset) { return static_cast<uint8_t>(line[offset]) <= ' '; };
  const LevelKey* best_key = nullptr;
  std::string_view level;
  for (size_t offset = line.find('='); offset < line.size(); offset = line.find('=', offset)) {
    size_t key_start = offset;
    while (key_start > 0 && !is_separator(key_start - 1) && line[key_start - 1] != '"') --key_start;
    const LevelKey* key = kLevelKeyTable.find_entry(line.substr(key_start, offset - key_start));
    size_t value_start = ++offset;
    if (line.substr(offset).starts_with('"')) {
      offset = find_closing_quote(line, value_start++);
    } else {
      while (offset < line.size() && !is_separator(offset)) ++offset;
    }
    if (key == nullptr || (best_key != nullptr && key >= best_key)) continue;
    best_key = key;
    level = line.substr(value_start, offset - value_start);
    if (key->name == kLevelKeys[0].name) break;
  }
  return level;
}

constexpr std::array<bool, 256> make_byte_set(std::string_view bytes) {
  std::array<bool, 256> set{};
  for (const char byte : bytes) set[static_cast<uint8_t>(byte)] = true;
  return set;
}

bool ends_with_color_code(std::string_view text) {
  if (!text.ends_with('m')) return false;
  text.remove_suffix(1);
  return text.substr(0, text.find_last_not_of("0123456789;") + 1).ends_with("\x1b[");
}

// True if a word that starts in upper case has the position of the level in the layout of a logging library.
bool is_level_position(std::string_view prefix, std::string_view word, std::string_view suffix) {
  constexpr size_t kMaxChannelBytes = 64;
  // NLog, whose columns may be padded.
  if (prefix.ends_with('|') && suffix.starts_with('|')) return true;
  if (!std::ranges::all_of(word, absl::ascii_isupper)) return false;
  const auto ends_token = [](std::string_view text) { return text.empty() || text.ends_with(' '); };
  if (suffix.starts_with('|')) return ends_token(prefix);
  if (prefix.ends_with('|')) return suffix.starts_with(' ');
  // Celery.
  if (suffix.starts_with('/')) return prefix.ends_with(": ");
  if (prefix.ends_with('<')) return suffix.starts_with("> ") && ends_token(prefix.substr(0, prefix.size() - 1));
  // Monolog's "[time] channel.LEVEL:".
  const std::string_view tail = prefix.substr(prefix.size() - std::min(prefix.size(), kMaxChannelBytes));
  return prefix.ends_with('.') && suffix.starts_with(':') && tail.substr(0, tail.rfind(' ') + 1).ends_with("] ");
}

struct LineScan {
  std::string_view first_word_level;
  // Of the first word in upper case between equal separators, such as ",INFO,". It may also be an element of a list.
  std::string_view fallback_level;
  bool may_have_level_key = false;
};

// Records the level that the word at `offset` names. Beside other punctuation than Loki's boundaries, a word is mostly
// a part of a name, such as "cache:error", "/api/DEBUG/vars" or "Promise<Error>".
[[gnu::noinline]] void match_level_word(std::string_view line, size_t offset, LineScan& scan) {
  static constexpr auto kLeftBoundaries = make_byte_set(" \t\n[({\"=");
  static constexpr auto kRightBoundaries = make_byte_set(" \t\n\r\x1b[](){}:,!\"=");
  static constexpr auto kSeparators = make_byte_set(":;,*");
  const std::string_view prefix = line.substr(0, offset);
  const uint8_t left = offset > 0 ? line[offset - 1] : ' ';
  const bool has_left_boundary = kLeftBoundaries[left] || ends_with_color_code(prefix);
  if (!has_left_boundary && !absl::ascii_isupper(line[offset])) return;
  const std::string_view text = line.substr(offset, kMaxWordLength + 1);
  const std::string_view word(text.begin(), std::ranges::find_if_not(text, absl::ascii_isalpha));
  const uint8_t right = word.size() < text.size() ? text[word.size()] : ' ';
  // Of java.util.logging. In lower case, it is an ordinary adjective.
  const Spelling* spelling = kSpellingTable.find_entry(word == "SEVERE" ? "error" : word);
  if (spelling == nullptr || !spelling->is_word) return;
  if ((has_left_boundary && kRightBoundaries[right]) ||
      (absl::ascii_isupper(word[0]) && is_level_position(prefix, word, line.substr(offset + word.size())))) {
    scan.first_word_level = spelling->level;
  } else if (scan.fallback_level.empty() && left == right && kSeparators[left] &&
             std::ranges::all_of(word, absl::ascii_isupper)) {
    scan.fallback_level = spelling->level;
  }
}

// Searches for the first three letters of the words and for the common letters of the keys, so that most lines need no
// work for each byte.
WINTRAIL_KERNEL LineScan scan_line(std::string_view line) {
  using Bytes = uint8_t __attribute__((ext_vector_type(TextWindow::kSize)));
  LineScan scan;
  for (size_t offset = 0; offset + 2 < line.size(); offset += TextWindow::kSize - 2) {
    const std::string_view text = line.substr(offset, TextWindow::kSize);
    const auto window =
        __builtin_bit_cast(TextWindow, __builtin_bit_cast(Bytes, TextWindow::load_unpadded(text)) | 0x20);
    const uint64_t starts = columnar::make_low_mask(text.size() - 2);
    const auto match_letters = [&](const char* letters) __attribute__((always_inline)) {
      return window.match_byte(letters[0]) & (window.match_byte(letters[1]) >> 1) &
             (window.match_byte(letters[2]) >> 2) & starts;
    };
    scan.may_have_level_key |= (match_letters("eve") | match_letters("lvl")) != 0;
    uint64_t words = match_letters("tra") | match_letters("deb") | match_letters("inf") | match_letters("war") |
                     match_letters("err") | match_letters("cri") | match_letters("fat") | match_letters("sev");
    for (; words != 0 && scan.first_word_level.empty(); words &= words - 1) {
      match_level_word(line, offset + std::countr_zero(words), scan);
    }
    if (scan.may_have_level_key && !scan.first_word_level.empty()) break;
  }
  if (scan.first_word_level.empty()) scan.first_word_level = scan.fallback_level;
  return scan;
}

}  // namespace

std::string_view normalize_loki_level(std::string_view text) {
  if (const Spelling* spelling = kSpellingTable.find_entry(text)) return spelling->level;
  return text.size() <= kMaxLevelBytes ? text : std::string_view();
}

std::string_view detect_label_level(std::span<const Field> labels) {
  const LevelKey* best_key = nullptr;
  std::string_view value;
  for (const Field& label : labels) {
    const LevelKey* key = find_exact_key(label.path);
    if (key == nullptr || (best_key != nullptr && key >= best_key) || label.value.empty()) continue;
    best_key = key;
    value = label.value;
  }
  return normalize_loki_level(value);
}

std::string_view detect_line_level(std::string_view line) {
  const LineScan scan = columnar::run_kernel<&scan_line>(line);
  if (!scan.may_have_level_key) return scan.first_word_level;
  const absl::string_view stripped = absl::StripAsciiWhitespace({line.data(), line.size()});
  const bool is_json = stripped.front() == '{' && stripped.back() == '}';
  const Spelling* spelling = kSpellingTable.find_entry(is_json ? find_json_level(line) : find_logfmt_level(line));
  return spelling != nullptr ? spelling->level : scan.first_word_level;
}

}  // namespace wintrail
