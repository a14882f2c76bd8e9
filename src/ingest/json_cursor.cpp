#include "ingest/json_cursor.h"

#include <simdjson.h>

#include <array>
#include <charconv>

#include "common/json_text.h"
#include "common/result.h"
#include "http/http.h"
#include "ingest/text.h"

namespace wintrail {
namespace {

static_assert(kBodyPadding >= simdjson::SIMDJSON_PADDING);

// Bounds the search for a backslash, so that restoring checkpoints does not make it quadratic.
constexpr size_t kBackslashSearchBytes = 4096;
constexpr size_t kMinIndexCapacity = 64 << 10;

// Returns 0 unless a \u escape starts at `offset`.
unsigned read_code_unit(std::string_view text, size_t offset) {
  if (offset + 6 > text.size() || text[offset] != '\\' || text[offset + 1] != 'u') return 0;
  unsigned code_unit = 0;
  const char* end = text.data() + offset + 6;
  return std::from_chars(end - 4, end, code_unit, 16).ptr == end ? code_unit : 0;
}

// JavaScript loggers write lone surrogates when they truncate a string. Returns a terminated, padded string token.
std::string replace_lone_surrogates(std::string_view content) {
  std::string text(content);
  for (size_t offset = text.find('\\'); offset != std::string::npos; offset = text.find('\\', offset + 2)) {
    const unsigned code_unit = read_code_unit(text, offset);
    if ((code_unit & 0xfc00) == 0xd800 && (read_code_unit(text, offset + 6) & 0xfc00) == 0xdc00) {
      offset += 6;
    } else if ((code_unit & 0xf800) == 0xd800) {
      text.replace(offset + 2, 4, "fffd");
    }
  }
  return text.append(kBodyPadding + 1, '"');
}

}  // namespace

struct JsonCursor::Index {
  // Returns the end of the output, or null for an invalid escape.
  char* unescape_content(const char* content, char* output) const {
    return reinterpret_cast<char*>(
        parser->parse_string(reinterpret_cast<const uint8_t*>(content), reinterpret_cast<uint8_t*>(output)));
  }

