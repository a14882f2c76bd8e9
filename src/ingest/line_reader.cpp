#include "ingest/line_reader.h"

#include "http/http.h"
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

void warn_about_lone_surrogate(JsonCursor& cursor, uint64_t line_number, RowSink& sink) {
  if (!cursor.take_lone_surrogate_flag()) return;
  sink.add_warning(line_number, [] { return "invalid UTF-16 escape: each lone surrogate is stored as U+FFFD"; });
}

LineReader::LineReader(std::string_view body, JsonCursor& cursor, RowSink* sink)
    : cursor_(cursor),
      sink_(sink),
      begin_(body.begin()),
      next_(body.begin()),
      end_(body.end()),
      terminator_(body.find('\n') == std::string_view::npos ? '\r' : '\n'),
      chunk_end_(body.begin()) {}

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
    line_ = repaired_line_;
    content_ = strip_leading_whitespace(line_);
    warn_about_invalid_utf8();
  }
  return true;
}

void LineReader::warn_about_invalid_utf8() {
  has_read_invalid_utf8_ = true;
  if (sink_ == nullptr) return;
  sink_->add_warning(line_number_, [] { return "invalid UTF-8: each invalid byte is stored as U+FFFD"; });
}

bool LineReader::read_object(FieldList& event) {
  if (content_[0] != '{') return false;
  event.clear_fields();
  bool is_scanned = false;
  has_too_many_fields_ = !event.read_within_limit([&] { is_scanned = event.scan_event(content_); });
  return !has_too_many_fields_ && (is_scanned || read_indexed_object(event, content_));
}

bool LineReader::read_indexed_object(FieldList& event, std::string_view text) {
  event.clear_fields();
  if (!cursor_.index_text(text)) return false;
  has_too_many_fields_ = !event.read_within_limit([&] { event.read_event(cursor_); });
  if (has_too_many_fields_ || cursor_.get_error() != JsonError::kNone || !cursor_.is_at_end()) return false;
  if (sink_ != nullptr) warn_about_lone_surrogate(cursor_, line_number_, *sink_);
  return true;
}

bool LineReader::read_object_text(FieldList& event, std::string_view text) {
  if (is_valid_utf8(text)) return read_indexed_object(event, text);
  repaired_object_ = repair_utf8(text, kBodyPadding);
  return read_indexed_object(event, repaired_object_);
}

void LineReader::extend_line(std::string_view object, const char* next) {
  // advance_line has warned about a repair of the first line.
  if (line_.data() == line_start_ && !is_valid_utf8(object)) warn_about_invalid_utf8();
  next_ = next;
  next_line_number_ = line_number_ + std::count(object.begin(), next, '\n');
}

void LineReader::warn_about_text_line() const {
  sink_->add_warning(line_number_, [this] {
    const std::string cause = content_[0] != '{'     ? "not a JSON object"
                              : has_too_many_fields_ ? FieldList::describe_field_limit()
                                                     : cursor_.describe_error();
    return cause + ": the line is stored as a message";
  });
}

}  // namespace wintrail
