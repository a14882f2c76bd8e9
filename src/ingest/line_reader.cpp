#include "ingest/line_reader.h"

#include "http/http.h"
#include "ingest/multiline_object.h"
#include "ingest/text.h"
#include "part/codec/simd.h"

namespace wintrail {
namespace {

// After its UTF-8 check, the text is still in the first- or second-level cache.
constexpr size_t kChunkBytes = 32 << 10;

const char* find_character(const char* begin, const char* end, char character) {
  // For a text as short as a line, this is faster than the call.
  for (const char* last = begin + std::min<ptrdiff_t>(end - begin, 512); last - begin >= 64; begin += 64) {
    const uint64_t matches = columnar::TextWindow(begin).match_byte(character);
    if (matches != 0) return begin + std::countr_zero(matches);
  }
  const void* address = std::memchr(begin, character, end - begin);
  return address != nullptr ? static_cast<const char*>(address) : end;
}

std::string_view strip_leading_whitespace(std::string_view text) {
  while (!text.empty() && (text[0] == ' ' || text[0] == '\t' || text[0] == '\r')) text.remove_prefix(1);
  return text;
}

}  // namespace

LineReader::LineReader(std::string_view body, JsonCursor& cursor, RowSink& sink)
    : cursor_(cursor),
      sink_(sink),
      next_(body.begin()),
      end_(body.end()),
      terminator_(body.find('\n') == std::string_view::npos ? '\r' : '\n'),
      chunk_end_(body.begin()),
      multiline_search_end_(body.begin()),
      irregular_search_end_(body.begin()) {}

void LineReader::start_chunk() {
  chunk_end_ = find_character(next_ + std::min<size_t>(kChunkBytes, end_ - next_), end_, terminator_);
  is_chunk_valid_utf8_ = is_valid_utf8({next_, chunk_end_});
}

std::string_view LineReader::peek_lines() {
  if (next_ == end_) return {};
  if (next_ >= chunk_end_) start_chunk();
  return is_chunk_valid_utf8_ ? std::string_view(next_, chunk_end_) : std::string_view();
}

bool LineReader::advance_line() {
  do {
    if (next_ == end_) return false;
    if (next_ >= chunk_end_) start_chunk();
    line_ = {next_, find_character(next_, chunk_end_, terminator_)};
    next_ = line_.end() == end_ ? end_ : line_.end() + 1;
    line_number_ = next_line_number_++;
    while (line_.ends_with('\r')) line_.remove_suffix(1);
    while (line_.starts_with(kByteOrderMark)) line_.remove_prefix(kByteOrderMark.size());
    content_ = strip_leading_whitespace(line_);
  } while (content_.empty());
  line_start_ = line_.data();
  if (!is_chunk_valid_utf8_ && !is_valid_utf8(line_)) {
    repaired_line_ = repair_utf8(line_, kBodyPadding);
    use_repaired_line();
  }
  return true;
}

void LineReader::use_repaired_line() {
  line_ = repaired_line_;
  content_ = strip_leading_whitespace(line_);
  warn_about_invalid_utf8();
}

void LineReader::warn_about_invalid_utf8() const {
  sink_.add_warning(line_number_, [] { return "invalid UTF-8: each invalid byte is stored as U+FFFD"; });
}

bool LineReader::read_object(FieldList& event) {
  if (content_[0] != '{') return false;
  event.clear_fields();
  return event.scan_event(content_) || read_indexed_object(event, content_);
}

bool LineReader::read_indexed_object(FieldList& event, std::string_view text) {
  event.clear_fields();
  if (!cursor_.index_text(text)) return false;
  event.read_event(cursor_);
  return cursor_.get_error() == JsonError::kNone && cursor_.is_at_end();
}

std::string_view LineReader::peek_multiline_object(FieldList& event, bool may_repair) {
  if (line_ != "{") return {};
  // Of the objects that a failed search has passed, only the last can end where that search did.
  const bool follows_truncated_object = line_.data() < multiline_search_end_;
  if (follows_truncated_object && (!may_repair || line_.data() != last_searched_brace_)) {
    return {};
  }
  const std::string_view remainder(line_.begin(), end_);
  const size_t closing_offset = remainder.find("\n}");
  multiline_search_end_ = closing_offset == std::string_view::npos
                              ? end_
                              : find_character(remainder.data() + closing_offset + 1, end_, '\n');
  if (closing_offset == std::string_view::npos) return {};
  const std::string_view text(line_.begin(), multiline_search_end_);
  const bool is_valid = is_valid_utf8(text);
  if (!is_valid && !may_repair) return {};
  if (!is_valid) repaired_line_ = repair_utf8(text, kBodyPadding);
  if (!read_indexed_object(event, is_valid ? text : repaired_line_)) {
    last_searched_brace_ = text.data() + (text.rfind("\n{") + 1);
    return {};
  }
  has_repaired_object_ |= !is_valid || follows_truncated_object;
  return text;
}

bool LineReader::read_multiline_object(FieldList& event) {
  const std::string_view text = peek_multiline_object(event, /*may_repair=*/true);
  if (text.empty()) return false;
  next_line_number_ += std::ranges::count(text, '\n');
  next_ = text.end() == end_ ? end_ : text.end() + 1;
  line_ = content_ = text;
  if (!is_valid_utf8(text)) use_repaired_line();
  return true;
}

bool LineReader::follows_text_line() const {
  return text_end_ != nullptr &&
         std::string_view(text_end_, line_start_).find_last_not_of(" \t\r\n\xef\xbb\xbf") == std::string_view::npos;
}

bool LineReader::read_irregular_object(FieldList& event) {
  const char* const brace = line_start_ + (line_.size() - content_.size());
  if (*brace != '{' || brace < irregular_search_end_ || (brace != line_start_ && follows_text_line())) return false;
  const ObjectExtent extent = scan_multiline_object({brace, end_});
  irregular_search_end_ = brace + extent.size;
  if (extent.state != ObjectExtent::State::kComplete) return false;
  const bool is_valid = is_valid_utf8(extent.object);
  if (!is_valid) repaired_object_ = repair_utf8(extent.object, kBodyPadding);
  if (!read_indexed_object(event, is_valid ? extent.object : repaired_object_)) return false;
  // advance_line has warned about a repair of the first line.
  if (!is_valid && line_.data() == line_start_) warn_about_invalid_utf8();
  line_ = content_ = is_valid ? extent.object : repaired_object_;
  next_ = irregular_search_end_;
  next_line_number_ = line_number_ + std::count(brace, next_, '\n');
  has_repaired_object_ = true;
  return true;
}

void LineReader::warn_about_text_line() const {
  sink_.add_warning(line_number_, [this] {
    return (content_[0] == '{' ? cursor_.describe_error() : "not a JSON object") + ": the line is stored as a message";
  });
}

}  // namespace wintrail
