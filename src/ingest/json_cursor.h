// Reads JSON through simdjson's structural index, which is built with the best instruction set of the processor.
//
// Unlike simdjson's own front ends, it returns strings without copying them, keeps the exact text of every number,
// and validates what it skips. See journal/json-parsing.md.
//
// Errors are sticky: after the first, every read yields nothing and every loop ends.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "ingest/json_scalars.h"
#include "ingest/text_arena.h"

namespace wintrail {

enum class JsonError : uint8_t { kNone, kSyntax, kTooDeep };

class JsonCursor {
 public:
  static constexpr int kMaxDepth = 100;
  using Checkpoint = const uint32_t*;

  JsonCursor();
  ~JsonCursor();

  // Returns false, and fails the cursor, unless `text` is valid UTF-8 whose strings are closed and hold no control
  // character. The byte after `text` must be a line terminator or NUL, and kBodyPadding bytes there must be readable.
  bool index_text(std::string_view text);

  // Calls `read_root` on a body that is one JSON document, after repairing any invalid UTF-8. Throws
  // Failure(kBadRequest) unless it reads the whole body without an error.
  void read_document(std::string_view body, const std::function<void()>& read_root, int max_depth = kMaxDepth);

  // Whether NaN and Infinity, which Python and other languages write into JSON, are read as strings or are errors.
  void reset_non_finite_numbers(bool are_accepted) {
    accepts_non_finite_numbers_ = are_accepted;
    has_read_non_finite_number_ = false;
  }
  bool has_read_non_finite_number() const { return has_read_non_finite_number_; }
  bool is_at_non_finite_number() const;

  // The first character of the next token.
  char peek_character() const { return text_[*token_]; }
  bool is_at_end() const { return token_ == end_token_; }

  // Whether the text from `token_offset` tokens ahead starts with `prefix`, of at most kBodyPadding bytes. The tokens
  // before that one must exist.
  bool has_prefix_at(size_t token_offset, std::string_view prefix) const {
    return std::string_view(text_ + token_[token_offset], prefix.size()) == prefix;
  }
  // For tokens that has_prefix_at has matched. Does nothing after an error.
  void skip_tokens(size_t token_count) { token_ += error_ == JsonError::kNone ? token_count : 0; }

  Checkpoint get_checkpoint() const { return token_; }
  // Does nothing after an error.
  void restore_checkpoint(Checkpoint checkpoint) {
    if (error_ != JsonError::kNone) return;
    token_ = checkpoint;
    next_backslash_ = text_;
  }

  // Also leaves the containers within which an exception was thrown, until `depth` of them are open.
  void restore_checkpoint(Checkpoint checkpoint, int depth) {
    restore_checkpoint(checkpoint);
    depth_ = depth;
  }
  // True if a string has had a lone surrogate since the last call, or since index_text.
  bool take_lone_surrogate_flag() { return std::exchange(has_lone_surrogate_, false); }

  JsonError get_error() const { return error_; }
  std::string describe_error() const;
  void set_error(JsonError error = JsonError::kSyntax);

  // Reads an object. visit(key) must read exactly one value.
  template <class Visitor>
  void visit_members(TextArena& arena, Visitor visit) {
    visit_container('{', '}', [&] { read_member(arena, visit); });
  }
  // The same, but calls visit_string(key, value) for the members that are strings, and visit_literal(key, text) for
  // most numbers, booleans and nulls. Those are most of a log line, so runs of them without escapes are read in a loop
  // that keeps the cursor's state in registers. Keys are followed by kBodyPadding readable bytes.
  template <class StringVisitor, class LiteralVisitor, class Visitor>
  void visit_members(TextArena& arena, StringVisitor visit_string, LiteralVisitor visit_literal, Visitor visit) {
    visit_container('{', '}', [&] {
      const char* const text = text_;
      const size_t backslash_offset = next_backslash_ - text;
      const uint32_t* token = token_;
      for (;
           text[token[0]] == '"' && text[token[1]] == ':' && token[3] <= backslash_offset && text[token[1] - 1] == '"';
           token += 4) {
        const std::string_view key(text + token[0] + 1, text + token[1] - 1);
        const std::string_view value(text + token[2], text + token[3]);
        const bool is_last = text[token[3]] != ',';
        if (text[token[2]] == '"') {
          if (value.back() != '"') break;
          visit_string(key, std::string_view(value.begin() + 1, value.end() - 1));
        } else {
          if (!is_short_json_literal(value)) break;
          visit_literal(key, value);
        }
        if (is_last) return void(token_ = token + 3);
      }
      token_ = token;
      read_member(arena, [&](std::string_view key) {
        peek_character() == '"' ? visit_string(key, read_string(arena)) : visit(key);
      });
    });
  }
  // Reads an array. visit() must read exactly one value.
  template <class Visitor>
  void visit_elements(Visitor visit) {
    visit_container('[', ']', visit);
  }
  // Reads an object. visit() must read the value of each member named `name`; the other members are skipped.
  template <class Visitor>
  void visit_member(std::string_view name, TextArena& arena, Visitor visit) {
    visit_members(arena,
                  [&](std::string_view key) { key == name&& peek_character() != 'n' ? visit() : skip_value(arena); });
  }

