#include "query/patterns/signature.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "common/utf8.h"
#include "part/codec/simd.h"
#include "query/patterns/signature_words.h"

namespace wintrail {
namespace {

using namespace signatures;

constexpr size_t kNotFound = std::string_view::npos;
// The rest of a line is variable once its signature has this size.
constexpr size_t kMaxSignatureBytes = 400;
// Quoted text in quoted text, as in a JSON line that a container runtime has wrapped in JSON.
constexpr int kMaxQuoteDepth = 2;

void append_text(columnar::ByteBuffer& output, std::string_view text) {
  columnar::copy_to_padded(output.extend(text.size()), text);
}

// Merges the mark with the previous one if only the separators of a list or a time are between them.
void append_variable_mark(columnar::ByteBuffer& output) {
  constexpr size_t kSize = kVariableMark.size();
  size_t end = output.size();
  while (end > 0 && (output[end - 1] == ' ' || output[end - 1] == ',' || output[end - 1] == ':')) --end;
  if (end >= kSize && std::memcmp(&output[end - kSize], kVariableMark.data(), kSize) == 0) {
    output.resize(end);
  } else {
    std::memcpy(output.extend(kSize), kVariableMark.data(), kSize);
  }
}

constexpr std::string_view kEscapePrefix = "\\u";
constexpr size_t kEscapeSize = 6;

// Returns the size of the longest prefix of `text` that a \uXXXX escape can start with.
size_t measure_escape_prefix(std::string_view text) {
  if (!text.starts_with(kEscapePrefix)) return 0;
  size_t size = kEscapePrefix.size();
  while (size < std::min(text.size(), kEscapeSize) && absl::ascii_isxdigit(text[size])) ++size;
  return size;
}

bool is_structured(std::string_view text) {
  const size_t word_size = read_word(text).text.size();
  return word_size < text.size() && text[word_size] == (word_size == 0 ? '{' : '=');
}

// What the scanners of one line share.
struct LineState {
  Signature& signature;
  bool keeps_escapes = true;
  // For a line without statement words, whose keys and quoted phrases are all that describes it.
  bool keeps_details = false;
  size_t statement_word_count = 0;
};

// Writes the signature of one line, or of the content of one quoted text.
class TextScanner {
 public:
  TextScanner(LineState& line, std::string_view text, int depth)
      : line_(line), text_(text), depth_(depth), omits_data_pairs_(!line.keeps_details && is_structured(text)) {}

  void scan_text() {
    while (offset_ < text_.size()) {
      if (output_.size() >= kMaxSignatureBytes) {
        mask_until(text_.size());
      } else if (is_delimiter(text_[offset_])) {
        scan_delimiter();
      } else if (!scan_plain_words()) {
        scan_word();
      }
    }
    if (has_gap_) output_.resize(kept_end_);
  }

 private:
  struct Quoted {
    std::string_view content;
    size_t quote_size = 0;
    size_t end = 0;
  };

  char get_byte(size_t offset) const { return offset < text_.size() ? text_[offset] : '\0'; }
  bool has_word_byte(size_t offset) const { return !is_delimiter(get_byte(offset)); }
  size_t skip_spaces(size_t offset) const { return std::min(text_.find_first_not_of(' ', offset), text_.size()); }

  void copy_until(size_t end) {
    if (end > offset_) append_text(output_, {&text_[offset_], end - offset_});
    offset_ = end;
  }

  // With omits_data_pairs_, one mark replaces all that lies between two pieces of constant text.
  void mask_until(size_t end) {
    offset_ = end;
    if (!omits_data_pairs_) return append_variable_mark(output_);
    const bool has_separator =
        !has_gap_ && kept_end_ < output_.size() && (output_[kept_end_] == ' ' || output_[kept_end_] == ',');
    output_.resize(kept_end_ + (has_separator ? 1 : 0));
    append_variable_mark(output_);
    kept_end_ = output_.size();
    has_gap_ = true;
  }

