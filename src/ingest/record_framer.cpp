#include "ingest/record_framer.h"

#include <re2/re2.h>

#include "common/utf8.h"
#include "http/http.h"
#include "ingest/multiline_object.h"

namespace wintrail {
namespace {

constexpr size_t kMaxEagerScanBytes = size_t{1} << 20;
constexpr size_t kNotFound = std::string_view::npos;

// Returns the end of the first line that starts with a closing brace, without its newline.
size_t find_closing_line_end(std::string_view text) {
  const size_t offset = text.starts_with('}') ? 0 : text.find("\n}");
  return offset == kNotFound ? kNotFound : std::min(text.find('\n', offset + 1), text.size());
}

bool has_opening_line_before_closing_line(std::string_view text) {
  for (size_t newline = text.find('\n'); newline < text.size() - 1; newline = text.find('\n', newline + 1)) {
    if (text[newline + 1] == '{' || text[newline + 1] == '}') return text[newline + 1] == '{';
  }
  return false;
}

// Writes `object` as one line. Blank lines replace the other line breaks before `next`.
void append_object_line(std::string_view object, const char* next, std::string& lines) {
  std::ranges::replace_copy_if(
      object, std::back_inserter(lines), [](char byte) { return byte == '\n' || byte == '\r'; }, ' ');
  lines.append(std::count(object.begin(), next, '\n'), '\n');
}

}  // namespace

RecordFramer::RecordFramer(InputFormat format, size_t max_line_bytes)
    : format_(format), max_line_bytes_(max_line_bytes) {
  if (format == InputFormat::kJson) array_splitter_.expect_array();
}

void RecordFramer::append_input(std::string_view bytes, std::string& lines) {
  std::string split_lines;
  const Status status = capture_failure([&] {
    if (format_ == InputFormat::kText || array_splitter_.is_passing_input()) return;
    split_lines = bytes;
    array_splitter_.rewrite_suffix(split_lines, 0, /*is_at_end=*/false);
    bytes = split_lines;
  });
  hold_lines(status ? bytes : split_lines);
  if (bytes.empty() || !status || held_lines_.size() >= next_scan_size_) release_records(/*is_at_end=*/false, lines);
  status.throw_if_error();
  if (partial_line_.size() > max_line_bytes_ || next_scan_size_ / 2 > kMaxRecordBytes) {
    throw_failure(ErrorCode::kBadRequest, "line {} starts a record that is longer than {} MiB", held_line_number_,
                  (partial_line_.size() > max_line_bytes_ ? max_line_bytes_ : kMaxRecordBytes) >> 20);
  }
}

void RecordFramer::hold_lines(std::string_view bytes) {
  const size_t line_bytes = bytes.rfind('\n') + 1;
  if (line_bytes > 0) held_lines_.append(std::exchange(partial_line_, {})).append(bytes.substr(0, line_bytes));
  partial_line_ += bytes.substr(line_bytes);
}

size_t RecordFramer::release_records(bool is_at_end, std::string& lines) {
  held_lines_.reserve(held_lines_.size() + kBodyPadding);
  JsonCursor cursor;
  cursor.reset_non_finite_numbers(/*are_accepted=*/true);
  FieldList event;
  LineReader reader(held_lines_, cursor, /*sink=*/nullptr);
  if (indented_search_end_ == kUnknownOffset) {
    const size_t end = find_closing_line_end(held_lines_);
    if (end != kNotFound) indented_search_end_ = held_offset_ + end;
  }
  size_t last_record_offset = lines.size();
  const char* start = held_lines_.data();
  for (last_object_ = {}; read_record(reader, event, is_at_end) != RecordType::kNone; last_object_ = {}) {
    const char* const next = reader.get_next_line_address();
    last_record_offset = lines.size();
    lines.append(std::exchange(start, next), last_object_.empty() ? next : last_object_.data());
    if (!last_object_.empty()) append_object_line(last_object_, next, lines);
  }
  if (is_at_end) lines.append(start, reader.get_text().end());
  const size_t released_size = start - held_lines_.data();
  if (released_size > 0) starts_within_line_ = start[-1] != '\n';
  held_line_number_ += std::count(reader.get_text().begin(), start, '\n');
  held_offset_ += released_size;
  held_lines_.erase(0, released_size);
  next_scan_size_ = held_lines_.size() > kMaxEagerScanBytes ? 2 * held_lines_.size() : 0;
  return last_record_offset;
}

FinalRecords RecordFramer::frame_final_records() {
  FinalRecords records;
  std::string split_lines;
  array_splitter_.flush_closed_array(split_lines);
  hold_lines(std::exchange(split_lines, {}));
  RecordFramer copy = *this;
  const Status status = capture_failure([&] {
    if (format_ != InputFormat::kText) copy.array_splitter_.rewrite_suffix(split_lines, 0, /*is_at_end=*/true);
  });
  copy.hold_lines(split_lines);
  if (!status) {
    records.error = status.get_error();
    copy.partial_line_.clear();
  }
  // As in a request, carriage returns end the lines of an input that has no line feed.
  if (held_offset_ == 0 && copy.held_lines_.empty() && copy.partial_line_.find('\r') != kNotFound) {
    copy.format_ = InputFormat::kText;
    std::ranges::replace(copy.partial_line_, '\r', '\n');
    copy.hold_lines(std::exchange(copy.partial_line_, {}));
  }
  copy.release_records(/*is_at_end=*/false, records.lines);
  const size_t decided_size = records.lines.size();
  static const RE2 kOpeningLine(R"(^\s*(?:\xef\xbb\xbf)?\{\r?\n)", RE2::Latin1);
  const bool is_within_object = RE2::PartialMatch(copy.held_lines_, kOpeningLine);
  const bool is_within_line = copy.partial_line_.find_first_not_of(" \t\r") != kNotFound;
  records.has_added_newline = !copy.partial_line_.empty();
  // LineReader would divide a single line without a line feed at its carriage returns.
  if (records.has_added_newline) copy.held_lines_ += copy.partial_line_ + (copy.held_lines_.empty() ? "\n" : "");
  const size_t last_record_offset = copy.release_records(/*is_at_end=*/true, records.lines);
  if (!records.lines.empty() && !records.lines.ends_with('\n')) records.lines += '\n';
  records.complete_size = is_within_object ? decided_size : is_within_line ? last_record_offset : records.lines.size();
  return records;
}

std::string_view RecordFramer::split_body(std::string_view body) {
  const size_t start = body.find_first_not_of(" \t\r\n", body.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  if (format_ == InputFormat::kText || start == kNotFound || body[start] != '[') return body;
  held_lines_ = body;
  array_splitter_.rewrite_suffix(held_lines_, 0, /*is_at_end=*/true);
  if (!array_splitter_.has_split_array()) return body;
  has_repaired_ = true;
  held_lines_.reserve(held_lines_.size() + kBodyPadding);
  return held_lines_;
}

RecordType RecordFramer::read_other_record(LineReader& reader, FieldList& event, uint64_t start_offset,
                                           bool is_at_end) {
  const uint64_t previous_search_end = indented_search_end_;
  ObjectMatch object = match_indented_object(reader, event, is_at_end);
  // An indented opening brace after a line of text is a part of that text.
  if (object.match == Match::kNoObject && (text_end_ != start_offset || reader.get_line().starts_with('{'))) {
    object = match_irregular_object(reader, event, is_at_end);
  }
  if (object.match == Match::kUndecided) {
    indented_search_end_ = previous_search_end;
    return RecordType::kNone;
  }
  if (object.match == Match::kNoObject) {
    text_end_ = get_offset(reader, reader.get_next_line_address());
    return RecordType::kText;
  }
  reader.extend_line(object.object, object.next);
  last_object_ = object.object;
  return RecordType::kEvent;
}

// For an object whose braces are on lines of their own.
RecordFramer::ObjectMatch RecordFramer::match_indented_object(LineReader& reader, FieldList& event, bool is_at_end) {
  if (reader.get_line() != "{") return {};
  const std::string_view text = reader.get_remaining_text();
  const bool may_repair = format_ != InputFormat::kText;
  // Of the objects that a failed search has passed, only the last can end where that search did.
  const bool follows_truncated_object = get_offset(reader, text.begin()) < indented_search_end_;
  if (follows_truncated_object) {
    const bool starts_line = text.data() == reader.get_text().data() ? !starts_within_line_ : text.data()[-1] == '\n';
    if (!may_repair || !starts_line || has_opening_line_before_closing_line(text)) return {};
  }
  const size_t end = find_closing_line_end(text);
  indented_search_end_ = end == kNotFound ? kUnknownOffset : get_offset(reader, text.data() + end);
  if (end == kNotFound) {
    const bool may_continue = !is_at_end && scan_multiline_object(text).state == ObjectExtent::State::kUnfinished;
    return {may_continue ? Match::kUndecided : Match::kNoObject};
  }
  const std::string_view object = text.substr(0, end);
  const bool is_valid = is_valid_utf8(object);
  if ((!is_valid && !may_repair) || !reader.read_object_text(event, object)) return {};
  has_repaired_ |= !is_valid || follows_truncated_object;
  return {Match::kObject, object, text.data() + std::min(end + 1, text.size())};
}

// For every other layout of scan_multiline_object.
RecordFramer::ObjectMatch RecordFramer::match_irregular_object(LineReader& reader, FieldList& event, bool is_at_end) {
  const std::string_view text = reader.get_remaining_text();
  if (!text.starts_with('{') || get_offset(reader, text.begin()) < irregular_search_end_) return {};
  const ObjectExtent extent = scan_multiline_object(text);
  if (extent.state == ObjectExtent::State::kUnfinished && !is_at_end) return {Match::kUndecided};
  irregular_search_end_ = get_offset(reader, text.data() + extent.size);
  if (extent.state != ObjectExtent::State::kComplete) return {};
  if (!reader.read_object_text(event, extent.object)) return {};
  has_repaired_ = true;
  return {Match::kObject, extent.object, text.data() + extent.size};
}

}  // namespace wintrail