  // Reads the root of a request, an object whose member `name` is an array. An object that has only other members is
  // an error, because ignoring them would acknowledge data that was not stored.
  template <class Visitor>
  void visit_required_list(std::string_view name, TextArena& arena, Visitor visit_element) {
    bool has_list = is_at_empty_object();
    visit_members(arena, [&](std::string_view key) {
      has_list |= key == name;
      key == name&& peek_character() != 'n' ? visit_elements(visit_element) : skip_value(arena);
    });
    if (!has_list) throw_missing_member(name);
  }
  // Reads an object with a header member and an array member, in either order. Calls read_header, if there is a header,
  // then start_list, then visit_element for each element. Throws Failure(kBadRequest) if the object has an array only
  // under another name, because ignoring it would acknowledge lines that are not stored.
  template <class HeaderReader, class ListStarter, class Visitor>
  void visit_header_and_list(std::string_view header_name, std::string_view list_name, TextArena& arena,
                             HeaderReader read_header, ListStarter start_list, Visitor visit_element) {
    const Checkpoint start = token_;
    bool has_header = false;
    bool is_list_skipped = false;
    bool is_list_started = false;
    bool has_array = false;
    const auto read_list = [&] {
      if (!std::exchange(is_list_started, true)) start_list();
      visit_elements(visit_element);
    };
    visit_members(arena, [&](std::string_view key) {
      if (consume_null()) return;
      if (key == header_name && !std::exchange(has_header, true)) return read_header();
      has_array |= peek_character() == '[';
      if (key != list_name) return skip_value(arena);
      is_list_skipped |= !has_header;
      is_list_skipped ? void(read_unparsed_container()) : read_list();
    });
    if (has_array && !is_list_started && !is_list_skipped) throw_missing_member(list_name);
    if (!is_list_skipped) return;
    restore_checkpoint(start);
    visit_member(list_name, arena, read_list);
  }

  // Returns the unescaped text, which lies in the indexed text or in `arena`. A lone surrogate becomes U+FFFD.
  std::string_view read_string(TextArena& arena) {
    const char* begin = text_ + token_[0];
    const char* end = text_ + token_[1];
    if (*begin != '"' || end[-1] != '"' || end > next_backslash_) [[unlikely]]
      return read_unusual_string(arena);
    ++token_;
    return {begin + 1, end - 1};
  }
  // Returns the text of a number, boolean or null. It is valid JSON even after an error, because the enveloped formats
  // process a row before they check for one.
  std::string_view read_literal();
  // Returns the JSON text of any value but a non-finite number, without whitespace.
  std::string_view read_json_text(TextArena& arena);
  // Returns the content of a string, the text of a non-finite number, or the JSON text of any other value.
  std::string_view read_as_text(TextArena& arena) {
    if (peek_character() == '"') return read_string(arena);
    return is_at_non_finite_number() ? read_non_finite_number() : read_json_text(arena);
  }
  // Returns the text of an object or array of any depth. Checks only that it closes as many containers as it opens.
  std::string_view read_unparsed_container();
  void skip_value(TextArena& arena);
  // Reads a null, if that is the next value.
  bool consume_null() { return peek_character() == 'n' && !is_at_non_finite_number() && !read_literal().empty(); }
  // True if the next value is an object with no members.
  bool is_at_empty_object() const { return peek_character() == '{' && text_[token_[1]] == '}'; }

 private:
  struct Index;

  bool consume_character(char character) {
    if (peek_character() != character) [[unlikely]]
      return false;
    ++token_;
    return true;
  }

  template <class Visitor>
  void read_member(TextArena& arena, Visitor visit) {
    const std::string_view key = read_string(arena);
    consume_character(':') ? visit(key) : set_error();
  }

  template <class Visitor>
  void visit_container(char opening, char closing, Visitor visit) {
    if (depth_ == max_depth_) return set_error(JsonError::kTooDeep);
    if (!consume_character(opening)) return set_error();
    if (peek_character() == closing) [[unlikely]]
      return void(++token_);
    ++depth_;
    do {
      visit();
    } while (peek_character() == ',' && ++token_);
    --depth_;
    if (!consume_character(closing)) set_error();
  }

  std::string_view peek_token() const;
  std::string_view read_token();
  std::string_view read_non_finite_number();
  // Handles errors, escapes, and whitespace after the string.
  std::string_view read_unusual_string(TextArena& arena);
  void throw_missing_member(std::string_view name) const;
  void append_value(std::string& output, TextArena& arena);

  std::unique_ptr<Index> index_;
  const char* text_ = nullptr;
  const uint32_t* token_ = nullptr;
  const uint32_t* end_token_ = nullptr;
  // No string that is yet to be read has a backslash before this address.
  const char* next_backslash_ = nullptr;
  int depth_ = 0;
  int max_depth_ = kMaxDepth;
  JsonError error_ = JsonError::kNone;
  bool accepts_non_finite_numbers_ = false;
  bool has_read_non_finite_number_ = false;
  bool has_lone_surrogate_ = false;
  size_t error_offset_ = 0;
  std::string json_text_;
};

}  // namespace wintrail