  // These two enclose constant text.
  void begin_constant() {
    if (has_gap_ && kept_end_ < output_.size()) {
      output_[kept_end_] = output_.back();
      output_.resize(kept_end_ + 1);
    }
    has_gap_ = false;
  }
  void end_constant() { kept_end_ = output_.size(); }

  // Returns the quoted text that starts at `start`, if it is closed.
  std::optional<Quoted> find_quoted(size_t start) {
    const char first = get_byte(start);
    if (first == '\'') {
      if (lacks_closing_apostrophe_ || (start > 0 && has_word_byte(start - 1))) return std::nullopt;
      size_t end = start;
      while ((end = text_.find('\'', end + 1)) != kNotFound && has_word_byte(end + 1)) continue;
      lacks_closing_apostrophe_ = end == kNotFound;
      return end == kNotFound ? std::nullopt
                              : std::optional(Quoted{text_.substr(start + 1, end - start - 1), 1, end + 1});
    }
    const size_t quote_size = first == '"' ? 1 : depth_ > 0 && first == '\\' && get_byte(start + 1) == '"' ? 2 : 0;
    if (quote_size == 0 || lacks_closing_quote_) return std::nullopt;
    const size_t content_start = start + quote_size;
    for (size_t end = content_start; (end = text_.find('"', end)) != kNotFound; ++end) {
      size_t backslash_count = 0;
      while (end - backslash_count > content_start && text_[end - backslash_count - 1] == '\\') ++backslash_count;
      if (backslash_count % (2 * quote_size) == quote_size - 1)
        return Quoted{text_.substr(content_start, end + 1 - quote_size - content_start), quote_size, end + 1};
    }
    lacks_closing_quote_ = true;
    return std::nullopt;
  }

  void scan_delimiter() {
    const char byte = text_[offset_];
    if (byte == ' ' && get_byte(offset_ + 1) == ' ') {
      const size_t end = skip_spaces(offset_);
      return end - offset_ > kMaxConstantSpaceCount ? mask_until(end) : copy_until(end);
    }
    if (byte != '"' && byte != '\'' && byte != '\\' && byte != '<' && byte != '\x1b') {
      ++offset_;
      return output_.push_back(byte);
    }
    if (const std::optional<Quoted> quoted = find_quoted(offset_)) return scan_quoted(*quoted);
    if (byte == '\\') {
      if (line_.keeps_escapes && scan_unicode_escape()) return;
      const char escaped = get_byte(offset_ + 1);
      if (depth_ > 0 && escaped == 'n') return mask_until(text_.size());
      const bool is_pair = escaped == '"' || escaped == '\\' || (depth_ > 0 && (escaped == 't' || escaped == 'r'));
      return copy_until(offset_ + (is_pair ? 2 : 1));
    }
    if (byte == '<') {
      // LogQL would take such text for a capture.
      const size_t end = offset_ + 1 + read_word(text_.substr(offset_ + 1)).text.size();
      if (end > offset_ + 1 && get_byte(end) == '>') return mask_until(end + 1);
    }
    if (byte == '\x1b' && get_byte(offset_ + 1) == '[') {
      size_t end = offset_ + 2;
      while (get_byte(end) == ';' || (get_traits(get_byte(end)) & (kHexDigit | kPlaceholder)) != 0) ++end;
      if (get_byte(end) == 'm') return mask_until(end + 1);
    }
    copy_until(offset_ + 1);
  }

  // An escape stands for a character, so it is constant in spite of its digits. In nested JSON it has two backslashes.
  // Returns false if it has scanned nothing.
  bool scan_unicode_escape() {
    const size_t start = offset_ + (get_byte(offset_ + 1) == '\\' ? 1 : 0);
    const size_t size = measure_escape_prefix(text_.substr(start));
    if (size < kEscapeSize) {
      line_.signature.depends_on_variables |= size > 0 && (get_traits(get_byte(start + size)) & kPlaceholder) != 0;
      return false;
    }
    previous_word_ = {};
    ++line_.statement_word_count;
    begin_constant();
    copy_until(start + size);
    end_constant();
    return true;
  }