  std::unique_ptr<simdjson::internal::dom_parser_implementation> parser;
  // Stands in for the tokens of text that could not be indexed.
  std::array<uint32_t, 2> end_tokens{};
};

JsonCursor::JsonCursor() : index_(std::make_unique<Index>()) {}
JsonCursor::~JsonCursor() = default;

bool JsonCursor::index_text(std::string_view text) {
  auto& parser = index_->parser;
  if (!parser || parser->capacity() < text.size()) {
    const size_t capacity = std::max(text.size(), kMinIndexCapacity);
    const simdjson::error_code error =
        simdjson::get_active_implementation()->create_dom_parser_implementation(capacity, 1, parser);
    WINTRAIL_CHECK(error == simdjson::SUCCESS, "cannot allocate an index for {} bytes of JSON", text.size());
  }
  const bool is_indexed = parser->stage1(reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                                         simdjson::stage1_mode::regular) == simdjson::SUCCESS;
  // simdjson ends its index with two entries that hold the text's size.
  index_->end_tokens.fill(static_cast<uint32_t>(text.size()));
  token_ = is_indexed ? parser->structural_indexes.get() : index_->end_tokens.data();
  end_token_ = token_ + (is_indexed ? parser->n_structural_indexes : 0);
  text_ = next_backslash_ = text.data();
  depth_ = 0;
  has_lone_surrogate_ = false;
  max_depth_ = kMaxDepth;
  error_ = JsonError::kNone;
  if (!is_indexed) set_error();
  return is_indexed;
}

void JsonCursor::read_document(std::string_view body, const std::function<void()>& read_root, int max_depth) {
  if (body.starts_with(kByteOrderMark)) body.remove_prefix(kByteOrderMark.size());
  std::string repaired_body;
  if (!index_text(body) && !is_valid_utf8(body)) {
    repaired_body = repair_utf8(body, kBodyPadding);
    index_text(repaired_body);
  }
  max_depth_ = max_depth;
  read_root();
  if (!is_at_end()) set_error();
  if (error_ == JsonError::kNone) return;
  throw_failure(ErrorCode::kBadRequest, "cannot read the request body at byte {}: {}", error_offset_, describe_error());
}

void JsonCursor::throw_missing_member(std::string_view name) const {
  if (error_ == JsonError::kNone) throw_failure(ErrorCode::kBadRequest, "the request body has no member \"{}\"", name);
}

std::string JsonCursor::describe_error() const {
  return error_ == JsonError::kTooDeep ? fmt::format("JSON nested deeper than {} levels", max_depth_) : "invalid JSON";
}

void JsonCursor::set_error(JsonError error) {
  if (error_ != JsonError::kNone) return;
  error_ = error;
  error_offset_ = *token_;
  token_ = end_token_;
}

// Only whitespace can lie between the end of a token and the start of the next.
std::string_view JsonCursor::peek_token() const {
  const char* begin = text_ + token_[0];
  const char* end = text_ + token_[1];
  while (end[-1] == ' ' || end[-1] == '\n' || end[-1] == '\r' || end[-1] == '\t') --end;
  return {begin, end};
}

std::string_view JsonCursor::read_token() {
  const std::string_view token = peek_token();
  ++token_;
  return token;
}

bool JsonCursor::is_at_non_finite_number() const {
  if (!accepts_non_finite_numbers_ || is_at_end()) return false;
  std::string_view token = peek_token();
  if (token.starts_with('-') || token.starts_with('+')) token.remove_prefix(1);
  return equals_ignoring_case(token, "nan") || equals_ignoring_case(token, "inf") ||
         equals_ignoring_case(token, "infinity");
}

std::string_view JsonCursor::read_non_finite_number() {
  has_read_non_finite_number_ = true;
  return read_token();
}

std::string_view JsonCursor::read_unusual_string(TextArena& arena) {
  if (peek_character() != '"') return set_error(), std::string_view();
  const std::string_view token = read_token();
  const std::string_view content(token.begin() + 1, token.end() - 1);
  if (content.end() <= next_backslash_) return content;
  if (next_backslash_ < content.data() || *next_backslash_ != '\\') {
    const size_t remaining_size = text_ + *end_token_ - content.data();
    const std::string_view window(content.begin(), std::min(remaining_size, content.size() + kBackslashSearchBytes));
    next_backslash_ = window.data() + std::min(window.find('\\'), window.size());
    if (content.end() <= next_backslash_) return content;
  }
  char* output = arena.reserve_bytes(content.size() + kBodyPadding);
  const char* end = unescape_json_string(content.begin(), output).output_end;
  if (end == nullptr) end = index_->unescape_content(content.begin(), output);
  if (end == nullptr) {
    end = index_->unescape_content(replace_lone_surrogates(content).data(), output);
    has_lone_surrogate_ = true;
  }
  if (end != nullptr) return arena.commit_bytes(end - output);
  --token_;
  set_error();
  return {};
}

std::string_view JsonCursor::read_literal() {
  if (!is_at_end()) {
    const std::string_view text = read_token();
    if (is_json_literal(text)) return text;
    --token_;
  }
  set_error();
  return "null";
}

std::string_view JsonCursor::read_json_text(TextArena& arena) {
  const char first = peek_character();
  if (first != '"' && first != '[' && first != '{') return read_literal();
  json_text_.clear();
  append_value(json_text_, arena);
  return arena.store_text(json_text_);
}

void JsonCursor::append_value(std::string& output, TextArena& arena) {
  const char first = peek_character();
  if (first == '"' || is_at_non_finite_number()) return append_json_string(output, read_as_text(arena));
  if (first != '[' && first != '{') return void(output += read_literal());
  output += first;
  const auto append_element = [&] {
    append_value(output, arena);
    output += ',';
  };
  if (first == '[') {
    visit_elements(append_element);
  } else {
    visit_members(arena, [&](std::string_view key) {
      append_json_string(output, key);
      output += ':';
      append_element();
    });
  }
  if (output.back() == ',') output.pop_back();
  output += first == '[' ? ']' : '}';
}

std::string_view JsonCursor::read_unparsed_container() {
  const char* begin = text_ + *token_;
  if (!consume_character('{') && !consume_character('[')) set_error();
  for (size_t depth = 1; !is_at_end();) {
    const char* token = text_ + *token_++;
    if (*token == '{' || *token == '[') ++depth;
    if (*token == '}' || *token == ']') --depth;
    if (depth == 0) return {begin, token + 1};
  }
  set_error();
  return {};
}

void JsonCursor::skip_value(TextArena& arena) {
  switch (peek_character()) {
    case '{':
      return visit_members(arena, [&](std::string_view) { skip_value(arena); });
    case '[':
      return visit_elements([&] { skip_value(arena); });
    default:
      read_as_text(arena);
  }
}

}  // namespace wintrail