  bool has_escape_prefix(size_t offset) const {
    return line_.keeps_escapes && text_.substr(offset).starts_with(kEscapePrefix);
  }

  void scan_quoted(const Quoted& quoted) {
    const size_t previous = offset_ == 0 ? kNotFound : text_.find_last_not_of(' ', offset_ - 1);
    const size_t colon = skip_spaces(quoted.end);
    if (get_byte(colon) == ':' && (get_byte(previous) == '{' || get_byte(previous) == ',')) {
      const Word key = read_word(quoted.content);
      return scan_pair(key.text.size() == quoted.content.size() ? get_key_role(key) : KeyRole::kData, quoted.content,
                       skip_spaces(colon + 1));
    }
    // As in `error: "connection refused"`.
    const KeyRole role = get_key_role(std::exchange(previous_word_, {}));
    if (is_constant_value(role, quoted.content, /*is_quoted=*/true)) {
      begin_constant();
      write_value(quoted);
      end_constant();
    } else if (omits_data_pairs_) {
      mask_until(quoted.end);
    } else {
      write_masked_value(quoted);
    }
  }

  // A shortcut for most of a sentence. Returns false if it has scanned nothing.
  bool scan_plain_words() {
    if (omits_data_pairs_ || text_[offset_] < 'a' || text_[offset_] > 'z') return false;
    const size_t end = offset_ + measure_plain_prefix(text_.substr(offset_, kMaxSignatureBytes - output_.size()));
    if (end == offset_) return false;
    size_t word_start = end - 1;
    while (word_start > offset_ && !is_delimiter(text_[word_start - 1])) --word_start;
    previous_word_ = {text_.substr(word_start, end - word_start)};
    ++line_.statement_word_count;
    copy_until(end);
    return true;
  }

  void scan_word() {
    const Word word = read_word(text_.substr(offset_));
    size_t end = offset_ + word.text.size();
    previous_word_ = {};
    if (is_locator(word)) {
      while (has_escape_prefix(end) ||
             ((get_byte(end) == '=' || get_byte(end) == ':' || get_byte(end) == ',') && has_word_byte(end + 1)))
        end += 1 + read_word(text_.substr(end + 1)).text.size();
      return mask_until(end);
    }
    if (get_byte(end) == '=' && get_byte(end + 1) != '=') return scan_pair(get_key_role(word), word.text, end + 1);
    if ((word.traits & kNonAscii) == 0 && !is_constant_word(word)) return mask_until(end);
    previous_word_ = word;
    line_.statement_word_count += (word.traits & (kLetter | kNonAscii)) != 0 ? 1 : 0;
    begin_constant();
    (word.traits & kNonAscii) == 0 ? copy_until(end) : write_mixed_word(end);
    end_constant();
  }

  // For an ASCII word that is no locator.
  bool is_constant_word(Word word) {
    if (has_exception_suffix(word.text)) [[unlikely]] {
      line_.signature.depends_on_variables |= (word.traits & kPlaceholder) != 0;
      if (is_exception_class(word)) return line_.signature.has_exception = true;
    }
    return !has_variable_text(word) && !is_date_word(word.text);
  }

  // Scripts without spaces join variables to the text around them, so only ASCII runs are masked.
  void write_mixed_word(size_t end) {
    while (offset_ < end) {
      const uint8_t non_ascii_trait = get_traits(text_[offset_]) & kNonAscii;
      size_t run_end = offset_;
      uint8_t traits = 0;
      for (; run_end < end && (get_traits(text_[run_end]) & kNonAscii) == non_ascii_trait; ++run_end)
        traits |= get_traits(text_[run_end]);
      const std::string_view run = text_.substr(offset_, run_end - offset_);
      const bool is_constant = non_ascii_trait != 0 ? run.size() <= kMaxSignatureBytes && is_valid_utf8(run)
                                                    : !has_variable_text({run, traits});
      if (is_constant && output_.size() < kMaxSignatureBytes) {
        append_text(output_, run);
      } else {
        append_variable_mark(output_);
      }
      offset_ = run_end;
    }
  }

  // Brackets within a value, as in /users/{id}, belong to it. One at its start begins a nested structure.
  size_t find_bare_value_end(size_t start) const {
    size_t depth = 0;
    for (size_t offset = start;; ++offset) {
      const char byte = get_byte(offset);
      if (!is_delimiter(byte) || byte == '|' || byte == '=' || (byte == ':' && has_word_byte(offset + 1))) continue;
      const bool is_opening = offset > start && (byte == '{' || byte == '[' || byte == '(');
      const bool is_closing = depth > 0 && (byte == '}' || byte == ']' || byte == ')');
      if (!is_opening && !is_closing) return offset;
      depth = is_opening ? depth + 1 : depth - 1;
    }
  }

  bool is_constant_value(KeyRole role, std::string_view value, bool is_quoted) {
    if (value.empty() || depth_ == kMaxQuoteDepth) return false;
    if (role == KeyRole::kStatement) return true;
    const Word first = read_word(value);
    const bool is_one_word = first.text.size() == value.size();
    const bool is_escaped_phrase = line_.keeps_escapes && is_quoted &&
                                   value.substr(first.text.size()).starts_with(kEscapePrefix) &&
                                   value.find(' ') != kNotFound;
    if (line_.keeps_details && is_escaped_phrase && !is_locator(first)) return true;
    const bool is_phrase = is_quoted && !is_one_word && value[first.text.size()] == ' ';
    const bool is_candidate = has_exception_suffix(first.text) || (role == KeyRole::kOutcome && is_one_word) ||
                              (line_.keeps_details && is_phrase);
    if (!is_candidate || first.text.empty() || is_locator(first)) return false;
    return (first.traits & kNonAscii) != 0 || is_constant_word(first);
  }

  // The pair starts at offset_, and `key` is a part of text_.
  void scan_pair(KeyRole role, std::string_view key, size_t value_start) {
    previous_word_ = {};
    Quoted value{.end = value_start};
    if (const std::optional<Quoted> quoted = find_quoted(value_start)) {
      value = *quoted;
    } else {
      value.end = find_bare_value_end(value_start);
      value.content = text_.substr(value_start, value.end - value_start);
    }
    const bool is_constant = is_constant_value(role, value.content, value.quote_size > 0);
    if (!is_constant && omits_data_pairs_) return mask_until(value.end);
    const size_t word_count = line_.statement_word_count;
    begin_constant();
    write_key(key, value_start);
    line_.statement_word_count = word_count;
    is_constant ? write_value(value) : write_masked_value(value);
    if (role == KeyRole::kOutcome) line_.statement_word_count = word_count;
    end_constant();
  }

  void write_key(std::string_view key, size_t value_start) {
    const size_t key_start = key.data() - text_.data();
    copy_until(key_start);
    const Word word = read_word(key);
    const bool is_name = word.text.size() == key.size() && !is_locator(word);
    if (is_name && (word.traits & kNonAscii) != 0) {
      write_mixed_word(key_start + key.size());
    } else if (is_name && !has_variable_text(word)) {
      append_text(output_, key);
    } else {
      append_variable_mark(output_);
    }
    offset_ = key_start + key.size();
    if (value_start - offset_ > kMaxSignatureBytes) {
      append_variable_mark(output_);
      offset_ = value_start;
    }
    copy_until(value_start);
  }

  // For these two, the value starts at offset_.
  void write_value(const Quoted& value) {
    copy_until(offset_ + value.quote_size);
    TextScanner(line_, value.content, depth_ + 1).scan_text();
    offset_ = value.end - value.quote_size;
    copy_until(value.end);
  }

  void write_masked_value(const Quoted& value) {
    copy_until(offset_ + value.quote_size);
    if (!value.content.empty()) append_variable_mark(output_);
    offset_ = value.end - value.quote_size;
    copy_until(value.end);
  }

  LineState& line_;
  columnar::ByteBuffer& output_ = line_.signature.bytes;
  const std::string_view text_;
  const int depth_;
  const bool omits_data_pairs_;
  size_t offset_ = 0;
  Word previous_word_;
  // The output after kept_end_ has only delimiters. With has_gap_, a mark ends there.
  size_t kept_end_ = output_.size();
  bool has_gap_ = false;
  // These keep the search for closing quotes linear.
  bool lacks_closing_quote_ = false;
  bool lacks_closing_apostrophe_ = false;
};

bool has_mark_at(std::string_view text, size_t offset) {
  return text.substr(offset).starts_with(kVariableMark) || text.substr(offset).starts_with(kAnyWordMark);
}

}  // namespace

void compute_signature(std::string_view line, Signature& signature, bool keeps_escapes) {
  const std::string_view first_line = line.substr(0, line.find('\n'));
  signature.depends_on_variables = false;
  for (const bool keeps_details : {false, true}) {
    signature.bytes.resize(0);
    signature.has_exception = false;
    LineState state{signature, keeps_escapes, keeps_details};
    TextScanner(state, first_line, 0).scan_text();
    if (state.statement_word_count > 0) break;
  }
  const std::string_view lines = line.substr(first_line.size());
  if (lines.empty()) return;
  const std::string_view exception = signature.has_exception ? "" : find_leading_exception(lines);
  // A class that find_leading_exception has passed over for its placeholder ends with one of the two suffixes.
  for (size_t offset = 0; offset != kNotFound && !signature.has_exception; offset = lines.find('\n', offset + 1)) {
    const Word word = read_word(lines.substr(offset + 1));
    signature.depends_on_variables |= (word.traits & kPlaceholder) != 0 && has_exception_suffix(word.text);
  }
  append_further_lines(signature.bytes, exception, !exception.empty() && exception.end() == lines.end());
}

std::string_view find_leading_exception(std::string_view lines) {
  for (size_t offset = lines.find('\n'); offset != kNotFound; offset = lines.find('\n', offset + 1)) {
    if (const Word word = read_word(lines.substr(offset + 1)); is_exception_class(word)) return word.text;
  }
  return {};
}

void append_further_lines(columnar::ByteBuffer& signature, std::string_view exception, bool is_exception_last) {
  append_variable_mark(signature);
  if (exception.empty()) return;
  append_text(signature, exception);
  if (!is_exception_last) append_variable_mark(signature);
}

size_t find_signature_word_end(std::string_view signature, size_t offset) {
  while (offset < signature.size()) {
    if (!is_delimiter(signature[offset])) {
      ++offset;
    } else if (signature[offset] == '<' && has_mark_at(signature, offset)) {
      offset += kVariableMark.size();
    } else if (measure_escape_prefix(signature.substr(offset)) == kEscapeSize) {
      offset += kEscapeSize;
    } else {
      break;
    }
  }
  return offset;
}

bool has_exception_class(std::string_view signature_word) {
  if (signature_word.ends_with(kVariableMark)) signature_word.remove_suffix(kVariableMark.size());
  return has_exception_suffix(signature_word);
}

bool matches_pattern(std::string_view pattern, std::string_view signature) {
  while (true) {
    const size_t size = std::ranges::mismatch(pattern, signature).in1 - pattern.begin();
    if (size == pattern.size()) return size == signature.size();
    // The first byte of the mark also matches that of kVariableMark, or a delimiter.
    const size_t start = pattern[size] == kAnyWordMark[1] && size > 0 ? size - 1 : size;
    if (!pattern.substr(start).starts_with(kAnyWordMark)) return false;
    const size_t end = find_signature_word_end(signature, start);
    if (end == start) return false;
    pattern.remove_prefix(start + kAnyWordMark.size());
    signature.remove_prefix(end);
  }
}

std::string_view find_longest_literal(std::string_view pattern) {
  std::string_view longest;
  for (size_t start = 0, end = 0; end <= pattern.size(); ++end) {
    if (end < pattern.size() && !has_mark_at(pattern, end)) continue;
    if (end - start > longest.size()) longest = pattern.substr(start, end - start);
    start = end + kVariableMark.size();
    end = start - 1;
  }
  return longest;
}

}  // namespace wintrail
